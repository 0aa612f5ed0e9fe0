package browser

// This file judges a page that goes elsewhere by itself. That is how a site moves, but also how an
// advertisement takes a reader away, and how a session ends.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A page that leaves within unreadTime of its clock is not meant to be read.
const unreadTime = 2 * time.Second

// noteForward needs r.mu.
func (r *requests) noteForward(url string) {
	if own, _ := crawl.SplitRoute(r.page.URL); url != own && r.found.Forward == "" {
		r.found.Forward, r.found.Misled, r.leftLate = url, r.lacks, r.ran >= unreadTime || r.page.Receipts
	}
}

// judgeForward doubts a page that was there to be read, and that links to more of its own site but not to the one it leaves for.
func (t *tab) judgeForward() {
	r, goal := t.requests, ""
	r.locked(func() {
		if r.leftLate {
			goal = r.found.Forward
		}
	})
	if goal == "" {
		return
	}
	var hosts [maxURLs]string
	t.evaluate("__fairshare.linkedHosts()", &hosts)
	linksTo := func(url string) bool {
		site := crawl.RegisteredDomain(weburl.Host(url))
		return slices.ContainsFunc(hosts[:], func(host string) bool { return host != "" && crawl.RegisteredDomain(host) == site })
	}
	if linksTo(t.page.URL) && !linksTo(goal) {
		r.locked(func() { r.found.Misled = true })
	}
}

// runToForward draws nothing, since a page whose calls are open may have no frames.
func (t *tab) runToForward() {
	for step, hasLeft := 0, false; step < 2*maxSteps && !hasLeft && t.mayGoOn(); step++ {
		t.advance(stepTime)
		t.await(t.idle)
		t.requests.locked(func() { hasLeft = t.requests.found.Forward != "" })
	}
	if r := t.requests; t.page.Receipts { // A page that wants more than a receipt may have left for the lack of that.
		t.advance(time.Second)
		t.await(t.idle)
		r.locked(func() {
			r.found.Misled = r.found.Misled || slices.Contains(slices.Collect(maps.Values(r.tripped)), true)
		})
	}
}

// receipt returns a tripwire that says no more than that all went well.
func (r *requests) receipt() response {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tripwire(fmt.Sprint(decoyMark, "-receipt", len(r.tripped)))
}

// spareError holds a failing call back under NoErrors, unless the page stands still for it. Otherwise it notes the lack.
func (r *requests) spareError(q request) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.page.NoErrors && q.isCall() && !slices.ContainsFunc(r.blocked, func(b request) bool { return b.RequestID == q.RequestID }) {
		r.held = append(r.held, q)
		return true
	}
	r.lacks = true
	return false
}

// noteWindow takes a new window for a click's departure, and reports whether it has. One that opens by itself is mostly an advertisement.
func (r *requests) noteWindow(url string) bool {
	document, route := crawl.SplitRoute(url)
	document, err := weburl.Normalize(document)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil || !r.clicking || len(url) > crawl.MaxURLBytes || len(r.departures) > maxVariants {
		return false
	}
	r.departures = append(r.departures, document+route)
	return true
}
