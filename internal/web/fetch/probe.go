package fetch

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// probeHold is how long a probe's connection must stay open.
const probeHold = 100 * time.Millisecond

// Probe tests the way to an origin. It asks the resolver, even if the name is cached, and then opens
// and closes a connection if connect is set. It makes a request only where a proxy leaves no other way.
func (c *Client) Probe(ctx context.Context, origin string, connect bool) error {
	host, port := hostAndPort(origin)
	if c.dialer.usesResolver(host) {
		if found := c.dialer.names.lookup(ctx, "ip", host); len(found.addresses) == 0 {
			c.dialer.names.forgetDenials()
			return found.err
		}
	}
	if !connect {
		return nil
	}
	if c.dialer.forwards(origin) {
		return c.probePastProxy(ctx, origin, host)
	}
	socket, err := c.dialer.open(ctx, host, port)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	return errors.Join(awaitFarEnd(socket), ctx.Err())
}

// probePastProxy tries port 443 first. The host need not speak https, and a proxy's answer
// does not tell that from the loss of its own way to the web. Only a request then does.
// The site has answered before, so a proxy that refuses this too does not admit the worker.
func (c *Client) probePastProxy(ctx context.Context, origin, host string) error {
	tunnelling, cancel := context.WithTimeout(ctx, StuckAfter)
	defer cancel()
	if socket, err := c.dialer.open(tunnelling, host, "443"); err == nil {
		return socket.Close()
	}
	x, err := c.Do(ctx, Request{URL: origin + "/robots.txt", UserAgent: "fairshare/1.0", HeadOnly: true})
	if err == nil {
		x.Close()
	}
	return err
}

func (d *dialer) usesResolver(host string) bool {
	_, err := netip.ParseAddr(host)
	_, routed := d.routed(host, "")
	return err != nil && !routed
}

// awaitFarEnd tells a server from a proxy or firewall that accepts connections and has no
// way onward. That either hangs up at once, or never. A server waits for a request, and
// hangs up when we do.
func awaitFarEnd(socket net.Conn) error {
	var one [1]byte
	_ = socket.SetReadDeadline(time.Now().Add(probeHold)) // it fails only if the read will
	if _, err := socket.Read(one[:]); !isTimeout(err) {
		return err
	}
	if tcp, ok := socket.(*net.TCPConn); ok && tcp.CloseWrite() == nil {
		_ = tcp.SetReadDeadline(time.Time{})
		_, _ = tcp.Read(one[:]) // whatever ends the wait is an answer, unless it is the caller's deadline
	}
	return nil
}
