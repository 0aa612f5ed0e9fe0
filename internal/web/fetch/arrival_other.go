//go:build !linux

package fetch

import (
	"net"
	"syscall"
)

// stamp has no stamps here, so a worker's own pauses count as the site's time. That only makes us more polite.
func stamp(net.Conn, syscall.RawConn) *stampedSocket { return nil }

type reading struct{}
