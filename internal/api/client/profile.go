package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/harborlight/fairshare/internal/api"
)

// Profile returns a profile of a worker or, without a name, of the coordinator that answers.
func (c *Client) Profile(ctx context.Context, worker string, query api.ProfileQuery) (data []byte, err error) {
	path := fmt.Sprintf("/pprof/%s?debug=%d", url.PathEscape(query.Name), query.Debug)
	if query.Name == "profile" { // with seconds, the others would be differences
		path += fmt.Sprintf("&seconds=%.0f", query.Duration.Seconds())
	}
	if worker != "" {
		path = "/workers/" + url.PathEscape(worker) + path
	}
	err = c.persist(ctx, func(base string) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, query.Duration+attemptTimeout)
		defer cancel()
		resp, err := c.send(ctx, base, request{method: http.MethodGet, path: "/debug" + path})
		if err != nil {
			return false, err
		}
		defer resp.Body.Close()
		data, err = io.ReadAll(resp.Body)
		return false, err
	})
	return data, err
}
