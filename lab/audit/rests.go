package audit

// This file has the contract's rule for rests. A page begins a crawl's delay after its connection's last page. Any request
// begins three times as long after the last one as that took, but no sooner than the least rest, and no later than the delay.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/workload"
)

const (
	// roundTrip is taken off the time that a server took. The lab's networks have no longer one.
	roundTrip = time.Millisecond
	// After a refusal, a host gets full rests for so long, and none shorter than waryRest.
	waryFor, waryRest = 10 * time.Minute, time.Second
)

// restAfter is the rest that some terms ask for after an answer that took so long.
func restAfter(terms workload.Terms, took time.Duration) time.Duration {
	return min(max(3*(took-roundTrip), terms.LeastRest()), terms.Delay)
}

// rest is what some terms ask for after the request. Its own crawl's may ask for less, and a rest lasts no longer than that.
func (r span) rest(terms workload.Terms) time.Duration {
	if r.full {
		return min(terms.Delay, r.ownRest)
	}
	return min(restAfter(terms, r.end-r.start), r.ownRest)
}

// boldestTerms says, for a moment, how many connections a host may have, and how they rest.
type boldestTerms func(t time.Duration) workload.Terms

// A tail is the requests to a host whose rests may not be over.
type tail []span

// inUse counts the connections that are busy or resting at a time, which must not lie before that of an earlier call.
func (l *tail) inUse(t time.Duration, terms workload.Terms) (n int) {
	*l = slices.DeleteFunc(*l, func(r span) bool { return r.end+r.ownRest <= t })
	for _, r := range *l {
		if r.end+r.rest(terms) > t {
			n++
		}
	}
	return n
}

// checkRests holds the requests to one host, in order of start, to the boldest terms.
func (a *auditor) checkRests(what string, host []span, boldest boldestTerms) {
	var all, pages tail
	var wary wariness
	for _, r := range host {
		terms := boldest(r.start)
		hold := func(l *tail, r span, rule string) {
			if l.inUse(r.start, terms) >= terms.Connections && terms.Connections > 0 && r.end >= r.start {
				last := (*l)[len(*l)-1]
				r.story.breach(Politeness, "broke %s (%d at once, %s %v): %s was asked for at %s, after a rest of %v",
					what, terms.Connections, rule, last.rest(terms), r.story.site.URL(r.ref), at(r.start), r.start-last.end)
			}
			*l = append(*l, r)
		}
		whole := r
		whole.full, whole.ownRest = true, r.story.boldestAt(r.end).Delay
		if wary.note(a, r); wary.binds(r, terms) {
			r = whole
		}
		if hold(&all, r, "resting"); r.ref.IsPage() && terms.LeastRest() < terms.Delay {
			hold(&pages, whole, "between pages")
		}
	}
}

// A wariness is the refusals that a host has given lately.
type wariness []span

// note leaves out what a fault may have kept the cluster from hearing.
func (w *wariness) note(a *auditor, r span) {
	*w = slices.DeleteFunc(*w, func(refusal span) bool { return refusal.end+waryFor < r.start })
	if r.refused && r.story.Plan.LeastRest() < r.story.Plan.Delay && a.calm(r.end-aftermath, r.end+aftermath) {
		*w = append(*w, r)
	}
}

// binds reports whether a request's tenant, or two others, had been refused in time for its crawl to know.
func (w wariness) binds(r span, terms workload.Terms) bool {
	other := -1
	for _, refusal := range w {
		isOwn := refusal.story == r.story && terms.Connections == 1
		switch tenant := refusal.story.Plan.Tenant; {
		case !isOwn && refusal.end+takesEffect > r.start:
		case tenant == r.story.Plan.Tenant, other >= 0 && other != tenant:
			return true
		default:
			other = tenant
		}
	}
	return false
}

// A haste follows the requests to a third party or an address over the last full rest. Short rests
// may add one quick connection's requests to what its width allows, and no more.
type haste struct{ starts []time.Duration }

// exceeds takes the next request, and reports whether there are now too many.
func (h *haste) exceeds(r span, width int) bool {
	terms := r.story.boldestAt(r.start)
	if terms.LeastRest() == terms.Delay || terms.LeastRest() == 0 {
		return false
	}
	h.starts = append(slices.DeleteFunc(h.starts, func(t time.Duration) bool { return t+terms.Delay <= r.start }), r.start)
	oneConnection := int(terms.Delay/terms.LeastRest()) + 1
	return len(h.starts) > width+oneConnection
}
