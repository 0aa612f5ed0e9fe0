package partition

// This file is the memory of redirects.go. A redirect that waits too long is saved as it is. If its chain comes back after all, the crawl warns.

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// No further chain begins beyond these two. Those that have begun may take as much again.
	maxRedirectBytes = 3 << 20
	maxAwaited       = 2048

	maxChecks       = 2048
	maxRedirectWait = 15 * time.Minute
	// Targets at dead hosts must not take all the room.
	redirectWaitIfFull = time.Minute
)

// A heldRedirect is a response that is not saved yet. Its item stays taken from the frontier.
type heldRedirect struct {
	item       frontier.Item
	result     *wire.Result
	key        uint64 // the digest of its URL
	awaits     uint64 // that of its target, or a task's checkKey
	bytes      int
	unlikely   bool         // to come back: browsers may remember it, and no cookie has been set
	stands     bool         // a repeated request has shown that it is no refusal
	broken     bool         // its target is a check, so if it is saved it will not replay
	seenBefore bool         // its target was not asked for its sake
	letter     *wire.Letter // set if it stands in for another partition's: see letters.go
}

// A target is a URL that held redirects wait for.
type target struct {
	since     time.Time
	unsure    bool // whether it is new, until a large frontier has sieved it
	inherited bool // from an earlier holder, whose redirect has not come again yet
	linked    bool // a link leads to it too
	crowded   bool // the partition that holds its redirect is short of room
}

// redirects are those that a crawl holds. The zero value is empty.
type redirects struct {
	held    []*heldRedirect
	bytes   int
	likely  int // those of them that may well come back
	awaited map[uint64]target
	parked  []frontier.Item // targets whose redirects an earlier holder held
	last    []frontier.Item // checks that are linked as pages, and wait until no other page can need them

	begun map[uint64]bool // the digests of the URLs without an outcome at which a chain has begun

	knownChecks
	heldByPlace
	letters

	due       bool // something may have no more to wait for
	cramped   bool // something waits only for room within a limit
	changed   bool // since the last commit
	reviewed  time.Time
	reclaimed time.Time // when an inherited target last got its redirect
	checked   time.Time // when a page last came back through a check
	behind    bool      // see checksAwaitSieve
}

// knownChecks are the URLs that have turned out to be checks of cookies.
type knownChecks struct {
	checks []uint64        // the one that was used longest ago is first
	listed map[uint64]bool // the same
}

func (s *redirects) size() int {
	return s.bytes + s.standInBytes + 512*(s.items()+len(s.standIns)+len(s.sent)) + 64*(len(s.awaited)+len(s.begun)) + 32*len(s.checks)
}

// items counts those that are taken from the frontier, and are no tasks.
func (s *redirects) items() int { return len(s.held) + len(s.parked) + len(s.last) }

// waits counts the targets that are awaited, here or in other partitions.
func (s *redirects) waits() int { return len(s.awaited) + len(s.sent) }

// waiting returns the held redirects, and those that stand in for other partitions'.
func (s *redirects) waiting() []*heldRedirect {
	if len(s.standIns) == 0 {
		return s.held
	}
	return slices.Concat(s.held, s.standIns)
}

// room returns about how many more chains may begin.
func (s *redirects) room(shortOfMemory bool) int {
	return roomBeside(s.waits(), s.bytes, shortOfMemory)
}

func roomBeside(chains, bytes int, shortOfMemory bool) int {
	most := maxAwaited
	if shortOfMemory {
		most /= 16
	}
	return most - max(chains, bytes/(maxRedirectBytes/maxAwaited))
}

func (s *redirects) isFull(shortOfMemory bool) bool { return s.room(shortOfMemory) <= 0 }

// mayNeedCheck reports whether a redirect seems to expect its visitor back, from a check that is saved or forgotten.
func (s *redirects) mayNeedCheck(r *heldRedirect) bool {
	set := cookies.List(r.result.Cookies).PassedOn(r.item.URL, r.result.Redirect.Target)
	return len(r.result.Links) > 0 && (set.Name(r.item.URL) || len(set) > 0 && len(s.checks) > maxChecks*7/8)
}

