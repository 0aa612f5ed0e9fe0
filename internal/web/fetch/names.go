package fetch

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// Addresses are kept for their records' time to live, within these bounds.
	minTTL, maxTTL = 30 * time.Second, 5 * time.Minute
	missingTTL     = 30 * time.Second

	// ipv6Grace is how long a name's IPv6 addresses are waited for, once it has others. Some servers never answer for them.
	ipv6Grace = time.Second

	maxCachedNames        = 8192 // found, and as many missing
	maxAddressesPerFamily = 8
)

// byFamily asks for each family of addresses apart. Asked for both, the resolver hides that one query has failed.
// If only that for IPv6 has, the result is the IPv4 addresses together with the error: worth a try, but not the whole answer.
func byFamily(lookup lookupFunc) lookupFunc {
	return func(ctx context.Context, _, host string) answer {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		second := make(chan answer, 1)
		go func() { second <- lookup(ctx, "ip6", host) }()
		v4 := lookup(ctx, "ip4", host)
		if v4.err == nil {
			defer time.AfterFunc(ipv6Grace, cancel).Stop()
		} else if !hasNone(v4.err) {
			return v4
		}
		switch v6 := <-second; {
		case hasNone(v4.err) && hasNone(v6.err):
			return answer{err: &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}}
		case hasNone(v6.err):
			return v4
		case hasNone(v4.err):
			return v6
		case v6.err != nil:
			v4.err = v6.err
			return v4
		default:
			return answer{addresses: slices.Concat(v4.addresses, v6.addresses), ttl: min(v4.ttl, v6.ttl)}
		}
	}
}

// hasNone reports whether err is the answer that a name has no address of the family.
func hasNone(err error) bool {
	dnsErr, isDNS := errors.AsType[*net.DNSError](err)
	return isDNS && dnsErr.IsNotFound || isOtherFamily(err)
}

// isOtherFamily reports whether err says that /etc/hosts has the name, but only in the other family.
func isOtherFamily(err error) bool {
	_, is := errors.AsType[*net.AddrError](err)
	return is
}

// A nameCache remembers what DNS said, if that was a whole answer.
//
// One crawl's dead names cannot hurt another crawl. They have a table of their
// own, so they evict no live name. And there is no queue for them to fill: a
// lookup runs on the goroutine of a fetch, in that crawl's own slot.
type nameCache struct {
	lookup lookupFunc

	mu             sync.Mutex
	found, missing map[string]answer
	asking         map[string]*question
}

// A question is a lookup that is under way.
type question struct {
	ended chan struct{}
	answer
}

type answer struct {
	addresses []netip.Addr
	err       error
	ttl       time.Duration
	expiry    time.Time // once it is cached
}

func newNameCache(lookup lookupFunc) *nameCache {
	return &nameCache{
		lookup:  lookup,
		found:   make(map[string]answer),
		missing: make(map[string]answer),
		asking:  make(map[string]*question),
	}
}

// resolve returns host's addresses, which the caller must not change. With an error, they are only some of them.
func (c *nameCache) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	for {
		known, wait := c.consult(host)
		if known != nil {
			return known.addresses, known.err
		}
		if wait == nil {
			return c.ask(ctx, host)
		}
		select {
		case <-wait.ended:
			// Half an answer serves those who waited for it too, or they would each ask in turn until their time was up.
			// If there is none, that fetch may have been cancelled, so this one asks next.
			if len(wait.addresses) > 0 {
				return wait.addresses, wait.err
			}
		case <-ctx.Done():
			return nil, &net.DNSError{Err: ctx.Err().Error(), Name: host, IsTimeout: true}
		}
	}
}

// consult returns a fresh answer, or a lookup to wait for, or neither: then the caller must ask.
func (c *nameCache) consult(host string) (*answer, *question) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, known := range [...]answer{c.found[host], c.missing[host]} {
		if time.Now().Before(known.expiry) {
			return &known, nil
		}
	}
	wait := c.asking[host]
	if wait == nil {
		c.asking[host] = &question{ended: make(chan struct{})}
	}
	return nil, wait
}

func (c *nameCache) ask(ctx context.Context, host string) ([]netip.Addr, error) {
	a := c.lookup(ctx, "ip", host)
	a.addresses = alternateFamilies(a.addresses)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.asking[host].answer = a
	close(c.asking[host].ended)
	delete(c.asking, host)
	if a.err == nil {
		a.expiry = time.Now().Add(min(max(a.ttl, minTTL), maxTTL))
		remember(c.found, host, a)
	} else if hasNone(a.err) {
		a.expiry = time.Now().Add(missingTTL)
		remember(c.missing, host, a)
	}
	return a.addresses, a.err
}

// forgetDenials is for a resolver that has failed at a name which is known to exist.
func (c *nameCache) forgetDenials() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.missing)
}

// alternateFamilies returns the first few addresses, IPv4 and IPv6 by turns, so
// that a broken route for one family cannot use up a fetch's attempts.
func alternateFamilies(addresses []netip.Addr) (chosen []netip.Addr) {
	var v4, v6 []netip.Addr
	for _, address := range addresses {
		address = address.Unmap()
		if address.Is4() {
			v4 = append(v4, address)
		} else {
			v6 = append(v6, address)
		}
	}
	for i := range maxAddressesPerFamily {
		for _, family := range [...][]netip.Addr{v4, v6} {
			if i < len(family) {
				chosen = append(chosen, family[i])
			}
		}
	}
	return chosen
}

// remember makes room by forgetting a name at random.
func remember(table map[string]answer, host string, a answer) {
	for other := range table {
		if len(table) < maxCachedNames {
			break
		}
		delete(table, other)
	}
	table[host] = a
}
