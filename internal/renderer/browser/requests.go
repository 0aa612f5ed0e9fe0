package browser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/chromedp/cdproto/fetch"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	webfetch "github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/novelty"
	"github.com/harborlight/fairshare/internal/web/signin"
)

// The bounds of one render.
const (
	maxURLs      = 2000     // that it asks for, and routes
	maxVariants  = 100      // queries of one path, as for the pages of an endless list, and repeats of one query. Leaves are free.
	maxBodyBytes = 32 << 20 // Of a larger response the page gets the beginning. All together may have four times as much.

	// maxHeardBytes bounds each of the browser's replies, all its events together, and the URLs in the final DOM.
	maxHeardBytes = links.MaxBytes
)

// beacons matches where the common analytics services collect their reports. They show nothing, differ on
// every page, and would count our renders as visitors. docs/browser.md lists them.
var beacons = regexp.MustCompile(`^https?://(([^/]*\.)?(` +
	`(google-analytics\.com|analytics\.google\.com|clarity\.ms)/(\w/)?(collect|__utm\.gif)|stats\.g\.doubleclick\.net/|facebook\.com/tr[/?]|bat\.bing\.com/action|` +
	`pixel\.wp\.com/|px\.ads\.linkedin\.com/|scorecardresearch\.com/[bp]\b|nr-data\.net/|mc\.yandex\.(ru|com)/watch|hm\.baidu\.com/hm\.gif)|[^?]*/(matomo|piwik)\.php\?)`)

var picture = regexp.MustCompile(`(?i)^[^?]*\.(jpe?g|png|webp|avif)($|\?)`)

// IsPicture reports whether a render need not wait for a URL. If the archive lacks it, the page gets a blank picture.
func IsPicture(url string) bool { return picture.MatchString(url) }

const blankPicture = `<svg xmlns="http://www.w3.org/2000/svg" width="640" height="360"/>`

// A resource is what the page has asked for, once or more.
type resource struct {
	Miss
	key        string
	name       string // under which the archive has it
	forScripts bool   // It is a script, or a script has asked for it as data.
	repeats    int
	surplus    bool // It is served if it is saved, but is never a miss.
	missed     bool
	load       func() response
}

// A response without a status is a failure.
type response struct {
	status int
	header http.Header
	body   []byte
}

// size is about what a response costs to keep, and to send. A site can give it tens of thousands of fields.
func (a response) size() int {
	size := len(a.body)
	for name, values := range a.header {
		for _, value := range values {
			size += len(name) + len(value) + 256
		}
	}
	return size
}

// requests answers one render's requests, and collects what it finds.
type requests struct {
	page    Page
	archive Archive
	stop    context.CancelCauseFunc
	earlier map[string]string // the names in page.Earlier by key

	open, reading atomic.Int64  // requests that we have yet to answer, and those of them that wait for the archive
	readers       chan struct{} // bounds the latter
	decoding      sync.Mutex    // One body at a time grows in memory.
	bytesRead     int           // guarded by decoding
	bytesSent     atomic.Int64

	mu        sync.Mutex
	navigated bool
	resources map[string]*resource // by key
	order     []*resource
	variants  map[string]int // by path
	linked    map[Link]bool
	routes    map[string]bool
	found     Result
}

func newRequests(page Page, archive Archive, stop context.CancelCauseFunc) *requests {
	return &requests{
		page: page, earlier: page.earlier(), archive: archive, stop: stop, readers: make(chan struct{}, 16),
		resources: map[string]*resource{}, variants: map[string]int{}, linked: map[Link]bool{}, routes: map[string]bool{},
	}
}

// admit decides on a request, and returns the task that answers it.
func (r *requests) admit(ctx context.Context, q request, mainFrame bool, tools *devTools) func() {
	load := r.decide(ctx, q, mainFrame)
	if load == nil {
		return func() {}
	}
	r.open.Add(1)
	return func() {
		defer r.open.Add(-1)
		// This fails, too, if the page has lost interest.
		if answer := load(); answer.status == 0 || r.bytesSent.Add(int64(answer.size())) > 4*maxBodyBytes ||
			tools.call(ctx, "", fetch.FulfillRequest.Method, r.page.fulfil(q, answer), nil) != nil {
			tools.call(ctx, "", fetch.FailRequest.Method, fetch.FailRequestParams{RequestID: q.RequestID, ErrorReason: "Failed"}, nil)
		}
	}
}

