package fetch

// The check for surplus answers uses connections up, and some sites close theirs after each answer. A polite crawl can never make up
// for the time that the next connection takes, so that is opened in the last moments of the rest. The site sees the same connections
// as without this, each a little sooner. See journal/475-dial-during-the-rest.md.

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

const (
	// A spare should be open for only about leadMargin before its request, since it may take up one of a small server's processes.
	leadMargin = 10 * time.Millisecond
	// maxOpening bounds how long a connection is expected to take.
	maxOpening = time.Second
	// spareLife is how long a spare waits for a request that is late.
	spareLife = time.Second
	// A line whose site has closed a spare gets none for shunTime, since each might cost its site a second connection.
	shunTime = 10 * time.Minute
)

// A Redial replaces a connection that has had a good answer.
type Redial struct {
	client *Client
	line   line
	took   time.Duration   // see leastOpening
	hungUp <-chan struct{} // closed once the site no longer counts it; nil if it is among the idle ones
	stuck  func()          // as in its last request
	isLeft bool
	used   atomic.Bool
}

// Redial returns nil unless the latest request got an answer, and the series no longer has its connection.
func (s *Series) Redial() *Redial {
	if s.redial == nil || !s.redial.isLeft {
		return nil
	}
	return s.redial
}

func (s *Series) noteRequest(req Request, conn *conn, err error) {
	if s == nil {
		return
	}
	if s.redial = nil; err == nil && !req.Alone && conn.releaseHeavy == nil {
		s.redial = &Redial{client: s.client, line: conn.line, took: conn.opening, stuck: req.Stuck}
	}
}

// leaveRedial is for when the latest request's connection leaves the series.
func (s *Series) leaveRedial(hungUp <-chan struct{}) {
	if s != nil && s.redial != nil {
		s.redial.isLeft, s.redial.hungUp = true, hungUp
	}
}

func alreadyHungUp() <-chan struct{} { return closedAt(time.Time{}) }

// IsKept reports whether the old connection is still open, so that only a request with First needs another.
func (r *Redial) IsKept() bool { return r.hungUp == nil }

// Lead is how long before the next request Dial should be called. That leaves time for the old connection to end.
func (r *Redial) Lead() time.Duration { return 2 * (r.took + leadMargin) }

// Dial opens a connection for a request that is due then. It returns once a request has taken that, or none has come.
// Only the first call dials, or a site could get many connections and no request.
func (r *Redial) Dial(ctx context.Context, due time.Time) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := r.client
	s := &spare{line: r.line, ctx: ctx, cancel: cancel, taken: make(chan struct{}), outcome: make(chan dialOutcome)}
	if r.used.Swap(true) || !c.spares.add(s, due) {
		return
	}
	defer c.spares.remove(s)
	defer time.AfterFunc(time.Until(due)+spareLife, func() {
		if c.spares.remove(s) {
			cancel()
		}
	}).Stop()

	// A site may allow each client only one connection. A request that has come would not have waited for that either.
	for _, ready := range []<-chan struct{}{r.endOld(ctx), closedAt(due.Add(-r.took - leadMargin))} {
		select {
		case <-ready:
		case <-s.taken:
		case <-ctx.Done():
			return
		}
	}
	conn, err := c.connect(ctx, r.line, due.Add(maxSilence), r.stuck) // A failure is the request's, which must heed a refusal.
	select {
	case s.outcome <- dialOutcome{conn, err}:
	case <-ctx.Done():
		if err == nil {
			conn.abandon()
		}
	}
}

func closedAt(at time.Time) <-chan struct{} {
	event := make(chan struct{})
	if left := time.Until(at); left > 0 {
		time.AfterFunc(left, func() { close(event) })
	} else {
		close(event)
	}
	return event
}

type openingOf line

// leastOpening takes the time that a new connection took, and returns the least of its line's. A longer one may
// have waited for the server, and spares that came sooner on that account would make the server's queue longer still.
func (c *Client) leastOpening(l line, took time.Duration) time.Duration {
	least, isKnown := c.leastTimes.Get(openingOf(l)).(time.Duration)
	if !isKnown || took < least {
		least = min(took, maxOpening)
		c.leastTimes.Put(openingOf(l), least, l.size())
	}
	return least
}

