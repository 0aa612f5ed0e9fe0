package client

import (
	"context"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

// VerifyCrawl has a crawl's sealed files checked. That goes on for as long as the crawl shows Fixity.Verifying.
func (c *Client) VerifyCrawl(ctx context.Context, id string) (api.Crawl, error) {
	return call[api.Crawl](ctx, c, request{method: http.MethodPost, path: crawlPath(id) + "/verify", extraTime: 10 * time.Second})
}
