package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/harborlight/fairshare/internal/api"
)

// CreateBlock makes one block, however many tries that takes.
func (c *Client) CreateBlock(ctx context.Context, r api.BlockRequest) (api.Block, error) {
	return call[api.Block](ctx, c, request{method: http.MethodPost, path: "/v1/blocks", header: newKey(), body: r})
}

// Block returns a block, with what it covers.
func (c *Client) Block(ctx context.Context, id string) (api.Block, error) {
	return get[api.Block](ctx, c, "/v1/blocks/"+url.PathEscape(id))
}

// ListBlocks returns all of the caller's blocks, oldest first.
func (c *Client) ListBlocks(ctx context.Context) (api.BlockList, error) {
	return get[api.BlockList](ctx, c, "/v1/blocks")
}

// DeleteBlock lifts a block.
func (c *Client) DeleteBlock(ctx context.Context, id string) error {
	return c.remove(ctx, "/v1/blocks/"+url.PathEscape(id))
}

// ReleaseCrawl lets the captures of a crawl that had secrets be public.
func (c *Client) ReleaseCrawl(ctx context.Context, id string) (api.Crawl, error) {
	return call[api.Crawl](ctx, c, request{method: http.MethodPost, path: crawlPath(id) + "/release", header: newKey()})
}

// WithholdCrawl takes a release back.
func (c *Client) WithholdCrawl(ctx context.Context, id string) (api.Crawl, error) {
	return call[api.Crawl](ctx, c, request{method: http.MethodDelete, path: crawlPath(id) + "/release", header: newKey()})
}