// endOld returns a channel that is closed once the site no longer counts the old connection.
func (r *Redial) endOld(ctx context.Context) <-chan struct{} {
	if !r.IsKept() {
		return r.hungUp
	}
	switch old := r.client.idle.take(r.line); {
	case old == nil:
	case old.isTCP():
		hungUp := make(chan struct{})
		r.client.useUp(ctx, old, func(bool) { close(hungUp) })
		return hungUp
	default:
		old.close()
	}
	return alreadyHungUp()
}

// A spare is a connection that has had no request, and may not be open yet. Its Redial owns it until a request receives the outcome.
type spare struct {
	line    line
	ctx     context.Context
	cancel  context.CancelFunc
	taken   chan struct{}
	outcome chan dialOutcome
}

type dialOutcome struct {
	conn *conn
	err  error
}

// await returns neither a connection nor an error if the request must dial for itself.
func (s *spare) await(ctx context.Context, deadline time.Time) (*conn, error) {
	defer s.cancel()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	close(s.taken)
	select {
	case got := <-s.outcome:
		return got.conn, got.err
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
	return nil, nil
}

// useSpare fails with errStale if the request must dial for itself.
func (c *Client) useSpare(ctx context.Context, req Request, to line, reader *timedReader, x *Exchange) error {
	s := c.spares.take(to)
	if s == nil {
		return errStale
	}
	if s.line != to || req.needsOwnConnection() {
		s.cancel() // The new one takes its place.
		return errStale
	}
	conn, err := s.await(ctx, reader.deadline())
	if err != nil {
		return err
	} else if conn == nil {
		return errStale
	}
	conn.idled = true
	return c.roundTrip(ctx, conn, reader, req, x)
}

func (c *conn) isSpare() bool { return c.idled && !c.reused }

func saysOverloaded(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

// takeEarlyRefusal follows isQuiet. A server that is overloaded may say so as it accepts a connection.
// If this one has, the connection counts as new, and that will be read as the answer.
func (c *conn) takeEarlyRefusal() bool {
	if _, status := warc.StatusLine(string(c.early)); !c.isSpare() || !saysOverloaded(status) {
		return false
	}
	c.idled, c.stray, c.twice = false, false, false
	return true
}

// A replayed stream begins with what has been read from it already.
type replayed struct {
	net.Conn
	all io.Reader
}

func (r replayed) Read(p []byte) (int, error) { return r.all.Read(p) }

// spares are those that no request has taken, oldest first.
type spares struct {
	mu      sync.Mutex
	byHost  map[crawlHost][]*spare
	shunned *lru.Cache // until when, by line
}

type crawlHost struct{ owner, host string }

func (l line) crawlHost() crawlHost { return crawlHost{l.owner, weburl.Host(l.origin)} }

func (all *spares) shun(l line) { all.shunned.Put(l, time.Now().Add(shunTime), l.size()) }

// add refuses a spare that is due already, since its request may have dialled for itself.
func (all *spares) add(s *spare, due time.Time) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	until, _ := all.shunned.Get(s.line).(time.Time)
	if now := time.Now(); now.Before(until) || !now.Before(due) {
		return false
	}
	key := s.line.crawlHost()
	all.byHost[key] = append(all.byHost[key], s)
	return true
}

// take returns one of the crawl's spares for the line's host, which may be of another line, or nil.
func (all *spares) take(l line) *spare {
	all.mu.Lock()
	defer all.mu.Unlock()
	waiting := all.byHost[l.crawlHost()]
	if len(waiting) == 0 {
		return nil
	}
	s := waiting[0]
	all.removeLocked(s)
	return s
}

// remove reports whether the spare was still there.
func (all *spares) remove(s *spare) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.removeLocked(s)
}

func (all *spares) removeLocked(s *spare) bool {
	key := s.line.crawlHost()
	i := slices.Index(all.byHost[key], s)
	if i < 0 {
		return false
	}
	if all.byHost[key] = slices.Delete(all.byHost[key], i, i+1); len(all.byHost[key]) == 0 {
		delete(all.byHost, key)
	}
	return true
}
