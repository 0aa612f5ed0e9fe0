package worker

import "sync"

// maxAccountBytes is the most that one crawl may hold however much is free.
const maxAccountBytes = 40 << 20

// A budget divides the memory for pages that are fetched and not yet stored.
//
// While there is room, any crawl may use it. Once it is spent, only the crawls
// that hold more than an equal part of half of it must stop fetching, so a crawl
// that is stuck on its uploads stops itself and nobody else. What was fetched is
// always taken in: use can pass the limit by a half, and one page for each slot.
type budget struct {
	limit int64

	mu      sync.Mutex
	used    int64
	debtors int64                 // accounts that hold anything
	stopped map[*account]struct{} // waiting for room
}

// An account is one flow's part of a budget.
type account struct {
	budget *budget
	resume func() // must not block
	used   int64
}

func newBudget(limit int64) *budget {
	return &budget{limit: limit, stopped: map[*account]struct{}{}}
}

func (b *budget) open(resume func()) *account { return &account{budget: b, resume: resume} }

// charge adds to what the account holds, or with a negative size gives it back.
func (a *account) charge(size int64) {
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

func (a *account) hasRoom() bool {
	b := a.budget
	return a.used == 0 || a.used < maxAccountBytes && (b.used < b.limit || a.used < b.limit/2/b.debtors)
}

// mayFetch reports whether the crawl has room. If not, resume is called once it has.
func (a *account) mayFetch() bool {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.hasRoom() {
		return true
	}
	b.stopped[a] = struct{}{}
	return false
}

// pressed reports whether the crawl should store what it holds without waiting
// for the next round of commits, so as not to be stopped.
func (a *account) pressed() bool {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	return a.used > maxAccountBytes/4 || b.used > b.limit/2 && a.used > b.limit/4/max(1, b.debtors)
}

// close gives back whatever the account still holds.
func (a *account) close() {
	a.budget.mu.Lock()
	used := a.used
	delete(a.budget.stopped, a)
	a.budget.mu.Unlock()
	a.charge(-used)
}
