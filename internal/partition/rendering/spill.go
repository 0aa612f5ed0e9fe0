package rendering

// This file keeps in the store the pages that memory has no room for. So neither a worker that others
// have filled, nor renderers that they keep busy, cost a crawl a render or slow its fetching.
// Pages leave and return with commits, so that the log has each of them in one place or the other.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// MaxQueuedBytes bounds all pages that wait, to about 150,000, since each checkpoint
	// lists their parts. Further ones are left out with a warning.
	MaxQueuedBytes = 32 << 20
	// partBytes of pages are the least that is read back at once.
	partBytes = awaitingBytesOverBudget / 2
)

// spill is the pages that lie in the store, oldest first.
type spill struct {
	parts        []*wire.SpilledPages
	pages, bytes int // of all parts
	example      string

	wanted   []*wire.SpilledPages // the first parts, if a commit is to read them
	wantedAt time.Time
}

func sizeOf(part *wire.SpilledPages) int { return int(part.Ref.Length) + int(part.Count)*pageOverhead }

func (s *spill) apply(change *wire.Renders) {
	s.example = cmp.Or(change.GetSpilledExample(), s.example)
	for _, part := range change.GetSpilled() {
		s.parts = append(s.parts, part)
		s.pages += int(part.Count)
		s.bytes += sizeOf(part)
	}
	for range min(int(change.GetLoaded()), len(s.parts)) {
		s.pages -= int(s.parts[0].Count)
		s.bytes -= sizeOf(s.parts[0])
		s.parts = s.parts[1:]
	}
}

// changeSpill makes a change, and has the next commit hold it.
func (q *Queue) changeSpill(change *wire.Renders) {
	q.spill.apply(change)
	proto.Merge(q.changes, change)
	q.crawl.Changed()
}

// A Commit is the queue's part of its partition's commit.
type Commit struct {
	Entry *wire.Renders // for the log; it may be nil

	writing *pack.Writer
	reading []*wire.SpilledPages
	read    []*wire.RenderPage
}

// Objects returns those that Entry names, and those of them that no commit has named before.
func (c *Commit) Objects() (all, fresh []string) {
	for _, part := range c.Entry.GetSpilled() {
		all = append(all, part.Ref.Object)
	}
	all = slices.Compact(all)
	if c.writing != nil {
		fresh = all[len(all)-1:]
	}
	return all, fresh
}

// Prepare stores the pages that leave memory, and reads those that return. It may
// run beside the queue's methods, and may be repeated after an error.
func (c *Commit) Prepare(ctx context.Context, objects store.Store) error {
	c.read = nil
	for _, part := range c.reading {
		data, err := pack.Read(ctx, objects, part.Ref)
		if err != nil && !errors.Is(err, pack.ErrDamaged) && !errors.Is(err, store.ErrNotFound) {
			return err
		}
		var stored wire.Renders
		if err == nil && proto.Unmarshal(data, &stored) == nil { // Otherwise takeBack warns of its pages.
			c.read = append(c.read, stored.Pages...)
		}
	}
	if c.writing == nil {
		return nil
	}
	return c.writing.Upload(ctx, objects)
}

// waitingBytes is the memory of the pages, but for the URLs that are remembered by the open ones and by the next to be opened.
func (q *Queue) waitingBytes() int {
	bytes := q.bytes + q.Use().PutBackBytes
	if len(q.turns) > 0 {
		bytes -= missedBytes(q.turns[0].queue[0])
	}
	return bytes
}

func (q *Queue) roomBytes() int {
	if q.overBudget {
		return awaitingBytesOverBudget
	}
	return MaxAwaitingBytes
}

