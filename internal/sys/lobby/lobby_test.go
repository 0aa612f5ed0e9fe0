package lobby

import (
	"fmt"
	"net"
	"testing"
)

type fakeConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from)} }
func (c *fakeConn) Close() error         { c.closed = true; return nil }

func TestFloodOustsOnlyItsOwnOldest(t *testing.T) {
	l := New(10, 1)
	enter := func(from string) *fakeConn {
		c := &fakeConn{from: from}
		l.EnterStranger(c)
		return c
	}
	slow, admitted := enter("192.0.2.1"), enter("2001:db8::1")
	l.Leave(admitted)
	var flood []*fakeConn
	for i := range 100 {
		flood = append(flood, enter(fmt.Sprintf("2001:db8::%d", i)))
	}
	if slow.closed || admitted.closed {
		t.Errorf("a slow neighbour was closed: %t; one that had been admitted: %t", slow.closed, admitted.closed)
	}
	for i, c := range flood {
		if c.closed != (i < 91) {
			t.Errorf("connection %d of the flood is closed: %t", i, c.closed)
		}
	}
}

func TestFloodFromManyAddressesOustsNoBurstAtOnce(t *testing.T) {
	for _, format := range []string{"10.0.%d.%d", "2001:db8:0:%x%02x::1"} {
		l, n := New(512, 1), 0
		flood := func(connections int) {
			for end := n + connections; n < end; n++ {
				l.EnterStranger(&fakeConn{from: fmt.Sprintf(format, n/256, n%256)})
			}
		}
		flood(512)
		var burst [6]fakeConn // as a browser opens
		for i := range burst {
			burst[i].from = "192.0.2.1"
			l.EnterStranger(&burst[i])
		}
		if flood(l.limit / 2); burst[0].closed {
			t.Errorf("a flood from %s ousts a user's connections before its own older ones", format)
		}
	}
}
