package public

import (
	"context"
	"regexp"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// routerHash matches what Next.js adds to the URL of a route's data. The hash differs with the page that asks.
var routerHash = regexp.MustCompile(`([?&]_rsc=)[\w-]+`)

// otherHash finds a route's data under the hash by which the crawl fetched it. If the site has given different
// answers during that visit, the hash matters, and there is no stand-in. The router then loads the route's page.
func (r *request) otherHash(ctx context.Context, url string, at time.Time) (*collection.Capture, error) {
	key := index.URLPrefix(url)
	match := routerHash.FindStringSubmatchIndex(key)
	if match == nil {
		return nil, errNotArchived
	}
	route := func(url string) string { return routerHash.ReplaceAllString(index.PageOf(url), "$1") }
	var all []*collection.Capture
	var best *collection.Capture
	from, seen := key[:match[3]], 0
	for c, err := range r.captures.Scan(ctx, from, strings.TrimSuffix(from, "=")+">", true) { // That character follows "=".
		if err != nil {
			return nil, err
		} else if seen++; seen > maxSimilar {
			break
		}
		if exists, _ := r.exists(&c); exists && route(c.ReplayURL()) == route(url) {
			if all = append(all, &c); best == nil || secondsApart(c.Time, at) < secondsApart(best.Time, at) {
				best = &c
			}
		}
	}
	for _, c := range all {
		if c.Crawl == best.Crawl && c.Digest != best.Digest {
			return nil, errNotArchived
		}
	}
	if best == nil {
		return nil, errNotArchived
	}
	return best, nil
}
