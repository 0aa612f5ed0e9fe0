package frontier

import (
	"fmt"
	"slices"
	"time"
)

const (
	// While others wait, a host leaves the window after servedStay if URLs were
	// taken from it, and after stuckStay even if none were.
	servedStay        = 30 * time.Second
	stuckStay         = 2 * time.Minute
	rebalanceInterval = time.Second

	sweepInterval = 100 * time.Millisecond // lets room gather in a window that is half full or more
	sweepHosts    = 2048                   // brought in by one step
	sweepRecords  = 16 * sweepHosts        // looked at in one

	// A search for postponed hosts may find few. It then rests for up to so many times as long as it computed.
	searchRestFactor = 15
)

// never is later than any postponement ends.
var never = time.Unix(1<<40, 0)

// The sweep goes round the ring of host ids and brings the waiting hosts that
// it meets into the window, so none waits for longer than a lap. A lap may take several rounds: see crowding.go.
type sweep struct {
	position  uint64
	ended     time.Time // of its last step
	emptyLaps int       // in which nothing has changed the count of waiting URLs:
	waiting   int64
	searchAt  time.Time // when it may next search the tree only for postponed hosts

	// No postponed host is due before dueAt. The same holds for lapDueAt and the hosts before position.
	dueAt, lapDueAt time.Time

	crowding crowding
}

