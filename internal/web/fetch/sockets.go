package fetch

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
)

// systemDial returns a way to dial the real network.
func systemDial() func(ctx context.Context, network, address string) (net.Conn, error) {
	// No connection lives long enough in silence to need TCP's keep-alive.
	plain := net.Dialer{KeepAlive: -1}
	loopback := fromOwnLoopbackAddress(plain)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "127.") {
			return loopback.DialContext(ctx, network, address)
		}
		return plain.DialContext(ctx, network, address)
	}
}

// OutOfSockets reports whether a request failed because this machine had no port
// or file descriptor left for it, which says nothing of the site.
func OutOfSockets(err error) bool {
	var dial *net.OpError
	if !errors.As(err, &dial) || dial.Op != "dial" {
		return false
	}
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		// For IPv6 it may also mean that the machine has none, which will not pass.
		site, ok := dial.Addr.(*net.TCPAddr)
		return ok && site.IP.To4() != nil
	}
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
