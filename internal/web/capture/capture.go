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
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/novelty"
	"github.com/harborlight/fairshare/internal/web/robots"
)

// Provenance is what a record says about how its URL came to be fetched.
type Provenance struct {
	Entry      crawl.Entry
	Lease      string // PARTITION/TOKEN
	Charset    string // of the document that embeds it; see links.Document
	Unrendered bool   // likewise

	LacksConsent bool   // as in wire.Task
	SignedIn     bool   // as crawl.Spec.IsSignedIn
	WasEmbed     bool   // as crawl.Retry.WasEmbed
	Cookie       string // that the site had set for its request, unless the crawl is signed in

	// In a crawl that is signed in, Redact takes the secrets out of a response's head, and Storage is for a viewer: see package signin.
	Redact    func(head string) string
	Storage   string
	SignedOut bool // It was asked for without the session's cookies, so that any script may read it.

	// Earlier is the URL's entry in the crawl Base, if there is one. A response with the same payload becomes a revisit.
	Base    string
	Earlier index.Entry
}

// Found is what a page leads to. It belongs to the caller.
type Found struct {
	Links   crawl.Links
	TooDeep crawl.LinksBuilder   // the first of those that max_depth leaves out
	Skips   map[crawl.Skip]int64 // nil if there are none
	Entry   index.Entry          // for the archive's index. Search finds its title and kind, and Record the rest

	Outside  []string            // the origins of the first links to other hosts that are out of scope
	LeftOut  leftout.Tally       // the links that are not followed
	Warnings []crawl.WarningCode // of what this response leaves missing

	NeedsBrowser bool        // scripts build all that the page shows
	Scripts      uint64      // see links.Summary
	Names        crawl.Names // likewise
	Charset      string      // likewise

	Routes     []string // as in wire.Result
	routeBytes int

	Sketch      novelty.Sketch // nil for a redirect, and unless the crawl judges content
	needsSketch bool           // Record is to make it
}

// Skip counts links that are not followed.
func (f *Found) Skip(why crawl.Skip, links int64) {
	if f.Skips == nil {
		f.Skips = make(map[crawl.Skip]int64)
	}
	f.Skips[why] += links
}

// refuseScheme counts a link that no crawl can follow.
func (f *Found) refuseScheme(host []byte) {
	f.Skip(crawl.SkipScheme, 1)
	f.LeftOut.Count(host, string(crawl.SkipScheme), 1)
}

// refuse counts a link of the page from that is not followed. The scope may be nil unless it has refused the link.
func (f *Found) refuse(scope *crawl.Scope, from crawl.Entry, link crawl.Link, why crawl.Skip) {
	url := link.URL
	f.Skip(why, 1)
	f.LeftOut.Count(weburl.HostBytes(url), scope.ReasonToList(from, link, why), 1)
	if (why == crawl.SkipDepth || from.MayLose(link)) && len(f.TooDeep.Links()) < crawl.MaxTooDeepBytes {
		f.TooDeep.AddLink(crawl.Link{URL: url, Hop: crawl.HopLink, Unchecked: link.Unchecked})
	}
	if why != crawl.SkipScope || len(f.Outside) == crawl.MaxOutsideHosts {
		return
	}
	host := weburl.HostBytes(url)
	isAtHost := func(url string) bool { return weburl.Host(url) == string(host) }
	if len(host) <= maxOutsideBytes && !isAtHost(from.URL) && !slices.ContainsFunc(f.Outside, isAtHost) {
		f.Outside = append(f.Outside, strings.Clone(weburl.Origin(string(url))))
	}
}

// maxOutsideBytes bounds the name of a host in Found.Outside, since every commit rewrites some in the ledger.
const maxOutsideBytes = 64

// A searcher is the memory that finding links needs.
type searcher struct {
	collector
	finder   links.Finder
	sketcher novelty.Sketcher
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
	found, err := Search(x, p, scope, always)
	if err != nil {
		return Found{}, err
	}
	found = Sift(found, p.Entry, scope, always)
	err = Record(w, x, p, &found)
	return found, err
}

