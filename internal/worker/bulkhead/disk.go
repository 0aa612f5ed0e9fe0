package bulkhead

import (
	"cmp"
	"context"
	"sync"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// A response may always grow to freeBytes. The caller bounds how many do.
	freeBytes = 4 << 20
	// maxOverdrafts is how many responses may go on when there is no room.
	maxOverdrafts = 2
)

// A Disk divides the space for responses that do not fit in memory, until their
// records are stored.
//
// A response waits to grow while the disk, or its crawl's quarter of it, is full. The crawl's first
// large response has that quarter to itself, and an equal part of half the disk is never refused.
// Nothing is freed before a response is whole, so all could wait for ever. Hence
// a few, of different tenants, get an overdraft: they may grow to their crawl's
// max_body_bytes, and so make room for the next. Overdrafts take no room from the others.
// Since those may last for days, any other tenant may borrow for one response what the file system has to spare.
type Disk struct {
	limit  int64
	free   func() int64 // what the file system has
	poller *wait.Poller

	mu         sync.Mutex
	used       int64                          // without overdrafts
	tenants    map[string]map[string]*diskUse // by crawl
	waiting    map[string]int                 // responses, by crawl
	overdrafts map[string]*Allocation         // by tenant
	loans      map[string]*Allocation         // likewise
	freed      wait.Broadcast
}

// diskUse is what one crawl holds of a disk.
type diskUse struct {
	bytes int64
	first *Allocation // of those beyond freeBytes
}

// An Allocation is one response's part of a disk.
type Allocation struct {
	disk          *Disk
	tenant, crawl string
	size          int64 // zero once it has an overdraft or a loan
	grown         bool
}

// NewDisk returns a disk of limit bytes. A response that grows yields to poller, since
// a site that sends faster than we read never makes its reader wait.
func NewDisk(limit int64, free func() int64, poller *wait.Poller) *Disk {
	return &Disk{
		limit: limit, free: free, poller: poller, tenants: map[string]map[string]*diskUse{}, waiting: map[string]int{},
		overdrafts: map[string]*Allocation{}, loans: map[string]*Allocation{},
	}
}

// Allocate returns an empty allocation for a response of the crawl. A crawl without a tenant counts as one.
func (d *Disk) Allocate(tenant, crawl string) *Allocation {
	return &Allocation{disk: d, tenant: cmp.Or(tenant, "crawl/"+crawl), crawl: crawl}
}

// Grow implements fetch.Meter.
func (a *Allocation) Grow(ctx context.Context, size int64) error {
	d := a.disk
	d.poller.Yield()
	d.mu.Lock()
	defer d.mu.Unlock()
	a.grown = true
	for !a.mayGrow(size) {
		if err := d.awaitFreed(ctx, a.crawl); err != nil {
			return err
		}
	}
	if !a.overdrawn() && !a.borrows() {
		a.count(size)
	}
	return nil
}

func (a *Allocation) overdrawn() bool { return a.disk.overdrafts[a.tenant] == a }

func (a *Allocation) borrows() bool { return a.disk.loans[a.tenant] == a }

// count adds bytes to the allocation and to the sums that it is in.
func (a *Allocation) count(bytes int64) {
	d := a.disk
	if d.tenants[a.tenant] == nil {
		d.tenants[a.tenant] = map[string]*diskUse{}
	}
	crawls := d.tenants[a.tenant]
	use := cmp.Or(crawls[a.crawl], &diskUse{})
	a.size, use.bytes, d.used, crawls[a.crawl] = a.size+bytes, use.bytes+bytes, d.used+bytes, use
	switch {
	case use.first == nil && a.size > freeBytes:
		use.first = a
	case use.first == a && a.size == 0:
		use.first = nil
	}
	if use.bytes == 0 {
		delete(crawls, a.crawl)
	}
	if len(crawls) == 0 {
		delete(d.tenants, a.tenant)
	}
}

func (a *Allocation) mayGrow(size int64) bool {
	d := a.disk
	switch {
	case a.overdrawn() || !a.borrows() && a.fits(size):
		return true
	case d.overdrafts[a.tenant] != nil || d.loans[a.tenant] != nil && !a.borrows():
		return false
	case len(d.overdrafts) < maxOverdrafts:
		delete(d.loans, a.tenant)
		d.overdrafts[a.tenant] = a
	case d.free()-size < 2*d.limit: // The other responses may need the limit, and the overdrafts and caches grow too.
		return false
	case a.borrows():
		return true
	default:
		d.loans[a.tenant] = a
	}
	a.count(-a.size)
	d.freed.Fire()
	return true
}

// fits reports whether the response may grow within the limit.
func (a *Allocation) fits(size int64) bool {
	d := a.disk
	crawls := d.tenants[a.tenant]
	use := cmp.Or(crawls[a.crawl], &diskUse{})
	held := use.bytes
	if use.first == a {
		held = a.size - freeBytes // The default max_body_bytes is a quarter, without the response's head.
	}
	equalPart := d.limit / 2 / int64(max(len(d.tenants)*len(crawls), 1))
	return a.size+size <= freeBytes || held+size <= d.limit/4 && (d.used+size <= d.limit || use.bytes+size <= equalPart)
}

// awaitFreed gives up the lock meanwhile.
func (d *Disk) awaitFreed(ctx context.Context, crawl string) error {
	freed := d.freed.Next()
	d.waiting[crawl]++
	d.mu.Unlock()
	select {
	case <-freed:
	case <-ctx.Done():
	}
	d.mu.Lock()
	d.waiting[crawl]--
	if d.waiting[crawl] == 0 {
		delete(d.waiting, crawl)
	}
	return ctx.Err()
}

// Release frees the allocation. It may be called twice.
func (a *Allocation) Release() {
	if !a.grown {
		return
	}
	d := a.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if a.overdrawn() {
		delete(d.overdrafts, a.tenant)
	} else if a.borrows() {
		delete(d.loans, a.tenant)
	}
	a.count(-a.size)
	a.grown = false
	d.freed.Fire()
}

// Delays reports whether a response of the crawl is waiting for room.
func (d *Disk) Delays(crawl string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting[crawl] > 0
}
