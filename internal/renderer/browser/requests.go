package browser

import (
	"cmp"
	"context"
	_ "embed"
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
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/fetch"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	webfetch "github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/signin"
)

// The bounds of one render. A list adds to some: see lists.go.
const (
	MaxLinks     = 100_000
	maxURLs      = 2000     // that it asks for, and routes. It may ask for as many leaves besides.
	maxVariants  = 100      // queries of one path since the latest batch, and repeats of one query. Leaves are free.
	maxExamples  = 10       // of what is not fetched
	maxBodyBytes = 32 << 20 // Of a larger response the page gets the beginning. All together may have four times as much.

	// MaxRecordBytes has room for such a body with its header and framing.
	MaxRecordBytes = maxBodyBytes + 1<<20

	// maxHeardBytes bounds each of the browser's replies, all its events together, and the URLs in the final DOM.
	maxHeardBytes = links.MaxBytes
)

// refusedForm matches what Chromium logs in place of submitting a form.
var refusedForm = regexp.MustCompile(`form data to '(https?://[^']*)'`)

var picture = regexp.MustCompile(`(?i)^[^?]*\.(jpe?g|png|webp|avif)($|\?)`)

// IsPicture reports whether a render need not wait for a URL. If the archive lacks it, the page gets a blank picture.
func IsPicture(url string) bool { return picture.MatchString(url) }

// blankPNG is a bitmap, since Chromium makes a document of each SVG.
//
//go:embed blank.png
var blankPNG string

func blankPicture() response {
	return response{status: http.StatusOK, header: http.Header{"Content-Type": {"image/png"}}, body: []byte(blankPNG)}
}

// A resource is what the page has asked for, once or more.
type resource struct {
	Miss
	key        string
	name       string        // under which the archive has it
	forScripts bool          // It is a script, or a script has asked for it as data.
	hasText    bool          // It is that, or a document.
	apart      crawl.Details // see the function of that name
	gotPage    bool          // It is a script's own request, and has got a visitor's page.
	gotOthers  bool          // It has got a visitor's answer in place of its variant.
	repeats    int
	surplus    bool // It is served if it is saved, but is never a miss.
	missed     bool
	awaited    bool // It is a leaf that has no stand-in, or a picture for whose failure a script may wait.
	isImage    bool
	doubtful   bool   // Only clicks have asked for it, and nothing has shown it to be content.
	refused    bool   // It has failed to show that.
	moot       bool   // If it stays doubtful, it is worth no warning.
	wire       string // the mark of its tripwire, if it must pass one
	own        string // its name in this load
	noted      bool   // see remember
	waitedFor  string // the miss for which the page has last waited

	loading sync.Mutex // held by the request that reads it, or waits for it
	answer  atomic.Pointer[response]
}

// An identity tells resources apart. A page may ask its own URL for data.
type identity struct {
	key   string
	apart string // its crawl.Apart
}

func (r *requests) hasAsked(key string) bool {
	return r.asked[key]
}

// A response without a status is a failure.
type response struct {
	status int
	phrase string // by default the status's own
	held   bool   // There is no answer yet.
	header http.Header
	body   []byte

	signedOut bool // see Page.SignedOut
	toCome    bool // The archive lacks it so far.
	tooMuch   bool // All or a part of it is beyond the bounds.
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
	tab     *tab
	page    Page
	archive Archive
	stop    context.CancelCauseFunc
	earlier map[string]string // the names in page.Earlier by key

	open, reading atomic.Int64  // requests that we have yet to answer, and those of them that wait for the archive
	readers       chan struct{} // bounds the latter
	decoding      sync.Mutex    // One body at a time grows in memory.
	bytesRead     int           // guarded by decoding
	bytesSent     atomic.Int64

	mu         sync.Mutex
	navigated  bool
	lacks      bool          // Its scripts have gone without something that a visitor's would get.
	choked     bool          // A script has tried to read markup as JSON.
	leaves     int           // among the resources
	lastGoal   string        // where the page has last tried to go by itself
	ran        time.Duration // on its clock, before the present step
	leftLate   bool          // It could be read before it first tried to leave.
	resources  map[identity]*resource
	asked      map[string]bool // their keys
	order      []*resource
	variants   map[string]int // by path
	linked     map[Link]bool
	routes     map[string]bool
	tripped    map[string]bool  // by the marks of the tripwires that were laid
	proven     patterns[uint32] // by kindOfPost, of the calls that need no tripwire
	written    written
	documents  map[cdp.FrameID]*resource // the latest of each frame
	textAt     string                    // the address that the page had once it had loaded
	posted     *posted
	refusals   int // the requests and forms that no crawl of this kind sends
	found      Result
	answered   int             // resources
	notedBytes int             // of found.Earlier
	called     map[string]bool // the shapes of the requests that may be batches
	list       list
	notes      notebook
	sitesCookies
	doubts
	waits
}

