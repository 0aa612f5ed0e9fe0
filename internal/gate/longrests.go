package gate

// The gate keeps at most maxOwnRest of a crawl's own delay. A table keeps the rest for each host while it is
// open. Its crawl carries one time from holder to holder, and the next table waits for that at all hosts.

import "time"

// RestsLong reports whether a delay is too long for the gate to keep.
func RestsLong(delay time.Duration) bool { return delay > maxOwnRest }

// AssumeEnd says that the crawl's earlier holders may have had a request open until then, at any host. Call it before Want.
func (t *Table) AssumeEnd(at time.Time) {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	t.assumedEnd = t.agent.clock.instant(at)
}

// LastEnd returns when the crawl's latest request ended, or now if a turn is open. It is zero if there never was one.
func (t *Table) LastEnd(now time.Time) time.Time {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	last := max(t.lastEnd, t.assumedEnd)
	if len(t.active) > 0 {
		last = max(last, at)
	}
	if last == 0 {
		return time.Time{}
	}
	return t.agent.clock.time(last)
}

// longRestOver is when the entry may go on, as far as the rests go that the gate does not keep.
func (e *entry) longRestOver() instant {
	t := e.table
	if !RestsLong(t.limits.delay) {
		return 0
	}
	over := t.assumedEnd + t.limits.delay
	if rested := e.rested(); rested != never {
		over = max(over, rested)
	}
	return over
}