// Search finds x's links. It holds the whole document in memory, so if the scope has
// patterns it leaves the checks to Sift. It calls proceed now and then, and once that
// has reported false the result is incomplete.
func Search(x *fetch.Exchange, p Provenance, scope *crawl.Scope, proceed func() bool) (Found, error) {
	from := p.Entry
	doc := links.Document{
		URL: x.URL, ContentType: contentType(x), ObeyNofollow: scope.ObeysNofollow(), Proceed: proceed, Inherited: p.Charset, Embedder: from.Via,
		Refresh: x.Header("Refresh"), Link: slices.Collect(x.Headers("Link")), RobotsTag: slices.Collect(x.Headers("X-Robots-Tag")),
		IsSeed: from.IsSeed(), Stream: x.ReadContent, Fetched: x.Began, Unrendered: p.Unrendered, ListsInlineTiles: true,
	}
	var checks *crawl.Scope
	if !scope.HasPatterns() {
		checks = scope.At(from)
	}
	target := p.Target(x)
	if target == "" && links.Searchable(x.URL, doc.ContentType) && !links.IsStreamed(x.URL, doc.ContentType) {
		var err error
		if doc.Body, err = x.Content(links.MaxBytes + 1); err != nil {
			return Found{}, err
		}
	}
	s := searchers.Get().(*searcher)
	s.begin(from, checks, len(doc.Body), proceed)
	s.redact = p.Redact
	if links.IsManifest(doc.Body) || links.IsFilm(x.URL, doc.ContentType) || links.IsStreamed(x.URL, doc.ContentType) {
		s.maxBytes = maxLinksBytes
	}
	var summary links.Summary
	isLeaf := scope.IsLeaf(from)
	switch {
	case target == "" && isLeaf && !leafHasParts(doc):
		s.found.Warnings = warningsOfLeaf(x, doc)
	case target == "":
		summary = s.find(doc, scope)
		if x.Status/100 == 3 && scope.IsOwnPage(from) {
			if host := links.UnsupportedHost([]byte(x.Header("Location"))); host != nil {
				s.found.refuseScheme(host)
			}
		}
	case !from.Details.IsScripted():
		s.add([]byte(target), crawl.HopRedirect)
		summary.Charset = p.Charset
	}
	if isLeaf {
		summary.NeedsBrowser, summary.Scripts, summary.Names, summary.Withheld = false, 0, nil, 0
	}
	found := s.end()
	if p.Redact != nil {
		summary.Title = p.Redact(summary.Title)
	}
	found.Entry.Title, found.NeedsBrowser, found.Scripts, found.Names = summary.Title, summary.NeedsBrowser, summary.Scripts, summary.Names
	found.Charset = summary.Charset
	if summary.IsList {
		found.Entry.Kind = index.KindList
	} else if isFramedPage(from, doc, scope) {
		found.Entry.Kind = index.KindFrame
	}
	if target == "" && scope.JudgesContent() && !isLeaf {
		s.sketch(x, doc, from, &found)
	}
	if !from.IsEmbed() && s.isChallenge(x, doc, &found) { // A frame with a test may be a part of a form.
		found.Entry.Kind = index.KindChallenge
	} else if !isLeaf && asksConsent(p, x.Status, doc) {
		found.Entry.Kind = index.KindConsent
	} else if !summary.IsList && x.Status/100 == 2 && isNotice(summary.Title) {
		found.Entry.Kind = index.KindNotice
	}
	searchers.Put(s)
	if summary.Withheld > 0 {
		found.Skip(crawl.SkipNofollow, summary.Withheld)
	}
	if summary.CutShort || target == "" && links.Searchable(x.URL, doc.ContentType) && x.CodingFailed() {
		found.Warnings = append(found.Warnings, crawl.WarnSearchCutShort)
	}
	if summary.TilesLeftOut || x.Status/100 == 2 && isUnlistedTile(from) {
		found.Warnings = append(found.Warnings, crawl.WarnTiles)
	}
	if summary.Protected {
		found.Warnings = append(found.Warnings, crawl.WarnProtected)
	}
	if x.Live || summary.Live {
		found.Warnings = append(found.Warnings, crawl.WarnLive)
	}
	return found, nil
}

// Searchable reports whether x's body can have links.
func Searchable(x *fetch.Exchange) bool { return links.Searchable(x.URL, contentType(x)) }

// Streams reports whether Search reads x's body piece by piece, as it arrived.
func Streams(x *fetch.Exchange) bool {
	return links.IsStreamed(x.URL, contentType(x)) && !x.IsEncoded()
}

func contentType(x *fetch.Exchange) string {
	return links.Sniff(strings.Join(slices.Collect(x.Headers("Content-Type")), ","), x.Start)
}

// Sift makes the checks that Search left out. It calls proceed likewise, before each link.
func Sift(found Found, from crawl.Entry, scope *crawl.Scope, proceed func() bool) Found {
	if !scope.HasPatterns() {
		return found
	}
	scope = scope.At(from)
	var kept, files crawl.LinksBuilder
	for link := range found.Links.Each() {
		if !proceed() {
			break
		}
		if link, skip := scope.Admit(from, link); skip != "" {
			found.refuse(scope, from, link, skip)
		} else if link.IsLinkedFile() {
			files.AddLink(link)
		} else {
			kept.AddLink(link)
		}
	}
	found.Links = append(kept.Links(), files.Links()...)
	found.Routes = slices.DeleteFunc(found.Routes, func(url string) bool { return !proceed() || !isRouteOf(scope, from, url) })
	return found
}

