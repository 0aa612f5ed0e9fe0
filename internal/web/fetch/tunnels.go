package fetch

// A proxy that is given a name looks it up anew, and DNS may then name a private address. So the proxy is asked for a tunnel to
// the very address that was checked, for http too. It gets the name only if it is the proxy that will not have that
// tunnel. A failure that the site can cause, by taking no connection, must never be enough.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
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
	if err == nil {
		d.proxy.hasGranted.Store(true)
		d.proxy.grantedLike(port).Store(true)
	}
	if err == nil || isAddress(host) {
		return socket, err
	}
	failure, failed := errors.AsType[tunnelFailure](err)
	if failed = failed && d.failsEveryTunnel(ctx, port, failure); !failed && !errors.Is(err, errProxyRefuses) {
		return nil, err
	}
	target := net.JoinHostPort(host, port)
	if socket, err = d.tunnel(ctx, target); failed && errors.Is(err, failure) {
		err = fmt.Errorf("%w, or cannot reach it: %w", errProxyRefuses, err)
	}
	if errors.Is(err, errProxyRefuses) {
		d.proxy.refusals.Put(target, refusal{byFailing: failed}, int64(len(target))+128)
	}
	return socket, err
}

// A refusal that the proxy has shown only by failing may have been its passing trouble. It lapses once a tunnel is granted.
type refusal struct{ byFailing bool }

// A tunnelFailure is the 5xx with which a proxy has answered a CONNECT, or zero if it has hung up.
type tunnelFailure int

func (f tunnelFailure) Error() string {
	if f == 0 {
		return "the proxy has hung up"
	}
	return proxyAnswered(int(f)).Error()
}

// failsEveryTunnel reports whether the proxy has never granted such a tunnel, and fails in the
// same way for an address that surely takes connections, and that no site controls: its own.
func (d *dialer) failsEveryTunnel(ctx context.Context, port string, failure tunnelFailure) bool {
	if d.proxy.grantedLike(port).Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, fallbackTimeout)
	defer cancel()
	socket, err := d.openProxy(ctx)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	return errors.Is(d.proxy.askForTunnel(socket, socket.RemoteAddr().String()), failure) && ctx.Err() == nil
}

// grantedLike says whether a tunnel to an address has been granted. Many proxies have a rule of its own for port 80.
func (p *proxy) grantedLike(port string) *atomic.Bool {
	if port == "80" {
		return &p.hasGranted80
	}
	return &p.hasGranted
}

// getsRequestsFor reports whether plain requests to a host go to the proxy itself. An address cannot change its meaning.
func (p *proxy) getsRequestsFor(host, port string) bool {
	r, refused := p.refusals.Get(net.JoinHostPort(host, port)).(refusal)
	return isAddress(host) || refused && !(r.byFailing && p.grantedLike(port).Load())
}

func isAddress(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
}
