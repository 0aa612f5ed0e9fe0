package browser

// This file lets a long list go beyond the bounds of other pages.
//
// A batch is a request like an earlier one of the page, after which the page has shown something new: a link, a
// picture, a text that differs in more than its digits, or a further KiB of text. Each batch adds a little to the page's
// bounds. A page has at most MaxBatches, so all its bounds stay finite.

import (
	_ "embed"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// MaxBatches is the length of the longest list that is saved whole.
	MaxBatches = 10_000
	// shortList is how many requests a page may repeat before we ask whether it is a list.
	shortList = 16

	// What each batch adds to the bounds of the same names.
	batchURLs, batchLeaves, batchEvents, batchHeardBytes = 2, 10, 20, 32 << 10
	batchScreens, batchClicks, batchControls             = 20, 2, 2

	// A batch gives the page back the CPU and the time that it has used, up to this part of their bounds.
	batchPart = 10
	// listFactor is how many times their bounds all batches together may give back.
	listFactor = 120

	maxShown = 500_000 // things that are remembered as shown
	// A list tells of its links at the latest after so many batches, or so much of its time.
	reportBatches, reportTime = 100, time.Minute
)

//go:embed lists.js
var listsScript string

// A list is a page's batches. Only the render's own goroutine changes it, but for repeats.
type list struct {
	repeats, batches atomic.Int64
	judged           int64 // of the repeats
	shown            map[int32]bool

	cpuBack, timeBack atomic.Int64
	cpuAt, timeAt     int64 // what the page had used at its latest batch

	reported         int64 // batches
	reportedAt       int64 // of the page's time
	links, resources int   // that have been reported
}

// bound returns a bound of the render, with what its batches have added.
func (l *list) bound(base, perBatch int) int { return base + perBatch*int(l.batches.Load()) }

// countBatches asks the page whether its latest repeats have shown anything.
func (t *tab) countBatches() {
	l := &t.requests.list
	repeats := l.repeats.Load()
	if repeats < shortList || repeats == l.judged || t.leaving.Load() || !t.showsMore() {
		return
	}
	n := min(repeats-l.judged, maxVariants, int64(t.config.batches)-l.batches.Load())
	if l.judged = repeats; n == 0 {
		t.requests.cut("its list has more than %d batches", t.config.batches)
		return
	}
	l.batches.Add(n)
	giveBack := func(back *atomic.Int64, at *int64, used int64, bound time.Duration) {
		back.Store(min(back.Load()+min(used-*at, n*int64(bound)/batchPart), listFactor*int64(bound)))
		*at = used
	}
	giveBack(&l.cpuBack, &l.cpuAt, t.cpu.Load(), t.config.CPU)
	giveBack(&l.timeBack, &l.timeAt, t.spent.Load(), t.config.Time)
	t.requests.beginBatch()
}

func (t *tab) showsMore() bool {
	l := &t.requests.list
	isFirst := l.shown == nil // Then all that the page shows is new to us.
	if isFirst {
		l.shown = map[int32]bool{0: true}
	}
	before := len(l.shown)
	for _, f := range append([]*frame{{}}, t.currentFrames()...) {
		var digests [maxURLs]int32 // The page can forge the answer, so its length must not decide what we allocate.
		t.peek(t.ctx, f.context, fmt.Sprintf("__fairshare.takeShown(%d)", len(digests)), &digests)
		for _, digest := range digests {
			if len(l.shown) < maxShown {
				l.shown[digest] = true
			}
		}
	}
	return len(l.shown) > before && !isFirst
}

// beginBatch renews the bound on queries. If the page's answers take much memory, it drops them, and renews that bound too.
func (r *requests) beginBatch() {
	r.decoding.Lock()
	isFull := r.bytesRead > maxBodyBytes || r.bytesSent.Load() > maxBodyBytes
	if isFull {
		r.bytesRead = 0
		r.bytesSent.Store(0)
	}
	r.decoding.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.variants)
	for i := 0; isFull && i < len(r.order); i++ {
		if answer := r.order[i].answer.Load(); answer != nil && !answer.toCome {
			r.order[i].answer.Store(nil)
		}
	}
}

// reportList gives the crawl a list's new links from time to time. So
// the crawl fetches the first stories while the list goes on, and keeps them if the page is stopped.
func (t *tab) reportList() {
	l := &t.requests.list
	batches := l.batches.Load()
	isDue := batches > l.reported+min(l.reported/4, reportBatches) || t.replied > maxHeardBytes/2 || time.Duration(t.spent.Load()-l.reportedAt) > reportTime
	if t.page.Wait == nil || batches == l.reported || !isDue {
		return
	}
	l.reported, l.reportedAt = batches, t.spent.Load()
	kept := 0 // The first documents stay, since they give the page its sketch.
	for room := maxHeardBytes / 4; kept < len(t.documents) && len(t.documents[kept].HTML) < room; kept++ {
		room -= len(t.documents[kept].HTML)
	}
	t.harvest()
	t.requests.search(t.ctx, t.documents, t.sought)
	clear(t.documents[kept:])
	t.documents, t.replied = t.documents[:kept], 0
	var w Wait
	t.requests.locked(func() { w.Result = t.requests.linksSoFar() })
	t.standStill(w)
}

// countRepeat takes a new request that is no leaf. It needs r.mu.
func (r *requests) countRepeat(q request, url string) {
	if !q.isCall() && q.ResourceType != "Document" && path(url) == url || q.header().Get("Next-Router-Prefetch") != "" {
		return
	}
	if kind := shape(url); r.called[kind] {
		r.list.repeats.Add(1)
	} else {
		r.called[kind] = true
	}
}
