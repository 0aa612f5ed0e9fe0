package renderer

// This file shares out the memory for pages that wait in their browsers.
//
// A page that waits has no turn, so no other page waits for it. The room is the memory of the turns that nobody has, and
// whatever the machine has to spare. So a renderer needs no more memory than its turns do. When the waiting pages have more than the room, one is
// evicted: its browser is ended, and its holder has it loaded again once its files have come. The tenant that keeps
// most loses a page, of its crawl that keeps most. A crawl does not start a page that would only evict another of its own.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// roomPerBrowser is what a running page may take. Waiting pages together get at most as much for each of a renderer's browsers.
	roomPerBrowser = 1 << 30
	// leastKept is what a waiting page is charged at least, which bounds the number of their browsers.
	leastKept = 128 << 20
	// placeKept is how long a page may wait before its own crawl's next page can take its place.
	placeKept = 20 * time.Second
)

var errEvicted = errors.New("its browser's memory was needed for other pages")

// pause gives the turn up while wait runs, and then waits for the next. The page's browser keeps so many bytes meanwhile.
func (t *turn) pause(bytes int64, wait func() error) error {
	if t.ctx.Err() != nil {
		return context.Cause(t.ctx)
	}
	ts := t.turns
	ts.mu.Lock()
	t.settle()
	t.pausedAt, ts.paused = time.Now(), append(ts.paused, t)
	t.keep(max(bytes, leastKept))
	ts.makeRoom()
	ts.grant()
	ts.mu.Unlock()

	aged := time.AfterFunc(placeKept, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		ts.grant()
	})
	defer aged.Stop()
	if err := wait(); err != nil {
		return err
	}
	return t.await()
}

// room is the memory for waiting pages while so many pages run.
func (ts *turns) room(running int) int64 {
	all := int64(ts.browsers) * roomPerBrowser
	return min(all, all-int64(running)*roomPerBrowser+min(ts.spareBytes, all))
}

// makeRoom evicts pages until the rest fit. It needs ts.mu.
func (ts *turns) makeRoom() {
	for ts.all.kept > ts.room(ts.all.running) {
		victim := ts.victim(nil)
		victim.keep(0)
		victim.evict(errEvicted)
	}
}

// keep sets what a page is charged. With nothing it is no longer paused. It needs ts.mu.
func (t *turn) keep(bytes int64) {
	for _, a := range t.path {
		a.kept += bytes - t.kept
	}
	if t.kept = bytes; bytes == 0 {
		t.turns.paused = slices.DeleteFunc(t.turns.paused, func(other *turn) bool { return other == t })
	}
}

// victim returns the page that is evicted next, as it would be if a newcomer were waiting too. Among a
// crawl's pages that is one that has waited too long, or else the one that is cheapest to load again.
func (ts *turns) victim(newcomer *turn) *turn {
	kept := func(t *turn, level int) int64 {
		if newcomer != nil && newcomer.path[level] == t.path[level] {
			return t.path[level].kept + leastKept
		}
		return t.path[level].kept
	}
	worth := func(t *turn) time.Duration {
		if time.Since(t.pausedAt) >= placeKept {
			return t.worked / 10
		}
		return t.worked + placeKept
	}
	return slices.MinFunc(ts.paused, func(a, b *turn) int {
		return cmp.Or(cmp.Compare(kept(b, 1), kept(a, 1)), cmp.Compare(kept(b, 2), kept(a, 2)), cmp.Compare(worth(a), worth(b)))
	})
}

// hasPlace is false of a new page if the room is full, and the page that would make way is one of its own crawl that has not waited long.
func (ts *turns) hasPlace(t *turn) bool {
	running := ts.all.running + 1
	if t.kept > 0 || t.path[2].kept == 0 || ts.all.kept <= min(ts.room(running), ts.room(0)-int64(running)*leastKept) {
		return true
	}
	victim := ts.victim(t)
	return victim.path[2] != t.path[2] || time.Since(victim.pausedAt) >= placeKept
}
