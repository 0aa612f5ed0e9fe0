package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

func crawlPath(id string) string { return "/v1/crawls/" + url.PathEscape(id) }

// CreateCrawl submits one crawl, however many tries that takes.
func (c *Client) CreateCrawl(ctx context.Context, r api.CrawlRequest) (api.Crawl, error) {
	post := request{method: http.MethodPost, path: "/v1/crawls", header: newKey(), body: r}
	if len(r.Seeds) > crawl.MaxInlineSeeds {
		return call[api.Crawl](ctx, c, post)
	}
	return hedge[api.Crawl](ctx, c, post)
}

// RetryCrawl makes one crawl of the URLs that went wrong in another, with the patch applied to that one's settings.
// Given some URLs, it takes just those.
func (c *Client) RetryCrawl(ctx context.Context, id string, patch api.CrawlPatch, urls ...string) (api.Crawl, error) {
	body := api.RetryRequest{CrawlPatch: patch}
	if len(urls) > 0 {
		body.URLs = urls
	}
	// The coordinator reads the crawl's whole index.
	return call[api.Crawl](ctx, c, request{method: http.MethodPost, path: crawlPath(id) + "/retry", header: newKey(), body: body, extraTime: time.Hour})
}

// Problems lists the missing files that spoil most of a crawl's pages.
func (c *Client) Problems(ctx context.Context, id string, limit int) (api.MissingFileList, error) {
	return call[api.MissingFileList](ctx, c, request{method: http.MethodGet, path: fmt.Sprintf("%s/problems?limit=%d", crawlPath(id), limit), extraTime: time.Hour})
}

// A seedText has one URL a line, and may be gzipped.
type seedText []byte

// CreateSeedList uploads seeds, one URL a line and perhaps gzipped. If the answer
// to one try was lost, the list that it made is left to expire.
func (c *Client) CreateSeedList(ctx context.Context, text []byte) (api.SeedList, error) {
	return call[api.SeedList](ctx, c, request{method: http.MethodPost, path: "/v1/seed-lists", header: newKey(), body: seedText(text)})
}

// DeleteSeedList deletes a list. The crawls that have named it still get its seeds.
func (c *Client) DeleteSeedList(ctx context.Context, id string) error {
	return c.remove(ctx, "/v1/seed-lists/"+url.PathEscape(id))
}

// AddSeeds adds seeds to a crawl that has not ended, once, however many tries that takes.
func (c *Client) AddSeeds(ctx context.Context, id string, text []byte) (api.Crawl, error) {
	return call[api.Crawl](ctx, c, request{method: http.MethodPost, path: crawlPath(id) + "/seeds", header: newKey(), body: seedText(text)})
}

// Crawl returns a crawl and its progress.
func (c *Client) Crawl(ctx context.Context, id string) (api.Crawl, error) {
	return get[api.Crawl](ctx, c, crawlPath(id))
}

// Partitions says who holds a crawl, and each of its parts if it is divided.
func (c *Client) Partitions(ctx context.Context, id string) (api.PartitionList, error) {
	return get[api.PartitionList](ctx, c, crawlPath(id)+"/partitions")
}

// ListCrawls returns one page of crawls, newest first.
func (c *Client) ListCrawls(ctx context.Context, q api.CrawlQuery) (api.CrawlPage, error) {
	query := url.Values{"limit": {strconv.Itoa(q.Limit)}}
	for name, value := range map[string]string{
		"state": string(q.State), "tenant": q.Tenant, "name": q.Name, "schedule": q.Schedule, "collection": q.Collection,
		"warning": string(q.Warning), "cursor": q.Cursor,
	} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if q.Pruned {
		query.Set("pruned", "true")
	}
	return get[api.CrawlPage](ctx, c, "/v1/crawls?"+query.Encode())
}

// ReadToken makes a token that can only read one crawl's archive.
func (c *Client) ReadToken(ctx context.Context, id string) (api.ReadToken, error) {
	return call[api.ReadToken](ctx, c, request{method: http.MethodPost, path: crawlPath(id) + "/read-token"})
}

// CrawlURL returns a crawl's address at the coordinator that answered last.
func (c *Client) CrawlURL(id string) *url.URL {
	address, _ := url.Parse(c.cfg.URLs[c.preferred.Load()] + crawlPath(id)) // New has checked it.
	return address
}

// UpdateCrawl changes a crawl, also while it runs.
func (c *Client) UpdateCrawl(ctx context.Context, id string, patch api.CrawlPatch) (api.Crawl, error) {
	return hedge[api.Crawl](ctx, c, request{method: http.MethodPatch, path: crawlPath(id), header: newKey(), body: patch})
}

// SuspendCrawl stops a crawl's fetching until it is resumed.
func (c *Client) SuspendCrawl(ctx context.Context, id string) (api.Crawl, error) {
	return hedge[api.Crawl](ctx, c, request{method: http.MethodPost, path: crawlPath(id) + "/suspend", header: newKey()})
}

// ResumeCrawl carries on with a suspended or paused crawl.
func (c *Client) ResumeCrawl(ctx context.Context, id string) (api.Crawl, error) {
	return hedge[api.Crawl](ctx, c, request{method: http.MethodPost, path: crawlPath(id) + "/resume", header: newKey()})
}

// CancelCrawl ends a crawl, and keeps what it has saved.
func (c *Client) CancelCrawl(ctx context.Context, id string) (api.Crawl, error) {
	return hedge[api.Crawl](ctx, c, request{method: http.MethodPost, path: crawlPath(id) + "/cancel"})
}

// DeleteCrawl deletes a crawl that has ended. If the answer to one try was lost,
// the next reports a 404.
func (c *Client) DeleteCrawl(ctx context.Context, id string) error {
	return c.remove(ctx, crawlPath(id))
}

// DiscardCrawl is DeleteCrawl even if damage hides whether pages would be lost. It also works on a deleted crawl that damage holds.
func (c *Client) DiscardCrawl(ctx context.Context, id string) error {
	return c.remove(ctx, crawlPath(id)+"?discard=true")
}

// Await polls a crawl until it has ended or is paused, and shows each reading to
// observe. It waits through a suspension, which some person means to lift.
func (c *Client) Await(ctx context.Context, id string, observe func(api.Crawl)) (api.Crawl, error) {
	// Noticing the end adds a fiftieth to the wait, and a long crawl costs a call a second.
	for began := time.Now(); ; {
		current, err := c.Crawl(ctx, id)
		if err != nil {
			return current, err
		}
		observe(current)
		if current.State.Ended() || current.State == crawl.Paused {
			return current, nil
		}
		if !wait.Sleep(ctx, min(max(time.Since(began)/50, firstPause), time.Second)) {
			return current, ctx.Err()
		}
	}
}
