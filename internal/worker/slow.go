package worker

import (
	"time"

	"github.com/harborlight/fairshare/internal/capture"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/links"
)

const (
	// bulkyLinkBytes is how much a crawl may hold in links that are not stored yet
	// before its next page waits to be searched. One page can have four times that.
	bulkyLinkBytes = 4 << 20
	linksPoll      = 20 * time.Millisecond
)

// isSlow reports whether a page cannot be trusted to take a moment and little memory.
func (f *flow) isSlow(r *response) bool {
	return r.terms.Scope.HasPatterns() || f.links.Load() > bulkyLinkBytes || capture.Heavy(r.Exchange)
}

// captureSlowly does the work of capture.Page on a goroutine of its own, in short
// turns at the CPU. The steps that need much memory also wait for a place in the
// heavy or the bulk lane, and keep it no longer than the size of the page explains.
// So neither a crawl's patterns nor its gigabyte files hold up another's large pages.
func (f *flow) captureSlowly(r *response, records *recordFile, from capture.Provenance) (found capture.Found, err error) {
	t, heavy := f.tenure, false
	cpu := &turn{lane: t.light, queue: &f.light}
	r.Pace(cpu.yield)
	in := func(l *lane, q *laneQueue, step func()) {
		if heavy {
			place := &turn{lane: l, queue: q}
			place.begin()
			defer place.end()
		}
		cpu.begin()
		defer cpu.end()
		if err == nil && f.ctx.Err() == nil {
			step()
		}
	}
	proceed := func() bool {
		cpu.yield()
		return f.ctx.Err() == nil
	}
	in(nil, nil, func() { heavy = capture.Heavy(r.Exchange) })

	f.oneSearch(func() crawl.Links {
		in(t.heavy, &f.heavy, func() { found, err = capture.Search(r.Exchange, from.Entry, r.terms.Scope, proceed) })
		cpu.begin()
		defer cpu.end()
		found = capture.Sift(found, from.Entry, r.terms.Scope, proceed)
		return found.Links
	})
	defer f.links.Add(-int64(len(found.Links)))

	record := func() { err = capture.Record(records, r.Exchange, from) }
	if r.Size() > links.MaxBytes {
		in(t.bulk, &f.bulk, record)
	} else {
		in(t.heavy, &f.heavy, record)
	}
	if err == nil {
		err = f.ctx.Err()
	}
	return found, err
}

// oneSearch lets a crawl search one page at a time, and none while the links of
// earlier ones still fill memory. It counts the new links as held.
func (f *flow) oneSearch(search func() crawl.Links) {
	f.searching <- struct{}{}
	defer func() { <-f.searching }()
	for f.links.Load() > bulkyLinkBytes && sleep(f.ctx, linksPoll) {
	}
	f.links.Add(int64(len(search())))
}
