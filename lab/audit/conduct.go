package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
)

// noticeWithin is how long a busy server may take to notice that a client has hung up.
// It is the only allowance that the checks of politeness make for the lab's own slowness.
const noticeWithin = 250 * time.Millisecond

// A span is a time for which a request was certainly open at the client.
// For a request given up at once, nothing is certain, and end is before start.
type span struct {
	start, end time.Duration
	ref        web.Ref
	story      *story
}

// spans returns the requests that the crawl must answer for, in order of start.
func (s *story) spans() []span {
	spans := make([]span, 0, len(s.requests))
	for i, r := range s.requests {
		if r.Aborted {
			r.End -= noticeWithin
		}
		if !s.frozen(i) {
			spans = append(spans, span{r.Start, r.End, r.Ref, s})
		}
	}
	return spans
}

// byHost sorts spans, and yields those of each host in order of start.
func byHost(spans []span) func(yield func([]span) bool) {
	slices.SortFunc(spans, func(a, b span) int {
		return cmp.Or(cmp.Compare(a.ref.Host(), b.ref.Host()), cmp.Compare(a.start, b.start))
	})
	return func(yield func([]span) bool) {
		for from, to := 0, 0; from < len(spans); from = to {
			for to < len(spans) && spans[to].ref.Host() == spans[from].ref.Host() {
				to++
			}
			if !yield(spans[from:to]) {
				return
			}
		}
	}
}

// A rule says how many connections there may be at a moment, and how long each must rest.
type rule func(t time.Duration) (connections int, rest time.Duration)

// checkRule reports each request that began while all connections were busy or resting. That
// is so when the nth latest end among earlier requests is less than a rest ago.
func checkRule(check, what string, spans []span, mostConnections int, allowed rule) {
	var ends []time.Duration // the latest, in ascending order
	for _, s := range spans {
		n, rest := allowed(s.start)
		if n > 0 && len(ends) >= n && s.end >= s.start {
			if gap := s.start - ends[len(ends)-n]; gap < rest {
				s.story.breach(check, "broke %s (%d at once, resting %v): %s was asked for at %s, after a rest of %v",
					what, n, rest, s.story.site.URL(s.ref), at(s.start), gap)
			}
		}
		i, _ := slices.BinarySearch(ends, s.end)
		if ends = slices.Insert(ends, i, s.end); len(ends) > mostConnections {
			ends = ends[1:]
		}
	}
}

const mostConnections = 64

func (s *story) checkConduct() {
	spans := s.spans()
	s.checkHalts(spans)
	if most := slices.MaxFunc(s.changes, func(a, b change) int { return a.MaxSlots - b.MaxSlots }).MaxSlots; most > 0 {
		checkRule(Limits, "max_slots", spans, most, func(t time.Duration) (int, time.Duration) { return s.boldestAt(t).MaxSlots, 0 })
	}
	for host := range byHost(spans) {
		checkRule(Politeness, "its own politeness", host, mostConnections, func(t time.Duration) (int, time.Duration) {
			terms := s.boldestAt(t)
			return terms.Connections, terms.Delay
		})
		if !s.Plan.IgnoreRobots {
			s.checkRobots(host)
		}
	}
	s.checkRetryAfter()
}

func (s *story) checkHalts(spans []span) {
	doubt := s.auditor.Log.ClockError
	for _, h := range s.halts() {
		for _, r := range spans {
			if r.start > h.stop.Received+takesEffect+doubt && r.start < h.resume.Sent-doubt {
				s.breach(Suspension, "was stopped at %s, and asked for %s at %s", at(h.stop.Received), s.site.URL(r.ref), at(r.start))
			}
		}
	}
}

func (s *story) checkRobots(host []span) {
	var pages []span
	for _, r := range host {
		if s.forbidden(r.ref) {
			s.breach(Robots, "asked for %s, which is forbidden", s.site.URL(r.ref))
		}
		if r.ref.Class() != web.Robots && s.site.CrawlDelayS > 0 {
			pages = append(pages, r)
		}
	}
	if first := host[0]; first.ref.Class() != web.Robots && !s.readRobotsBefore(first) {
		s.breach(Robots, "asked for %s before robots.txt", s.site.URL(first.ref))
	}
	checkRule(Robots, "Crawl-delay", pages, mostConnections, func(t time.Duration) (int, time.Duration) {
		return s.boldestAt(t).Connections, s.site.CrawlDelay()
	})
}

// readRobotsBefore looks among all requests, those excused from other checks included.
func (s *story) readRobotsBefore(page span) bool {
	return slices.ContainsFunc(s.requests, func(r web.Request) bool {
		return r.Ref == web.NewRef(web.Robots, page.ref.Host(), 0) && r.End <= page.start
	})
}

// checkRetryAfter allows a crawl's other connections a moment to hear of a 429, and
// forgives one that a fault may have kept the crawl from reading.
func (s *story) checkRetryAfter() {
	const toSpread = web.RetryAfter / 2
	for i, refusal := range s.requests {
		if refusal.Status != 429 || refusal.Aborted || slices.ContainsFunc(s.auditor.Faults, func(f record.Fault) bool {
			return (f.At - refusal.End).Abs() < web.RetryAfter
		}) {
			continue
		}
		heard := refusal.End
		if s.boldestAt(heard).Connections > 1 {
			heard += toSpread
		}
		for j := i + 1; j < len(s.requests) && s.requests[j].Start < refusal.End+web.RetryAfter; j++ {
			if r := s.requests[j]; r.Ref.Host() == refusal.Ref.Host() && r.Start > heard && !s.frozen(j) {
				s.breach(Politeness, "was told to retry after %v at %s, and asked for %s at %s",
					web.RetryAfter, at(refusal.End), s.site.URL(r.Ref), at(r.Start))
			}
		}
	}
}

// checkSharedSite holds all crawls of a site together to the boldest of those that want it.
func (a *auditor) checkSharedSite(crawls []*story) {
	if len(crawls) < 2 {
		return
	}
	var (
		spans   []span
		until   []time.Duration
		longest time.Duration // a rest that began under a bolder crawl's terms may end under them
	)
	for _, s := range crawls {
		spans, until, longest = append(spans, s.spans()...), append(until, s.wantedUntil()), max(longest, s.Plan.Delay)
	}
	boldest := func(t time.Duration) (connections int, rest time.Duration) {
		rest = never
		for i, s := range crawls {
			if s.Submit.Sent-a.Log.ClockError <= t && t <= until[i]+takesEffect+min(longest, takesEffect) {
				terms := s.boldestAt(t)
				connections, rest = max(connections, terms.Connections), min(rest, terms.Delay)
			}
		}
		return connections, rest
	}
	for host := range byHost(spans) {
		checkRule(Politeness, "the politeness of all crawls together", host, mostConnections, boldest)
	}
}
