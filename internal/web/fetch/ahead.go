package fetch

// The check for surplus answers uses connections up, and some sites close theirs after each answer. A polite crawl can never make up
// for the time that the next connection takes, so that is opened in the last moments of the rest. The site sees the same connections
// as without this, each a little sooner. See journal/475-dial-during-the-rest.md.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

const (
	// A spare is begun leadFactor times as long before it is due as the last connection took to open, and leadMargin
	// more, up to maxLead. That leaves one such time for the old connection to end, and one for bad luck.
	leadFactor, leadMargin, maxLead = 3, 50 * time.Millisecond, 2 * time.Second
	// spareLife is how long a spare waits for a request that is late.
	spareLife = time.Second
	// A line on which a spare has failed gets none for shunTime, since each might cost its site a second connection.
	shunTime = 10 * time.Minute
)

// A Redial replaces a connection that has had a good answer.
type Redial struct {
	client *Client
	line   line
	took   time.Duration   // to open that connection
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

func alreadyHungUp() <-chan struct{} {
	hungUp := make(chan struct{})
	close(hungUp)
	return hungUp
}

// IsKept reports whether the old connection is still open, so that only a request with First needs another.
func (r *Redial) IsKept() bool { return r.hungUp == nil }

// Lead is how long before the next request Dial should be called.
func (r *Redial) Lead() time.Duration { return min(leadFactor*r.took+leadMargin, maxLead) }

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

	select { // A site may allow each client only one connection.
	case <-r.endOld(ctx):
	case <-s.taken: // The request would not have waited for that either.
	case <-ctx.Done():
		return
	}
	conn, err := c.connect(ctx, r.line, due.Add(maxSilence), r.stuck)
	if err != nil && c.spares.remove(s) { // No request pays for a failure that came before its time.
		c.spares.shun(r.line)
		return
	}
	select {
	case s.outcome <- dialOutcome{conn, err}:
	case <-ctx.Done():
		if err == nil {
			conn.abandon()
		}
	}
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