// decide returns how to get a request's answer, or nil to leave it unanswered.
func (r *requests) decide(ctx context.Context, q request, mainFrame bool) func() response {
	empty := func(status int) func() response { return func() response { return response{status: status} } }
	url, err := weburl.Normalize(q.Request.URL)
	switch {
	case err != nil || len(url) > crawl.MaxURLBytes:
		return empty(0)
	case q.ResourceType == "Other" && weburl.RequestURI(url) == "/favicon.ico": // The full Chromium guesses that.
		return empty(0)
	case q.Request.Method == "OPTIONS" || q.ResourceType == "Ping" || q.ResourceType == "CSPViolationReport" || beacons.MatchString(url):
		return empty(http.StatusNoContent)
	}
	details, ok := r.page.details(q, url)
	if !ok || len(details.Get(crawl.ScriptHeaders)) > maxHeaderBytes {
		r.cannotCapture(q.Request.Method, url)
		if q.ResourceType == "Document" {
			return empty(http.StatusNoContent)
		}
		return empty(0)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if mainFrame && q.ResourceType == "Document" && q.RedirectedRequestID == "" {
		if r.navigated { // The page wants to leave. This answer keeps it here, and the other page gets its own render.
			r.link(url, crawl.HopRedirect)
			r.route(url + q.Request.URLFragment)
			return empty(http.StatusNoContent)
		}
		r.navigated = true
	}
	key := r.page.keyOf(url, details)
	res := r.resources[key]
	if res == nil {
		if len(r.resources) == maxURLs {
			return empty(0)
		}
		res = &resource{Miss: Miss{URL: url, Details: details}, key: key}
		if res.name = cmp.Or(r.earlier[key], res.Name()); details.Get(crawl.Method) == "" {
			res.URL = res.name
		}
		if !q.isLeaf() {
			r.variants[path(url)]++
			res.surplus = r.variants[path(url)] > maxVariants
		}
		res.load = sync.OnceValue(func() response { return r.load(ctx, res) })
		r.resources[key], r.order = res, append(r.order, res)
	}
	res.Again = res.Again || !q.isLeaf()
	res.Used = res.Used || !q.isPrefetch()
	res.forScripts = res.forScripts || !q.isLeaf() && q.ResourceType != "Document" && q.ResourceType != "Stylesheet"
	if res.repeats++; res.repeats > maxVariants && q.isCall() { // Any answer would only make it ask again.
		return nil
	}
	return res.load
}

func (r *requests) load(ctx context.Context, res *resource) (answer response) {
	r.reading.Add(1)
	defer r.reading.Add(-1)
	r.readers <- struct{}{}
	defer func() { <-r.readers }()
	if ctx.Err() != nil {
		return answer
	}
	saved, err := r.archive.Open(ctx, res.name)
	if own := res.Name(); own != res.name && errors.Is(err, ErrMissing) {
		saved, err = r.archive.Open(ctx, own)
	}
	if err == nil {
		defer saved.Close()
		answer, err = r.decode(saved)
	}
	switch {
	case errors.Is(err, ErrMissing) && res.surplus:
		r.cannotCapture(cmp.Or(res.Details.Get(crawl.Method), "GET"), res.URL)
	case errors.Is(err, ErrMissing):
		r.mu.Lock()
		defer r.mu.Unlock()
		if res.missed = true; !res.Again && IsPicture(res.URL) {
			answer = response{status: http.StatusOK, header: http.Header{"Content-Type": {"image/svg+xml"}}, body: []byte(blankPicture)}
		}
	case err != nil && !errors.Is(err, ErrRefused):
		r.stop(fmt.Errorf("reading %s: %w", res.URL, err))
	}
	return answer
}

func (r *requests) decode(saved io.Reader) (answer response, err error) {
	r.decoding.Lock()
	defer r.decoding.Unlock()
	if r.bytesRead > 4*maxBodyBytes {
		return answer, nil
	}
	wire, err := io.ReadAll(io.LimitReader(saved, maxBodyBytes))
	if err == nil {
		answer.status, answer.header, answer.body = webfetch.ParseSaved(wire, maxBodyBytes)
		r.bytesRead += len(wire) + answer.size()
	}
	return answer, err
}

func (p Page) fulfil(q request, answer response) fetch.FulfillRequestParams {
	header := http.Header{}
	maps.Copy(header, answer.header)
	for _, name := range []string{"Content-Encoding", "Content-Length", "Transfer-Encoding", "Strict-Transport-Security"} {
		header.Del(name)
	}
	// A window keeps scripts and styles for the crawl's next page, since the archive will never have others. It must ask for all else.
	header.Set("Cache-Control", "no-store")
	if (q.ResourceType == "Script" || q.ResourceType == "Stylesheet") && answer.status == http.StatusOK && header["Set-Cookie"] == nil {
		header.Set("Cache-Control", "max-age=999999999")
	}
	url, _ := weburl.Normalize(q.Request.URL) // It has an answer, so it is one.
	// The crawl may have named no origin when it asked, or another, so the site may have left out the permission that a visitor gets.
	if asked := q.header(); asked.Get("Origin") != "" && !p.Session.Shields(url, asked.Get("Origin")) {
		header.Set("Access-Control-Allow-Origin", asked.Get("Origin"))
		header.Set("Access-Control-Allow-Credentials", "true")
		header.Set("Access-Control-Allow-Headers", asked.Get("Access-Control-Request-Headers"))
		header.Set("Access-Control-Allow-Methods", asked.Get("Access-Control-Request-Method"))
	}
	params := fetch.FulfillRequestParams{RequestID: q.RequestID, ResponseCode: int64(answer.status), ResponsePhrase: cmp.Or(http.StatusText(answer.status), "Other"), Body: answer.body}
	for name, values := range header {
		for _, value := range values {
			if name != "Set-Cookie" || signin.Replays(value) {
				params.ResponseHeaders = append(params.ResponseHeaders, &fetch.HeaderEntry{Name: name, Value: value})
			}
		}
	}
	return params
}

func (r *requests) distinct() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.resources)
}

