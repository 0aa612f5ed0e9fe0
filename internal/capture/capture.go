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

func (f *Found) skip(why crawl.Skip) {
	if f.Skips == nil {
		f.Skips = make(map[crawl.Skip]int64)
	}
	f.Skips[why]++
}

// A searcher is the memory that finding links needs.
type searcher struct {
	collector
	finder links.Finder
}

// These carry nothing from one call to the next but capacity. Nothing is put back
// by a deferred call: after a panic it is in no state for another crawl.
var (
	searchers = sync.Pool{New: func() any { return new(searcher) }}
	recorders = sync.Pool{New: func() any { return new(newRecorder()) }}
)

// Page writes x's request and response records to w, and returns the links that
// scope admits. A redirect's only link is its target. Nothing that a site sends
// can make it fail: an error comes from w or from the spool.
//
// It is Search, Sift and Record, which a caller can also pace one by one.
func Page(w io.Writer, x *fetch.Exchange, p Provenance, scope *crawl.Scope) (Found, error) {
	always := func() bool { return true }
	found, err := Search(x, p.Entry, scope, always)
	if err != nil {
		return Found{}, err
	}
	return Sift(found, p.Entry, scope, always), Record(w, x, p)
}

// Search finds x's links. It holds the whole document in memory, so if the scope has
// patterns it leaves the checks to Sift. It calls proceed now and then, and once that
// has reported false the result is incomplete.
func Search(x *fetch.Exchange, from crawl.Entry, scope *crawl.Scope, proceed func() bool) (Found, error) {
	if scope.HasPatterns() {
		scope = nil
	}
	target, contentType := redirectTarget(x), x.Header("Content-Type")
	var body []byte
	if target == "" && links.Searchable(contentType) {
		var err error
		if body, err = x.Content(links.MaxBytes); err != nil {
			return Found{}, err
		}
	}
	s := searchers.Get().(*searcher)
	s.begin(from, scope, len(body), proceed)
	if target != "" {
		s.add([]byte(target), crawl.HopRedirect)
	} else {
		s.finder.Find(links.Document{URL: x.URL, ContentType: contentType, Body: body}, s.add)
	}
	found := s.end()
	searchers.Put(s)
	return found, nil
}

// Sift makes the checks that Search left out. It calls proceed likewise.
func Sift(found Found, from crawl.Entry, scope *crawl.Scope, proceed func() bool) Found {
	if !scope.HasPatterns() {
		return found
	}
	scope = scope.Paced(func() { proceed() })
	var kept crawl.LinksBuilder
	for url, hop := range found.Links.All() {
		if !proceed() {
			break
		}
		if skip := scope.Check(from, url, hop); skip != "" {
			found.skip(skip)
		} else {
			kept.Add(url, hop)
		}
	}
	found.Links = kept.Links()
	return found
}

// Record writes x's request and response records to w.
func Record(w io.Writer, x *fetch.Exchange, p Provenance) error {
	r := recorders.Get().(*recorder)
	err := r.exchange(w, x, p, false)
	recorders.Put(r)
	return err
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
	r := recorders.Get().(*recorder)
	err := r.exchange(w, x, p, true)
	recorders.Put(r)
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
	r := recorders.Get().(*recorder)
	err := r.failure(w, p, why, detail, at)
	recorders.Put(r)
	return err
}
