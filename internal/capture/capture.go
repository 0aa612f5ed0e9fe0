// Package capture turns the outcome of a fetch into what a crawl keeps of it:
// WARC records, and the links to follow.
//
// It is all computation, and most of what a page costs. It runs after the fetch
// has given back its slot, on any number of goroutines. Its two or three
// megabytes of working memory are borrowed for the call, so a worker holds about
// as many of those as it has cores.
package capture

import (
	"io"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/fetch"
	"github.com/harborlight/fairshare/internal/links"
	"github.com/harborlight/fairshare/internal/robots"
	"github.com/harborlight/fairshare/internal/weburl"
)

// Provenance is what a record says about how its URL came to be fetched.
type Provenance struct {
	Entry crawl.Entry
	Lease string // PARTITION/TOKEN
}

// Found is what a page leads to. It belongs to the caller.
type Found struct {
	Links crawl.Links
	Skips map[crawl.Skip]int64 // nil if there are none
}

// A workspace is the memory that one call needs.
type workspace struct {
	recorder
	collector
	finder links.Finder
}

// workspaces carries nothing from one call to the next but capacity.
var workspaces = sync.Pool{New: func() any { return &workspace{recorder: newRecorder()} }}

// Page writes x's request and response records to w, and returns the links that
// scope admits. A redirect's only link is its target. Nothing that a site sends
// can make it fail: an error comes from w or from the spool.
func Page(w io.Writer, x *fetch.Exchange, p Provenance, scope *crawl.Scope) (Found, error) {
	ws := workspaces.Get().(*workspace)
	found, err := ws.search(x, p.Entry, scope)
	if err == nil {
		err = ws.exchange(w, x, p, false)
	}
	workspaces.Put(ws) // Not deferred: after a panic it is in no state for another crawl.
	return found, err
}

func (ws *workspace) search(x *fetch.Exchange, from crawl.Entry, scope *crawl.Scope) (Found, error) {
	ws.begin(from, scope)
	contentType := x.Header("Content-Type")
	if target := redirectTarget(x); target != "" {
		ws.add([]byte(target), crawl.HopRedirect)
	} else if links.Searchable(contentType) {
		body, err := x.Content(links.MaxBytes)
		if err != nil {
			return ws.end(), err
		}
		ws.finder.Find(links.Document{URL: x.URL, ContentType: contentType, Body: body}, ws.add)
	}
	return ws.end(), nil
}

// redirectTarget returns the normalised URL that x redirects to, or "".
func redirectTarget(x *fetch.Exchange) string {
	if x.Status/100 != 3 || x.Status == 304 {
		return ""
	}
	location := x.Header("Location")
	if location == "" {
		return ""
	}
	target, _ := weburl.Resolve(x.URL, location) // What cannot be fetched leads nowhere.
	return target
}

// Heavy reports whether Page may take long or need much memory. To be sure, it
// may decompress half a megabyte, which Page then need not do again.
func Heavy(x *fetch.Exchange) bool {
	if x.Size() > fetch.MemoryBytes {
		return true
	}
	if !links.Searchable(x.Header("Content-Type")) {
		return false
	}
	_, small := x.SmallContent()
	return !small
}

// A RobotsFile is the outcome of fetching a robots.txt. One of its fields is set.
type RobotsFile struct {
	Rules    *robots.Rules
	Redirect string // normalised
}

// Robots writes the records of a fetch of robots.txt to w, marked as such, and
// reads the response as section 2.3.1 of RFC 9309 says.
func Robots(w io.Writer, x *fetch.Exchange, p Provenance) (RobotsFile, error) {
	ws := workspaces.Get().(*workspace)
	err := ws.exchange(w, x, p, true)
	workspaces.Put(ws)
	if err != nil {
		return RobotsFile{}, err
	}
	switch target := redirectTarget(x); {
	case target != "" && len(target) <= crawl.MaxURLBytes:
		return RobotsFile{Redirect: target}, nil
	case x.Status/100 == 3, x.Status/100 == 4:
		return RobotsFile{Rules: robots.AllowAll()}, nil
	case x.Status/100 != 2:
		return RobotsFile{Rules: robots.DenyAll()}, nil
	}
	body, err := x.Content(robots.MaxBytes)
	if err != nil {
		return RobotsFile{}, err
	}
	if x.Truncated != "" || len(body) == robots.MaxBytes {
		body = wholeLines(body)
	}
	return RobotsFile{Rules: robots.Parse(body)}, nil
}

// wholeLines drops a last line that was cut short: half a rule covers more than the whole.
func wholeLines(text []byte) []byte {
	for len(text) > 0 && text[len(text)-1] != '\n' && text[len(text)-1] != '\r' {
		text = text[:len(text)-1]
	}
	return text
}

// Failure writes to w a metadata record which says that p's URL was given up, and why.
func Failure(w io.Writer, p Provenance, why crawl.Skip, detail string, at time.Time) error {
	ws := workspaces.Get().(*workspace)
	err := ws.failure(w, p, why, detail, at)
	workspaces.Put(ws)
	return err
}
