package session

// This file has what a worker declares in its lease before it may rely on it: that it lends, and that it is strained or starved.

import (
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/wire/timing"
)

// linger is how long a declaration stands after it was last needed. It is much
// longer than a loan or a lease, so that the ledger sees few changes.
const linger = 30 * time.Second

// Lendable returns the leeway that a borrower which calls now may be given.
//
// That is never beyond the session's own permit. And it is none until the ledger has
// recorded that this worker lends, because Client.EndDeadLease relies on that record.
func (s *Session) Lendable(now time.Time) Leeway {
	known, news := s.lending.need(now)
	if news {
		s.RenewNow()
	}
	if !known {
		return Leeway{}
	}
	return s.permit.Leeway()
}

// Strain notes a sign that the short lease is too tight just now, such as a wait for the CPU. The worker then asks for the long one.
func (s *Session) Strain() {
	if _, news := s.client.strained.need(time.Now()); news {
		s.log.Info("this worker is slow to run or to be answered, and asks for a longer lease")
		s.RenewNow()
	}
}

// Starve notes that the worker's cores are short, and that it waits for them. It then asks for the longest lease.
func (s *Session) Starve() {
	s.Strain()
	if _, news := s.client.starved.need(time.Now()); news {
		s.log.Warn("this worker is short of CPU, and asks for the longest lease")
		s.RenewNow()
	}
}

// Starved reports whether that has lately been so. The worker then spares itself the calls that it can do without.
func (s *Session) Starved() bool { return s.client.starved.standsAt(time.Now()) }

// reliableTTL is the longest lease that the worker may rely on, if that is granted now. It
// ceases to do so early enough for that to have run out before the declaration is taken back.
func (s *Session) reliableTTL() time.Duration {
	switch now := time.Now(); {
	case s.client.starved.standsAt(now.Add(timing.StarvedTTL)):
		return timing.StarvedTTL
	case s.client.strained.standsAt(now.Add(timing.LeaseTTL)):
		return timing.LeaseTTL
	}
	return timing.ShortTTL
}

// A declaration keeps a count in wire.Lease, which is odd while the declaration stands.
// It only grows, so a renewal that arrives late cannot take a later one back.
type declaration struct {
	mu         sync.Mutex
	count      int64
	recorded   int64 // the highest count that the ledger has acknowledged
	lastNeeded time.Time
}

// need makes the declaration stand. It reports whether the ledger knows that, and whether this call is the reason to tell it.
func (d *declaration) need(now time.Time) (known, news bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	news = d.count%2 == 0
	d.count, d.lastNeeded = d.count|1, now
	return d.recorded == d.count, news
}

// standsAt reports whether it will last until some time without being needed again.
func (d *declaration) standsAt(t time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.count%2 == 1 && t.Sub(d.lastNeeded) <= linger
}

// declare returns the count for a renewal.
func (d *declaration) declare(now time.Time) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.count%2 == 1 && now.Sub(d.lastNeeded) > linger {
		d.count++
	}
	return d.count
}

func (d *declaration) acknowledge(count int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recorded = max(d.recorded, count)
}
