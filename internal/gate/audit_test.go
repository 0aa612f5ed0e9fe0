package gate

import (
	"fmt"
	"slices"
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
	var recent, notices []*request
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
		connections, delay := own.Connections, own.Delay
		for _, c := range crawls {
			if c.arrived <= r.start && r.start <= wantsUntil[c.name] {
				connections, delay = max(connections, c.Connections), min(delay, c.Delay)
			}
		}
		errs := []error{
			occupied("its own limits", own.Connections, func(p *request) (time.Duration, bool) { return own.Delay, p.crawl == r.crawl }),
			occupied("the boldest limits", connections, func(p *request) (time.Duration, bool) { return min(delay, crawls[p.crawl].Delay), true }),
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
		if r.crawlDelay+r.retryAfter > 0 && s.undisturbed(r.end, r.end+noticeSlack) {
			notices = append(notices, r)
		}
	}
	return nil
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