// Record writes x's request and response records to w, and completes found's entry.
func Record(w io.Writer, x *fetch.Exchange, p Provenance, found *Found) (err error) {
	r := recorders.Get().(*recorder)
	found.Entry, err = r.exchange(w, x, p, found.Entry, false)
	recorders.Put(r)
	if found.needsSketch {
		found.Sketch = novelty.OfFile(found.Entry.Digest)
	}
	return err
}

// RedirectTarget returns the normalised URL that x redirects to, or "".
func RedirectTarget(x *fetch.Exchange) string {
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

// Target is the RedirectTarget as the crawl may keep it.
func (p Provenance) Target(x *fetch.Exchange) string {
	if p.Redact == nil {
		return RedirectTarget(x)
	}
	return p.Redact(RedirectTarget(x))
}

// Heavy reports whether Page may take long or need much memory. To be sure, it
// may decompress half a megabyte, which Page then need not do again.
func Heavy(x *fetch.Exchange) bool {
	if kind := contentType(x); x.Size() > fetch.MemoryBytes || links.IsStreamed(x.URL, kind) || links.IsFilm(x.URL, kind) {
		return true
	}
	if !Searchable(x) {
		return false
	}
	content, small := x.SmallContent()
	return !small || links.IsManifest(content)
}

// A RobotsFile is the outcome of fetching a robots.txt. It has either Rules or a Redirect.
type RobotsFile struct {
	Rules    *robots.Rules
	Redirect string // normalised
	url      string
	sitemaps []string // as they are written
	Entry    index.Entry
}

// Robots writes the records of a fetch of robots.txt to w, marked as such, and
// reads the response as section 2.3.1 of RFC 9309 says.
func Robots(w io.Writer, x *fetch.Exchange, p Provenance) (RobotsFile, error) {
	r := recorders.Get().(*recorder)
	entry, err := r.exchange(w, x, p, index.Entry{}, true)
	recorders.Put(r)
	if err != nil {
		return RobotsFile{}, err
	}
	file, err := readRobots(x)
	if file.Entry = entry; p.Redact != nil {
		file.Redirect = p.Redact(file.Redirect)
	}
	return file, err
}

func readRobots(x *fetch.Exchange) (RobotsFile, error) {
	switch target := RedirectTarget(x); {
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
	return RobotsFile{Rules: robots.Parse(body), url: x.URL, sitemaps: slices.Collect(robots.Sitemaps(body))}, nil
}

// Sitemaps returns the file's sitemaps that are in scope, as links of the page that the file was fetched for.
func (f RobotsFile) Sitemaps(page crawl.Entry, scope *crawl.Scope, proceed func() bool) Found {
	found := Found{Entry: f.Entry}
	var kept crawl.LinksBuilder
	for _, ref := range f.sitemaps {
		url, err := weburl.Resolve(f.url, ref)
		if !proceed() {
			break
		} else if err != nil {
			continue
		}
		switch link, skip := scope.Admit(page, crawl.Link{URL: []byte(url), Hop: crawl.HopLink}); {
		case skip != "":
			found.Skip(skip, 1)
		case len(kept.Links()) > freeLinksBytes+robots.MaxBytes:
			found.Skip(crawl.SkipPageLinks, 1)
		default:
			kept.AddLink(link)
		}
	}
	found.Links = kept.Links()
	return found
}

// wholeLines drops a last line that was cut short: half a rule covers more than the whole.
func wholeLines(text []byte) []byte {
	for len(text) > 0 && text[len(text)-1] != '\n' && text[len(text)-1] != '\r' {
		text = text[:len(text)-1]
	}
	return text
}

// Failure writes to w a metadata record which says that p's URL was given up, and why.
func Failure(w io.Writer, p Provenance, why crawl.Skip, detail string, at time.Time) (index.Entry, error) {
	r := recorders.Get().(*recorder)
	entry, err := r.failure(w, p, why, detail, at)
	recorders.Put(r)
	return entry, err
}

// isFramedPage reports whether an embed of another site is a page to which the crawl's own links may lead later. Its record is then the only one.
func isFramedPage(from crawl.Entry, doc links.Document, scope *crawl.Scope) bool {
	if !from.IsEmbed() || !saysHTML(doc) {
		return false
	}
	return scope.HasFrame(from)
}