// lookAgain notes that a postponed host, wherever it lies, may be due at that time.
func (s *sweep) lookAgain(at time.Time) {
	s.dueAt, s.lapDueAt = earlier(s.dueAt, at), earlier(s.lapDueAt, at)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// postponedAreDue reports whether a lap may find a postponed host to bring in.
func (f *Frontier) postponedAreDue() bool {
	now := f.window.recall.Now
	return f.window.postponed.urls > 0 && !now.IsZero() && !f.sweep.dueAt.After(now)
}

// waitingHosts goes by the fullest run of the hosts tree, which merges keep
// within a small factor of the whole.
func (f *Frontier) waitingHosts() int64 {
	outside := f.window.waiting
	if f.postponedAreDue() {
		outside += f.window.postponed.urls
	}
	if outside == 0 {
		return 0
	}
	estimate := int64(len(f.hosts))
	for _, r := range f.trees[hostsTree] {
		estimate = max(estimate, r.records())
	}
	return min(max(estimate-int64(f.window.hosts), 1), outside)
}

// sweepDue returns how long the next step of the sweep should wait.
func (f *Frontier) sweepDue(now time.Time) time.Duration {
	switch {
	case f.window.waiting > 0 && f.waitingQueues() != nil:
		return 0
	case f.window.waiting == 0 && !f.postponedAreDue(), !f.hasRoom():
		return idle
	case f.window.waiting == 0:
		return max(f.sweep.searchAt.Sub(now), 0)
	case f.window.hosts < f.budget.windowHosts(f.cfg.Part)/2:
		return 0
	}
	return max(sweepInterval-now.Sub(f.sweep.ended), 0)
}

// rebalance fits the window to the budget, and makes room for hosts that wait.
func (f *Frontier) rebalance(now time.Time) {
	limit, depthBytes := f.budget.windowHosts(f.cfg.Part), f.depthBytes()
	var yield int64
	if f.window.hosts >= limit && len(f.window.changed) < maxUnseenHosts {
		yield = min(f.waitingHosts(), int64(limit/8+1))
	}
	if yield == 0 && f.window.hosts <= limit && f.window.readyBytes <= f.budget.windowBytes() {
		return
	}
	for _, h := range f.hosts {
		stay := now.Sub(h.entered)
		switch {
		case !h.active:
		case !h.isReal():
			f.trim(h, depthBytes)
		case f.window.hosts > limit+limit/8:
			f.deactivate(h)
		case h.served && h.servesOthers(h.oldestReady()): // Pages all round the ring need it.
			f.trim(h, depthBytes)
		case yield > 0 && (stay >= stuckStay || h.served && stay >= servedStay):
			f.deactivate(h)
			yield--
		default:
			f.trim(h, depthBytes)
		}
	}
}

// sweepStep takes one step round the ring.
func (f *Frontier) sweepStep(j *job) error {
	if err := j.acquire(f.hostsInUse); err != nil {
		return err
	}
	defer f.hostsInUse.Release(1)

	var queues []uint64
	if f.locked(func() { j.reading, queues = f.trees, f.waitingQueues() }); queues != nil {
		return f.openQueues(j, queues)
	}

	var s stretch
	f.locked(func() { j.reading, s = f.trees, f.nextStretch() })
	j.pace()
	before := j.computed()
	slices.Sort(s.unflushed)
	if err := s.read(j); err != nil {
		return err
	}
	var err error
	f.locked(func() { err = f.applySweep(&s, j.computed()-before) })
	return err
}

// A stretch is the part of the ring that one step of the sweep covers.
type stretch struct {
	from      uint64
	unflushed []uint64 // hosts that the tree may not know, or not know as they are
	inTree    bool     // it must look for others too. Millions of records may be there only for their usage
	outOfTurn bool     // it is only for those in memory, while the search of the tree rests
	recall    Recall

	found  []hostRecord
	next   uint64    // it has seen all hosts before this one
	lapped bool      // or all
	dueAt  time.Time // the earliest among the postponed hosts that it has passed by
}

func (f *Frontier) nextStretch() stretch {
	s := stretch{from: f.sweep.position, recall: f.window.recall}
	onlyStored, due := f.window.waiting, f.postponedAreDue()
	var postponed []uint64
	for id, h := range f.hosts {
		if h.waits() {
			onlyStored -= h.untaken()
			s.unflushed = append(s.unflushed, id)
		} else if due && h.postponed != nil {
			postponed = append(postponed, id)
		}
	}
	if s.outOfTurn = due && onlyStored <= 0 && time.Now().Before(f.sweep.searchAt); s.outOfTurn {
		s.from = 0
		return s
	}
	s.unflushed = slices.DeleteFunc(append(s.unflushed, postponed...), func(id uint64) bool { return id < s.from })
	s.inTree, s.dueAt = onlyStored > 0 || due, never
	if !due { // It does not look at them all.
		s.dueAt = f.sweep.dueAt
	}
	return s
}

// read finds the stored records of the next hosts that may have to be brought in.
func (s *stretch) read(j *job) error {
	if err := j.prefetch(j.reading[hostsTree], []key{{hi: s.from}}, pieceBytes); err != nil {
		return err
	}
	stored := j.newCursors(hostsTree, j.reading[hostsTree])
	if err := stored.seek(key{hi: s.from}); err != nil {
		return err
	}
	limit := sweepRecords
	if time.Now().Before(j.f.startupEnds) {
		limit = sweepHosts / 8
	}
	for looked := 0; looked < limit && len(s.found) < sweepHosts; looked++ {
		var id uint64
		c := stored.least()
		unflushed := len(s.unflushed) > 0 && (c == nil || !s.inTree || s.unflushed[0] <= c.key.hi)
		switch {
		case unflushed:
			id, s.unflushed = s.unflushed[0], s.unflushed[1:]
		case c != nil && s.inTree:
			id = c.key.hi
		default:
			s.lapped = true
			return nil
		}
		r, err := stored.record(id)
		if err != nil {
			return err
		}
		if s.next = id + 1; unflushed || s.wants(r) {
			s.found = append(s.found, hostRecord{id, r})
		}
		if looked%sweepHosts == sweepHosts-1 {
			j.pace()
		}
	}
	return nil
}

func (s *stretch) wants(r record) bool {
	if p := r.postponed; p != nil && p.urls == r.count {
		if at := s.recall.dueAt(p); at.After(s.recall.Now) {
			s.dueAt = earlier(s.dueAt, at)
			return false
		}
	}
	return r.count > 0
}

func (f *Frontier) applySweep(found *stretch, cost time.Duration) error {
	s, hosts, before := &f.sweep, f.window.hosts, f.window.waiting
	quota := crowdQuota(f)
	for _, r := range found.found {
		if !f.hasRoom() {
			found.next, found.lapped = r.id, false
			break
		}
		if found.outOfTurn {
			f.bringIn(r)
			continue
		}
		if next, isRoundOver := s.crowding.skipsTo(r.id, quota); next != 0 || isRoundOver {
			found.next, found.lapped = next, isRoundOver
			break
		}
		inWindow := f.window.hosts
		f.bringIn(r)
		s.crowding.brought += f.window.hosts - inWindow
	}
	if f.window.waiting != before || before != s.waiting || before == 0 {
		s.emptyLaps, s.waiting = 0, f.window.waiting
	}
	if s.ended = time.Now(); found.outOfTurn {
		return nil
	}
	s.position, s.lapDueAt = found.next, earlier(s.lapDueAt, found.dueAt)
	rest := searchRestFactor * cost / time.Duration(1+(f.window.hosts-hosts)/LinePlaces)
	if found.lapped {
		rest = max(rest, sweepInterval)
		if s.position = 0; s.crowding.endRound() {
			s.dueAt, s.lapDueAt = s.lapDueAt, never
			s.emptyLaps++
		}
	}
	s.searchAt = s.ended.Add(rest)
	if s.emptyLaps > 3 {
		return fmt.Errorf("%w: no host has the %d URLs that wait", ErrDamaged, f.window.waiting)
	}
	return nil
}

// complete returns a host whose record it has made whole with the stored one.
func (f *Frontier) complete(r hostRecord) *host {
	h := f.host(r.id)
	if !h.whole {
		h.record = r.then(h.record)
		h.whole = true
		f.noteBytes += int64(len(h.note))
	}
	if h.postponed != nil {
		f.countLatecomers(h)
	}
	return h
}

// bringIn brings a host into the window if it waits for that, or is postponed and due.
func (f *Frontier) bringIn(r hostRecord) {
	h := f.complete(r)
	defer f.forget(h)
	if h.postponed != nil {
		if at := f.window.recall.dueAt(h.postponed); at.After(f.window.recall.Now) {
			f.sweep.lapDueAt = earlier(f.sweep.lapDueAt, at)
			return
		}
		f.endPostponement(h)
	}
	if h.waits() {
		f.activate(h)
	}
}

// readRecords returns the stored records of some hosts, whose ids rise.
func readRecords(j *job, ids []uint64) ([]hostRecord, error) {
	keys := make([]key, len(ids))
	for i, id := range ids {
		keys[i].hi = id
	}
	if err := j.prefetch(j.reading[hostsTree], keys, 0); err != nil {
		return nil, err
	}
	stored, records := j.newCursors(hostsTree, j.reading[hostsTree]), make([]hostRecord, len(ids))
	for i, id := range ids {
		r, err := stored.record(id)
		if err != nil {
			return nil, err
		}
		records[i] = hostRecord{id, r}
		j.pace()
	}
	return records, nil
}
