package fetch

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"strings"
)

// lookupWith returns a lookup that also finds names with a label that begins or ends in a hyphen. Browsers
// do, and blog hosts have given out many, but Go's resolver says that they do not exist, without asking. So
// it is given the name with underscores for all its hyphens, and the two are exchanged on the way to the server.
func lookupWith(resolver *net.Resolver) lookupFunc {
	return func(ctx context.Context, network, host string) ([]netip.Addr, error) {
		name := strings.TrimSuffix(host, ".") + "."
		if !strings.Contains(name, "-.") && !strings.Contains("."+name, ".-") {
			return resolver.LookupNetIP(ctx, network, host)
		}
		standIn, dial := strings.ReplaceAll(name, "-", "_"), resolver.Dial
		if dial == nil {
			dial = new(net.Dialer).DialContext
		}
		renaming := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			renamed := renamingConn{socket, inQuery(standIn), inQuery(name)}
			if packets, ok := socket.(*net.UDPConn); ok {
				return renamingPacketConn{renamed, packets}, nil
			}
			return renamed, nil
		}}
		return renaming.LookupNetIP(ctx, network, standIn)
	}
}

// inQuery returns a name that ends in a dot as DNS encodes it.
func inQuery(name string) (encoded []byte) {
	for label := range strings.SplitSeq(name, ".") {
		encoded = append(append(encoded, byte(len(label))), label...)
	}
	return encoded
}

// A renamingConn sends one name in place of another, which is as long, and undoes that in the answer.
type renamingConn struct {
	net.Conn
	standIn, name []byte
}

func (c renamingConn) Write(p []byte) (int, error) {
	return c.Conn.Write(bytes.Replace(p, c.standIn, c.name, 1))
}

func (c renamingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	return copy(p, bytes.Replace(p[:n], c.name, c.standIn, 1)), err
}

// A renamingPacketConn is also a net.PacketConn, by which the resolver knows that it speaks UDP.
type renamingPacketConn struct {
	renamingConn
	packets
}

type packets interface {
	ReadFrom([]byte) (int, net.Addr, error)
	WriteTo([]byte, net.Addr) (int, error)
}
