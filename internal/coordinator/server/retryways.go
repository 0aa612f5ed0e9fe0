package server

// This file keeps for a retry how the old crawl had come to each site, since the retry begins in the middle.

import (
	"net/url"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxWaysBytes bounds crawl.Retry.Ways, which lie in the ledger. That is enough for about 2,000 sites.
const maxWaysBytes = 256 << 10

type retryWays struct {
	byOrigin map[string]crawl.Way
	bytes    int
}

// note takes a URL that has gone wrong in a crawl. The first of each origin speaks for the others.
func (w *retryWays) note(old *crawl.Spec, e *index.Entry) {
	if old.Retry.WasSeed(e.Way()) {
		return
	}
	origin, way := weburl.Origin(e.URL), crawl.Way{Referer: strings.Clone(e.Via)}
	way.Cookie, _ = url.PathUnescape(strings.Clone(e.Cookie)) // It was escaped so.
	if way.Referer == "" {
		way.Referer = old.Retry.Ways[origin].Referer
	}
	switch first, known := w.byOrigin[origin]; {
	case !known && w.bytes < maxWaysBytes:
		if w.byOrigin == nil {
			w.byOrigin = map[string]crawl.Way{}
		}
		w.byOrigin[strings.Clone(origin)], w.bytes = way, w.bytes+len(origin)+len(way.Referer)+len(way.Cookie)+32
	case known && old.IsSignedIn() && hostOf(first.Referer) != hostOf(way.Referer): // What a stranger has embedded must not get the session.
		first.Referer = ""
		w.byOrigin[origin] = first
	}
}

func hostOf(url string) string {
	if url == "" {
		return ""
	}
	return weburl.Host(url)
}
