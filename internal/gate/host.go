package gate

import (
	"cmp"
	"slices"
	"time"
)

const (
	// calm is how long a host must have had a single user before it is chartered again.
	calm = 2 * time.Second
	// maxLostRest bounds the rest that is assumed for another crawl's request which
	// the gate knows nothing of.
	maxLostRest = time.Minute
)

// A host is what the gate knows of one host name.
type host struct {
	name  string
	timer place[host]

	claims  int
	users   int          // claims that want it or may be using it
	weight  int          // of the users
	asks    []ask        // of the users that are not parked
	busy    []*claim     // those that may be using it
	waiting queue[claim] // those that want a ticket, by when their own rests allow one
	rests   []rest
	clock   instant // the highest tag that has been given a ticket; like the tags, it outlasts a rotation

	rotation *rotation // nil unless it is shared
	slow     *slowdown // nil unless the site has asked for one

	stop    bool // the turns that are out must be recalled
	recap   bool // its users must be told its cap
	touched bool
	listed  bool // in the inventory, so it may be given out
}

// An ask counts the users that have the same limits. Few differ.
type ask struct {
	limits
	users int
}

// A rest follows a request. It lasts for the host's delay of the moment, but no
// longer than the delay of the crawl that made it, which wanted the host then.
type rest struct {
	by    int64 // the claim's arrival
	end   instant
	delay time.Duration
	count int // of requests that ended then
}

func (r rest) over(delay, floor time.Duration) instant {
	return r.end + max(min(r.delay, delay), floor)
}

func (g *Gate) host(name string) *host {
	h := g.hosts[name]
	if h == nil {
		h = &host{name: name, listed: g.inventory.lists(name)}
		h.timer.owner = h
		g.hosts[name] = h
		_, h.recap = g.policies[name]
	}
	return h
}

func (h *host) count(c *claim) {
	c.counted, c.asking = true, !c.parked
	h.users++
	h.weight += c.weight
	if !c.asking {
		return
	}
	if i := h.findAsk(c.limits); i >= 0 {
		h.asks[i].users++
	} else {
		h.asks = append(h.asks, ask{c.limits, 1})
	}
}

func (h *host) uncount(c *claim) {
	if c.counted {
		h.users--
		h.weight -= c.weight
	}
	if c.asking {
		i := h.findAsk(c.limits)
		if h.asks[i].users--; h.asks[i].users == 0 {
			h.asks = slices.Delete(h.asks, i, i+1)
		}
	}
	c.counted, c.asking = false, false
}

func (h *host) findAsk(l limits) int {
	return slices.IndexFunc(h.asks, func(a ask) bool { return a.limits == l })
}

// noteEnds replaces the rests that follow a claim's requests.
func (h *host) noteEnds(c *claim) {
	h.rests = slices.DeleteFunc(h.rests, func(r rest) bool { return r.by == c.arrival })
	for i, end := range c.ends {
		if i > 0 && end == c.ends[i-1] {
			h.rests[len(h.rests)-1].count++
		} else {
			h.rests = append(h.rests, rest{c.arrival, end, c.limits.delay, 1})
		}
	}
}

// limits are those of all the host's users together: the boldest, within its cap.
func (g *Gate) limits(h *host) limits {
	l := limits{1, maxDelay}
	for _, a := range h.asks {
		l = limits{max(l.connections, a.connections), min(l.delay, a.delay)}
	}
	return l.within(g.cap(h))
}

// earliest is when the host may be used at all, as far as Retry-After and the
// requests of lost leases go.
func (g *Gate) earliest(h *host, delay time.Duration) instant {
	return max(h.embargo(), g.lastLoss+max(min(delay, maxLostRest), g.cap(h).delay))
}

