package fetch

// A proxy that is given a name looks it up anew, and DNS may then name a private address. So the proxy is asked for a tunnel to
// the very address that was checked, for http too. Nothing that the proxy answers changes that: only Config.ProxyGetsNames does.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/harborlight/fairshare/internal/crawl"
)

// ErrTunnelRefused means that the proxy opens no tunnel to a site's address. Its text says what the operator can do.
var ErrTunnelRefused = errors.New(crawl.TunnelRefused)

// tunnelToHost connects to a host whose addresses have been checked.
func (d *dialer) tunnelToHost(ctx context.Context, host string, addresses []netip.Addr, port string) (net.Conn, error) {
	if d.proxy.getsNames {
		return d.tunnel(ctx, net.JoinHostPort(host, port))
	}
	socket, err := d.tunnelToFirst(ctx, addresses, port)
	if status, answered := errors.AsType[proxyStatus](err); answered && errors.Is(err, errProxyRefuses) {
		return nil, fmt.Errorf("%w (%d). Allow such tunnels (Squid: acl SSL_ports port %s), or start the nodes with --proxy-gets-names",
			ErrTunnelRefused, status, port)
	} else if answered && status >= 500 {
		return nil, fmt.Errorf("%w. Either the site is down, or the proxy reaches sites only by name and needs --proxy-gets-names", err)
	}
	return socket, err
}

// tunnelToFirst connects to the first of a host's addresses that the proxy reaches.
func (d *dialer) tunnelToFirst(ctx context.Context, addresses []netip.Addr, port string) (_ net.Conn, failure error) {
	ctx, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	for i, address := range addresses {
		timeout := fallbackTimeout
		if i == len(addresses)-1 {
			timeout = ConnectTimeout
		}
		trying, stop := context.WithTimeout(ctx, timeout)
		socket, err := d.tunnel(trying, net.JoinHostPort(address.String(), port))
		if stop(); err == nil {
			return socket, nil
		}
		if failure = cmp.Or(failure, err); ctx.Err() != nil {
			break
		}
	}
	return nil, failure
}
