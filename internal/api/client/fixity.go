package client

import (
	"context"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

// VerifyCrawl has a crawl's sealed files checked. That goes on for as long as the crawl shows Fixity.Verifying.
func (c *Client) VerifyCrawl(ctx context.Context, id string) (api.Crawl, error) {
	// A coordinator waits some seconds for the check. A repeat meanwhile would ask for another, whose findings would hide the first's repairs.
	r := request{method: http.MethodPost, path: crawlPath(id) + "/verify", extraTime: 10 * time.Second}
	return race[api.Crawl](ctx, c, r, c.responsive(ctx), slowHedgeAfter+r.extraTime)
}