// hold reports false if the redirect must be saved at once.
func (s *redirects) hold(r *heldRedirect, shortOfMemory bool) bool {
	room := 2 * maxRedirectBytes
	if r.unlikely {
		room = maxRedirectBytes / 16
	} else if shortOfMemory {
		room /= 16
	}
	if len(r.result.Redirect.Records) == 0 || s.bytes+proto.Size(r.result) > room { // Large records come as other pages' do.
		s.giveUp(r.awaits)
		return false
	}
	r.unlikely = r.unlikely && s.sent[r.awaits] == nil // It cannot be let go, since the other partition would not know.
	s.keep(r)
	s.due = s.due || len(s.parked) > 0
	return true
}

func (s *redirects) keep(r *heldRedirect) {
	r.key, r.bytes = digest(r.item.URL), proto.Size(r.result)
	s.held = append(s.held, r)
	s.count(r, 1)
}

func (s *redirects) count(r *heldRedirect, sign int) {
	if s.bytes += sign * r.bytes; !r.unlikely {
		s.likely += sign
	}
	if r.item.IsEmbed() || r.item.IsTarget() {
		return
	}
	if s.pagesAt == nil {
		s.pagesAt, s.pagesIn = map[string]int64{}, map[string]int64{}
	}
	add := func(pages map[string]int64, name string) {
		if pages[name] += int64(sign); pages[name] == 0 {
			delete(pages, name)
		}
	}
	host := weburl.Host(r.item.URL)
	add(s.pagesAt, host)
	add(s.pagesIn, crawl.RegisteredDomain(host))
}

// take removes the redirects that are chosen, and returns them.
func (s *redirects) take(chosen func(*heldRedirect) bool) (taken []*heldRedirect) {
	s.held = slices.DeleteFunc(s.held, func(r *heldRedirect) bool {
		if !chosen(r) {
			return false
		}
		taken = append(taken, r)
		s.count(r, -1)
		return true
	})
	return taken
}

// itemOf returns nil unless the URL with that digest is held.
func (s *redirects) itemOf(key uint64) *frontier.Item {
	for _, r := range s.held {
		if r.key == key {
			return &r.item
		}
	}
	return nil
}

func (s *redirects) await(key uint64, to target) {
	if s.awaited == nil {
		s.awaited = map[uint64]target{}
	}
	if len(s.awaited) < 2*maxAwaited {
		s.awaited[key], s.changed = to, true
	}
}

// reclaim reports whether a redirect's target has kept its room from an earlier holder.
func (s *redirects) reclaim(now time.Time, key uint64) bool {
	to := s.awaited[key]
	if to.inherited {
		s.awaited[key], s.reclaimed = target{since: now, linked: to.linked}, now
	}
	return to.inherited
}

// hasBegun reports whether a URL has redirected, under this holder or an earlier one, and has no outcome yet.
func (s *redirects) hasBegun(url string) bool { return len(s.begun) > 0 && s.begun[digest(url)] }

func (s *redirects) begin(key uint64) {
	if s.begun == nil {
		s.begun = map[uint64]bool{}
	}
	s.begun[key], s.changed = true, true
}

// end takes a URL that has its outcome.
func (s *redirects) end(key uint64) {
	if s.forget(key); s.begun[key] {
		delete(s.begun, key)
		s.changed = true
	}
}

// renew counts the wait for a target from a later time.
func (s *redirects) renew(key uint64, since time.Time) {
	if to, ok := s.awaited[key]; ok && since.After(to.since) {
		to.since = since
		s.awaited[key] = to
	}
}

func (s *redirects) isAwaited(key uint64) bool {
	return !s.awaited[key].since.IsZero() || s.sent[key] != nil
}

func (s *redirects) forget(key uint64) {
	if s.isAwaited(key) {
		delete(s.awaited, key)
		delete(s.sent, key)
		s.due, s.changed = true, true
	}
}

// mayLetGo is true of a redirect that is unlikely to come back, unless an earlier one still waits for it.
func (s *redirects) mayLetGo(r *heldRedirect) bool { return r.unlikely && !s.isAwaited(r.key) }

