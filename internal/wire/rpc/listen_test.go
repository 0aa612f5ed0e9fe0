package rpc

import (
	"cmp"
	"fmt"
	"net"
	"testing"
)

func TestNodeBesideACoordinatorDoesNotAdvertiseLoopback(t *testing.T) {
	// As on Debian, the machine's own name leads to loopback.
	routes := map[string]string{"c1:7700": "127.0.0.1", "c2:7700": "192.0.2.1", "localhost:7700": "127.0.0.1", "127.0.0.1:7700": "127.0.0.1"}
	route := func(address string) (net.IP, error) { return net.ParseIP(routes[address]), nil }
	for _, c := range []struct {
		join              []string
		listen, advertise string
	}{
		{[]string{"c1:7700", "c2:7700"}, "192.0.2.1", "192.0.2.1"},
		{[]string{"127.0.0.1:7700", "c2:7700"}, "192.0.2.1", "192.0.2.1"},
		{[]string{"c1:7700"}, "", "c1"},
		{[]string{"localhost:7700"}, "127.0.0.1", "127.0.0.1"},
		{[]string{"127.0.0.1:7700"}, "127.0.0.1", "127.0.0.1"},
	} {
		if listen, advertise, err := hostTowards(c.join, route); listen != c.listen || advertise != c.advertise || err != nil {
			t.Errorf("joining %v, it listens at %q and advertises %q: %v", c.join, listen, advertise, err)
		}
	}
}

func TestNodeThatJoinsLoopbackFollowsItsCoordinatorsAddress(t *testing.T) {
	routes := map[string]string{"127.0.0.1:7700": "127.0.0.1", "127.0.0.1:7701": "127.0.0.1", "c1:7701": "127.0.0.1", "192.0.2.1:7701": "192.0.2.1"}
	route := func(address string) (net.IP, error) { return net.ParseIP(routes[address]), nil }
	for _, c := range []struct{ listen, coordinator, want string }{
		{"", "c1:7701", "c1"},
		{":0", "192.0.2.1:7701", "192.0.2.1"},
		{"", "127.0.0.1:7701", "127.0.0.1"},
		{"127.0.0.1:0", "192.0.2.1:7701", "127.0.0.1"},
	} {
		p := &Port{listen: c.listen, route: route}
		if err := cmp.Or(p.open([]string{"127.0.0.1:7700"}), p.Follow(c.coordinator)); err != nil {
			t.Fatal(err)
		}
		if want := net.JoinHostPort(c.want, fmt.Sprint(p.Addr().(*net.TCPAddr).Port)); p.Address != want {
			t.Errorf("with --listen %q and a coordinator at %s, it advertises %s", c.listen, c.coordinator, p.Address)
		}
		p.Close()
	}
}
