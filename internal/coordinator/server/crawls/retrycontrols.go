package crawls

// A retry may get nothing but errors from a site. It could not tell broken pages from an outage then, and would wait for all of
// host_patience_s. So this file finds it URLs that the site has served, for its HEADs.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// These bound crawl.Retry.Served, which lies in the ledger, to about 170 KiB.
const maxServedOrigins, maxServedURLBytes = 256, 300

// retryControls has, by origin, its first and its latest page, or else a file.
type retryControls map[string][]crawl.Served

func (c retryControls) want(failed string) {
	if len(c) < maxServedOrigins {
		c[weburl.Origin(failed)] = nil
	}
}

func (c retryControls) offer(s crawl.Served) {
	kept, wanted := c[weburl.Origin(s.URL)]
	if !wanted || len(s.URL) > maxServedURLBytes {
		return
	}
	s.URL = strings.Clone(s.URL)
	if origin := weburl.Origin(s.URL); len(kept) == 0 || !kept[0].IsPage {
		c[origin] = []crawl.Served{s}
	} else if s.IsPage {
		c[origin] = append(kept[:1], s)
	}
}

// findServed returns crawl.Retry.Served.
func (p *retryPlan) findServed(ctx context.Context, controls retryControls) (served []crawl.Served, _ error) {
	for _, s := range p.crawls[0].Spec.Retry.Served {
		controls.offer(s)
	}
	err := p.server.cfg.Exports.EachServed(ctx, p.archiveOf(p.crawls[0]), func(e *index.Entry) error {
		controls.offer(crawl.Served{URL: e.URL, IsPage: e.IsHTML()})
		return nil
	})
	for _, origin := range slices.Sorted(maps.Keys(controls)) {
		served = append(served, controls[origin]...)
	}
	return served, err
}
