package search

// This file finds the captures that may be changes, from the cards alone. Pages lie in another order than their cards, so putting
// a history together misses the CPU's cache several times. One pass over the cards in order first spares most pages that.

import (
	"context"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/words"
)

// siftingCost is for each version of a collection, and captureSiftingCost for each capture.
const siftingCost, captureSiftingCost = 50 * time.Nanosecond, 10 * time.Nanosecond

// Traits are what that pass notes of a version.
type traits uint8

const (
	mayBeListed traits = 1 << iota // the request may want one of its captures
	isOld                          // it has a capture that is shown, and before which the request lists no added page
)

// A sifted part has the traits of its versions.
type sifted struct {
	*shownPart
	traits []traits
	left   segment.Pages
}

// sift reports false if the part has no capture that may be listed.
func (p *shownPart) sift(r ChangeRequest, oldBefore int64) (_ sifted, hasAny bool) {
	s, isWanted := sifted{p, make([]traits, len(p.cards.IDs)), p.pages}, make([]bool, len(p.portions))
	for i, portion := range p.portions {
		isWanted[i] = p.sights[i] != words.Hidden && (r.crawl == "" || portion.Crawl == r.crawl)
	}
	for version := range p.site.all {
		if p.isBlocked(version) {
			continue
		}
		portions, millis := p.cards.Captures(version)
		if _, wasAsked := p.asked[version]; millis[0] < oldBefore && !wasAsked && p.sights[portions[0]] == words.Shown {
			s.traits[version] = isOld
		}
		for i := len(millis) - 1; i >= 0 && millis[i] >= r.since; i-- {
			if isWanted[portions[i]] && millis[i] <= r.after.millis {
				s.traits[version], hasAny = s.traits[version]|mayBeListed, true
				break
			}
		}
	}
	return s, hasAny
}

// eachUnclear calls see with the history of each page that may have a change which is wanted. It must not keep that.
func (h *histories) eachUnclear(ctx context.Context, r ChangeRequest, see func(page uint64, history []sighting)) error {
	oldBefore := max(r.since, h.startingPoint/int64(time.Millisecond))
	if !slices.Contains(r.kinds, added) {
		oldBefore = math.MaxInt64
	}
	var parts []sifted
	var cost time.Duration
	more := false
	for _, p := range h.parts {
		if len(p.site) > 0 {
			s, hasAny := p.sift(r, oldBefore)
			parts, more = append(parts, s), more || hasAny
			cost += time.Duration(p.Segment.Versions)*siftingCost + time.Duration(p.Segment.Captures)*captureSiftingCost
		}
	}
	var history []sighting
	counts := make([]int, len(parts)) // of each part's versions of the page
	for page := uint64(0); more; {
		all := traits(0)
		for i := range parts {
			s, n := &parts[i], 0
			for ; n < len(s.left) && s.left[n].ID == page; n++ {
				all |= s.traits[s.left[n].Version]
			}
			counts[i] = n
		}
		if all&mayBeListed != 0 && (all&isOld == 0 || hasSeveralVersions(parts, counts)) {
			history = history[:0]
			for _, s := range parts {
				history = s.take(history, s.left, page)
			}
			cost += time.Duration(len(history)) * historyCost
			see(page, inOrder(history))
		}
		page, more = math.MaxUint64, false
		for i := range parts {
			if s := &parts[i]; len(s.left) > counts[i] {
				s.left = s.left[counts[i]:]
				page, more = min(page, s.left[0].ID), true
			} else {
				s.left = nil
			}
		}
	}
	return h.pay(ctx, cost)
}

func hasSeveralVersions(parts []sifted, counts []int) bool {
	var first *uint64
	for i, n := range counts {
		if n > 1 {
			return true
		} else if n == 0 {
			continue
		} else if id := &parts[i].cards.IDs[parts[i].left[0].Version]; first == nil {
			first = id
		} else if *id != *first {
			return true
		}
	}
	return false
}

// A trail is a hash of a page's history up to a capture, and of the watch by which that is judged. That is all on which it depends
// whether the capture is a change. So the Engine remembers the trails of those that were none, and a feed need not read them again.
type trail uint64

type trailStart struct {
	collection string
	watch      watchKey
}

const clearedBytes, trailBytes = 48 << 20, 160

func (t trail) then(seed maphash.Seed, s sighting) trail {
	return trail(maphash.Comparable(seed, struct {
		before               trail
		reading              reading
		millis               int64
		isSignedIn, findsNew bool
	}{t, s.reading(), s.millis, s.isSignedIn(), s.findsNewPages()}))
}

// A suspect is a capture that may be a change.
type suspect struct {
	place
	trail trail
}

// A lastSeen is what a page's captures have shown so far.
type lastSeen struct {
	version uint64
	// isUnsure says that the version has followed another, and that no capture since is known to have built nothing.
	// The first that is may show that the other's built lines are gone.
	isUnsure bool
}

// repeats notes a further capture, and reports whether that can be no change.
func (l *lastSeen) repeats(s sighting) bool {
	isSame, isNews := l.version == s.id(), l.isUnsure && s.builtNothing()
	l.isUnsure = !s.builtNothing() && (l.isUnsure || !isSame && l.version != 0)
	l.version = s.id()
	return isSame && !isNews
}

// suspects returns the first after the cursor, and whether those are all.
func (c *comparer) suspects(ctx context.Context, r ChangeRequest) (found []suspect, isAll bool, err error) {
	most, last := max(mostSuspected, r.limit), place{millis: math.MinInt64}
	cut := func() {
		if slices.SortFunc(found, func(a, b suspect) int { return a.compare(b.place) }); len(found) > most {
			found, last = found[:most], found[most].place
		}
	}
	wantsAdded := slices.Contains(r.kinds, added)
	err = c.eachUnclear(ctx, r, func(page uint64, history []sighting) {
		var strangers, members lastSeen // by crawls that were not signed in, and by those that were
		t := trail(maphash.Comparable(c.seed, trailStart{c.Record.Id, c.watch.id}))
		for i, s := range history {
			t = t.then(c.seed, s)
			seen := &strangers
			if s.isSignedIn() {
				seen = &members
			}
			at, isSame := place{s.millis, page, s.id()}, seen.repeats(s)
			if isSame || i == 0 && (!wantsAdded || s.isGone() || !s.findsNewPages()) {
				continue
			}
			if s.millis >= r.since && (r.crawl == "" || s.member().Crawl == r.crawl) && r.after.compare(at) < 0 && at.compare(last) < 0 && c.cleared.Get(t) == nil {
				if found = append(found, suspect{at, t}); len(found) == 2*most {
					cut()
				}
			}
		}
	})
	cut()
	return found, last.millis == math.MinInt64, err
}
