package gate

import (
	"cmp"
	"slices"
	"time"
)

// Tags are fair among crawls that are always ready. One with a longer delay than
// the host's is not, and cannot make up later for the time that it waits. So where
// limits differ, each claim also has an account of the host's time against its part
// of the host. A crawl that is ahead gives way to one that is in arrears, even if
// the connection idles until that is ready.
const (
	// aim is how much of its part a crawl must have had to be ahead. It is above
	// the 90% that is promised, and leaves something to pay for idling.
	aim = 0.93
	// divideEvery bounds how often the parts are worked out, which visits every user.
	divideEvery = time.Second
	// maxRivals is how far into each queue the gate looks for a crawl in arrears.
	maxRivals = 32
)

// An account compares the host's time that a claim has had with its part.
type account struct {
	part    float64       // of the host's connections
	turn    time.Duration // of the host's time that its turns lately took
	arrears time.Duration // negative if it is ahead
	at      instant
}

// limit is how far behind or ahead the account can get.
func (a *account) limit() time.Duration { return creditTurns * a.turn * time.Duration(1+a.part) }

func (a *account) by(at instant) time.Duration {
	return time.Duration(min(float64(a.arrears)+aim*a.part*float64(at-a.at), float64(a.limit())))
}

func (a *account) setPart(at instant, part float64) {
	a.arrears, a.at, a.part = a.by(at), at, part
}

// charge books the time of some turns that have ended.
func (a *account) charge(at instant, used time.Duration, turns int) {
	a.turn = blend(a.turn, used/time.Duration(max(turns, 1)), 4)
	a.arrears, a.at = max(a.by(at)-used, -a.limit()), at
}

// arrearsBy counts the turns that are out as had.
func (c *claim) arrearsBy(at instant) time.Duration {
	return c.account.by(at) - time.Duration(c.out())*c.account.turn
}

// usable is how many connections the claim could keep occupied, at a host with that delay.
func (c *claim) usable(delay time.Duration) float64 {
	latency := cmp.Or(c.latency, firstGuess)
	return float64(min(c.limits.connections, c.want+c.out())) * float64(latency+delay) / float64(latency+max(c.limits.delay, delay))
}

// divide gives the host's connections to its users by weight, and to none more than it could use.
func (h *host) divide(at instant) {
	r := h.rotation
	if at < r.divideAt {
		return
	}
	r.divideAt = at + divideEvery
	users := slices.DeleteFunc(slices.Clone(h.busy), func(c *claim) bool { return c.place.in != nil })
	for _, p := range slices.Concat(h.waiting, r.ready) {
		users = append(users, p.owner)
	}
	left, weight := float64(r.limits.connections), 0
	for _, c := range users {
		weight += c.weight
	}
	perWeight := func(c *claim) float64 { return c.usable(r.limits.delay) / float64(c.weight) }
	slices.SortFunc(users, func(a, b *claim) int { return cmp.Compare(perWeight(a), perWeight(b)) })
	for _, c := range users {
		c.account.setPart(at, min(perWeight(c), left/float64(weight))*float64(c.weight))
		left, weight = left-c.account.part, weight-c.weight
	}
}

// giveWay returns who should have the connection that comes free at begin, and from
// when. That is first, whose turn it is by rank, unless it is ahead and its turn
// would keep a crawl that is in arrears waiting.
func (g *Gate) giveWay(first *claim, begin instant) (*claim, instant) {
	h, r := first.host, first.host.rotation
	if len(h.asks) < 2 || first.arrearsBy(begin) >= 0 {
		return first, begin
	}
	another := g.nextConnection(h, limits{r.limits.connections - 1, r.limits.delay})
	chosen, from, before := first, begin, min(begin+first.account.turn, another)
	for _, q := range []queue[claim]{r.ready, h.waiting} {
		for _, p := range q[:min(len(q), maxRivals)] {
			c := p.owner
			if ready := max(begin, g.free(c)); ready < before && c.arrearsBy(ready) > 0 && first.arrearsBy(ready) < 0 {
				chosen, from, before = c, ready, ready
			}
		}
	}
	return chosen, from
}
