package crawls

// A user may choose a retry's URLs, but only among those that the crawl has come to. The retry sends the crawl's
// cookies and secret headers, so any other URL would be a way to make requests in the name of whoever gave those.

import (
	"context"
	"fmt"

	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
)

// A retryChoice has the URLs in the user's order. It is nil if the retry takes all that went wrong.
type retryChoice []string

func parseChoice(urls []string) (choice retryChoice, _ error) {
	for i, given := range urls {
		url, err := crawl.ParseSeed(given)
		if err != nil {
			return nil, httpapi.Invalid(fmt.Sprintf("body.urls[%d]", i), "%v", err)
		}
		choice = append(choice, index.Printable(url, ""))
	}
	return choice, nil
}

// A retryPick is one pass through the crawls, from the latest back.
type retryPick struct {
	choice  retryChoice
	wanted  map[string]bool // by URL: whether it is yet to be found
	exports *export.Exporter
}

func (c retryChoice) begin(exports *export.Exporter) retryPick {
	p := retryPick{c, map[string]bool{}, exports}
	for _, url := range c {
		p.wanted[url] = true
	}
	return p
}

// each calls see with those entries of a crawl whose URLs are to be retried.
func (p retryPick) each(ctx context.Context, c export.Crawl, see func(*index.Entry) error) error {
	if p.choice == nil {
		return p.exports.EachToRetry(ctx, c, see)
	}
	var found []string
	err := p.exports.EachAmong(ctx, c, p.wanted, func(e *index.Entry) error {
		found = append(found, e.URL)
		return see(e)
	})
	for _, url := range found {
		delete(p.wanted, url)
	}
	return err
}

// end fails if no crawl had one of the chosen URLs.
func (p retryPick) end() error {
	for i, url := range p.choice {
		if p.wanted[url] {
			return httpapi.Invalid(fmt.Sprintf("body.urls[%d]", i), "the crawl has not come to %.200q; to save another URL, start a new crawl", url)
		}
	}
	return nil
}