// giveUp forgets a target unless a redirect still waits for it.
func (s *redirects) giveUp(key uint64) {
	if s.isOrphan(key) {
		s.forget(key)
	}
}

func (s *redirects) isOrphan(key uint64) bool {
	awaits := func(r *heldRedirect) bool { return r.awaits == key }
	return s.isAwaited(key) && !slices.ContainsFunc(s.held, awaits) && !slices.ContainsFunc(s.standIns, awaits)
}

// park keeps a target back until its redirect is held again, so that it is not saved before that. It reports whether it did.
func (s *redirects) park(item frontier.Item) bool {
	if len(s.awaited) == 0 || item.Details.Get(crawl.Chain) == "" || !s.isOrphan(digest(item.URL)) {
		return false
	}
	s.parked = append(s.parked, item)
	return true
}

// unpark removes the targets that need wait no longer, and returns them.
func (s *redirects) unpark() (free []frontier.Item) {
	s.parked = slices.DeleteFunc(s.parked, func(item frontier.Item) bool {
		if key := digest(item.URL); s.isOrphan(key) {
			return false
		} else if !s.isAwaited(key) { // The redirect has led elsewhere this time.
			item.Details = item.Details.With(crawl.Chain, "")
		}
		free = append(free, item)
		return true
	})
	return free
}

func (s *redirects) forgetAll() {
	for key := range s.awaited {
		s.forget(key)
	}
	for key := range s.sent {
		s.forget(key)
	}
}

// passOn has the redirect that waited for a check wait for the check's target.
func (s *redirects) passOn(from, to uint64) {
	for _, r := range s.waiting() {
		if r.awaits == from {
			r.awaits = to
		}
	}
}

// isCheck also keeps a check that is in use from being forgotten.
func (s *redirects) isCheck(key uint64) bool {
	if s.listed[key] {
		i := slices.Index(s.checks, key)
		s.checks = append(slices.Delete(s.checks, i, i+1), key)
	}
	return s.listed[key]
}

// addCheck puts a check in the middle of the list. Most serve one page only, and must not push out those that serve many.
func (s *redirects) addCheck(key uint64) {
	if s.forget(key); s.listed[key] {
		return
	}
	if s.listed == nil {
		s.listed = map[uint64]bool{}
	}
	if len(s.checks) == maxChecks {
		delete(s.listed, s.checks[0])
		s.checks = s.checks[1:]
	}
	s.listed[key] = true
	s.checks = slices.Insert(s.checks, min(len(s.checks), maxChecks/2), key)
	s.changed = true
}

// commit returns what the log must hold, or nil if it has that already.
func (s *redirects) commit(checkpoint bool) *wire.Redirects {
	if !s.changed && (!checkpoint || len(s.awaited)+len(s.checks)+len(s.begun)+len(s.standIns) == 0) {
		return nil
	}
	s.changed = false
	stored := &wire.Redirects{Awaited: slices.Sorted(maps.Keys(s.awaited)), Checks: slices.Clone(s.checks)}
	stored.Begun, stored.OwesAnswers = slices.Sorted(maps.Keys(s.begun)), len(s.standIns) > 0
	for _, key := range stored.Awaited {
		if s.awaited[key].linked {
			stored.Linked = append(stored.Linked, key)
		}
	}
	return stored
}

func (s *redirects) restore(now time.Time, stored *wire.Redirects) {
	if stored == nil {
		return
	}
	*s = redirects{knownChecks: knownChecks{listed: map[uint64]bool{}}, begun: map[uint64]bool{}}
	s.owedAnswers, s.changed = stored.OwesAnswers, stored.OwesAnswers
	for _, key := range stored.Begun {
		s.begun[key] = true
	}
	for _, key := range stored.Checks {
		if !s.listed[key] {
			s.checks, s.listed[key], s.checked = append(s.checks, key), true, now
		}
	}
	for _, key := range stored.Awaited {
		s.await(key, target{since: now, inherited: true, linked: slices.Contains(stored.Linked, key)})
	}
}
