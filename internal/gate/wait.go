package gate

// This file tells a crawl why a host must wait, so that it can spend its memory on those that need not.

import "time"

// A Wait is what keeps a crawl from a host.
type Wait struct {
	Until   time.Time // its own rests, its pace and any Retry-After are over then
	RetryAt time.Time // when a Retry-After ends that the crawl itself got; zero if there is none
	Queued  bool      // it must then take turns with other crawls, or with the other hosts at its address
}

// WaitAt returns what keeps the crawl from a host.
func (t *Table) WaitAt(now time.Time, host string) Wait {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	e := t.entries[host]
	if e == nil || len(e.turns) > 0 {
		return Wait{Until: now}
	}
	w := Wait{Until: now.Add(max(e.free(), e.notBefore, at) - at), Queued: e.shared != nil}
	if e.ownRetryAt > at {
		w.RetryAt = t.agent.clock.time(e.ownRetryAt)
	}
	return w
}

// SiblingHosts counts the hosts that the tenant's other crawls have on this worker.
func (t *Table) SiblingHosts() (hosts int) {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	for _, other := range t.agent.tables {
		if other != t && !other.closed && other.idle == t.idle {
			hosts += len(other.entries)
		}
	}
	return hosts
}

// Leave is for a host that the crawl will not want for a while, so an unused claim does not linger. The crawl will pass Wait.RetryAt to RetryAfter if it
// comes back sooner. The gate keeps that too. So once there are very many the table does not, or the tenant would reach maxIdle.
func (t *Table) Leave(now time.Time, host string) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	e := t.entries[host]
	if e == nil {
		return
	}
	if e.ownRetryAt > at && *t.idle >= maxIdle/4 && e.posted == unposted {
		e.ownRetryAt = at
	}
	if e.idle && e.requests == 0 { // Otherwise the gate may have yet to hear how the host has answered.
		e.since = min(e.since, at-linger)
	}
	e.settle(at)
}
