package worker

import (
	"cmp"
	"time"

	"github.com/harborlight/fairshare/internal/bulkhead"
	"github.com/harborlight/fairshare/internal/capture"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/fetch"
	"github.com/harborlight/fairshare/internal/links"
	"github.com/harborlight/fairshare/internal/wait"
)

const (
	// bulkyLinkBytes is how much a crawl may hold in links that are not stored yet
	// before its next page waits to be searched. One page can have four times that.
	bulkyLinkBytes = 4 << 20

	// quickBytes take about a millisecond or two to search and record.
	quickBytes  = 128 << 10
	mediumBytes = 3 << 20
	// How much of a worker's memory earns it a place in a lane.
	memoryPerMediumPage = 128 << 20
	memoryPerHeavyPage  = 256 << 20

	linksPoll = 20 * time.Millisecond
)

// isSlow reports whether a page cannot be trusted to take a moment and little memory.
func (f *flow) isSlow(r *response) bool {
	if r.terms.Scope.HasPatterns() || f.links.Load() > bulkyLinkBytes || r.Size() > quickBytes {
		return true
	}
	if !r.task.Robots && !links.Searchable(r.Header("Content-Type")) {
		return false
	}
	content, fits := r.SmallContent()
	return !fits || len(content) > quickBytes
}

// A sizeClass says how much memory a step of a slow page needs. Each but the first has
// a lane of its own, so a page never waits for one that is many times as costly.
type sizeClass int

const (
	small  sizeClass = iota // it lies in memory already, or is recorded in one turn
	medium                  // up to mediumBytes
	heavy                   // a document of up to links.MaxBytes, and its links
	bulk                    // a larger file, which streams through a compressor
	sizeClasses
)

func newLanes(memoryBytes int64) [sizeClasses]*bulkhead.Lane {
	return [sizeClasses]*bulkhead.Lane{
		medium: bulkhead.NewLane(int(max(2, memoryBytes/memoryPerMediumPage)), 1, 0, nil),
		heavy:  bulkhead.NewLane(int(max(1, memoryBytes/memoryPerHeavyPage)), 1, 0, nil),
		bulk:   bulkhead.NewLane(2, 1, 0, nil),
	}
}

// classify returns the size classes of searching a response, and of recording it.
func classify(x *fetch.Exchange) (search, record sizeClass) {
	if x.Size() > mediumBytes {
		record = bulk
	} else if x.Size() > quickBytes {
		record = medium
	}
	switch {
	case !links.Searchable(x.Header("Content-Type")) || !capture.Heavy(x):
		return small, record
	case x.ContentFits(mediumBytes):
		return medium, record
	}
	return heavy, record
}

// enterLane waits for the memory that a step of the class needs.
func (f *flow) enterLane(class sizeClass) *bulkhead.Turn {
	place := f.tenure.lanes[class].Turn(&f.lanes[class])
	place.Begin()
	return place
}

// captureSlowly does the work of capture.Page on a goroutine of its own, in short
// turns at the CPU. A step keeps its place in a lane no longer than the size of the
// page explains, so a crawl's patterns hold up no other crawl's pages.
func (f *flow) captureSlowly(r *response, records *recordFile, from capture.Provenance) (found capture.Found, err error) {
	turn := f.tenure.cpu.Turn(&f.cpu)
	r.Pace(turn.Yield)
	proceed := func() bool {
		turn.Yield()
		return f.ctx.Err() == nil
	}
	run := func(class sizeClass, step func()) {
		if class != small {
			defer f.enterLane(class).End()
		}
		turn.Begin()
		defer turn.End()
		if err = cmp.Or(err, f.ctx.Err()); err == nil {
			step()
		}
	}

	var search, record sizeClass
	f.oneSearch(func() crawl.Links {
		run(small, func() { search, record = classify(r.Exchange) })
		if search == heavy && !r.terms.Scope.HasPatterns() {
			// Its links are as large as the document, so the place is theirs until they are delivered.
			r.place, search = f.enterLane(heavy), small
		}
		run(search, func() { found, err = capture.Search(r.Exchange, from.Entry, r.terms.Scope, proceed) })
		if r.terms.Scope.HasPatterns() {
			run(small, func() { found = capture.Sift(found, from.Entry, r.terms.Scope, proceed) })
		}
		return found.Links
	})
	defer f.links.Add(-int64(len(found.Links)))
	if record == small {
		r.Pace(nil) // outside a lane, any number of pages could wait with a compressor each
	}
	run(record, func() { err = capture.Record(records, r.Exchange, from) })
	return found, cmp.Or(err, f.ctx.Err())
}

// oneSearch lets a crawl search one page at a time, and none while the links of
// earlier ones still fill memory. It counts the new links as held.
func (f *flow) oneSearch(search func() crawl.Links) {
	f.searching <- struct{}{}
	defer func() { <-f.searching }()
	for f.links.Load() > bulkyLinkBytes && wait.Sleep(f.ctx, linksPoll) {
	}
	f.links.Add(int64(len(search())))
}
