package reread

// A crawl does not keep the links that it leaves out, since they can outnumber its URLs many times. It only remembers
// for which reasons it has left any out. If one of those is lifted, a sweep queues every page that had been saved by then.
// The exception is a seed of a list that redirects: the frontier brings back the links to its target, and needs no sweep.

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// ListedAtOnce is about how many records a job should list. The next waits until fewer items than that are left.
	ListedAtOnce = 512

	// The seeds of a long list widen its scope for hours. So a crawl that has other work spends only one part in so many of its time on sweeps.
	sweepShare = 10

	noDepthLimit = math.MaxInt64
)

type sweep struct {
	*wire.Sweep
	changed    bool  // since the last commit
	committing bool  // a commit that cannot be read yet has Widened
	widenedIn  int64 // its sequence
	outdated   int64 // see Outdate

	began, restEnds time.Time
	listedAt        time.Time
}

func openSweep(rules crawl.ScopeRules, position *wire.Position, log []*wire.LogEntry) sweep {
	// A log from before format 7 has no such state. Its counts say nearly as much, and its crawl had some max_depth.
	skipped := func(why crawl.Skip) bool { return position.GetSkips()[string(why)] > 0 }
	state := &wire.Sweep{
		LeftOutside: skipped(crawl.SkipScope), LeftExcluded: skipped(crawl.SkipExcluded), ReachedDepth: skipped(crawl.SkipDepth),
		MaxDepth: depthLimit(rules), Exclusions: digests(rules.Exclude),
	}
	if state.ReachedDepth {
		state.MaxDepth = min(state.MaxDepth, noDepthLimit-1)
	}
	s := sweep{Sweep: state, changed: true}
	for _, entry := range log {
		if entry.Sweep != nil {
			s.Sweep, s.changed = proto.CloneOf(entry.Sweep), false
		}
	}
	s.committing, s.widenedIn, s.Widened = s.Widened, position.GetSequence(), false
	return s
}

// LeavesSweep reports whether an ended crawl's scope has widened to some rules, and not all its saved pages have been listed since.
// The rules may have changed while the crawl had no holder.
func LeavesSweep(rules crawl.ScopeRules, position *wire.Position, log []*wire.LogEntry) bool {
	q := &Queue{sweep: openSweep(rules, position, log)}
	q.SetRules(rules, false)
	return !q.sweep.idle()
}

func depthLimit(rules crawl.ScopeRules) int64 {
	if rules.MaxDepth == nil {
		return noDepthLimit
	}
	return int64(*rules.MaxDepth)
}

func digests(patterns []string) (all []uint64) {
	for _, pattern := range patterns {
		all = append(all, xxh3.HashString(pattern))
	}
	return all
}

// LeftOut says for which reasons a page may have more links than the crawl has followed.
type LeftOut struct {
	Outside, Excluded, TooDeep bool
	ByScripts                  bool // those links were not in the page's text
}

// Any reports whether there is such a reason.
func (l LeftOut) Any() bool { return l.Outside || l.Excluded || l.TooDeep }

// Note remembers what a page has left out.
func (q *Queue) Note(left LeftOut) {
	s := &q.sweep
	raise := func(flag *bool, now bool) {
		if now && !*flag {
			*flag, s.changed = true, true
		}
	}
	raise(&s.LeftOutside, left.Outside)
	raise(&s.LeftExcluded, left.Excluded)
	raise(&s.ReachedDepth, left.TooDeep)
	raise(&s.LeftByScripts, left.ByScripts && left.Any())
}

// ReachedDepth reports whether max_depth may have left something out.
func (q *Queue) ReachedDepth() bool { return q.sweep.ReachedDepth }

// LeftByScripts reports whether rendering a page again under a wider scope may find more.
func (q *Queue) LeftByScripts() bool { return q.sweep.LeftByScripts }

// SeedAdded says that the scope has one more seed. If pages await a render, those may yet report links that the old scope left out.
func (q *Queue) SeedAdded(rendering bool) { q.widen(q.sweep.LeftOutside || rendering) }