func (r *requests) cannotCapture(method, url string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	example := fmt.Sprintf("%.20s %.200s", method, url)
	if len(r.found.Uncaptured) < 10 && !slices.Contains(r.found.Uncaptured, example) {
		r.found.Uncaptured = append(r.found.Uncaptured, example)
	}
}

// A document is the page or one of its frames, as page.js describes it.
type document struct {
	URL, HTML string
	Routes    [maxURLs]string // Decoding drops what an array has no room for.
}

func (r *requests) search(documents []document, selectors string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var sought links.NameSet
	sought.Add([]byte(selectors))
	r.found.Sought = sought.Names
	var finder links.Finder
	var sketcher novelty.Sketcher
	document, _ := crawl.SplitRoute(r.page.URL)
	sketcher.Begin(document)
	defer func() { r.found.Sketch = sketcher.End(novelty.Outline{IsHTML: true}) }()
	room := maxHeardBytes // A long base makes a long URL of each short reference.
	for i := range documents {
		doc := &documents[i]
		base, err := weburl.Normalize(doc.URL)
		if err != nil {
			continue
		}
		summary := finder.Find(links.Document{
			URL: base, ContentType: "text/html; charset=utf-8", Body: []byte(doc.HTML), ObeyNofollow: r.page.ObeyNofollow, Proceed: func() bool { return room > 0 },
			Reader: &sketcher,
		}, func(url []byte, hop crawl.Hop) {
			if room -= len(url); room < 0 {
				return
			}
			sketcher.Link(url, hop)
			// What the page has requested is saved or missed already, perhaps with another time in its URL.
			if hop == crawl.HopLink || r.resources[r.page.key(string(url))] == nil && !beacons.Match(url) {
				r.link(string(url), hop)
			}
		})
		if summary.Withheld == 0 {
			for _, route := range doc.Routes[:] {
				r.route(route)
			}
		}
	}
}

// need notes scripts that the page has loaded, perhaps from its window's cache.
func (r *requests) need(scripts []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, script := range scripts {
		if url, err := weburl.Normalize(script); err == nil && len(url) <= crawl.MaxURLBytes && r.resources[r.page.key(url)] == nil {
			r.found.Needed = append(r.found.Needed, url)
		}
	}
}

func (r *requests) link(url string, hop crawl.Hop) {
	if link := (Link{url, hop}); !r.linked[link] && len(r.linked) < 5*maxURLs {
		r.linked[link], r.found.Links = true, append(r.found.Links, link)
	}
}

func (r *requests) route(raw string) {
	_, fragment, _ := strings.Cut(raw, "#")
	if strings.IndexAny(fragment, "/!") != 0 {
		return
	}
	url, err := weburl.Normalize(raw)
	url += "#" + fragment
	if err == nil && url != r.page.URL && !r.routes[url] && len(r.routes) < maxURLs {
		r.routes[url], r.found.Routes = true, append(r.found.Routes, url)
	}
}
