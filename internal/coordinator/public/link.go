package public

import (
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A view is what a link below a collection's public_url shows.
type view int

const (
	front       view = iota // P/
	lines                   // P/cdx
	hits                    // P/search
	hitsPage                // P/find
	changeList              // P/changes
	changesPage             // P/changed
	diffPage                // P/compare
	diffData                // P/diff
	dates                   // P/*/URL, or P/2027*/URL
	timeMap                 // P/timemap/link/URL
	timeGate                // P/URL
	replayed                // P/TIMESTAMP/URL
	asServed                // P/TIMESTAMPid_/URL
)

// isData reports whether a view is for programs, and is made from the search index.
func (v view) isData() bool { return v == hits || v == changeList || v == diffData }

// A link is what follows a collection's public_url and a slash.
type link struct {
	view  view
	stamp string // may be cut short, or be exact: see exact.go
	url   string // normalised
}

// time returns the start of the link's timestamp, or the present if it has none.
func (l link) time() time.Time {
	if l.stamp == "" {
		return time.Now()
	}
	return cdx.StartOf(l.stamp[:min(len(l.stamp), len(stampLayout))])
}

var (
	stamped = regexp.MustCompile(`^(\d{23}|\d{0,17})(id_|\*|%2[aA]|)/`)
	// Proxies and mail programs merge slashes, and some clients escape the whole URL.
	schemed = regexp.MustCompile(`(?i)^https?(:/|%3A)`)
)

// parseLink takes the text as it was sent, since its escapes and slashes belong to the archived URL.
func parseLink(text string) (l link, err error) {
	switch path, _, _ := strings.Cut(text, "?"); path {
	case "":
		return link{view: front}, nil
	case "search":
		return link{view: hits}, nil
	case "find":
		return link{view: hitsPage}, nil
	case "changes":
		return link{view: changeList}, nil
	case "diff":
		return link{view: diffData}, nil
	case "changed":
		return link{view: changesPage}, nil
	case "compare":
		return link{view: diffPage}, nil
	case "cdx":
		return link{view: lines}, nil
	}
	l.view = timeGate
	if rest, ok := strings.CutPrefix(text, "timemap/link/"); ok {
		l.view, text = timeMap, rest
	} else if m := stamped.FindStringSubmatch(text); m != nil {
		switch l.stamp, text = m[1], text[len(m[0]):]; {
		case m[2] == "id_":
			l.view = asServed
		case m[2] != "":
			l.view = dates
		case m[1] != "":
			l.view = replayed
		}
	}
	if m := schemed.FindStringSubmatch(text); m == nil {
		text = "http://" + text
	} else if m[1] != ":/" {
		text, _ = url.PathUnescape(text) // Nothing is no URL either.
	}
	if l.url, err = weburl.Normalize(text); err != nil {
		return l, errNoSuchPage
	}
	return l, nil
}

// splitPath undoes pathOf.
func splitPath(target string) (tenant, name, rest string) {
	tenant, rest, _ = strings.Cut(strings.TrimPrefix(target, "/"), "/")
	end := strings.IndexAny(rest+"/", "/?")
	tenant, _ = url.PathUnescape(tenant) // No tenant or collection has an empty name.
	name, _ = url.PathUnescape(rest[:end])
	return tenant, name, strings.TrimPrefix(rest[end:], "/")
}
