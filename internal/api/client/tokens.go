package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/harborlight/fairshare/internal/api"
)

// CreateToken makes one named token, however many tries that takes. Only this call returns its secret.
func (c *Client) CreateToken(ctx context.Context, r api.TokenRequest) (api.Token, error) {
	return call[api.Token](ctx, c, request{method: http.MethodPost, path: "/v1/tokens", header: newKey(), body: r})
}

// ListTokens returns the named tokens of the caller's tenant, oldest first.
func (c *Client) ListTokens(ctx context.Context) (api.TokenList, error) {
	return get[api.TokenList](ctx, c, "/v1/tokens")
}

// DeleteToken ends a named token.
func (c *Client) DeleteToken(ctx context.Context, id string) error {
	return c.remove(ctx, "/v1/tokens/"+url.PathEscape(id))
}

// DownloadLink makes a link to one of a crawl's outputs, at the coordinator that has answered.
func (c *Client) DownloadLink(ctx context.Context, id, format string) (api.DownloadLink, error) {
	link, err := call[api.DownloadLink](ctx, c, request{method: http.MethodPost, path: crawlPath(id) + "/download-link?originals=true&format=" + url.QueryEscape(format)})
	link.URL = c.cfg.URLs[c.preferred.Load()] + link.URL
	return link, err
}
