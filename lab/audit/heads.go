package audit

import (
	"maps"
	"time"

	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// headsPerFailure is how many HEADs a host may get for each GET that fails there. A fault allows as
// many, since it can break a request unseen, or lose what the last HEADs showed.
const headsPerFailure = 2

// checkHeads wants each HEAD to be for a URL that the crawl has been served, and HEADs to be rare.
// A retry may also ask for what its crawl was served. They are no refetches, but count as requests in every other check.
func (s *story) checkHeads() {
	served := map[web.Ref]bool{} // has only the URLs that get a HEAD, since a giant has millions
	for _, r := range s.requests {
		if r.Head {
			served[r.Ref] = false
		}
	}
	if len(served) == 0 {
		return
	}
	note := func(r web.Request) {
		if _, gets := served[r.Ref]; gets && !r.Head && r.Status == 200 {
			served[r.Ref] = true
		}
	}
	for retry := s; retry.Plan.How == workload.Retry && retry.before != nil; retry = retry.before {
		for _, r := range retry.before.requests {
			note(r)
		}
	}
	inherited := maps.Clone(served) // and not served to this crawl so far
	allowed := map[int]int{}        // by host
	for _, r := range s.requests {
		switch host := r.Ref.Host(); {
		case r.Head && !served[r.Ref]:
			s.breach(Refetch, "sent a HEAD for %s at %s, which it had not been served", s.site.URL(r.Ref), at(r.Start))
		case r.Head:
			if inherited[r.Ref] {
				s.inheritedHeads++
			}
			if allowed[host]--; allowed[host]+headsPerFailure*s.faultsBefore(r.Start) < 0 {
				s.breach(Politeness, "sent a HEAD for %s at %s, which no failure called for", s.site.URL(r.Ref), at(r.Start))
			}
		case r.Aborted, r.Troubled, retried(r.Status), s.site.Kind.Hostile(): // The log does not say which answers of a hostile site are broken.
			allowed[host] += headsPerFailure
		}
		if note(r); !r.Head && r.Status == 200 {
			delete(inherited, r.Ref)
		}
	}
}

// faultsBefore counts those that can have harmed a request by then.
func (s *story) faultsBefore(when time.Duration) (n int) {
	for _, f := range s.auditor.Faults {
		if f.Harms() && f.At <= when {
			n++
		}
	}
	return n
}
