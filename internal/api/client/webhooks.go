package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/harborlight/fairshare/internal/api"
)

// CreateWebhook makes one webhook, however many tries that takes. Only this call returns its secret.
func (c *Client) CreateWebhook(ctx context.Context, r api.WebhookRequest) (api.Webhook, error) {
	return call[api.Webhook](ctx, c, request{method: http.MethodPost, path: "/v1/webhooks", header: newKey(), body: r})
}

// ListWebhooks returns all of the caller's webhooks, oldest first.
func (c *Client) ListWebhooks(ctx context.Context) (api.WebhookList, error) {
	return get[api.WebhookList](ctx, c, "/v1/webhooks")
}

// DeleteWebhook deletes a webhook, and the events that wait for it.
func (c *Client) DeleteWebhook(ctx context.Context, id string) error {
	return c.remove(ctx, "/v1/webhooks/"+url.PathEscape(id))
}
