package web

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// roundTripUS is what the two kernels needed for the handshake of a connection that has just been
// accepted. No program has a part in that, so a crawler cannot lengthen it.
func roundTripUS(raw syscall.RawConn) (us uint32) {
	raw.Control(func(fd uintptr) { // without an answer, no round trip is counted
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			us = info.Rtt
		}
	})
	return us
}
