package client

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

// A Capture is a line of an index.
type Capture struct {
	URL, Timestamp string
	Filename       string // begins with the id of the crawl in whose WARC the offset is
	Status         int    `json:",string"`
	Offset, Length int64  `json:",string"`
}

// CapturesOf returns a crawl's captures of exactly that URL, and none of those that replay tools take for the same.
// Nor does it return the originals of its revisits, which the index lists too.
func (c *Client) CapturesOf(ctx context.Context, id, page string) ([]Capture, error) {
	lines, err := get[[]Capture](ctx, c, crawlPath(id)+"/cdx?output=json&matchType=exact&url="+url.QueryEscape(page))
	return slices.DeleteFunc(lines, func(line Capture) bool { return line.URL != page || !strings.HasPrefix(line.Filename, id) }), err
}

// Location returns that header of one of a crawl's captures.
func (c *Client) Location(ctx context.Context, id string, of Capture) (location string, _ error) {
	r := request{method: http.MethodGet, path: crawlPath(id) + "/warc",
		header: http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", of.Offset, of.Offset+of.Length-1)}}}
	err := c.persist(ctx, func(base string) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		resp, err := c.send(ctx, base, r)
		if err != nil {
			return false, err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusPartialContent {
			return false, finalError{fmt.Errorf("%s does not serve ranges", base)}
		}
		response, err := warc.Block(resp.Body)
		if err != nil {
			return false, err
		}
		fields, err := warc.ReadFields(bufio.NewReader(response))
		location = fields["location"]
		return false, err
	})
	return location, err
}
