package bulkhead

import (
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
// A response waits to grow while the disk, or its crawl's quarter of it, is full.
// Nothing is freed before a response is whole, so all could wait for ever. Hence
// a few, of different crawls, get an overdraft: they may grow to their crawl's
// max_body_bytes, and so make room for the next.
type Disk struct {
	limit  int64
	poller *wait.Poller

	mu         sync.Mutex
	used       int64
	byCrawl    map[string]int64
	waiting    map[string]int // responses, by crawl
	overdrafts map[string]*Allocation
	freed      wait.Broadcast
}

// An Allocation is one response's part of a disk.
type Allocation struct {
	disk  *Disk
	crawl string
	size  int64
}

// NewDisk returns a disk of limit bytes. A response that grows yields to poller, since
// a site that sends faster than we read never makes its reader wait.
func NewDisk(limit int64, poller *wait.Poller) *Disk {
	return &Disk{limit: limit, poller: poller, byCrawl: map[string]int64{}, waiting: map[string]int{}, overdrafts: map[string]*Allocation{}}
}

// Allocate returns an empty allocation for a response of the crawl.
func (d *Disk) Allocate(crawl string) *Allocation { return &Allocation{disk: d, crawl: crawl} }

// Grow implements fetch.Meter.
func (a *Allocation) Grow(ctx context.Context, size int64) error {
	d := a.disk
	d.poller.Yield()
	d.mu.Lock()
	defer d.mu.Unlock()
	for !a.mayGrow(size) {
		if err := d.awaitFreed(ctx, a.crawl); err != nil {
			return err
		}
	}
	a.size += size
	d.used += size
	d.byCrawl[a.crawl] += size
	return nil
}

func (a *Allocation) mayGrow(size int64) bool {
	d := a.disk
	if a.size+size <= freeBytes || d.used+size <= d.limit && d.byCrawl[a.crawl]+size <= d.limit/4 {
		return true
	}
	if d.overdrafts[a.crawl] == nil && len(d.overdrafts) < maxOverdrafts {
		d.overdrafts[a.crawl] = a
	}
	return d.overdrafts[a.crawl] == a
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
	if a.size == 0 {
		return
	}
	d := a.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	d.used -= a.size
	d.byCrawl[a.crawl] -= a.size
	if d.byCrawl[a.crawl] == 0 {
		delete(d.byCrawl, a.crawl)
	}
	a.size = 0
	if d.overdrafts[a.crawl] == a {
		delete(d.overdrafts, a.crawl)
	}
	d.freed.Fire()
}

// Delays reports whether a response of the crawl is waiting for room.
func (d *Disk) Delays(crawl string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting[crawl] > 0
}
