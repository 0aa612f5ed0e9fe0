package bulkhead

import "sync"

const (
	// MaxAccountBytes is the most that one crawl may hold however much is free.
	MaxAccountBytes = 40 << 20
	// pageBytes is about the most that one page takes of a budget. Larger ones lie on disk.
	pageBytes = 1 << 20
	// Up to minCrowd crawls never stop one that holds little, however small the budget.
	minCrowd = 8
)

// A Budget divides the memory for pages that are fetched and not yet stored.
//
// While there is room, any crawl may use it. Once it is spent, only the crawls
// that hold more than an equal part of half of it must stop fetching, so a crawl
// that is stuck on its uploads stops itself and nobody else. What was fetched is
// always taken in: use can pass the limit by a half, and one page for each slot.
//
// A page for each of a thousand crawls would be far more than that. So the first pageBytes of the accounts are
// added up too. A tenant stops once its sum passes an equal part of half the limit, and all do once the total passes the limit by a half.
//
// The bytes in use are always the sum of the charges of the open accounts. No caller
// subtracts a number, so no order of calls can return the same bytes twice.
type Budget struct {
	limit int64

	mu       sync.Mutex // also guards every Account and Charge
	used     int64
	active   int64                 // accounts that hold anything
	floors   int64                 // the sum of their first pageBytes
	floorsOf map[string]int64      // by tenant
	stopped  map[*Account]struct{} // waiting for room
}

// An Account is one crawl's part of a budget.
type Account struct {
	budget *Budget
	tenant string
	resume func()
	used   int64
	links  int64 // the part of used that ReserveLinks charged
	closed bool
}

// A Charge is memory that is in use. It travels with the data that it pays for, and
// whoever is last to hold that data releases it.
type Charge struct {
	account  *Account
	size     int64
	forLinks bool
}

// NewBudget returns a budget of limit bytes.
func NewBudget(limit int64) *Budget {
	return &Budget{limit: limit, floorsOf: map[string]int64{}, stopped: map[*Account]struct{}{}}
}

// Used returns the bytes that all accounts hold together.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Open returns an empty account. Resume must not block; see MayFetch.
func (b *Budget) Open(tenant string, resume func()) *Account {
	return &Account{budget: b, tenant: tenant, resume: resume}
}

// Reserve charges size bytes to the account. It never waits or fails, because the
// data exists already: MayFetch is what holds a crawl back.
func (a *Account) Reserve(size int64) *Charge {
	c := &Charge{account: a}
	c.Resize(size)
	return c
}

// ReserveLinks is Reserve for the links that were found on a page, which LinkBytes also counts.
func (a *Account) ReserveLinks(size int64) *Charge {
	c := &Charge{account: a, forLinks: true}
	c.Resize(size)
	return c
}

// LinkBytes returns how much the account holds for links.
func (a *Account) LinkBytes() int64 {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	return a.links
}

// Release gives the memory back. It does nothing the second time, or once the account is closed.
func (c *Charge) Release() { c.Resize(0) }

// ReleaseAll releases each of the charges.
func ReleaseAll(charges []*Charge) {
	for _, c := range charges {
		c.Release()
	}
}

// Resize follows data that has grown or shrunk. It does nothing once the account is closed.
func (c *Charge) Resize(size int64) {
	a := c.account
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	if a.closed {
		return
	}
	change := size - c.size
	c.size = size
	if c.forLinks {
		a.links += change
	}
	a.addLocked(change)
}

// Close gives back whatever the account still holds, which makes its charges void.
func (a *Account) Close() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.closed, a.links = true, 0
	delete(a.budget.stopped, a)
	a.addLocked(-a.used)
}

func (a *Account) addLocked(change int64) {
	b := a.budget
	if a.used > 0 {
		b.active--
	}
	floor := min(a.used+change, pageBytes) - min(a.used, pageBytes)
	b.floors += floor
	if b.floorsOf[a.tenant] += floor; b.floorsOf[a.tenant] == 0 {
		delete(b.floorsOf, a.tenant)
	}
	a.used += change
	b.used += change
	if a.used > 0 {
		b.active++
	}
	if change >= 0 {
		return
	}
	for other := range b.stopped {
		if other.hasRoomLocked() {
			delete(b.stopped, other)
			other.resume()
		}
	}
}

func (a *Account) hasRoomLocked() bool {
	b := a.budget
	if b.used >= b.limit && b.active > minCrowd && (b.floors >= b.limit+b.limit/2 || b.floorsOf[a.tenant] >= b.limit/2/int64(len(b.floorsOf))) {
		return false
	}
	return a.used == 0 || a.used < MaxAccountBytes && (b.used < b.limit || a.used < b.limit/2/b.active)
}

// MayFetch reports whether the crawl has room. If not, resume is called once it has.
func (a *Account) MayFetch() bool {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.hasRoomLocked() {
		return true
	}
	b.stopped[a] = struct{}{}
	return false
}

// NearLimit reports whether the crawl should store what it holds without waiting
// for the next commit interval, so as not to be stopped.
func (a *Account) NearLimit() bool {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	return a.used > MaxAccountBytes/4 || b.used > b.limit/2 && a.used > b.limit/4/max(1, b.active)
}
