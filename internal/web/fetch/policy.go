package fetch

import (
	"net/netip"
	"slices"
)

// An addressPolicy keeps crawls, which anyone may point anywhere, out of the
// networks that the workers stand in.
type addressPolicy struct {
	allowed, special []netip.Prefix
	nat64, global6   netip.Prefix
}

func newAddressPolicy(allowed []netip.Prefix) addressPolicy {
	p := addressPolicy{
		allowed: allowed,
		nat64:   netip.MustParsePrefix("64:ff9b::/96"),
		global6: netip.MustParsePrefix("2000::/3"),
	}
	for _, prefix := range []string{
		"0.0.0.0/8", "127.0.0.0/8", // this machine
		"10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", // private
		"100.64.0.0/10",                                   // carrier-grade NAT
		"169.254.0.0/16",                                  // link-local, where clouds keep their credentials
		"168.63.129.16/32",                                // the same, for Azure
		"192.0.0.0/24", "192.88.99.0/24", "198.18.0.0/15", // protocols and benchmarks
		"192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24", "2001:db8::/32", "3fff::/20", // documentation
		"224.0.0.0/3",            // multicast, reserved, broadcast
		"2001::/32", "2002::/16", // Teredo and 6to4, which tunnel to any IPv4 address
	} {
		p.special = append(p.special, netip.MustParsePrefix(prefix))
	}
	return p
}

func (p addressPolicy) refuses(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	contains := func(prefix netip.Prefix) bool { return prefix.Contains(address) }
	switch {
	case slices.ContainsFunc(p.allowed, contains):
		return false
	case contains(p.nat64): // How a worker with only IPv6 reaches IPv4.
		return p.refuses(netip.AddrFrom4([4]byte(address.AsSlice()[12:])))
	case !address.Is4() && !contains(p.global6):
		return true
	}
	return slices.ContainsFunc(p.special, contains)
}