func newRequests(page Page, archive Archive, stop context.CancelCauseFunc) *requests {
	return &requests{
		found: Result{Earlier: slices.Clone(page.Earlier)}, notedBytes: len(strings.Join(page.Earlier, "")), called: map[string]bool{},
		notes: notebook{given: page.Lessons}, page: page, earlier: page.earlier(), archive: archive, stop: stop, readers: make(chan struct{}, 16), sitesCookies: page.sessionsCookies(),
		documents: map[cdp.FrameID]*resource{}, resources: map[identity]*resource{}, asked: map[string]bool{}, variants: map[string]int{}, linked: map[Link]bool{}, routes: map[string]bool{}, tripped: map[string]bool{},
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
		if answer := load(); !answer.held {
			r.answer(ctx, tools, q, answer)
		}
	}
}

func (r *requests) answer(ctx context.Context, tools *devTools, q request, answer response) {
	if answer.status != 0 && r.bytesSent.Add(int64(answer.size())) > 4*maxBodyBytes {
		answer = response{tooMuch: true}
	}
	switch {
	case q.ResourceType == "Image" && (answer.tooMuch || answer.toCome): // A script may wait for it.
		answer = blankPicture()
	case answer.tooMuch && !q.isLeaf():
		r.cut("it loads more than %d MiB at once, or %d MiB in all", maxBodyBytes>>20, 4*maxBodyBytes>>20)
	}
	if q.isCall() && (answer.status == 0 || answer.status >= http.StatusBadRequest) || !q.isLeaf() && answer.toCome {
		if r.page.Receipts && q.isCall() && answer.status == 0 && !answer.toCome {
			answer = r.receipt()
		} else if r.spareError(q) {
			return
		}
	}
	if q.Request.Method == http.MethodOptions && answer.status != 0 && q.header().Get("Origin") != "" && !r.page.grantsLeave(q, answer) {
		r.cannotCapture(q.header().Get("Access-Control-Request-Method"), q.Request.URL)
	}
	if q.isCall() && answer.status != 0 && r.page.voidsLeave(q, answer) {
		r.cannotCapture(q.Request.Method, r.page.Session.Hide(q.Request.URL))
	}
	// This fails, too, if the page has lost interest.
	if answer.status == 0 || tools.call(ctx, "", fetch.FulfillRequest.Method, r.page.fulfil(q, answer), nil) != nil {
		tools.call(ctx, "", fetch.FailRequest.Method, fetch.FailRequestParams{RequestID: q.RequestID, ErrorReason: "Failed"}, nil)
	}
}

