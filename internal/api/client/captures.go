package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
)

// A Capture is a line of an index.
type Capture struct{ URL, Timestamp, Status string }

// Capture returns a crawl's capture of a URL, or else of one that replay tools take for the same, or else the zero Capture.
func (c *Client) Capture(ctx context.Context, id, page string) (best Capture, _ error) {
	r := request{method: http.MethodGet, path: crawlPath(id) + "/cdx?output=json&matchType=exact&url=" + url.QueryEscape(page)}
	err := c.persist(ctx, func(base string) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		resp, err := c.send(ctx, base, r)
		if err != nil {
			return false, err
		}
		defer resp.Body.Close()
		for lines := json.NewDecoder(resp.Body); ; {
			var line Capture
			if err := lines.Decode(&line); err == io.EOF {
				return false, nil
			} else if err != nil {
				return false, err
			}
			if best.URL != page {
				best = line
			}
		}
	})
	return best, err
}
