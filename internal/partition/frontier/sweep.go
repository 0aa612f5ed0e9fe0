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
	sweepHosts    = 2048                   // looked at in one step
)

// The sweep goes round the ring of host ids and brings the waiting hosts that
// it meets into the window, so none waits for longer than a lap.
type sweep struct {
	position  uint64
	ended     time.Time // of its last step
	emptyLaps int
}

// waitingHosts goes by the fullest run of the hosts tree, which merges keep
// within a small factor of the whole.
func (f *Frontier) waitingHosts() int64 {
	if f.window.waiting == 0 {
		return 0
	}
	estimate := int64(len(f.hosts))
	for _, r := range f.trees[hostsTree] {
		estimate = max(estimate, r.records())
	}
	return min(max(estimate-int64(f.window.hosts), 1), f.window.waiting)
}

// sweepDue returns how long the next step of the sweep should wait.
func (f *Frontier) sweepDue(now time.Time) time.Duration {
	switch {
	case f.window.waiting == 0:
		return idle
	case f.waitingQueues() != nil:
		return 0
	case !f.hasRoom():
		return idle
	case f.window.hosts < f.budget.windowHosts()/2:
		return 0
	}
	return max(sweepInterval-now.Sub(f.sweep.ended), 0)
}

// rebalance fits the window to the budget, and makes room for hosts that wait.
func (f *Frontier) rebalance(now time.Time) {
	limit, depthBytes := f.budget.windowHosts(), f.depthBytes()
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

	// The hosts tree may not know these, or not know that they wait.
	var unflushed []uint64
	var from uint64
	var onlyStored int64 // URLs that wait, and of which only the hosts tree knows
	f.locked(func() {
		j.reading, from, onlyStored = f.trees, f.sweep.position, f.window.waiting
		for id, h := range f.hosts {
			if !h.waits() {
				continue
			}
			onlyStored -= h.untaken()
			if id >= from {
				unflushed = append(unflushed, id)
			}
		}
	})
	j.pace()
	slices.Sort(unflushed)
	records, lapped, err := readRecords(j, from, unflushed, onlyStored > 0)
	if err != nil {
		return err
	}
	f.locked(func() { err = f.applySweep(records, lapped) })
	return err
}

// readRecords returns the stored records of the next hosts from an id on, and
// whether they are the ring's last. The ids in extra count as hosts too, and unless
// it is to search, no others do: millions of records may be there only for their usage.
func readRecords(j *job, from uint64, extra []uint64, search bool) (records []hostRecord, lapped bool, err error) {
	stored := j.newCursors(hostsTree, j.reading[hostsTree])
	if err := stored.seek(key{hi: from}); err != nil {
		return nil, false, err
	}
	limit := sweepHosts
	if time.Now().Before(j.f.startupEnds) {
		limit /= 8
	}
	for len(records) < limit {
		var r hostRecord
		switch c := stored.least(); {
		case len(extra) > 0 && (c == nil || !search || extra[0] <= c.key.hi):
			r.id, extra = extra[0], extra[1:]
		case c != nil && search:
			r.id = c.key.hi
		default:
			return records, true, nil
		}
		if r.record, err = stored.record(r.id); err != nil {
			return nil, false, err
		}
		records = append(records, r)
	}
	return records, false, nil
}

func (f *Frontier) applySweep(records []hostRecord, lapped bool) error {
	s := &f.sweep
	for _, r := range records {
		if !f.hasRoom() {
			lapped = false
			break
		}
		s.position = r.id + 1
		if f.bringIn(r) {
			s.emptyLaps = 0
		}
	}
	if lapped {
		s.position = 0
		s.emptyLaps++
	}
	s.ended = time.Now()
	if s.emptyLaps > 3 {
		return fmt.Errorf("%w: no host has the %d URLs that wait", ErrDamaged, f.window.waiting)
	}
	return nil
}

// bringIn completes a host's record with the stored one, and reports whether that has brought the host into the window.
func (f *Frontier) bringIn(r hostRecord) bool {
	h := f.host(r.id)
	defer f.forget(h)
	if !h.whole {
		h.record = r.then(h.record)
		h.whole = true
	}
	if !h.waits() {
		return false
	}
	f.activate(h)
	return true
}
