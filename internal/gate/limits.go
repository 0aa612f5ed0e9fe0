package gate

import (
	"math"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// MaxConnections is the most that any crawl may open to one host.
	MaxConnections = 64
	// maxDelay keeps sums of times far from overflow.
	maxDelay = 365 * 24 * time.Hour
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

// unixNano returns zero for zero.
func (c *clock) unixNano(i instant) int64 {
	if i == 0 {
		return 0
	}
	return c.time(i).UnixNano()
}

func (c *clock) fromUnixNano(n int64) instant { return max(c.instant(time.Unix(0, n)), 0) }

// before returns the instant that is d before i, or never.
func before(i instant, d time.Duration) instant {
	if i == never {
		return never
	}
	return i - d
}

func scale(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }

// limits bound the load on a host.
type limits struct {
	connections int
	delay       time.Duration // between pages, and the longest rest
	embedDelay  time.Duration // the shortest rest
}

// fullLimits are those without short rests.
func fullLimits(connections int, delay time.Duration) limits {
	return limits{connections, delay, delay}
}

func unlimited() limits { return limits{connections: MaxWidth} }

// timidest is what is left of any limits once the boldest are taken.
func timidest() limits { return fullLimits(1, maxDelay) }

func newLimits(connections int, delay, embedDelay time.Duration) limits {
	delay = min(max(delay, 0), maxDelay)
	return limits{min(max(connections, 1), MaxConnections), delay, min(max(embedDelay, 0), delay)}
}

// quick reports whether l allows short rests.
func (l limits) quick() bool { return l.embedDelay < l.delay }

// full is what a refusal leaves of l.
func (l limits) full() limits { return fullLimits(l.connections, max(l.delay, restAfterRefusal)) }

// atGate is what the gate knows of a crawl's own limits.
func (l limits) atGate() limits {
	return limits{l.connections, min(l.delay, maxOwnRest), min(l.embedDelay, maxOwnRest)}
}

// within returns the limits that keep both l and bound.
func (l limits) within(bound limits) limits {
	return limits{min(l.connections, bound.connections), max(l.delay, bound.delay), max(l.embedDelay, bound.embedDelay)}
}

// withCrawlDelay reads a Crawl-delay as the gap between any two requests.
func (l limits) withCrawlDelay(d time.Duration) limits {
	if d == 0 {
		return l
	}
	return l.within(fullLimits(1, d))
}

// tighter reports whether l forbids something that old allowed.
func (l limits) tighter(old limits) bool { return old.within(l) != old }

// slots is how many requests are open on average when so many connections are kept busy.
func slots(connections int, latency, rest time.Duration) float64 {
	return float64(connections) * float64(latency) / float64(latency+rest)
}

func (l limits) encode() *wire.GateLimits {
	if l == unlimited() {
		return nil
	}
	return &wire.GateLimits{Connections: int32(l.connections), Delay: int64(l.delay), EmbedDelay: int64(l.embedDelay)}
}

func decodeLimits(l *wire.GateLimits) limits {
	if l == nil {
		return unlimited()
	}
	return limits{max(int(l.Connections), 1), time.Duration(l.Delay), time.Duration(l.EmbedDelay)}
}
