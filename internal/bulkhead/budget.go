package bulkhead

import "sync"

// MaxAccountBytes is the most that one crawl may hold however much is free.
const MaxAccountBytes = 40 << 20

// A Budget divides the memory for pages that are fetched and not yet stored.
//
// While there is room, any crawl may use it. Once it is spent, only the crawls
// that hold more than an equal part of half of it must stop fetching, so a crawl
// that is stuck on its uploads stops itself and nobody else. What was fetched is
// always taken in: use can pass the limit by a half, and one page for each slot.
type Budget struct {
	limit int64

	mu      sync.Mutex
	used    int64
	debtors int64                 // accounts that hold anything
	stopped map[*Account]struct{} // waiting for room
}

// An Account is one crawl's part of a budget.
type Account struct {
	budget *Budget
	resume func()
	used   int64
}

// NewBudget returns a budget of limit bytes.
func NewBudget(limit int64) *Budget {
	return &Budget{limit: limit, stopped: map[*Account]struct{}{}}
}

// Open returns an empty account. Resume must not block; see MayFetch.
func (b *Budget) Open(resume func()) *Account { return &Account{budget: b, resume: resume} }

// Charge adds to what the account holds, or with a negative size gives it back.
func (a *Account) Charge(size int64) {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.used > 0 {
		b.debtors--
	}
	a.used += size
	b.used += size
	if a.used > 0 {
		b.debtors++
	}
	if size >= 0 {
		return
	}
	for other := range b.stopped {
		if other.hasRoom() {
			delete(b.stopped, other)
			other.resume()
		}
	}
}

func (a *Account) hasRoom() bool {
	b := a.budget
	return a.used == 0 || a.used < MaxAccountBytes && (b.used < b.limit || a.used < b.limit/2/b.debtors)
}

// MayFetch reports whether the crawl has room. If not, resume is called once it has.
func (a *Account) MayFetch() bool {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.hasRoom() {
		return true
	}
	b.stopped[a] = struct{}{}
	return false
}

// Pressed reports whether the crawl should store what it holds without waiting
// for the next round of commits, so as not to be stopped.
func (a *Account) Pressed() bool {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	return a.used > MaxAccountBytes/4 || b.used > b.limit/2 && a.used > b.limit/4/max(1, b.debtors)
}

// Close gives back whatever the account still holds.
func (a *Account) Close() {
	a.budget.mu.Lock()
	used := a.used
	delete(a.budget.stopped, a)
	a.budget.mu.Unlock()
	a.Charge(-used)
}
