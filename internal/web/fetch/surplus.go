package fetch

// A site that answers one request twice may do so only after the next has been sent. Each later response on that connection is then
// the one before's, and nothing in it shows that. But the last request's answer is still to come. So only a connection's first
// response stands at once. The others are in doubt until we have ended the sending, and the site has hung up without another answer.

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

const (
	// hangUpWait is how long a site may take to hang up, beyond twice the time of its slowest answer. Then its silence counts.
	hangUpWait = 3 * time.Second
	// doubtTime is how long responses wait for the end of the next one, which may hang or be a long download.
	doubtTime = time.Second
)

// A Doubt is whether some responses of one connection belong to their requests. It is safe for concurrent use.
type Doubt struct {
	mu              sync.Mutex
	settled, stands bool
	waiting         []func(stands bool)

	sequel *Doubt // of the connection's later responses, if these have stood for want of patience. Only the series' goroutine uses it
}

// LateVerdict returns nil unless the responses have stood before their connection was checked. It then returns the doubt
// that the check settles. The series' goroutine calls it, after Settle.
func (d *Doubt) LateVerdict() *Doubt {
	last := d.sequel
	for last != nil && last.sequel != nil {
		last = last.sequel
	}
	return last
}

// Then has act called once the doubt is settled, which may be at once. It must not block.
func (d *Doubt) Then(act func(stands bool)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.settled {
		act(d.stands)
	} else {
		d.waiting = append(d.waiting, act)
	}
}

func (d *Doubt) settle(stands bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.settled {
		return
	}
	for _, act := range d.waiting {
		act(stands)
	}
	d.settled, d.stands, d.waiting = true, stands, nil
}

// A Series is some requests of one goroutine, whose responses are checked together.
type Series struct {
	ctx      context.Context
	client   *Client
	patience time.Duration // doubtTime

	conn  *conn // that has responses in doubt, between two requests
	doubt *Doubt

	redial *Redial // for its latest request's connection, unless that request failed
}

// NewSeries returns one that the caller must Settle. Once ctx has ended, no check is waited for, and its responses do not stand.
func (c *Client) NewSeries(ctx context.Context) *Series {
	return &Series{ctx: ctx, client: c, patience: doubtTime}
}

// add puts a response in doubt, and keeps its connection.
func (s *Series) add(conn *conn, x *Exchange) {
	if s.doubt == nil {
		s.doubt = new(Doubt)
	}
	s.conn, x.Doubt = conn, s.doubt
}

// watch lets the responses so far stand if the next takes too long. The caller ends it when that has come or failed.
func (s *Series) watch() (end func()) {
	if s == nil || s.doubt == nil {
		return func() {}
	}
	doubt := s.doubt
	lapse := time.AfterFunc(s.patience, func() { doubt.settle(true) })
	return func() {
		if !lapse.Stop() {
			s.doubt = new(Doubt)
			doubt.sequel = s.doubt
		}
	}
}

// settle is for a connection that has been given up, and so can show no more.
func (s *Series) settle(stands bool) {
	if s != nil && s.doubt != nil {
		s.doubt.settle(stands)
		s.conn, s.doubt = nil, nil
	}
}

// IsOpen reports whether Settle has anything to do.
func (s *Series) IsOpen() bool { return s.conn != nil }

// Settle uses up the connection of a series to settle its doubt, and does not wait for that. The series can then go on.
func (s *Series) Settle() {
	conn, doubt := s.conn, s.doubt
	if conn == nil {
		return
	}
	s.conn, s.doubt = nil, nil
	hungUp := make(chan struct{})
	s.leaveRedial(hungUp)
	s.client.useUp(s.ctx, conn, func(stands bool) {
		close(hungUp)
		doubt.settle(stands)
	})
}

// useUp ends the sending on a connection, and calls then once the site has hung up. It does not wait for that.
func (c *Client) useUp(ctx context.Context, conn *conn, then func(stands bool)) {
	conn.endSending()
	go func() {
		stop := context.AfterFunc(ctx, conn.abort)
		answers, err := conn.answersOnceMore()
		if answers || isTimeout(err) {
			c.idle.distrust(conn.line)
		}
		stands := stop() && !answers
		conn.finish()
		then(stands)
	}()
}

// mayOweAnswer reports whether x may be another request's, and its own would then be the next thing to read.
// HTTP/2 names each response's request, and a simulated connection cannot be half closed.
func (c *conn) mayOweAnswer(x *Exchange) bool {
	return c.isTCP() && c.reused && !x.byHTTP2 && !x.headOnly && !x.endedByClose && x.Truncated == ""
}

func (c *conn) isTCP() bool {
	_, is := c.socket.(*net.TCPConn)
	return is
}

// endSending uses TLS's own notice if it can. That passes any proxy, and has the site close first, which spares our port.
func (c *conn) endSending() {
	_ = c.stream.SetDeadline(time.Now().Add(hangUpWait + 2*c.slowest)) // The read finds out if it is closed.
	_ = c.stream.(interface{ CloseWrite() error }).CloseWrite()        // Likewise.
}

// answersOnceMore does not count stray line ends, nor the 408 with which some sites close.
func (c *conn) answersOnceMore() (bool, error) {
	var next [32]byte
	n, err := io.ReadFull(c.stream, next[:])
	_, status := warc.StatusLine(string(trimBeforeHead(next[:n])))
	return status != 0 && status != http.StatusRequestTimeout, err
}
