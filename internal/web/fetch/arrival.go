package fetch

// A worker that is paused or short of CPU reads a response late. That is not the site's doing, so it
// must neither lengthen the site's rest nor make it look slow. The system knows when the bytes arrived.

import (
	"net"
	"syscall"
	"time"
)

// A stampedSocket remembers when the bytes that were last read from it arrived.
type stampedSocket struct {
	*net.TCPConn
	raw     syscall.RawConn
	arrived time.Time // by the wall clock; zero if that is not known
	reading
}

// source returns what responses, or the TLS records that carry them, are read from.
func (c *conn) source() net.Conn {
	if c.stamped == nil {
		return c.socket
	}
	return c.stamped
}

// untilArrival is the time from sent to the arrival of what was last read. In doubt it is the time until now.
func (c *conn) untilArrival(sent time.Time) time.Duration {
	now := time.Now()
	if c.stamped == nil {
		return now.Sub(sent)
	}
	return lessUnread(sent, c.stamped.arrived, now)
}

// lessUnread counts from both ends, so that a step of the wall clock can only lengthen the result.
func lessUnread(sent, arrived, now time.Time) time.Duration {
	elapsed := now.Sub(sent)
	if !arrived.After(sent) {
		return elapsed
	}
	return min(max(arrived.Sub(sent), elapsed-now.Sub(arrived)), elapsed)
}