// decide returns how to get a request's answer, or nil to leave it unanswered.
func (r *requests) decide(ctx context.Context, q request, mainFrame bool) func() response {
	empty := func(status int) func() response { return func() response { return response{status: status} } }
	url, err := weburl.Normalize(q.Request.URL)
	switch url = r.page.Session.Hide(url); {
	case err != nil:
		return empty(0)
	case r.isMadeUp(q):
		return empty(0)
	case q.ResourceType == "Other" && weburl.RequestURI(url) == "/favicon.ico": // The full Chromium guesses that.
		return empty(0)
	case q.Request.Method == "OPTIONS" || q.ResourceType == "Ping" || q.ResourceType == "CSPViolationReport" || urlwords.IsBeacon([]byte(url)):
		return empty(http.StatusNoContent)
	case len(url) > crawl.MaxURLBytes:
		if !q.isLeaf() {
			r.refuse(q, url)
		}
		return empty(0)
	}
	url = r.notes.firstPrefetch(q, url)
	details, ok := r.page.details(r.withScriptsCookies(q, url), url)
	if !ok || len(details.Get(crawl.ScriptHeaders)) > maxHeaderBytes {
		r.refuse(q, url)
		if q.ResourceType == "Document" {
			return empty(http.StatusNoContent)
		}
		return empty(0)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if form := r.posted; form != nil && q.FrameID == form.frame && q.ResourceType == "Document" {
		delete(r.documents, q.FrameID)
		r.posted = nil
		return func() response { return form.answer }
	}
	if mainFrame && q.ResourceType == "Document" && q.RedirectedRequestID == "" {
		if r.clicking {
			r.departures = append(r.departures[:min(len(r.departures), maxVariants)], url+q.Request.URLFragment)
			return empty(http.StatusNoContent)
		}
		if r.navigated { // The page wants to leave. This answer keeps it here, and the other page gets its own render.
			r.noteForward(url)
			r.lastGoal = url
			r.link(url, crawl.HopLink)
			r.route(url + q.Request.URLFragment)
			return empty(http.StatusNoContent)
		}
		r.navigated, r.ran = true, 0
	}
	if !mainFrame && q.ResourceType == "Document" && q.RedirectedRequestID == "" && r.page.framesSwitch(url) {
		r.link(url, crawl.HopLink)
		return empty(http.StatusNoContent)
	}
	prompted := r.isPrompted(q, url)
	res := r.resourceFor(q, url, details, prompted)
	if res == nil {
		return func() response { return response{toCome: true} }
	} else if q.ResourceType == "Document" {
		r.documents[q.FrameID] = res
	}
	routed := prompted && q.isCall() && r.pressed.isRouted(url) && (r.pressed.rank == rankLink || url != r.pressed.Link)
	res.Again = res.Again || !q.isLeaf() && !routed && q.header().Get("Next-Router-Prefetch") == "" // That leads only to further prefetches, other ones on each page.
	res.awaited = res.awaited || !prompted && (q.ResourceType == "Font" || q.ResourceType == "Media")
	if q.ResourceType == "Image" {
		res.isImage, res.awaited = true, res.awaited || !mainFrame // We do not ask a frame what it listens for.
	}
	res.Used = res.Used || !q.isPrefetch()
	res.forScripts = res.forScripts || !q.isLeaf() && q.ResourceType != "Document" && q.ResourceType != "Stylesheet"
	res.hasText = res.hasText || res.forScripts || q.ResourceType == "Document"
	if res.repeats++; res.repeats > maxVariants && q.isCall() { // Any answer would only make it ask again.
		r.ignoresAny = true
		return nil
	}
	if res.doubtful = res.doubtful && prompted; prompted {
		return func() response { return r.loadPrompted(ctx, q, res, routed) }
	}
	return func() response { return r.obtain(ctx, q, res) }
}

// resourceFor returns nil if the page has no room for another. It needs r.mu.
func (r *requests) resourceFor(q request, url string, details crawl.Details, prompted bool) *resource {
	key, asScript := r.page.keyOf(url, details), apart(url, details)
	id := identity{key, asScript.Get(crawl.Apart)}
	if res := r.resources[id]; res != nil || !r.takeRoom(q) {
		return res
	}
	res := &resource{Miss: Miss{URL: url, Details: details}, key: key, apart: asScript, doubtful: true}
	res.own = res.Name()
	if res.name = cmp.Or(r.earlier[key], res.own); details.Get(crawl.Method) == "" {
		res.URL = res.name
	}
	if !q.isLeaf() {
		r.variants[path(url)]++
		res.surplus = r.variants[path(url)] > maxVariants
		r.countRepeat(q, url)
	}
	if !prompted && r.page.seemsToRead(q, url) {
		res.wire = wireOf(res.Miss)
	}
	r.resources[id], r.asked[key], r.order = res, true, append(r.order, res)
	return res
}

// takeRoom counts leaves apart, so that a gallery leaves its scripts their data.
func (r *requests) takeRoom(q request) bool {
	switch isLeaf := q.isLeaf(); {
	case isLeaf && r.leaves < r.list.bound(maxURLs, batchLeaves):
		r.leaves++
	case isLeaf, len(r.resources)-r.leaves >= r.list.bound(maxURLs, batchURLs):
		r.found.cut("it asks for more than %d URLs", maxURLs)
		return false
	}
	return true
}

func (r *requests) load(ctx context.Context, res *resource) (answer response) {
	r.reading.Add(1)
	defer r.reading.Add(-1)
	r.readers <- struct{}{}
	defer func() { <-r.readers }()
	if ctx.Err() != nil {
		return answer
	}
	var names []string
	r.locked(func() { names = slices.Compact([]string{res.name, res.own}) })
	if res.apart != "" {
		names = slices.Insert(names, 0, Miss{URL: res.URL, Details: res.apart}.Name())
	}
	var err error
	for i, name := range names {
		if answer, err = r.read(ctx, name); !errors.Is(err, ErrMissing) {
			r.locked(func() {
				if res.apart != "" && i == 0 {
					res.name = name
				}
				res.gotPage = res.apart != "" && i > 0 && answer.status/100 == 2 && strings.Contains(answer.header.Get("Content-Type"), "html")
				res.gotOthers = i > 0 && needsOwnAnswer(res.apart, res.gotPage)
				if r.answered++; res.wire != "" && res.Details.Get(crawl.Method) != "" { // The crawl has sent it, so its like has tripped a wire before.
					r.proven.learn(kindOfPost(res.Miss), res.Miss)
				} else if res.Details.Get(crawl.Method) == "" && res.hasText {
					r.written.add(name, answer.body)
				}
			})
			r.noteCookies(answer)
			break
		}
	}
	switch {
	case errors.Is(err, ErrMissing) && res.surplus:
		r.cut("it asks one path more than %d queries, such as %s %.200s", maxVariants, cmp.Or(res.Details.Get(crawl.Method), "GET"), res.URL)
		r.locked(func() { r.lacks = true })
	case errors.Is(err, ErrMissing):
		isBatch := r.isNextBatch(ctx, res)
		r.mu.Lock()
		defer r.mu.Unlock()
		if res.missed = true; r.tripped[res.wire] || isBatch {
			res.wire = ""
		} else if res.wire != "" {
			answer = r.tripwire(res.wire)
		}
		answer.toCome = true
	case errors.Is(err, ErrTooLarge):
		answer.tooMuch = true
	case err != nil && !errors.Is(err, ErrRefused):
		r.stop(fmt.Errorf("reading %s: %w", res.URL, err))
	}
	return answer
}

func (r *requests) read(ctx context.Context, name string) (response, error) {
	saved, err := r.archive.Open(ctx, name)
	if err != nil {
		return response{}, err
	}
	defer saved.Close()
	answer, err := r.decode(saved)
	answer.signedOut = answer.leave() != "" && r.page.SignedOut != nil && r.page.SignedOut(name)
	return answer, err
}

func (r *requests) decode(saved io.Reader) (answer response, err error) {
	r.decoding.Lock()
	defer r.decoding.Unlock()
	if r.bytesRead > 4*maxBodyBytes {
		return answer, ErrTooLarge
	}
	wire, err := io.ReadAll(io.LimitReader(saved, MaxRecordBytes))
	if err == nil {
		answer.status, answer.header, answer.body = webfetch.ParseSaved(wire, maxBodyBytes+1)
		answer.tooMuch, answer.body = len(answer.body) > maxBodyBytes || len(wire) == MaxRecordBytes, answer.body[:min(len(answer.body), maxBodyBytes)]
		r.bytesRead += max(len(wire), answer.size())
	}
	return answer, err
}

// grantsLeave reports whether we let another origin read an answer. The crawl may have named no origin when it asked, or another,
// so the site may have left out the permission that a visitor gets.
func (p Page) grantsLeave(q request, answer response) bool {
	url, _ := weburl.Normalize(q.Request.URL) // It has an answer, so it is one.
	origin := q.header().Get("Origin")
	return origin != "" && (!p.Session.Shields(url, origin) || q.showsNothing() && p.Session.MayAsk(url, origin) || p.Session.SharesLeave(url, answer.leave(), origin))
}

// voidsLeave reports whether we keep from another origin an answer that the site lets it read.
func (p Page) voidsLeave(q request, answer response) bool {
	url, _ := weburl.Normalize(q.Request.URL) // as in grantsLeave
	if answer.signedOut && p.Session.MayReadSignedOut(url, q.header().Get("Origin")) {
		return false
	}
	return !q.showsNothing() && !p.grantsLeave(q, answer) && p.Session.VoidsLeave(url, q.header(), answer.header)
}

// leave is the origin that the site lets read a response.
func (a response) leave() string { return a.header.Get("Access-Control-Allow-Origin") }

func (p Page) fulfil(q request, answer response) fetch.FulfillRequestParams {
	header := http.Header{}
	maps.Copy(header, answer.header)
	for _, name := range []string{"Content-Encoding", "Content-Length", "Transfer-Encoding", "Strict-Transport-Security"} {
		header.Del(name)
	}
	if q.ResourceType == "Document" { // Chromium then submits no form, however the page or a click goes about it. One that only runs a script is spared.
		header["Content-Security-Policy"] = append(slices.Clip(header["Content-Security-Policy"]), "form-action javascript:")
	}
	// A window keeps scripts and styles for the crawl's next page, since the archive will never have others. It must ask for all else.
	header.Set("Cache-Control", "no-store")
	if (q.ResourceType == "Script" || q.ResourceType == "Stylesheet") && answer.status == http.StatusOK && header["Set-Cookie"] == nil {
		header.Set("Cache-Control", "max-age=999999999")
	}
	if asked := q.header(); p.grantsLeave(q, answer) {
		header.Set("Access-Control-Allow-Origin", asked.Get("Origin"))
		header.Set("Access-Control-Allow-Credentials", "true")
		header.Set("Access-Control-Max-Age", "7200")
		header.Set("Access-Control-Allow-Headers", asked.Get("Access-Control-Request-Headers"))
		header.Set("Access-Control-Allow-Methods", asked.Get("Access-Control-Request-Method"))
	} else if p.voidsLeave(q, answer) {
		header.Del("Access-Control-Allow-Origin")
	}
	params := fetch.FulfillRequestParams{RequestID: q.RequestID, ResponseCode: int64(answer.status), ResponsePhrase: cmp.Or(answer.phrase, http.StatusText(answer.status), "Other"), Body: answer.body}
	for name, values := range header {
		for _, value := range values {
			if name != "Set-Cookie" || signin.Replays(value) {
				params.ResponseHeaders = append(params.ResponseHeaders, &fetch.HeaderEntry{Name: name, Value: value})
			}
		}
	}
	return params
}

// awaitPictures has the page loaded again for those that it has not waited for, since it began to listen only later. Their stand-ins may hide an error for which a script waits.
func (r *requests) awaitPictures() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, res := range r.order {
		res.awaited = res.awaited || res.isImage
	}
}

func (r *requests) distinct() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.resources)
}

func (r *requests) cannotCapture(method, url string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.found.noteUncaptured(method, url)
	r.lacks, r.refusals = true, r.refusals+1
}

// refuse is cannotCapture for a request that is to fail. A call is lacked only once it has.
func (r *requests) refuse(q request, url string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.found.noteUncaptured(q.Request.Method, url)
	r.lacks, r.refusals = r.lacks || !q.isCall(), r.refusals+1
}

func (r *Result) noteUncaptured(method, url string) {
	example := fmt.Sprintf("%.20s %.200s", method, url)
	if len(r.Uncaptured) < maxExamples && !slices.Contains(r.Uncaptured, example) {
		r.Uncaptured = append(r.Uncaptured, example)
	}
}
