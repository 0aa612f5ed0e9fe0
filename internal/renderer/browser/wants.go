package browser

// This file keeps what clicks ask for, until clicks.go has judged it.

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/chromedp/cdproto/cdp"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A want is a request that a click has caused, and that the archive cannot answer.
type want struct {
	request
	*resource
}

// doubts is what requests knows of clicks.
type doubts struct {
	clicking bool
	pressed  *control
	routedBy string // what it has asked for, to show the page that it leads to
	clicks   int
	frames   map[cdp.FrameID]int // the click during which each made its first request
	shapes   map[string]bool     // of the requests that are beyond doubt

	gotten  []Miss            // the calls that the archive has answered during the present click
	paged   patterns[pager]   // see learnPager
	refused map[string][]Miss // by shape, the latest calls that have failed to prove themselves

	held       []request // They get no answer, since a failure might take other controls off the page.
	blocked    []request // were held, and have failed since the page stood still
	ignoresAny bool      // Nor do others, ever.
	wants      []want    // not yet judged
	departures []string  // where the page has tried to go since
	marked     []string  // the decoys that it has taken for the URLs of pictures
}

// isPrompted reports whether a click may be the reason for a request. What a new frame loads is that frame's own affair.
func (d *doubts) isPrompted(q request, url string) bool {
	if d.frames == nil {
		d.frames, d.shapes, d.refused = map[cdp.FrameID]int{}, map[string]bool{}, map[string][]Miss{}
	}
	if _, known := d.frames[q.FrameID]; !known {
		d.frames[q.FrameID] = -1 // It is a worker, or a frame that a script has written.
		if q.ResourceType == "Document" {
			d.frames[q.FrameID] = d.clicks
		}
	}
	if d.clicking && q.RedirectedRequestID == "" && (d.frames[q.FrameID] != d.clicks || q.ResourceType == "Document") {
		return true
	}
	if len(d.shapes) < maxURLs {
		d.shapes[shape(url)] = true
	}
	return false
}

// isMadeUp reports whether the page has made a request of a decoy.
func (r *requests) isMadeUp(q request) bool {
	body, _ := q.body()
	mark := decoyMarks.FindString(q.Request.URL + body)
	if mark != "" && q.isLeaf() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.marked = append(r.marked, mark)
	} else if mark != "" {
		r.trip(body)
	}
	return mark != ""
}

// locked runs f with the lock, for what clicks.go reads and changes.
func (r *requests) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// loadPrompted keeps a router from showing another page, since that asks for no more than it will in its own render.
func (r *requests) loadPrompted(ctx context.Context, q request, res *resource, routed bool) response {
	answer := r.obtain(ctx, q, res)
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.pressed; c != nil && q.isCall() && !res.missed && answer.status/100 == 2 {
		r.gotten = append(r.gotten[:min(len(r.gotten), maxVariants)], res.Miss)
	}
	if res.missed {
		r.wants = append(r.wants, want{q, res})
	}
	if routed {
		r.routedBy = res.name
	}
	if q.ResourceType != "Image" && (res.missed && res.Again || routed) {
		r.held, answer.held = append(r.held, q), true
	}
	return answer
}

func (r *requests) beginClick(c *control) {
	r.locked(func() {
		r.clicking, r.clicks, r.pressed, r.routedBy = true, r.clicks+1, c, ""
		r.gotten, r.askedYes = nil, false
	})
}

func (r *requests) routerData() (name string) {
	r.locked(func() { name = r.routedBy })
	return name
}

// hasCalled reports whether the archive has answered a script's call during the present click.
func (r *requests) hasCalled() (has bool) {
	r.locked(func() { has = len(r.gotten) > 0 })
	return has
}

// useful counts what the page has asked for, and has got or will get.
func (r *requests) useful() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, res := range r.order {
		if !res.surplus && (!res.missed || !res.doubtful) {
			n++
		}
	}
	return n
}

// expectPage lets the page be loaded once more.
func (r *requests) expectPage() {
	r.locked(func() { r.clicking, r.navigated, r.held, r.wants = false, false, nil, nil })
}

func (r *requests) takeWants() (wants []want) {
	r.locked(func() { wants, r.wants = r.wants, nil })
	return wants
}

func (r *requests) takeDepartures() (urls []string) {
	r.locked(func() { urls, r.departures = r.departures, nil })
	return urls
}

