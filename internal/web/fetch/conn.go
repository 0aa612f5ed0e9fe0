package fetch

import (
	"container/list"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// A conn is a connection to one origin.
type conn struct {
	stream net.Conn        // what HTTP is spoken over: the socket, or TLS on it
	socket net.Conn        // beneath TLS
	raw    syscall.RawConn // nil if socket is not the system's
	origin string
	ip     netip.Addr
	reused bool

	// While it is idle:
	owner  string
	expiry time.Time
	place  *list.Element
}

// close ends a connection that has nothing on its way. It skips TLS's close_notify, which could block.
func (c *conn) close() {
	c.discardOnClose(false)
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
	if c.raw == nil {
		return true
	}
	quiet := false
	c.raw.Control(func(fd uintptr) {
		var one [1]byte
		_, err := syscall.Read(int(fd), one[:]) // Go's sockets never block.
		quiet = err == syscall.EAGAIN
	})
	return quiet
}

// hasUnacknowledged reports whether the site certainly lacks some of what was written.
func (c *conn) hasUnacknowledged() bool {
	lacks := false
	if c.raw != nil {
		c.raw.Control(func(fd uintptr) { lacks = unacknowledgedBytes(int(fd)) > 0 })
	}
	return lacks
}
