package rpc

import (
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
