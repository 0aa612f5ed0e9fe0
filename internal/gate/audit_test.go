package gate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// The audit knows what was submitted, when faults were injected, and the sites'
// log. It shares no code with the gate.

const (
	// wantSlack is how long after its last response a crawl still counts as wanting
	// a host: a turn given on its account may wait that long for a slot.
	wantSlack = second
	// noticeSlack is how long Retry-After and Crawl-delay may take to reach every
	// crawl, over a lossy network.
	noticeSlack = 2 * second
)

// audit returns the first breach of politeness in the log.
func (s *sim) audit() error {
	byHost := map[string][]*request{}
	for _, r := range s.log {
		byHost[r.host] = append(byHost[r.host], r)
	}
	for host, log := range byHost {
		if err := s.auditHost(host, log); err != nil {
			return fmt.Errorf("%s: %w", host, err)
		}
	}
	return s.auditAddresses()
}

// A mostWidth follows the most connections that a server can have been widened to. The log does
// not show when one was added, so it rises whenever one could have been.
type mostWidth struct {
	connections int
	rose, held  time.Duration
	troubles    []time.Duration // yet to take effect
}

func (w *mostWidth) at(now time.Duration, least, ceiling int) int {
	for ; len(w.troubles) > 0 && w.troubles[0]+noticeSlack <= now; w.troubles = w.troubles[1:] {
		if w.troubles[0] >= w.held {
			w.connections, w.held = (w.connections+1)/2, w.troubles[0]+30*second
		}
	}
	w.rose = max(w.rose, w.held-second)
	seconds := max(now-w.rose, 0) / second
	w.rose += seconds * second
	w.connections = max(least, min(w.connections+int(seconds), ceiling))
	return w.connections
}

// earned is how many connections a host has earned by what it had served before a time.
// In these tests an embedder's registered domain is its last two labels.
func (s *sim) earned(log []*request) func(now time.Duration) int {
	first := map[string]time.Duration{}
	for _, r := range log {
		if labels := strings.Split(r.embedder, "."); len(labels) > 1 && !r.robots && !r.overloaded {
			domain := strings.Join(labels[len(labels)-2:], ".")
			first[domain] = min(cmp.Or(first[domain], r.end), r.end)
		}
	}
	times := slices.Sorted(maps.Values(first))
	return func(now time.Duration) int {
		if policy := s.sites[log[0].host].policy; policy.Widen {
			return policy.Connections
		}
		if domains, _ := slices.BinarySearch(times, now); domains >= 8 {
			return min(domains/2, cmp.Or(s.maxWidth, 512))
		}
		return 0
	}
}

// auditAddresses holds the hosts on an address to 8 connections and one more each second, or
// to what one crawl asks for. A rest counts for the shortest delay of any crawl, up to a second.
func (s *sim) auditAddresses() error {
	least, rest := 8, second
	for _, c := range s.crawls {
		least, rest = max(least, c.Connections), min(rest, c.shortestRest())
	}
	recent, began := map[string][]*request{}, map[string]time.Duration{}
	for _, r := range s.log {
		address := s.sites[r.host].address
		if address == "" {
			continue
		}
		began[address] = cmp.Or(began[address], r.start)
		recent[address] = append(slices.DeleteFunc(recent[address], func(p *request) bool { return p.end+rest <= r.start }), r)
		if allowed := min(least+int((r.start-began[address])/second), max(least, cmp.Or(s.maxWidth, 512))); len(recent[address]) > allowed {
			return fmt.Errorf("%s: %s at %v made %d connections of %d", address, r.crawl, r.start, len(recent[address]), allowed)
		}
	}
	return nil
}

