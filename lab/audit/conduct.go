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
	ownRest    time.Duration // that its own crawl's terms ask for after it
	refused    bool          // with 429 or 503
	full       bool          // its rest does not depend on how long it took
}

// spans returns the requests that the crawl must answer for, in order of start.
func (s *story) spans() []span {
	spans := make([]span, 0, len(s.requests))
	for i, r := range s.requests {
		if r.Aborted {
			r.End -= noticeWithin
		}
		if !s.frozen(i) {
			terms := s.boldestAt(r.End)
			next := span{start: r.Start, end: r.End, ref: r.Ref, story: s, ownRest: terms.Delay, full: r.Aborted}
			next.ownRest, next.refused = next.rest(terms), !r.Aborted && (r.Status == 429 || r.Status == 503)
			spans = append(spans, next)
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

// latestEnds holds when the most recent requests ended, in ascending order.
type latestEnds struct {
	times []time.Duration
	most  int
}

func (e *latestEnds) add(t time.Duration) {
	i, _ := slices.BinarySearch(e.times, t)
	e.times = slices.Insert(e.times, i, t)
	e.times = e.times[max(0, len(e.times)-e.most):]
}

func (e *latestEnds) after(t time.Duration) int {
	i, _ := slices.BinarySearch(e.times, t+1)
	return len(e.times) - i
}

// checkRule reports each request that began while all connections were busy or resting.
func checkRule(check, what string, spans []span, mostConnections int, allowed rule) {
	ends := latestEnds{most: mostConnections}
	for _, s := range spans {
		n, rest := allowed(s.start)
		if n > 0 && s.end >= s.start && ends.after(s.start-rest) >= n {
			s.story.breach(check, "broke %s (%d at once, resting %v): %s was asked for at %s, after a rest of %v",
				what, n, rest, s.story.site.URL(s.ref), at(s.start), s.start-ends.times[len(ends.times)-n])
		}
		ends.add(s.end)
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
		s.auditor.checkRests("its own politeness", host, s.termsAtHost(host[0].ref.Host()))
		if !s.Plan.IgnoreRobots {
			s.checkRobots(host)
		}
	}
	s.checkRetryAfter()
	s.checkHeads()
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
	site := s.site.SiteOf(host[0].ref)
	var pages []span
	for _, r := range host {
		if s.forbidden(r.ref) {
			s.breach(Robots, "asked for %s, which is forbidden", s.site.URL(r.ref))
		}
		if r.ref.Class() != web.Robots && site.CrawlDelayS > 0 {
			pages = append(pages, r)
		}
	}
	if first := slices.IndexFunc(host, func(r span) bool { return r.ref.Class() != web.Robots }); first >= 0 && !s.readRobotsBefore(host[first]) {
		s.breach(Robots, "asked for %s before robots.txt", s.site.URL(host[first].ref))
	}
	checkRule(Robots, "Crawl-delay", pages, mostConnections, func(t time.Duration) (int, time.Duration) {
		return s.boldestAt(t).Connections, site.CrawlDelay()
	})
}

// readRobotsBefore looks among all requests, those excused from other checks included. At a host
// that many sites embed, another crawl's request will do.
func (s *story) readRobotsBefore(page span) bool {
	readBy := func(reader *story) bool {
		read, ok := reader.robotsRead[page.ref.Host()]
		return ok && read <= page.start
	}
	party := s.auditor.parties[page.ref.Host()]
	doubt := 2 * s.auditor.Log.ClockError // The page that made the host popular was timed by another server's clock.
	return readBy(s) || party != nil && party.popular(page.start+doubt) && slices.ContainsFunc(party.crawls, readBy)
}

// checkRetryAfter allows a crawl's other connections a moment to hear of a 429, and
// forgives one that a fault may have kept the crawl from reading.
func (s *story) checkRetryAfter() {
	const toSpread = web.RetryAfter / 2
	for i, refusal := range s.requests {
		if refusal.Status != 429 || refusal.Troubled || refusal.Aborted || slices.ContainsFunc(s.auditor.Faults, func(f record.Fault) bool {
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
