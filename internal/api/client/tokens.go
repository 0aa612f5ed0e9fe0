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
