package fetch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// A lookupFunc finds a host's addresses in the network "ip4" or "ip6", or in both for "ip".
type lookupFunc = func(ctx context.Context, network, host string) answer

// lookupAt returns a lookup that asks the DNS server at an address, or the system's servers if that is empty.
// It uses Go's own resolver, which can be cancelled and has no threads for dead names to use up, and mends three things about it:
//
//   - The name is asked for with a final dot. Otherwise one of this machine's search domains could stand in for a site.
//   - A label may begin or end in a hyphen, as in browsers. The resolver would say that such a name does not
//     exist, without asking. So it gets underscores for the hyphens, and the two are exchanged on the way to the server.
//   - The answer's time to live is read on its way back, since the resolver does not tell it.
func lookupAt(server string) lookupFunc {
	return func(ctx context.Context, network, host string) answer {
		if !strings.Contains(host, ".") { // With a final dot, a name such as localhost is not found in /etc/hosts.
			if addresses, err := lookupInHosts(ctx, network, host); err == nil || isOtherFamily(err) {
				return answer{addresses: addresses, err: err}
			}
		}
		name := strings.TrimSuffix(host, ".") + "."
		standIn := name
		if strings.Contains(name, "-.") || strings.Contains("."+name, ".-") {
			standIn = strings.ReplaceAll(name, "-", "_")
		}
		var ttl atomic.Uint32
		resolver := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, system string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, cmp.Or(server, system))
			if err != nil {
				return nil, err
			}
			conn := dnsConn{socket, inQuery(standIn), inQuery(name), &ttl}
			if packets, ok := socket.(*net.UDPConn); ok {
				return dnsPacketConn{conn, packets}, nil
			}
			return conn, nil
		}}
		addresses, err := resolver.LookupNetIP(ctx, network, standIn)
		if failure, ok := errors.AsType[*net.DNSError](err); ok {
			failure.Name = host
		}
		return answer{addresses: addresses, err: err, ttl: time.Duration(ttl.Load()) * time.Second}
	}
}

func lookupInHosts(ctx context.Context, network, host string) ([]netip.Addr, error) {
	noServer := func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }
	return (&net.Resolver{PreferGo: true, Dial: noServer}).LookupNetIP(ctx, network, host)
}

// inQuery returns a name that ends in a dot as DNS encodes it.
func inQuery(name string) (encoded []byte) {
	for label := range strings.SplitSeq(name, ".") {
		encoded = append(append(encoded, byte(len(label))), label...)
	}
	return encoded
}

// A dnsConn sends one name in place of another, which is as long, and undoes that in the answer.
type dnsConn struct {
	net.Conn
	standIn, name []byte
	ttl           *atomic.Uint32 // of the latest answer that came in one piece, in seconds
}

func (c dnsConn) Write(p []byte) (int, error) {
	return c.Conn.Write(bytes.Replace(p, c.standIn, c.name, 1))
}

func (c dnsConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	var m dnsmessage.Message
	if m.Unpack(p[:n]) == nil && len(m.Answers) > 0 {
		shortest := slices.MinFunc(m.Answers, func(a, b dnsmessage.Resource) int { return cmp.Compare(a.Header.TTL, b.Header.TTL) })
		c.ttl.Store(shortest.Header.TTL)
	}
	return copy(p, bytes.Replace(p[:n], c.name, c.standIn, 1)), err
}

// A dnsPacketConn is also a net.PacketConn, by which the resolver knows that it speaks UDP.
type dnsPacketConn struct {
	dnsConn
	packets
}

type packets interface {
	ReadFrom([]byte) (int, net.Addr, error)
	WriteTo([]byte, net.Addr) (int, error)
}
