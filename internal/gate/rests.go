package gate

// This file has the arithmetic of the package's rule, which tables and the gate share.

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// restFactor makes a rest so many times as long as the server took, so that a connection keeps it a quarter busy.
	restFactor = 3
	// unknown stands for the time that a server took if nobody can tell. It earns the full rest.
	unknown = maxDelay
	// maxOwnRest is the most of a crawl's own delay that the gate knows of. The rest is its table's affair.
	maxOwnRest = time.Minute
)

// Rest is how long a connection rests after a response for which the server took so long.
func Rest(took, embedDelay, delay time.Duration) time.Duration {
	return min(max(restFactor*took, embedDelay), delay)
}

func (l limits) rest(took time.Duration) time.Duration { return Rest(took, l.embedDelay, l.delay) }

// An end is the end of a turn's last request.
type end struct {
	at      instant
	took    time.Duration // the server, for that request
	page    bool          // the turn counts as a page: it had one, or its crawl has no short rests
	held    time.Duration // see ticket.held
	assumed bool          // it stands for any request that a lease which has ended may have had open
}

func unknownEnd(at instant) end { return end{at: at, took: unknown, page: true} }

func (e end) encode(now instant) *wire.GateEnd {
	return &wire.GateEnd{Ago: int64(now - e.at), Took: int64(e.took), Page: e.page, Held: int64(e.held)}
}

func decodeEnd(now instant, e *wire.GateEnd) end {
	return end{now - time.Duration(e.Ago), time.Duration(e.Took), e.Page, time.Duration(e.Held), false}
}

// ends lists those of the latest turns, newest first.
type ends []end

func (e ends) with(added end) ends {
	i := 0
	for i < len(e) && e[i].at > added.at {
		i++
	}
	return slices.Insert(e, i, added)
}

func (e ends) latest() instant {
	if len(e) == 0 {
		return 0
	}
	return e[0].at
}

// resting removes those that forbid nothing any more. It keeps so many of the latest, and of the latest pages, in case a delay is raised.
func (e ends) resting(now instant, l limits, keep int) ends {
	kept, pages := e[:0], 0
	for i, x := range e {
		lasts := max(l.rest(x.took), x.held)
		if x.page {
			lasts, pages = max(lasts, l.delay), pages+1
		}
		if i < keep || x.page && pages <= keep || x.at+lasts > now {
			kept = append(kept, x)
		}
	}
	return kept
}

// free returns when one more request may start beside those that are open.
func (e ends) free(l limits, open int) instant {
	spare := l.connections - open
	switch {
	case spare > len(e):
		return 0
	case spare > 0 && !l.quick(): // They are over in their order.
		return e[spare-1].at + l.delay
	}
	overs := make([]instant, 0, 8)
	for _, x := range e {
		overs = append(overs, x.at+l.rest(x.took))
	}
	return nthLatest(overs, spare)
}

// freeForPage returns when one more page may start beside the pages that are open, if a connection is free by then.
func (e ends) freeForPage(l limits, open int) instant {
	spare := l.connections - open
	if spare <= 0 {
		return never
	}
	for _, x := range e {
		if x.page && spare == 1 {
			return x.at + l.delay
		} else if x.page {
			spare--
		}
	}
	return 0
}

// nthLatest returns from when fewer than n of the instants lie ahead. It reorders them.
func nthLatest(instants []instant, n int) instant {
	switch {
	case n <= 0:
		return never
	case n > len(instants):
		return 0
	}
	if n == len(instants) {
		return slices.Min(instants)
	}
	slices.Sort(instants)
	return instants[len(instants)-n]
}

// A rest is what a host keeps of an end. It lasts as the host's limits of the moment say, but
// no longer than those of the crawl that made the request, since that crawl wanted the host then.
type rest struct {
	end
	by         int64         // the claim's arrival
	own, delay time.Duration // that crawl's rest after the request, and its delay
	quick      bool          // that crawl may take short rests
	count      int           // of requests that ended so
}

// over is when the connection may be used again. floor is from Crawl-delay and the operator.
func (r rest) over(l limits, floor time.Duration) instant {
	return r.at + max(min(r.own, l.rest(r.took)), floor)
}

// overInFull is when the full rest is over.
func (r rest) overInFull(l limits, floor time.Duration) instant {
	return r.at + max(min(r.delay, l.delay), floor)
}

// overAtWidth is when the connection counts as free among those of a widened host or an address.
func (r rest) overAtWidth(l limits, floor time.Duration) instant {
	return max(r.over(l, floor), r.at+min(r.held, l.delay))
}

// overAtAddress is when it holds none of an address's connections any more, whoever wants the host.
func (r rest) overAtAddress() instant { return r.at + min(max(r.own, r.held), maxAddressRest) }

// lastsUntil is when it forbids nothing any more, whoever wants the host.
func (r rest) lastsUntil(floor time.Duration) instant {
	if r.page {
		return r.at + max(r.delay, r.held, floor)
	}
	return r.at + max(r.own, r.held, floor)
}

// replaceRests updates the rests that follow a claim's requests.
func (h *host) replaceRests(c *claim) {
	h.rests = slices.DeleteFunc(h.rests, func(r rest) bool { return r.by == c.arrival })
	for i, e := range c.ends {
		if i > 0 && e == c.ends[i-1] {
			h.rests[len(h.rests)-1].count++
		} else {
			h.rests = append(h.rests, rest{e, c.arrival, c.limits.rest(e.took), c.limits.delay, c.limits.quick(), 1})
		}
	}
}

// pruneRests drops the rests that are over whoever wants the host: one that is over only
// thanks to a bold crawl counts again when that crawl leaves. The latest stays, since a
// Crawl-delay may yet lengthen it. It returns when all will be over.
func (g *Gate) pruneRests(h *host) (allOver instant) {
	floor := g.cap(h).delay
	var latest instant
	for _, r := range h.rests {
		latest, allOver = max(latest, r.at), max(allOver, r.lastsUntil(floor))
	}
	h.rests = slices.DeleteFunc(h.rests, func(r rest) bool { return r.at < latest && r.lastsUntil(floor) <= g.now })

	// To bound the list, the oldest rests become one that forbids all that they did.
	if keep := max(MaxConnections, g.limits(h).connections); len(h.rests) > 2*keep {
		slices.SortFunc(h.rests, func(a, b rest) int { return cmp.Compare(b.at, a.at) })
		merged := rest{end: unknownEnd(h.rests[keep].at)}
		for _, r := range h.rests[keep:] {
			merged.own, merged.count = max(merged.own, r.at+max(r.own, r.held)-merged.at), min(merged.count+r.count, keep)
			merged.delay = max(merged.delay, r.lastsUntil(0)-merged.at)
		}
		h.rests = append(h.rests[:keep], merged)
	}
	return allOver
}

// nthLatestRest returns from when fewer than n of the host's rests go on.
func (h *host) nthLatestRest(n int, over func(rest) instant) instant {
	overs := make([]instant, 0, 16)
	for _, r := range h.rests {
		for range min(r.count, n) {
			overs = append(overs, over(r))
		}
	}
	return nthLatest(overs, n)
}