func (r *requests) holdsAny() (holds bool) {
	r.locked(func() { holds = len(r.held) > 0 || r.ignoresAny })
	return holds
}

func (r *requests) failHeld(ctx context.Context, tools *devTools) {
	var held []request
	r.locked(func() { held, r.held, r.blocked = r.held, nil, append(r.blocked, r.held...) })
	for _, q := range held {
		r.answer(ctx, tools, q, response{})
	}
}

// decoy answers a held request with a body that is both JSON and HTML. Its escape keeps libraries from parsing it themselves.
func (r *requests) decoy(ctx context.Context, tools *devTools, q request, mark string) {
	r.locked(func() {
		r.held = slices.DeleteFunc(r.held, func(held request) bool { return held.RequestID == q.RequestID })
	})
	kind := "application/json"
	if strings.HasPrefix(q.header().Get("Accept"), "text/html") {
		kind = "text/html"
	}
	r.answer(ctx, tools, q, response{status: http.StatusOK, phrase: mark, header: http.Header{"Content-Type": {kind}}, body: []byte(`"<p>` + mark + `</p>\n"`)})
}

// useSeen returns the use of an answer as far as requests show it. A page that stands still for one means to read it.
func (r *requests) useSeen(q request, mark string) use {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case slices.Contains(r.marked, mark):
		return shown
	case slices.ContainsFunc(r.blocked, func(b request) bool { return b.RequestID == q.RequestID }):
		return wasRead
	}
	return ignored
}

// rule says whether a want is content. A refusal stands, since the page may try again while another control is clicked.
func (r *requests) rule(w want, isContent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if w.refused = w.refused || !isContent; w.doubtful && !w.refused {
		w.doubtful = false
	} else if kind := shape(w.URL); w.doubtful && w.isCall() {
		r.refused[kind] = append(r.refused[kind][max(0, len(r.refused[kind])-maxRefused+1):], w.Miss)
	}
}

// A pager is a control, or a family of those that seem to turn a list's pages, with the shape of the call that it makes.
type pager struct {
	family  *family
	control *control
	shape   string
}

func pagerOf(c *control, shape string) pager {
	if c.turnsPage() {
		return pager{family: c.family, shape: shape}
	}
	return pager{control: c, shape: shape}
}

// learnPager takes a click that has shown something new. If that came from the archive, the list's further batches need no decoy.
func (r *requests) learnPager(c *control) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, call := range r.gotten {
		r.paged.learn(pagerOf(c, shape(call.URL)), call)
	}
}

// isBatch reports whether a call is like those with which a pager has shown something, and unlike all that were refused. It needs r.mu.
func (r *requests) isBatch(c *control, call Miss) bool {
	kind := shape(call.URL)
	batches := r.paged.byKind[pagerOf(c, kind)]
	return batches.fits(call) && !slices.ContainsFunc(r.refused[kind], batches.fits)
}

// vouchFor lifts the doubt from what a click has missed, if that needs no proof.
func (r *requests) vouchFor(w want) {
	var c *control
	isBatch := false
	r.locked(func() {
		if w.missed && w.doubtful && w.Again && !r.askedYes && r.pressed != nil {
			c, isBatch = r.pressed, r.isBatch(r.pressed, w.Miss)
		}
	})
	if c == nil || c.followed && w.Name() == c.Link {
		return
	}
	if least, ok := r.proofOf(w, c, c.purpose); ok && (least == ignored || isBatch && !senseOfURL(w.URL).has(change)) {
		r.rule(w, true)
	}
}

// awaits reports whether the page has missed something for which it will be loaded again.
func (r *requests) awaits() (some bool) {
	r.locked(func() {
		some = slices.ContainsFunc(r.order, func(res *resource) bool {
			return res.missed && !res.doubtful && res.Again && r.page.Takes(res.URL, crawl.HopEmbed)
		})
	})
	return some
}

// forget drops wants without a warning.
func (r *requests) forget(wants ...want) {
	for _, w := range wants {
		r.locked(func() { w.moot = true })
	}
}

func (r *requests) withhold(url string) {
	r.locked(func() { r.found.Withheld = append(r.found.Withheld[:min(len(r.found.Withheld), maxExamples-1)], url) })
}

func (r *requests) leaveUnclicked(some bool) {
	r.locked(func() { r.found.Unclicked = r.found.Unclicked || some })
}
