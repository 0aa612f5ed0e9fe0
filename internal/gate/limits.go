package gate

import (
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxConnections is the most that any crawl may open to one host.
	maxConnections = 64
	// maxDelay keeps sums of times far from overflow.
	maxDelay = 365 * 24 * time.Hour

	// lead is how long before a rest ends the next ticket is given: enough for
	// the doorbell and a call, and too little for a newcomer to miss much.
	lead = 50 * time.Millisecond
	// quantum is the length of a turn at a shared host whose rests are too short
	// to hide the messages between turns.
	quantum = 100 * time.Millisecond
)

// An instant is a time on one node's clock, in a third of a time.Time's space.
// Zero is longer ago than any rest lasts.
type instant = time.Duration

const never instant = math.MaxInt64

// clock converts between times and instants. Its first use sets its origin.
type clock struct{ origin time.Time }

func (c *clock) instant(t time.Time) instant {
	if c.origin.IsZero() {
		c.origin = t.Add(-2 * maxDelay)
	}
	return t.Sub(c.origin)
}

// time returns the zero time for never.
func (c *clock) time(i instant) time.Time {
	if i == never {
		return time.Time{}
	}
	return c.origin.Add(i)
}

// limits bound the load on a host.
type limits struct {
	connections int
	delay       time.Duration
}

func unlimited() limits { return limits{connections: maxConnections} }

func newLimits(connections int, delay time.Duration) limits {
	return limits{min(max(connections, 1), maxConnections), min(max(delay, 0), maxDelay)}
}

// within returns the limits that keep both l and bound.
func (l limits) within(bound limits) limits {
	return limits{min(l.connections, bound.connections), max(l.delay, bound.delay)}
}

// withCrawlDelay reads a Crawl-delay as the gap between any two requests.
func (l limits) withCrawlDelay(d time.Duration) limits {
	if d == 0 {
		return l
	}
	return l.within(limits{1, d})
}

// tighter reports whether l forbids something that old allowed.
func (l limits) tighter(old limits) bool { return old.within(l) != old }

// slots is how many requests are open on average when a host is kept as busy as l allows.
func (l limits) slots(latency time.Duration) float64 {
	return float64(l.connections) * float64(latency) / float64(latency+l.delay)
}

func (l limits) encode() *wire.GateLimits {
	if l == unlimited() {
		return nil
	}
	return &wire.GateLimits{Connections: int32(l.connections), Delay: int64(l.delay)}
}

func decodeLimits(l *wire.GateLimits) limits {
	if l == nil {
		return unlimited()
	}
	return newLimits(int(l.Connections), time.Duration(l.Delay))
}

// ends lists when the latest requests ended, newest first.
type ends []instant

func (e ends) with(end instant) ends {
	i := 0
	for i < len(e) && e[i] > end {
		i++
	}
	return slices.Insert(e, i, end)
}

func (e ends) latest() instant {
	if len(e) == 0 {
		return 0
	}
	return e[0]
}

// resting returns those whose rest lasts beyond now, and at least keep of them.
func (e ends) resting(now instant, delay time.Duration, keep int) ends {
	for len(e) > keep && e[len(e)-1]+delay <= now {
		e = e[:len(e)-1]
	}
	return e
}

// free applies the rule: it returns when one more connection may start beside
// those that are open.
func (e ends) free(l limits, open int) instant {
	spare := l.connections - open
	switch {
	case spare <= 0:
		return never
	case spare > len(e):
		return 0
	}
	return e[spare-1] + l.delay
}