// lastInTurn returns the pages that wait: first those whose calls have failed, and then the ends of the longest
// queues. It leaves out the next to be opened, or one that has just returned might leave again untried.
func (q *Queue) lastInTurn() (pages []*wire.RenderPage) {
	places := map[*wire.RenderPage]int{}
	for _, c := range q.turns {
		for i, page := range c.queue {
			if q.tried[digest(page.Url)] {
				i = math.MaxInt
			}
			pages, places[page] = append(pages, page), i
		}
	}
	pages = pages[1:]
	slices.SortStableFunc(pages, func(a, b *wire.RenderPage) int { return cmp.Compare(places[a], places[b]) })
	slices.Reverse(pages)
	return pages
}

// spillExcess frees half of the room once it is all used.
func (q *Queue) spillExcess(c *Commit, newName func() string) {
	room := q.roomBytes()
	if len(q.turns) == 0 || q.waitingBytes() <= room {
		return
	}
	var leaving []*wire.RenderPage
	for _, page := range q.lastInTurn() {
		if q.waitingBytes() > room/2 {
			leaving = append(leaving, page)
			q.removePage(page)
		}
	}
	for _, c := range q.turns {
		c.queue = slices.DeleteFunc(c.queue, func(page *wire.RenderPage) bool { return !q.Awaits(page.Url) })
	}
	if len(leaving) == 0 {
		return
	}
	q.turns = slices.DeleteFunc(q.turns, func(c *class) bool { return len(c.queue) == 0 })

	c.writing = pack.NewWriter(newName())
	change := &wire.Renders{SpilledExample: leaving[0].Url}
	part, bytes := &wire.Renders{}, 0
	for i, page := range slices.Backward(leaving) {
		part.Pages = append(part.Pages, page)
		if bytes += awaitingBytes(page) + missedBytes(page); bytes >= partBytes || i == 0 {
			data, _ := proto.Marshal(part) // Its strings are URLs, which are UTF-8.
			change.Spilled = append(change.Spilled, &wire.SpilledPages{Ref: c.writing.Section(data), Count: int32(len(part.Pages))})
			part, bytes = &wire.Renders{}, 0
		}
	}
	q.changeSpill(change)
}

// reviewSpill has the next commit read pages back if few are left in memory, or if the calls for those keep failing.
func (q *Queue) reviewSpill(now time.Time) {
	s := &q.spill
	due := len(q.turns) == 0 || q.waitingBytes() < q.roomBytes()/4
	if len(q.open) > 0 && q.onlyFailing() {
		due = now.Sub(s.wantedAt) > Absence
	}
	if !due || len(s.parts) == 0 || len(s.wanted) > 0 {
		return
	}
	n := min(max((q.roomBytes()/2-q.waitingBytes())/partBytes, 1), len(s.parts))
	s.wanted, s.wantedAt = s.parts[:n], now
	q.crawl.Changed()
}

// takeBack queues the pages that a commit has read. They go first, unless their calls have failed.
func (q *Queue) takeBack(c *Commit) {
	if len(c.reading) == 0 || len(q.spill.wanted) == 0 { // They may have been abandoned meanwhile.
		return
	}
	before := q.spill.pages
	q.spill.wanted = nil
	q.changeSpill(&wire.Renders{Loaded: int32(len(c.reading))})
	if lost := before - q.spill.pages - len(c.read); lost > 0 {
		q.crawl.Warn(crawl.WarnNotRendered, int64(lost), q.spill.example)
	}
	for _, page := range slices.Backward(c.read) {
		if q.Awaits(page.Url) || !q.crawl.Has(page) {
			continue
		}
		q.bytes += awaitingBytes(page)
		q.put(page)
		if q.tried[digest(page.Url)] {
			q.enqueue(page)
		} else {
			q.enqueueFirst(page)
		}
	}
	q.charge()
}

func (q *Queue) abandonSpilled() {
	if s := &q.spill; len(s.parts) > 0 {
		q.crawl.Warn(crawl.WarnNotRendered, int64(s.pages), s.example)
		s.wanted = nil
		q.changeSpill(&wire.Renders{Loaded: int32(len(s.parts))})
	}
}
