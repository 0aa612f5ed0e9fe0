package collection

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// idleNamesake is Namesake, but finds none if the page has shown that it heeds its tracking parameters:
// one crawl has got different answers for two URLs that differ in nothing else.
func (r *Reader) idleNamesake(ctx context.Context, url string, at time.Time, filter Filter) (Capture, error) {
	type group struct{ crawl, untracked string }
	type answer struct{ url, digest string }
	firsts, isHeeded := map[group]answer{}, false
	found, _, err := r.Namesake(ctx, url, at, func(c *Capture) (bool, error) {
		keeps, err := filter.keeps(c)
		key := group{c.Crawl, urlwords.Untracked(c.URL)}
		if first, seen := firsts[key]; keeps && !seen {
			firsts[key] = answer{c.URL, c.Digest}
		} else if keeps && first.url != c.URL && first.digest != c.Digest {
			isHeeded = true
		}
		return keeps, err
	})
	if isHeeded {
		return Capture{}, err
	}
	return found, err
}
