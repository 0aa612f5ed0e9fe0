package worker

import (
	"context"
	"sync"
)

const (
	spoolBytes = 4 << 30
	// A response may always grow to freeBytes. Slots and maxUncaptured bound how many do.
	freeBytes = 4 << 20
	// maxOverdrafts is how many responses may go on when there is no room.
	maxOverdrafts = 2
)

// A disk divides the space for responses that do not fit in memory, until their
// records are stored.
//
// A response waits to grow while the disk, or its crawl's quarter of it, is full.
// Nothing is freed before a response is whole, so all could wait for ever. Hence
// a few, of different crawls, get an overdraft: they may grow to their crawl's
// max_body_bytes, and so make room for the next.
type disk struct {
	limit int64

	mu         sync.Mutex
	used       int64
	byCrawl    map[string]int64
	waiting    map[string]int // responses, by crawl
	overdrafts map[string]*plot
	freed      chan struct{} // closed and replaced
}

// A plot is one response's part of a disk.
type plot struct {
	disk  *disk
	crawl string
	size  int64
}

func newDisk(limit int64) *disk {
	return &disk{
		limit: limit, byCrawl: map[string]int64{}, waiting: map[string]int{},
		overdrafts: map[string]*plot{}, freed: make(chan struct{}),
	}
}

// Grow implements fetch.Meter.
func (p *plot) Grow(ctx context.Context, size int64) error {
	d := p.disk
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

func (p *plot) mayGrow(size int64) bool {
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
func (d *disk) awaitFreed(ctx context.Context, crawl string) error {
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

// release may be called twice.
func (p *plot) release() {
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

// delays reports whether a response of the crawl is waiting for room.
func (d *disk) delays(crawl string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting[crawl] > 0
}
