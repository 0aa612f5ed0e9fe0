package fetch

import (
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// fromOwnLoopbackAddress gives a dialer a source address, and so a range of ports,
// of its own. Otherwise all the workers of a machine would share 28,000 ports for
// a local server, which is where --connect-to may send every host.
func fromOwnLoopbackAddress(d net.Dialer) net.Dialer {
	d.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1+rand.N[byte](254), rand.N[byte](255), 1+rand.N[byte](254))}
	d.Control = func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			// The port is then chosen on connecting. Without this it is merely slower.
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
	}
	return d
}

const countsUnacknowledged = true

func unacknowledgedBytes(fd int) int {
	n, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	if err != nil {
		return 0
	}
	return n
}

func leastRoundTrip(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond // The first is all ones until it is known.
}
