package upkeep

// This file is what a collector knows. It does no I/O.

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A pass reads one log for so many changes of heads since the last, and up to leastReads in any case.
	changesPerRead, leastReads = 64, 100
	// A seal frees about as much as so many commits.
	changesPerSeal = 64
)

// holdings count, for each object that commits have named, the crawls that may need it.
// A crawl holds all that it needs, and what it has needed since its log was last read.
type holdings struct {
	floor   int64
	objects map[string]*object
	garbage map[*object]struct{} // that nobody holds
	crawls  map[string]*holding
	unread  map[string]*holding // those that have changed since
	changes int                 // in the trails of this pass
}

type object struct {
	name  string
	holds int
}

// generations is a range, inclusive.
type generations [2]int64

// A holding is one crawl's.
type holding struct {
	crawl   string
	head    *wire.Head
	objects []*object
	unknown []generations // in which it may need objects that it does not hold

	changes int   // since it was read
	readAt  int64 // the floor then. Below that, its log itself has shown all that it can ever need
	triedAt int64
	damaged bool // its log, at the last try
}

func newHoldings() *holdings {
	return &holdings{objects: map[string]*object{}, garbage: map[*object]struct{}{}, crawls: map[string]*holding{}, unread: map[string]*holding{}}
}

func (h *holdings) hold(c *holding, names []string) {
	for _, name := range names {
		if !strings.HasPrefix(name, pack.Prefix) && !failpoint.On("collect-extents") { // An extent outlasts the log that names it.
			continue
		}
		o := h.objects[name]
		if o == nil {
			o = &object{name: name}
			h.objects[name] = o
		}
		if o.holds++; o.holds == 1 {
			delete(h.garbage, o)
		}
		c.objects = append(c.objects, o)
	}
}

func (h *holdings) release(objects []*object) {
	for _, o := range objects {
		if o.holds--; o.holds == 0 {
			h.garbage[o] = struct{}{}
		}
	}
}

// allOf returns the generations that a head's log can name.
func allOf(head *wire.Head) []generations {
	return []generations{{head.Position.OldestGeneration, head.Position.NewestGeneration}}
}

// follow takes the next trail. A crawl that has let go of its log frees all that it held, without a read.
func (h *holdings) follow(trail rules.Trail) {
	h.floor = trail.Floor
	for id, changes := range trail.Crawls {
		c := cmp.Or(h.crawls[id], &holding{crawl: id})
		h.hold(c, changes.Named)
		if c.head = trail.Heads[id]; c.head == nil {
			h.release(c.objects)
			delete(h.crawls, id)
			delete(h.unread, id)
			continue
		}
		if h.crawls[id] = c; changes.Unnamed || c.unknown != nil {
			c.unknown = allOf(c.head)
		}
		if n := changes.Commits + changesPerSeal*changes.Seals; n > 0 || changes.Unnamed {
			c.changes, h.changes, h.unread[id] = c.changes+n, h.changes+n, c
		}
	}
}

// due returns the crawls whose logs are to be read: those that must be, and those that have the most to free.
func (h *holdings) due() (due []*holding) {
	var others []*holding
	for _, c := range h.unread {
		switch {
		case c.head.Position.OldestGeneration >= h.floor: // It could free nothing yet.
		case c.unknown != nil && !c.damaged:
			due = append(due, c)
		default:
			others = append(others, c)
		}
	}
	worth := func(c *holding) int64 { return int64(1+c.changes) * (h.floor - c.triedAt) }
	slices.SortFunc(others, func(a, b *holding) int { return cmp.Compare(worth(b), worth(a)) })
	return append(due, others[:min(len(others), max(leastReads, h.changes/changesPerRead))]...)
}

// noteRead takes what a crawl's log needs. Unless that is all, the crawl may need anything in the unknown generations too.
func (h *holdings) noteRead(c *holding, needed []string, unknown []generations) {
	old := c.objects
	if c.triedAt = h.floor; unknown != nil && c.unknown == nil { // What it holds is better.
		return
	}
	if unknown != nil { // They stay known by name for when the rest can be read.
		needed = append(needed, namesOf(old)...)
	} else {
		c.changes, c.readAt = 0, h.floor
		delete(h.unread, c.crawl)
	}
	c.objects, c.unknown = nil, unknown
	h.hold(c, slices.Compact(slices.Sorted(slices.Values(needed))))
	h.release(old)
}

func namesOf(objects []*object) (names []string) {
	for _, o := range objects {
		names = append(names, o.name)
	}
	return names
}

// isKnown returns a test for the generations in which all that is needed is held. A head that states no newest may name any.
func (h *holdings) isKnown() func(generation int64) bool {
	var unknown []generations
	for _, c := range h.unread {
		unknown = append(unknown, c.unknown...)
	}
	known := map[int64]bool{}
	return func(generation int64) bool {
		is, ok := known[generation]
		if !ok {
			is = generation < h.floor && !slices.ContainsFunc(unknown, func(r generations) bool {
				return r[0] <= generation && (generation <= r[1] || r[1] == 0)
			})
			known[generation] = is
		}
		return is
	}
}

// doomed returns the garbage that no commit can name any more, oldest first.
func (h *holdings) doomed() []*object {
	known := h.isKnown()
	doomed := slices.DeleteFunc(slices.Collect(maps.Keys(h.garbage)), func(o *object) bool { return !known(pack.Generation(o.name)) })
	slices.SortFunc(doomed, func(a, b *object) int { return cmp.Compare(a.name, b.name) })
	return doomed
}

func (h *holdings) forget(o *object) {
	delete(h.objects, o.name)
	delete(h.garbage, o)
}

// verified returns the generation below which the logs themselves have shown what is needed, unless they are damaged.
// Only there does an object count as a stray, so that none is lost because a commit has failed to name it.
func (h *holdings) verified() int64 {
	below := h.floor
	for _, c := range h.unread {
		if !c.damaged {
			below = min(below, max(c.readAt, c.head.Position.OldestGeneration))
		}
	}
	return below
}
