package bulkhead

import (
	"context"
	"sync"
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
	poller *Poller

	mu         sync.Mutex
	used       int64
	byCrawl    map[string]int64
	waiting    map[string]int // responses, by crawl
	overdrafts map[string]*Plot
	freed      chan struct{} // closed and replaced
}

// A Plot is one response's part of a disk.
type Plot struct {
	disk  *Disk
	crawl string
	size  int64
}

// NewDisk returns a disk of limit bytes. A response that grows yields to poller, since
// a site that sends faster than we read never makes its reader wait.
func NewDisk(limit int64, poller *Poller) *Disk {
	return &Disk{
		limit: limit, poller: poller, byCrawl: map[string]int64{}, waiting: map[string]int{},
		overdrafts: map[string]*Plot{}, freed: make(chan struct{}),
	}
}

// Plot returns an empty plot for a response of the crawl.
func (d *Disk) Plot(crawl string) *Plot { return &Plot{disk: d, crawl: crawl} }

// Grow implements fetch.Meter.
func (p *Plot) Grow(ctx context.Context, size int64) error {
	d := p.disk
	d.poller.Yield()
	d.mu.Lock()
	defer d.mu.Unlock()
	for !p.mayGrow(size) {
		if err := d.awaitFreed(ctx, p.crawl); err != nil {
			return err
		}
	}
	p.size += size
	d.used += size
	d.byCrawl[p.crawl] += size
	return nil
}

func (p *Plot) mayGrow(size int64) bool {
	d := p.disk
	if p.size+size <= freeBytes || d.used+size <= d.limit && d.byCrawl[p.crawl]+size <= d.limit/4 {
		return true
	}
	if d.overdrafts[p.crawl] == nil && len(d.overdrafts) < maxOverdrafts {
		d.overdrafts[p.crawl] = p
	}
	return d.overdrafts[p.crawl] == p
}

// awaitFreed gives up the lock meanwhile.
func (d *Disk) awaitFreed(ctx context.Context, crawl string) error {
	freed := d.freed
	d.waiting[crawl]++
	d.mu.Unlock()
	select {
	case <-freed:
	case <-ctx.Done():
	}
	d.mu.Lock()
	if d.waiting[crawl]--; d.waiting[crawl] == 0 {
		delete(d.waiting, crawl)
	}
	return ctx.Err()
}

// Release frees the plot. It may be called twice.
func (p *Plot) Release() {
	if p.size == 0 {
		return
	}
	d := p.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	d.used -= p.size
	if d.byCrawl[p.crawl] -= p.size; d.byCrawl[p.crawl] == 0 {
		delete(d.byCrawl, p.crawl)
	}
	if p.size = 0; d.overdrafts[p.crawl] == p {
		delete(d.overdrafts, p.crawl)
	}
	close(d.freed)
	d.freed = make(chan struct{})
}

// Delays reports whether a response of the crawl is waiting for room.
func (d *Disk) Delays(crawl string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting[crawl] > 0
}