// charterBegins is when every rest is over that c's table does not know of.
func (g *Gate) charterBegins(c *claim) instant {
	h := c.host
	floor := g.cap(h).delay
	begin := max(g.earliest(h, c.limits.delay), g.afterLoss(c))
	for _, r := range h.rests {
		if r.by != c.arrival {
			begin = max(begin, r.over(c.limits.delay, floor))
		}
	}
	for sibling := range g.siblings(c) {
		begin = max(begin, sibling.ends.latest()+c.limits.delay)
	}
	return begin
}

func (g *Gate) touch(h *host) {
	if !h.touched {
		h.touched = true
		g.touched = append(g.touched, h)
	}
}

// settleTouched decides about the hosts that have changed, but for those that have to wait.
func (g *Gate) settleTouched(at instant) {
	if v := &g.inventory; g.unheard == 0 && v.contested != nil {
		g.touched, v.contested = append(v.contested, g.touched...), nil
	}
	for _, h := range g.touched {
		if h.touched = g.putOff(h); !h.touched {
			g.settle(at, h)
		}
	}
	g.touched = nil
}

// settle makes every decision about a host that is due, and sets its timer.
func (g *Gate) settle(at instant, h *host) {
	next := g.remember(at, h)
	g.interrupt(h)
	g.pruneRests(at, h)
	switch c := h.soleUser(at); {
	case c != nil:
		g.charter(c)
	case h.users > 0:
		next = min(next, g.rotate(at, h))
	case h.claims == 0 && h.slow == nil:
		next = 0
		for _, r := range h.rests {
			next = max(next, r.over(maxDelay, g.cap(h).delay))
		}
		if next <= at {
			h.timer.leave()
			delete(g.hosts, h.name)
			return
		}
	}
	g.timers.put(&h.timer, next)
}

// interrupt passes a new cap or embargo on to those that may be using the host.
func (g *Gate) interrupt(h *host) {
	if !h.stop && !h.recap {
		return
	}
	for _, c := range slices.Clone(h.busy) {
		if h.stop {
			g.recall(c)
		}
		g.post(c)
	}
	h.stop, h.recap = false, false
}

// recall ends a claim's turns and withdraws its offers.
func (g *Gate) recall(c *claim) {
	c.withdraw()
	if c.chartered || c.open > 0 {
		c.stop = true
		g.post(c)
	}
	g.file(c)
}

// pruneRests drops the rests that are over whoever wants the host: one that is
// over only thanks to a bold crawl counts again when that crawl leaves. The
// latest stays, since a Crawl-delay may yet lengthen it.
func (g *Gate) pruneRests(at instant, h *host) {
	floor := g.cap(h).delay
	var latest instant
	for _, r := range h.rests {
		latest = max(latest, r.end)
	}
	h.rests = slices.DeleteFunc(h.rests, func(r rest) bool { return r.end < latest && r.over(maxDelay, floor) <= at })
	if len(h.rests) > 2*maxConnections {
		slices.SortFunc(h.rests, func(a, b rest) int { return cmp.Compare(b.end, a.end) })
		h.rests = append(h.rests[:maxConnections], fold(h.rests[maxConnections:]))
	}
}

// fold returns one rest that forbids all that the given ones, newest first, do.
func fold(rests []rest) rest {
	all := rest{end: rests[0].end}
	for _, r := range rests {
		all.delay = max(all.delay, r.end+r.delay-all.end)
		all.count = min(all.count+r.count, maxConnections)
	}
	return all
}

// soleUser returns the claim that should have the host on charter, if any.
func (h *host) soleUser(at instant) *claim {
	r := h.rotation
	switch {
	case h.users != 1 || r != nil && (r.crowded || at < r.calmAt):
		return nil
	case len(h.busy) > 0:
		if c := h.busy[0]; c.chartering || !c.chartered { // else its answer to a recall is on the way
			return c
		}
	case len(h.waiting) > 0:
		return h.waiting.first()
	case r != nil && len(r.ready) > 0:
		return r.ready.first()
	}
	return nil
}

func (g *Gate) charter(c *claim) {
	if c.chartering {
		return
	}
	c.withdraw()
	c.chartering = true
	g.file(c)
	g.post(c)
	c.host.rotation = nil
}
