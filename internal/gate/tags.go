package gate

import (
	"math"
	"time"
)

// A claim's tag is the host's time that it has had, divided by its weight.
const (
	// creditTurns is how many turns a crawl may make up for after an absence.
	creditTurns = 4
	// entryTurns bounds how many of its turns a newcomer forgoes while others catch up.
	entryTurns = 8
	// A window can end just before a turn, and the lightest crawls have so few in one
	// that this matters. They get a little extra weight, which heavier ones hardly miss.
	padding = 0.025
)

// stride is how far a turn of one request moves the claim's tag.
func (c *claim) stride(delay time.Duration) time.Duration {
	return max(c.latency+delay, quantum) / time.Duration(c.weight)
}

// rank orders the claims that are ready for a ticket: newcomers as they came,
// and then the rest by where the middle of their next turn would fall on the
// host's weighted clock. Ranking by its start would favour light crawls whenever
// a rotation begins, and by its end heavy ones.
func (c *claim) rank(delay time.Duration) instant {
	stride := c.stride(delay)
	c.tag = max(c.tag, c.host.clock-creditTurns*stride)
	if !c.served() && c.out() == 0 {
		return math.MinInt64 + instant(c.arrival)
	}
	return c.tag + time.Duration(c.out())*stride + stride/2
}

// charge books the host's time that the claim has used. It must not be counted
// among the host's users meanwhile. first says that it made its first request.
//
// A short crawl gets its first turn early, and leaves before it has paid for its last.
// Those that stay bear that, and fall behind the fair tag. So the next crawl
// goes on from there, and not from where they are, or they would never catch up.
func (c *claim) charge(used time.Duration, first bool) {
	h, weight := c.host, float64(c.weight)+padding
	if r := h.rotation; r != nil {
		r.fair = max(r.fair, h.clock)
		if first {
			c.tag += min(r.fair-h.clock, entryTurns*c.stride(r.limits.delay))
		}
		r.fair += time.Duration(float64(used) / (float64(h.weight) + padding*float64(h.users) + weight))
	}
	c.tag += time.Duration(float64(used) / weight)
}

// relieve shrinks by a factor what the claim is ahead by, beyond one request. Tags move
// slower in a crowd, where a long turn from before it came would cost minutes of waiting.
func (c *claim) relieve(factor float64) {
	h := c.host
	if limit := h.clock + c.stride(h.rotation.limits.delay); c.tag > limit {
		c.tag = max(limit, h.clock+time.Duration(factor*float64(c.tag-h.clock)))
	}
}
