package rules

// The coordinator that collects garbage notes what each head has come to name. That is no part
// of the ledger, and costs it no write. Whenever the notes may have a hole, the collector starts afresh.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

// trailGenerations is for how long notes are kept that nobody takes.
const trailGenerations = 20

type trail struct {
	reader  any
	taken   int64 // the generation in which it last did
	changes map[string]*HeadChanges
}

// HeadChanges are those of one partition since they were last taken. A crawl that has let go of its log has them too.
type HeadChanges struct {
	Named          []string // objects that it may need now
	Unnamed        bool     // it may need others too, which only its log can tell
	Commits, Seals int
}

func (t *trail) note(crawl string, old, head *wire.Head) {
	from, to := old.GetPosition(), head.GetPosition()
	if t == nil || len(from.GetLog())+len(to.GetLog()) == 0 {
		return
	}
	c := t.changes[crawl]
	if c == nil {
		c = new(HeadChanges)
		t.changes[crawl] = c
	}
	if old.GetSealedBytes() != head.GetSealedBytes() || len(old.GetGaps()) != len(head.GetGaps()) {
		c.Seals++
	}
	pieces := len(c.Named)
	for _, piece := range to.GetLog() {
		if !slices.ContainsFunc(from.GetLog(), func(was *wire.Ref) bool { return was.Object == piece.Object }) {
			c.Named = append(c.Named, piece.Object)
		}
	}
	if len(to.GetLog()) == 0 || len(c.Named) == pieces && to.Sequence == from.GetSequence() {
		return
	}
	c.Commits, c.Named = c.Commits+1, append(c.Named, to.Added.GetObjects()...)
	c.Unnamed = c.Unnamed || to.Added == nil || to.Sequence != from.GetSequence()+1
}

func (s *Storage) dropStaleTrail() {
	if s.trail != nil && s.Generation() > s.trail.taken+trailGenerations {
		s.trail = nil
	}
}

// A Trail is how heads have changed, up to one revision. No later commit can name
// an object below its floor unless one of the heads needs it already.
type Trail struct {
	Afresh            bool // it follows no earlier one, and has all the crawls that have logs
	Generation, Floor int64
	Crawls            map[string]*HeadChanges
	Heads             map[string]*wire.Head // of those that still have logs
}

// TakeTrail returns what has changed since the same reader last took it. It changes the State.
func (s *Storage) TakeTrail(reader any) Trail {
	taken := Trail{Afresh: s.trail == nil || s.trail.reader != reader, Generation: s.Generation(), Floor: s.generations.GetFloor(), Heads: map[string]*wire.Head{}}
	if taken.Afresh {
		taken.Crawls = make(map[string]*HeadChanges, len(s.crawls.logged))
		for _, c := range s.crawls.logged {
			for _, p := range c.partitions() {
				taken.Crawls[p.id] = &HeadChanges{Unnamed: true}
			}
		}
	} else {
		taken.Crawls = s.trail.changes
	}
	for id := range taken.Crawls {
		if c := s.crawls.anyPartition(id); c != nil && c.hasLog() {
			taken.Heads[id] = c.head
		}
	}
	s.trail = &trail{reader, s.Generation(), map[string]*HeadChanges{}}
	return taken
}

// noteTrail follows a change of a crawl's head.
func (s *Storage) noteTrail(id string, old, head *wire.Head) { s.trail.note(id, old, head) }
