// Package memory divides a worker's memory among tenants, and each tenant's part among its crawls, by weight.
//
// Whatever a crawl holds is a [Charge] on its [Account]. A charge never waits or fails, because
// its data exists already. What keeps the sum within the limit depends on how the memory comes back:
//
//   - Records, links and unflushed URLs are in transit to the store. A crawl that has more than
//     its part of them fetches no more until some have arrived: see [Account.MayFetch].
//   - State stays until the crawl's work has used it up. A crawl that has more than its part
//     lets none grow that could wait: see [Account.OverBudget].
//   - Frontiers and caches work in any amount. They say how much they could use, and keep within
//     what they are allowed: see [Charge.Ask]. They divide all that the others leave.
//
// Transit may take a quarter of the limit, and state a third, before anybody is held back.
// No byte is allowed to two askers, so a crowd that grows in step cannot pass the limit.
package memory

import (
	"slices"
	"sync"
)

// churnParts is how finely the division follows the charges: it is made again once they have changed by this part of the limit.
const churnParts = 32

// A Tree is the accounts of one worker. It is safe for concurrent use.
type Tree struct {
	limit int64

	mu      sync.Mutex // also guards every Account and Charge
	used    usage
	tenants []*tenant
	churn   int64                 // bytes charged or released since the last division
	spare   int64                 // what that left beyond all wants, and has not been granted since
	stopped map[*Account]struct{} // waiting for MayFetch
}

type tenant struct {
	name     string
	accounts []*Account
	used     usage
	levels   [bounded]float64 // the bytes that a unit of its crawls' weight is owed, as of the last division
	floors   [bounded]float64 // and those that each of them is owed whatever the weights
}

// A Kind says what a charge is for.
type Kind int

// The kinds of charges.
const (
	Records   Kind = iota // responses and records that are not stored yet
	Links                 // those found on such pages
	Unflushed             // what a frontier holds only until its background work has caught up
	State
	Elastic // what keeps within an allowance
	kinds
)

// usage is bytes by kind.
type usage [kinds]int64

// A class is the kinds that share a ceiling.
type class int

const (
	inTransit class = iota
	lasting
	bounded
)

func (u *usage) of(c class) int64 {
	if c == lasting {
		return u[State]
	}
	return u[Records] + u[Links] + u[Unflushed]
}

func (u *usage) total() int64 { return u.of(inTransit) + u.of(lasting) + u[Elastic] }

// NewTree returns a tree that keeps to about limitBytes.
func NewTree(limitBytes int64) *Tree {
	return &Tree{limit: limitBytes, stopped: map[*Account]struct{}{}}
}

// Ceiling is what all state, or any one frontier may take.
func (t *Tree) Ceiling() int64 { return t.limit / 3 }

// ceiling is what a class may take before anybody is held back. Crawls that are short of CPU always fill that of transit, and gain nothing by it.
func (t *Tree) ceiling(c class) int64 {
	if c == inTransit {
		return t.limit / 4
	}
	return t.Ceiling()
}

// Used returns the sum of all charges.
func (t *Tree) Used() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.used.total()
}

// Load is the part of the limit that is in use.
func (t *Tree) Load() float64 { return float64(t.Used()) / float64(t.limit) }

// Open returns an empty account of weight 1. The operator is the tenant without a name. For resume, see MayFetch.
func (t *Tree) Open(tenantName string, resume func()) *Account {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.tenants, func(other *tenant) bool { return other.name == tenantName })
	if i < 0 {
		i = len(t.tenants)
		t.tenants = append(t.tenants, &tenant{name: tenantName})
	}
	a := &Account{tree: t, tenant: t.tenants[i], resume: resume, weight: 1, tenantsWeight: 1}
	a.tenant.accounts = append(a.tenant.accounts, a)
	if len(a.tenant.accounts) == 1 {
		t.divide() // The tenant has no levels yet.
	}
	return a
}

// weight is that of the tenant's heaviest crawl, so that it gains nothing by running more of them.
func (n *tenant) weight() (heaviest float64) {
	for _, a := range n.accounts {
		heaviest = max(heaviest, a.tenantsWeight)
	}
	return heaviest
}

// resumeStopped tells the accounts that have room again.
func (t *Tree) resumeStopped() {
	for a := range t.stopped {
		if a.mayFetch() {
			delete(t.stopped, a)
			a.resume()
		}
	}
}
