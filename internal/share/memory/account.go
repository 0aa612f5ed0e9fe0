package memory

import (
	"slices"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
)

const (
	// MaxPagesBytes is the most records and links that one crawl may hold, however much is free.
	MaxPagesBytes = 40 << 20
	// pageBytes is about the most that one page takes of a small worker. Larger ones lie on disk.
	pageBytes = 1 << 20
)

// An Account is what one crawl holds on a worker.
//
// The bytes in use are always the sum of the charges of the open accounts. No caller
// subtracts a number, so no order of calls can return the same bytes twice.
type Account struct {
	tree   *Tree
	tenant *tenant
	resume func()

	weight        float64 // among its tenant's crawls
	tenantsWeight float64 // what it makes its tenant weigh
	used          usage
	askers        []*Charge
	closed        bool
}

// A Charge is memory that is in use. It travels with the data that it pays for, and
// whoever is last to hold that data releases it.
type Charge struct {
	account   *Account
	kind      Kind
	size      int64
	claim     claim // zero until Ask
	allowance int64
}

// SetWeight takes the crawl's weight, and its tenant's total_weight, which is zero if there is none.
func (a *Account) SetWeight(weight, totalWeight int) {
	a.tree.mu.Lock()
	defer a.tree.mu.Unlock()
	before := [...]float64{a.weight, a.tenantsWeight}
	a.weight = float64(max(weight, 1))
	a.tenantsWeight = a.weight
	if totalWeight > 0 {
		a.tenantsWeight = min(a.weight, float64(totalWeight))
	}
	if before != [...]float64{a.weight, a.tenantsWeight} {
		a.tree.divide()
	}
}

// Charge adds size bytes to the account.
func (a *Account) Charge(kind Kind, size int64) *Charge {
	c := &Charge{account: a, kind: kind}
	c.Resize(size)
	return c
}

// Used returns how much of one kind the account holds.
func (a *Account) Used(kind Kind) int64 {
	a.tree.mu.Lock()
	defer a.tree.mu.Unlock()
	return a.used[kind]
}

// Resize follows data that has grown or shrunk. It does nothing once the account is closed.
func (c *Charge) Resize(size int64) {
	a, t := c.account, c.account.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	if a.closed && !failpoint.On("charge-closed-account") {
		return
	}
	change := size - c.size
	c.size = size
	a.add(c.kind, change)
	if c.kind == Elastic {
		return // The division goes by what it asks for.
	}
	t.changed(max(change, -change))
	if change < 0 {
		t.resumeStopped()
	}
}

func (a *Account) add(kind Kind, bytes int64) {
	a.used[kind] += bytes
	a.tenant.used[kind] += bytes
	a.tree.used[kind] += bytes
}

// Release gives the memory back. It does nothing the second time.
func (c *Charge) Release() { c.Resize(0) }

// ReleaseAll releases each of the charges.
func ReleaseAll(charges []*Charge) {
	for _, c := range charges {
		c.Release()
	}
}

// Close gives back whatever the account still holds, which makes its charges void. It may be called twice.
func (a *Account) Close() {
	t := a.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	a.closed = true
	for kind, bytes := range a.used {
		a.add(Kind(kind), -bytes)
	}
	delete(t.stopped, a)
	a.tenant.accounts = slices.DeleteFunc(a.tenant.accounts, func(other *Account) bool { return other == a })
	t.tenants = slices.DeleteFunc(t.tenants, func(n *tenant) bool { return len(n.accounts) == 0 })
	t.divide()
}

// step is how much a crawl may add once it has been told that it has room.
func (t *Tree) step() int64 { return min(pageBytes, t.Ceiling()/32) }

// isOwed reports whether so much is within the crawl's part of a class.
func (a *Account) isOwed(c class, bytes int64) bool {
	return float64(bytes) <= max(a.weight*a.tenant.levels[c], a.tenant.floors[c])
}

// hasRoom is true of any crawl while a class is below its ceiling. Beyond that, only those go on that keep within
// their parts of half the ceiling. So a crawl that is stuck stops itself, and a crowd stops its own tenant.
func (a *Account) hasRoom(c class) bool {
	t := a.tree
	total := t.used.of(c)
	switch {
	case total < t.ceiling(c):
		return true
	case a.tenant.used.of(c) == 0 && total < t.ceiling(c)*3/2:
		return true // Among very many tenants, a part is less than a page.
	}
	return a.isOwed(c, a.used.of(c)+t.step())
}

func (a *Account) pagesBytes() int64 { return a.used[Records] + a.used[Links] }

func (a *Account) mayFetch() bool { return a.pagesBytes() < MaxPagesBytes && a.hasRoom(inTransit) }

// MayFetch reports whether the crawl has room for another page. If not, the
// function that was given to Open is called once it has. That must not block.
func (a *Account) MayFetch() bool {
	a.tree.mu.Lock()
	defer a.tree.mu.Unlock()
	if a.closed || a.mayFetch() {
		return true
	}
	a.tree.stopped[a] = struct{}{}
	return false
}

// NearLimit reports whether the crawl should store its pages without waiting
// for the next commit interval, so as not to be stopped. So many of its bytes would not leave any sooner for that.
func (a *Account) NearLimit(leaving int64) bool {
	t := a.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	held := a.pagesBytes() - leaving
	return held > MaxPagesBytes/2 || t.used.of(inTransit) > t.ceiling(inTransit)/2 && !a.isOwed(inTransit, 2*held)
}

// OverBudget reports whether the crawl has more state than its part, on a worker that has no room for that.
func (a *Account) OverBudget() bool {
	a.tree.mu.Lock()
	defer a.tree.mu.Unlock()
	return !a.hasRoom(lasting)
}
