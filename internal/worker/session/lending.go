package session

import (
	"sync"
	"time"
)

// lendingLinger is how long a worker stays known as a lender after a borrower last
// called. It is much longer than a loan, so that the ledger sees few changes.
const lendingLinger = 30 * time.Second

// Lendable returns for how long a borrower that calls now may be allowed to have requests open.
//
// That is never beyond the session's own permit. And it is zero until the ledger has
// recorded that this worker lends, because Client.EndDeadLease relies on that record.
func (s *Session) Lendable(now time.Time) time.Duration {
	known, news := s.lending.ask(now)
	if news {
		s.RenewNow()
	}
	if !known {
		return 0
	}
	return s.permit.Left()
}

// lending keeps the count in wire.Lease.Lending, which is odd while the worker may lend.
// It only grows, so a renewal that arrives late cannot take a later one back.
type lending struct {
	mu         sync.Mutex
	count      int64
	recorded   int64 // the highest count that the ledger has acknowledged
	lastCalled time.Time
}

// ask notes a borrower's call. It reports whether the ledger knows that the worker lends,
// and whether this call is the reason to tell it.
func (l *lending) ask(now time.Time) (known, news bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	news = l.count%2 == 0
	l.count, l.lastCalled = l.count|1, now
	return l.recorded == l.count, news
}

// declare returns the count for a renewal.
func (l *lending) declare(now time.Time) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count%2 == 1 && now.Sub(l.lastCalled) > lendingLinger {
		l.count++
	}
	return l.count
}

func (l *lending) acknowledge(count int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recorded = max(l.recorded, count)
}
