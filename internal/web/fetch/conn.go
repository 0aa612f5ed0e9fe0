package fetch

import (
	"container/list"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// A line is one crawl's way to one origin. Connections and TLS sessions stay within their line. Nothing in HTTP/1.1
// ties a response to its request, so what a site sends too much, or too late, would reach whoever came next.
type line struct {
	owner, origin string
	verified      bool // The site must prove its name, so nothing that was opened without that is ever used for it.
	offersHTTP2   bool
}

func (l line) size() int64 { return int64(len(l.owner) + len(l.origin)) }

// A conn is a connection of one line.
type conn struct {
	stream  net.Conn        // what HTTP is spoken over: the socket, or TLS on it
	socket  net.Conn        // beneath TLS
	raw     syscall.RawConn // nil if socket is not the system's
	stamped *stampedSocket  // nil unless the system tells when socket's bytes arrive
	line    line
	ip      netip.Addr
	proxied bool
	reused  bool // it has had an answer
	idled   bool // it has waited for a request, so the site may have closed it
	near    bool // its round trip is too short to matter
	stray   bool // the site has sent more than was asked for
	twice   bool // and that may have been a response

	opening time.Duration // see leastOpening
	early   []byte        // the start of what isQuiet has found
	slowest time.Duration // of its responses' first bytes

	// With TLS:
	records      *recordReader
	http2        *http2Conn // nil unless it is the stream
	chainBytes   int64
	plainBytes   int64  // of all its responses
	releaseHeavy func() // nil unless it is heavy

	// While it is idle:
	bytes  int64
	expiry time.Time
	place  *list.Element
}

// memory returns about how much the connection holds, and at least connBytes.
func (c *conn) memory() int64 {
	if c.records == nil {
		return connBytes
	}
	// Whatever was no response may have been a message for which TLS has grown a buffer.
	bytes := max(connBytes, connBytes/2+c.chainBytes+min(c.records.received-c.plainBytes, maxBufferBytes))
	if c.http2 != nil {
		bytes += http2Bytes + int64(c.http2.out.Cap())
	}
	return bytes
}

// roundTrip returns the shortest that the system has measured on the connection, or zero if it does not tell.
func (c *conn) roundTrip() (d time.Duration) {
	if c.raw == nil || c.near || c.raw.Control(func(fd uintptr) { d = leastRoundTrip(int(fd)) }) != nil {
		return 0
	}
	c.near = d < time.Millisecond
	return d
}

// close ends a connection that has nothing on its way. It skips TLS's close_notify, which could block.
func (c *conn) close() {
	c.discardOnClose(false)
	c.socket.Close()
}

// abandon is close for a connection that a request will not use after all.
func (c *conn) abandon() {
	if c.close(); c.releaseHeavy != nil {
		c.releaseHeavy()
	}
}

// finish is close after a request. A proxy gets a reset, or a busy worker's ports for it would all be in TIME_WAIT.
func (c *conn) finish() {
	c.discardOnClose(c.proxied)
	c.socket.Close()
}

// abort ends a connection, and discards whatever the site has not received yet. Discarding
// needs a reset, which TCP sends only once, so a site that misses it keeps working on the
// request. A site that has the whole request therefore gets an ordinary close instead,
// which TCP repeats until it arrives.
func (c *conn) abort() {
	if c.delivered() {
		c.discardOnClose(false)
	}
	c.socket.Close()
}

// delivered ends the sending, and reports whether the site is known to have all that was sent.
func (c *conn) delivered() (all bool) {
	socket, ok := c.socket.(*net.TCPConn)
	if !ok || !countsUnacknowledged || c.raw == nil || socket.CloseWrite() != nil {
		return false
	}
	err := c.raw.Control(func(fd uintptr) { all = unacknowledgedBytes(int(fd)) <= 1 }) // the FIN counts as one
	return all && err == nil
}

// discardOnClose is set while a connection lives, so that it holds if the process dies too.
// Otherwise the system goes on sending a request through a broken network, and delivers it
// when that mends, long after the host has been given to someone else.
func (c *conn) discardOnClose(discard bool) {
	seconds := -1
	if discard {
		seconds = 0
	}
	if socket, ok := c.socket.(*net.TCPConn); ok {
		_ = socket.SetLinger(seconds) // fails only if it is closed
	}
}

// isQuiet reports whether the site has neither closed an idle connection nor sent anything on it.
func (c *conn) isQuiet() bool {
	read := c.poll
	if c.records != nil {
		read, c.records.poll = c.stream.Read, c.poll
		defer func() { c.records.poll = nil }()
	}
	if c.http2 != nil {
		return c.http2.isQuiet()
	}
	var start [len("HTTP/1.1 503 ")]byte
	n, err := read(start[:])
	c.stray, c.twice, c.early = n > 0, start[0] == 'H', start[:n]
	return n == 0 && isTimeout(err) && (c.records == nil || !c.records.inRecord())
}

// poll reads what the socket has got already, or times out at once.
func (c *conn) poll(p []byte) (n int, err error) {
	if c.raw == nil {
		return 0, os.ErrDeadlineExceeded
	}
	c.raw.Control(func(fd uintptr) { n, err = syscall.Read(int(fd), p) }) // Go's sockets never block.
	switch {
	case n > 0:
		return n, nil
	case err == syscall.EAGAIN:
		return 0, os.ErrDeadlineExceeded
	}
	return 0, io.EOF
}

// hasUnacknowledged reports whether the site certainly lacks some of what was written.
func (c *conn) hasUnacknowledged() bool {
	lacks := false
	if c.raw != nil {
		c.raw.Control(func(fd uintptr) { lacks = unacknowledgedBytes(int(fd)) > 0 })
	}
	return lacks
}
