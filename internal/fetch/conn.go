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

// close skips TLS's farewell, which could block.
func (c *conn) close() { c.socket.Close() }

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