// SetRules takes the scope's rules as they are now, and reports whether saved pages may now lead further. See SeedAdded for rendering.
func (q *Queue) SetRules(rules crawl.ScopeRules, rendering bool) (wider bool) {
	s, depth, exclusions := &q.sweep, depthLimit(rules), digests(rules.Exclude)
	if depth > s.MaxDepth {
		wider = true
		q.widen(s.ReachedDepth || rendering)
	}
	if s.MaxDepth == noDepthLimit && rules.MindsDepth() { // So far each URL has only its first way, and any page may have a shorter one.
		wider, s.LeftByScripts = true, true
		q.widen(true)
	}
	if q.LiftsExclusion(rules) {
		wider = true
		q.widen(s.LeftExcluded || rendering)
	}
	s.changed = s.changed || depth != s.MaxDepth || !slices.Equal(exclusions, s.Exclusions)
	s.MaxDepth, s.Exclusions = depth, exclusions
	return wider
}

// LiftsExclusion reports whether rules lack a pattern that those of the last SetRules had.
func (q *Queue) LiftsExclusion(rules crawl.ScopeRules) bool {
	exclusions := digests(rules.Exclude)
	return slices.ContainsFunc(q.sweep.Exclusions, func(old uint64) bool { return !slices.Contains(exclusions, old) })
}

func (q *Queue) widen(matters bool) {
	if matters || q.job != nil {
		q.sweep.Widened, q.sweep.changed = true, true
	}
}

// Outdate says that the tasks up to this id were lent under a narrower scope.
func (q *Queue) Outdate(lastTask int64) { q.sweep.outdated = lastTask }

// Saved takes what a page that is being saved has left out. No sweep would come to one that was on loan when the scope widened.
func (q *Queue) Saved(e crawl.Entry, task int64, left LeftOut) {
	if q.Note(left); left.Any() && 0 < task && task <= q.sweep.outdated {
		q.frontier.ReadAgain(e)
	}
}

// Changed reports whether a commit would hold something.
func (q *Queue) Changed() bool { return q.sweep.changed }

// Take returns what the commit of that sequence has to hold, or nil.
func (q *Queue) Take(sequence int64, checkpoint bool) *wire.Sweep {
	s := &q.sweep
	if !s.changed && !checkpoint {
		return nil
	}
	taken := proto.CloneOf(s.Sweep)
	if s.Widened {
		s.committing, s.widenedIn, s.Widened = true, sequence, false
	}
	taken.Widened, s.changed = s.committing, false
	return taken
}

// Readable tells the queue what can be read by now. A sweep must reach the end of the commit in which the scope widened.
func (q *Queue) Readable(position *wire.Position) {
	q.committed, q.isReadable = position, true
	if s := &q.sweep; s.committing && position.GetSequence() >= s.widenedIn {
		s.NextUntil = position.GetArchiveBytes()
		s.committing, s.changed = false, true
	}
}

func (s *sweep) idle() bool { return !s.Widened && !s.committing && s.Until+s.NextUntil == 0 }

// next returns the part of the archive to list now, or zeros.
func (s *sweep) next(now time.Time, stats frontier.Stats) (from, until int64) {
	// The pages that were listed last may still be among the unsieved links, and so in no count.
	uncounted := stats.Unsieved > stats.Filed && now.Sub(s.listedAt) < time.Second
	if stats.Again >= ListedAtOnce || uncounted || stats.Unread {
		return 0, 0
	}
	if s.Until == 0 && (stats.Exhausted || now.After(s.restEnds)) {
		s.Until, s.NextUntil = s.NextUntil, 0
	}
	if s.began.IsZero() && s.Until > 0 {
		s.began = now
	}
	return s.From, s.Until
}

func (s *sweep) advance(now time.Time, end int64) {
	s.From, s.listedAt = end, now
	s.changed = true
	if end >= s.Until {
		s.From, s.Until = 0, 0
		s.began, s.restEnds = time.Time{}, now.Add((sweepShare-1)*max(now.Sub(s.began), time.Second))
	}
}
