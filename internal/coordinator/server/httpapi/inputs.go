package httpapi

import (
	"cmp"
	"context"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
)

// CollectionPath names a collection. It is exported because huma reads only such embedded fields.
type CollectionPath struct {
	Name   string `path:"name"`
	Tenant string `query:"tenant" doc:"For the operator: whose it is."`
}

// Owner returns whose collection is meant. If that is a tenant whom the caller may not see, it returns "", who has none.
func (p CollectionPath) Owner(caller Caller) string {
	if tenant := cmp.Or(p.Tenant, caller.Tenant); caller.Sees(tenant) {
		return tenant
	}
	return ""
}

// CrawlPath names a crawl. It is exported because huma reads only such embedded fields.
type CrawlPath struct {
	ID string `path:"id"`
}

func (p *CrawlPath) crawlID() string { return p.ID }

// A CrawlCall is an operation that needs nothing but a crawl's id.
type CrawlCall = func(ctx context.Context, caller Caller, id string) (api.Crawl, error)

// OnCrawl turns such an operation into a handler.
func OnCrawl(call CrawlCall) func(context.Context, Caller, *CrawlPath) (*Reply[api.Crawl], error) {
	return func(ctx context.Context, caller Caller, in *CrawlPath) (*Reply[api.Crawl], error) {
		return ReplyWith(call(ctx, caller, in.ID))
	}
}

// HidePassword is crawl.Spec.HidePassword, with an error that blames the request's seeds.
func HidePassword(spec *crawl.Spec) error {
	if err := spec.HidePassword(); err != nil {
		return Invalid("body.seeds", "%v", err)
	}
	return nil
}

// IDPath names something other than a crawl.
type IDPath struct {
	ID string `path:"id"`
}
