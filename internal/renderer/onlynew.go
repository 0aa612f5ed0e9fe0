package renderer

// In a crawl with OnlyNew, the browser is also answered from the collection, by the rule by which workers leave embeds to that.

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/wire"
)

// borrowed is the collection, as one round sees it.
type borrowed struct {
	known     atomic.Pointer[collection.Known]
	page      crawl.Entry
	committed archive.Needs

	mu    sync.Mutex
	needs archive.Needs // of this round
}

func (a *crawlArchive) openCollection(ctx context.Context, spec *crawl.Spec, page crawl.Entry) error {
	m, err := a.locate(ctx)
	known := collection.NewKnown(a.index, a.coordinators.Collection(a.job.Tenant, spec.Collection), a.coordinators.Archive, a.job.Crawl, spec)
	a.collection = &borrowed{page: page, committed: m.Head.GetPosition().GetNeeds()}
	a.collection.known.Store(known)
	return err
}

// find returns browser.ErrMissing unless the crawl may leave a request to the collection. That has the page itself if it is a leftover.
func (b *borrowed) find(ctx context.Context, name string) (collection.Capture, error) {
	if b == nil {
		return collection.Capture{}, browser.ErrMissing
	}
	embed := name != b.page.URL
	c, err := b.known.Load().Has(ctx, b.page, name, embed, b.committed)
	if err != nil {
		return c, err
	} else if c.Crawl != "" && !embed {
		b.known.Store(b.known.Load().At(c.Time))
		return c, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	needs := archive.NeedsOfEmbed(c.Crawl, &c.Entry)
	if c.Crawl == "" || !b.committed.Admits(needs...) || !b.needs.Admits(needs...) {
		return collection.Capture{}, browser.ErrMissing
	}
	b.needs = b.needs.With(needs...)
	return c, nil
}

func (b *borrowed) reportTo(reply *wire.RenderReply) {
	b.mu.Lock()
	defer b.mu.Unlock()
	reply.Needs = b.needs
}

// dropKnown takes out the links to pages that the collection has, and counts them.
func (j *round) dropKnown(ctx context.Context, result *browser.Result) (dropped int64, _ error) {
	if j.archive.collection == nil {
		return 0, nil
	}
	var kept []browser.Link
	for _, link := range result.Links {
		if link.Hop == crawl.HopLink && !j.known[link] {
			if c, err := j.archive.collection.known.Load().Has(ctx, j.from, link.URL, false, nil); err != nil {
				return 0, err
			} else if _, maybeList := links.IsList(link.URL, c.MIME); c.Status/100 == 2 && !maybeList && c.Kind != index.KindList {
				dropped++
				continue
			}
		} else if !j.known[link] {
			if _, err := j.archive.collection.find(ctx, link.URL); err == nil {
				dropped++
				continue
			}
		}
		kept = append(kept, link)
	}
	result.Links = kept
	return dropped, nil
}
