package fetch

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/lru"
)

const (
	idleTimeout = 30 * time.Second
	// connBytes is what an ordinary TLS connection holds. No connection counts for less.
	connBytes = 48 << 10

	// A line on which a kept connection has failed, or brought more than was asked for, keeps none for distrustTime.
	distrustTime  = 2 * time.Minute
	distrustBytes = 1 << 20
)

// An idlePool keeps connections open between requests, within a bound on their memory. When it is full it closes
// those of the crawls that left the most in it. So a crawl of a million hosts cannot flush out the others.
type idlePool struct {
	limitBytes int64
	distrusted *lru.Cache // until when, by line

	mu     sync.Mutex
	byAge  list.List        // of *conn, oldest first
	byLine map[line][]*conn // oldest first
	bytes  int64
	owned  map[string]int64 // bytes
	timer  *time.Timer      // for the oldest; nil when not running
	closed bool
}

func newIdlePool(conns int) *idlePool {
	return &idlePool{
		limitBytes: int64(conns) * connBytes, distrusted: lru.New(distrustBytes),
		byLine: make(map[line][]*conn), owned: make(map[string]int64),
	}
}

// take returns the line's connection that was used last, or nil.
func (p *idlePool) take(l line) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	conns := p.byLine[l]
	if len(conns) == 0 {
		return nil
	}
	return p.remove(conns[len(conns)-1])
}

// distrust closes a line's idle connections, and keeps none of its others for a while.
func (p *idlePool) distrust(l line) {
	p.distrusted.Put(l, time.Now().Add(distrustTime), l.size())
	for c := p.take(l); c != nil; c = p.take(l) {
		c.close()
	}
}

// put resets the connections that it does not keep. There may be one for each request, and after an ordinary
// close each would hold its port for a minute, which all crawls need for that address.
func (p *idlePool) put(c *conn) (isKept bool) {
	surplus := p.add(c)
	for _, other := range surplus {
		other.socket.Close() // see discardOnClose
	}
	return !slices.Contains(surplus, c)
}

// add returns the connections that are not to be kept.
func (p *idlePool) add(c *conn) (surplus []*conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if until, _ := p.distrusted.Get(c.line).(time.Time); p.closed || time.Now().Before(until) {
		return []*conn{c}
	}
	c.reused, c.idled = true, true
	c.bytes, c.expiry, c.place = c.memory(), time.Now().Add(idleTimeout), p.byAge.PushBack(c)
	p.byLine[c.line] = append(p.byLine[c.line], c)
	p.bytes += c.bytes
	p.owned[c.line.owner] += c.bytes
	if p.timer == nil {
		p.timer = time.AfterFunc(idleTimeout, p.expire)
	}
	for p.bytes > p.limitBytes {
		surplus = append(surplus, p.remove(p.mostDispensable()))
	}
	return surplus
}

func (p *idlePool) mostDispensable() *conn {
	for e := p.byAge.Front(); ; e = e.Next() { // Some owner has at least the mean.
		if oldest := e.Value.(*conn); p.owned[oldest.line.owner]*int64(len(p.owned)) >= p.bytes {
			return oldest
		}
	}
}

func (p *idlePool) remove(c *conn) *conn {
	p.byAge.Remove(c.place)
	if rest := slices.DeleteFunc(p.byLine[c.line], func(other *conn) bool { return other == c }); len(rest) > 0 {
		p.byLine[c.line] = rest
	} else {
		delete(p.byLine, c.line)
	}
	p.bytes -= c.bytes
	p.owned[c.line.owner] -= c.bytes
	if p.owned[c.line.owner] == 0 {
		delete(p.owned, c.line.owner)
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
