package crawls

// This file keeps for a retry how the old crawl had come to each site, since the retry begins in the middle.

import (
	"cmp"
	"net/url"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	// maxWaysBytes bounds crawl.Retry's Ways and Referers, which lie in the ledger. That is enough for about 2,000 sites.
	maxWaysBytes = 256 << 10
	maxFolders   = 16 // of one origin
)

type retryWays struct {
	byOrigin map[string]crawl.Way
	referers map[string]string
	bytes    int
}

// note takes a URL that has gone wrong in a crawl. The first of each origin speaks for all that were asked for in the same way.
func (w *retryWays) note(old *crawl.Spec, e *index.Entry) {
	entry := e.Way()
	if old.Retry.WasSeed(entry) {
		return
	}
	origin, referer := weburl.Origin(entry.URL), cmp.Or(strings.Clone(e.Via), old.Retry.WayTo(entry).Referer)
	cookie, _ := url.PathUnescape(strings.Clone(e.Cookie)) // It was escaped so.
	way, known := w.byOrigin[origin]
	if !known {
		if !w.takeRoom(origin, referer, cookie) {
			return
		} else if w.byOrigin == nil {
			w.byOrigin, w.referers = map[string]crawl.Way{}, map[string]string{}
		}
		way = crawl.Way{Referer: referer, Cookie: cookie, Folders: map[string]string{}}
		w.byOrigin[origin] = way
	}
	folder := crawl.FolderOf(entry.URL)
	if _, has := way.Folders[folder]; !has && cookie != way.CookieAt(entry.URL) && len(way.Folders) < maxFolders && w.takeRoom(folder, cookie) {
		way.Folders[folder] = cookie
	}
	if old.IsSignedIn() && !standsFor(way.Referer, referer) {
		w.setApart(entry.URL, referer)
	}
	if old.IsSignedIn() && e.Scripted != "" && strings.HasSuffix(e.Hops, "EEE") { // Its frame is retried in its place, and any site's may have embedded that.
		w.setApart(strings.Clone(e.Via), "")
	}
}

// setApart gives a URL a Referer of its own. If there is no room, its origin loses the one that it has, and with that the session.
func (w *retryWays) setApart(url, referer string) {
	origin := weburl.Origin(url)
	if _, has := w.referers[url]; has {
		return
	} else if w.takeRoom(url, referer) {
		w.referers[url] = referer
	} else if way, known := w.byOrigin[origin]; known {
		way.Referer = ""
		w.byOrigin[origin] = way
	}
}

func (w *retryWays) takeRoom(texts ...string) bool {
	if w.bytes >= maxWaysBytes {
		return false
	}
	for _, text := range texts {
		w.bytes += len(text) + 12
	}
	return true
}

// standsFor reports whether requests with either Referer get the same of a session.
func standsFor(a, b string) bool {
	return a == b || a != "" && b != "" && weburl.Origin(a) == weburl.Origin(b) && crawl.IsNamedLikeAFile(a) == crawl.IsNamedLikeAFile(b)
}