func (s *sim) auditHost(host string, log []*request) error {
	crawls, wantsUntil := map[string]*simCrawl{}, map[string]time.Duration{}
	for _, r := range log {
		wantsUntil[r.crawl] = max(wantsUntil[r.crawl], r.end+wantSlack)
	}
	lookBack := max(s.sites[host].crawlDelay, s.sites[host].policy.Delay)
	for _, c := range s.crawls {
		if slices.Contains(c.hosts, host) {
			lookBack = max(lookBack, c.Delay)
			if crawls[c.name] = c; c.fetched[host] < c.pages {
				wantsUntil[c.name] = s.now
			}
		}
	}
	var recent, notices, refusals []*request
	earned, width := s.earned(log), mostWidth{}
	for _, r := range log {
		recent = slices.DeleteFunc(recent, func(p *request) bool { return p.end+lookBack < r.start })
		occupied := func(what string, allowed int, rest func(*request) (time.Duration, bool)) error {
			n := 0
			for _, p := range recent {
				if d, counts := rest(p); counts && p.end+d > r.start {
					n++
				}
			}
			if n >= allowed {
				return fmt.Errorf("%s at %v breaks %s: %d of %d connections were open or resting", r.crawl, r.start, what, n, allowed)
			}
			return nil
		}

		own := crawls[r.crawl]
		ownConnections, connections, delay, shortest := max(own.Connections, min(own.sites, earned(r.start))), own.Connections, own.Delay, own.shortestRest()
		for _, c := range crawls {
			if c.arrived <= r.start && r.start <= wantsUntil[c.name] {
				connections, delay, shortest = max(connections, c.Connections), min(delay, c.Delay), min(shortest, c.shortestRest())
			}
		}
		delay = min(delay, time.Minute) // Beyond that each crawl keeps only its own.
		if ceiling := earned(r.start); ceiling > 0 {
			// One more may seem to be in use, since a connection is added and used at different moments.
			connections = max(connections, min(width.at(r.start, connections, ceiling)+1, ceiling))
		} else {
			width.connections, width.rose = connections, r.start
		}
		if r.overloaded && s.undisturbed(r.end, r.end+noticeSlack) {
			width.troubles = append(width.troubles, r.end)
		}
		errs := []error{
			occupied("its own limits", ownConnections, func(p *request) (time.Duration, bool) {
				return p.rest(own.shortestRest(), own.Delay), p.crawl == r.crawl
			}),
			occupied("the boldest limits", connections, func(p *request) (time.Duration, bool) {
				return p.rest(min(shortest, crawls[p.crawl].shortestRest()), min(delay, crawls[p.crawl].Delay)), true
			}),
		}
		// Every request of a crawl that has to rest in full is spaced like a page.
		spaced := func(p *request) bool {
			c := crawls[p.crawl]
			return p.page || c.shortestRest() == c.Delay || restsInFull(p, refusals, crawls)
		}
		if spaced(r) {
			errs = append(errs,
				occupied("its own delay", ownConnections, func(p *request) (time.Duration, bool) { return own.Delay, p.crawl == r.crawl && spaced(p) }),
				occupied("the boldest delay", connections, func(p *request) (time.Duration, bool) { return min(delay, crawls[p.crawl].Delay), spaced(p) }))
		}
		if policy := s.sites[host].policy; policy.Connections > 0 {
			errs = append(errs, occupied("the operator's limits", policy.Connections, func(*request) (time.Duration, bool) { return policy.Delay, true }))
		}
		for _, n := range notices {
			if r.start < n.end+noticeSlack {
				continue
			}
			if r.start < n.end+n.retryAfter {
				errs = append(errs, fmt.Errorf("%s at %v ignores the Retry-After of %v", r.crawl, r.start, n.end))
			}
			if n.crawlDelay > 0 && r.start < n.end+5*time.Minute {
				errs = append(errs, occupied("Crawl-delay", 1, func(*request) (time.Duration, bool) { return n.crawlDelay, true }))
			}
		}
		if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
			return errs[i]
		}
		recent = append(recent, r)
		if r.refused && !r.cut && shortest < delay && len(refusals) < 20 && s.undisturbed(r.end, r.end+noticeSlack) {
			refusals = append(refusals, r)
		}
		if r.crawlDelay+r.retryAfter > 0 && s.undisturbed(r.end, r.end+noticeSlack) {
			notices = append(notices, r)
		}
	}
	return nil
}

// rest is what a request has earned under such delays.
func (r *request) rest(shortest, delay time.Duration) time.Duration {
	if r.cut || r.refused {
		return delay
	}
	return min(max(3*(r.end-r.start), shortest), delay)
}

// restsInFull reports whether r's tenant, or two others, had been refused in the ten minutes before it.
func restsInFull(r *request, refusals []*request, crawls map[string]*simCrawl) bool {
	tenants := map[string]bool{}
	for _, p := range refusals {
		if p.end+noticeSlack <= r.start && r.end < p.end+10*time.Minute {
			tenants[crawls[p.crawl].owner.GetTenant()] = true
		}
	}
	return len(tenants) > 1 || tenants[crawls[r.crawl].owner.GetTenant()]
}

func (s *sim) undisturbed(from, to time.Duration) bool {
	return !slices.ContainsFunc(s.faults, func(f span) bool { return f.from <= to && from <= f.to })
}

// requests counts those that a crawl, or all if it is nil, began in a span.
func (s *sim) requests(c *simCrawl, from, to time.Duration) (n float64) {
	for _, r := range s.log {
		if (c == nil || r.crawl == c.name) && from <= r.start && r.start < to {
			n++
		}
	}
	return n
}

// start is how long a crawl waited for its first request.
func (s *sim) start(c *simCrawl) time.Duration {
	for _, r := range s.log {
		if r.crawl == c.name {
			return r.start - c.arrived
		}
	}
	return never
}
