package crawls

// A link that has expired fails however often it is asked for. So a retry asks for the page that named it, which has a fresh link.

import (
	"context"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/expiry"
)

const (
	// A link that expires within expiryMargin may do so before the retry comes to it.
	expiryMargin = time.Hour
	// maxExpiredBytes bounds expiredLinks.namedBy. Beyond it, a retry may ask for a page that has expired itself.
	maxExpiredBytes = 8 << 20
	// maxExpiredInARow is how far back a fresh page is sought. A film has a playlist of playlists, and a redirect may lead to that.
	maxExpiredInARow = 8
)

// expiredLinks finds the pages from which one crawl's expired links can be had afresh.
type expiredLinks struct {
	exports *export.Exporter
	archive export.Crawl
	now     time.Time
	namedBy map[string]string // the Via of each URL that has expired. It is read when it is first needed
}

func (x *expiredLinks) hasExpired(url string) bool {
	end, expires := expiry.Of([]byte(url))
	return expires && end.Before(x.now.Add(expiryMargin))
}

// isDead reports whether a URL that has gone wrong needs its page.
func (x *expiredLinks) isDead(e *index.Entry) bool { return e.Via != "" && x.hasExpired(e.URL) }

// pageOf returns the way to the nearest page before a URL that has not expired itself.
func (x *expiredLinks) pageOf(ctx context.Context, e *index.Entry) (crawl.Entry, error) {
	page := stepBack(e.Way(), e.Via)
	for i := 0; i < maxExpiredInARow && page.Path != "" && x.hasExpired(page.URL); i++ {
		if err := x.read(ctx); err != nil {
			return page, err
		}
		via := x.namedBy[page.URL]
		if via == "" {
			break
		}
		page = stepBack(page, via)
	}
	return page, nil
}

func (x *expiredLinks) read(ctx context.Context) error {
	if x.namedBy != nil {
		return nil
	}
	x.namedBy = map[string]string{}
	size := 0
	return x.exports.EachThatLeadsOn(ctx, x.archive, func(e *index.Entry) error {
		if size < maxExpiredBytes && x.hasExpired(e.URL) {
			x.namedBy[strings.Clone(e.URL)], size = strings.Clone(e.Via), size+len(e.URL)+len(e.Via)
		}
		return nil
	})
}

// stepBack returns the way to the page on which a URL was found.
func stepBack(way crawl.Entry, via string) crawl.Entry {
	path := way.Path[:max(0, len(way.Path)-1)]
	return crawl.Entry{URL: strings.Clone(via), Path: path, Depth: crawl.DepthOf(path), Seed: way.Seed}
}
