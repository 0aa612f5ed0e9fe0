package fetch

import (
	"container/list"
	"slices"
	"sync"
	"time"
)

const idleTimeout = 30 * time.Second

// An idlePool keeps a bounded number of connections open between requests. Any
// crawl may take any connection, but when the pool is full it closes those of the
// crawls that left the most in it. So a crawl of a million hosts cannot flush out the others.
type idlePool struct {
	limit int

	mu       sync.Mutex
	byAge    list.List          // of *conn, oldest first
	byOrigin map[string][]*conn // oldest first
	owned    map[string]int
	timer    *time.Timer // for the oldest; nil when not running
	closed   bool
}

func newIdlePool(limit int) *idlePool {
	return &idlePool{limit: limit, byOrigin: make(map[string][]*conn), owned: make(map[string]int)}
}

// take returns the connection to origin that was used last, or nil.
func (p *idlePool) take(origin string) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	conns := p.byOrigin[origin]
	if len(conns) == 0 {
		return nil
	}
	return p.remove(conns[len(conns)-1])
}

func (p *idlePool) put(c *conn, owner string) {
	if surplus := p.add(c, owner); surplus != nil {
		surplus.close()
	}
}

// add returns the connection that there is no room for, if any.
func (p *idlePool) add(c *conn, owner string) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return c
	}
	c.reused, c.owner, c.expiry, c.place = true, owner, time.Now().Add(idleTimeout), p.byAge.PushBack(c)
	p.byOrigin[c.origin] = append(p.byOrigin[c.origin], c)
	p.owned[owner]++
	if p.timer == nil {
		p.timer = time.AfterFunc(idleTimeout, p.expire)
	}
	if p.byAge.Len() <= p.limit {
		return nil
	}
	for e := p.byAge.Front(); ; e = e.Next() { // Some owner has at least the mean.
		if oldest := e.Value.(*conn); p.owned[oldest.owner]*len(p.owned) >= p.byAge.Len() {
			return p.remove(oldest)
		}
	}
}

func (p *idlePool) remove(c *conn) *conn {
	p.byAge.Remove(c.place)
	if rest := slices.DeleteFunc(p.byOrigin[c.origin], func(other *conn) bool { return other == c }); len(rest) > 0 {
		p.byOrigin[c.origin] = rest
	} else {
		delete(p.byOrigin, c.origin)
	}
	p.owned[c.owner]--
	if p.owned[c.owner] == 0 {
		delete(p.owned, c.owner)
	}
	return c
}

func (p *idlePool) expire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.byAge.Len() > 0 {
		oldest := p.byAge.Front().Value.(*conn)
		if left := time.Until(oldest.expiry); left > 0 {
			p.timer.Reset(max(left, time.Second)) // Closing a little late saves waking for each.
			return
		}
		p.remove(oldest).close()
	}
	p.timer = nil
}

// shed closes the older half of the connections, and reports whether there were any.
func (p *idlePool) shed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	had := p.byAge.Len()
	for p.byAge.Len() > had/2 {
		p.remove(p.byAge.Front().Value.(*conn)).close()
	}
	return had > 0
}

func (p *idlePool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	if p.timer != nil {
		p.timer.Stop()
	}
	for p.byAge.Len() > 0 {
		p.remove(p.byAge.Front().Value.(*conn)).close()
	}
}
