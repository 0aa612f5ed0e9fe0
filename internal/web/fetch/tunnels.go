package fetch

// A proxy that is given a name looks it up anew, and DNS may then name a private address. So the proxy is asked for a tunnel to
// the very address that was checked, for http too. It gets the name only if its own rules forbid that tunnel.

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
)

// refusalsBytes bounds the memory of the tunnels that the proxy has refused.
const refusalsBytes = 1 << 20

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
		if stop(); err == nil || errors.Is(err, errProxyRefuses) {
			return socket, err
		}
		if failure = cmp.Or(failure, err); ctx.Err() != nil {
			break
		}
	}
	return nil, failure
}

// tunnelToHost connects to a host whose addresses have been checked.
func (d *dialer) tunnelToHost(ctx context.Context, host string, addresses []netip.Addr, port string) (net.Conn, error) {
	socket, err := d.tunnelToFirst(ctx, addresses, port)
	if !errors.Is(err, errProxyRefuses) || isAddress(host) {
		return socket, err
	}
	target := net.JoinHostPort(host, port)
	if socket, err = d.tunnel(ctx, target); errors.Is(err, errProxyRefuses) {
		d.proxy.refusals.Put(target, true, int64(len(target))+128)
	}
	return socket, err
}

// getsRequestsFor reports whether plain requests to a host go to the proxy itself. An address cannot change its meaning.
func (p *proxy) getsRequestsFor(host, port string) bool {
	return isAddress(host) || p.refusals.Get(net.JoinHostPort(host, port)) != nil
}

func isAddress(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
}
