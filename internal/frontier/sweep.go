package frontier

import (
	"fmt"
	"slices"
	"time"
)

const (
	// While others wait, a host leaves the window after servedStay if URLs were
	// taken from it, and after stuckStay even if none were.
	servedStay   = 30 * time.Second
	stuckStay    = 2 * time.Minute
	tendInterval = time.Second

	sweepInterval = 100 * time.Millisecond // lets room gather in a window that is half full or more
	sweepHosts    = 2048                   // looked at in one step
)

// The sweep goes round the ring of host ids and brings the waiting hosts that
// it meets into the window, so none waits for longer than a lap.
type sweep struct {
	position   uint64
	ended      time.Time // of its last step
	barrenLaps int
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
	switch limit := f.budget.windowHosts(); {
	case f.window.waiting == 0 || f.window.hosts >= limit:
		return idle
	case f.window.hosts < limit/2:
		return 0
	}
	return max(sweepInterval-now.Sub(f.sweep.ended), 0)
}

// tend fits the window to the budget, and makes room for hosts that wait.
func (f *Frontier) tend(now time.Time) {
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

// sweepOn takes one step round the ring.
func (f *Frontier) sweepOn(j *job) error {
	if err := j.acquire(f.hostsInUse); err != nil {
		return err
	}
	defer func() { <-f.hostsInUse }()

	// The hosts tree may not know these, or not know that they wait.
	var unflushed []uint64
	var from uint64
	f.locked(func() {
		j.reading, from = f.trees, f.sweep.position
		for id, h := range f.hosts {
			if id >= from && !h.active && h.untaken() > 0 {
				unflushed = append(unflushed, id)
			}
		}
	})
	j.pace()
	slices.Sort(unflushed)
	records, lapped, err := readRecords(j, from, unflushed)
	if err != nil {
		return err
	}
	f.locked(func() { err = f.landSweep(records, lapped) })
	return err
}

// readRecords returns the stored records of the next hosts from an id on, and
// whether they are the ring's last. The ids in extra count as hosts too.
func readRecords(j *job, from uint64, extra []uint64) (records []hostRecord, lapped bool, err error) {
	stored := j.newCursors(hostsTree, j.reading[hostsTree])
	if err := stored.seek(key{hi: from}); err != nil {
		return nil, false, err
	}
	limit := sweepHosts
	if time.Now().Before(j.f.calmUntil) {
		limit /= 8
	}
	for len(records) < limit {
		var r hostRecord
		switch c := stored.least(); {
		case len(extra) > 0 && (c == nil || extra[0] <= c.key.hi):
			r.id, extra = extra[0], extra[1:]
		case c != nil:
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

func (f *Frontier) landSweep(records []hostRecord, lapped bool) error {
	s := &f.sweep
	for _, r := range records {
		if f.window.hosts >= f.budget.windowHosts() {
			lapped = false
			break
		}
		s.position = r.id + 1
		h := f.host(r.id)
		if !h.whole {
			h.record = r.then(h.record)
			h.whole = true
		}
		if !h.active && h.untaken() > 0 {
			f.activate(h)
			s.barrenLaps = 0
		}
		f.forget(h)
	}
	if lapped {
		s.position = 0
		s.barrenLaps++
	}
	s.ended = time.Now()
	if s.barrenLaps > 3 {
		return fmt.Errorf("%w: no host has the %d URLs that wait", ErrDamaged, f.window.waiting)
	}
	return nil
}
