package gate

import "time"

// Start says that the crawl is new, and makes its start quick. Until its first request has ended, it may get provisional
// grants, and its first few hosts are looked up before the gate is asked for them, which spares each a second call.
// lookUp must not block or call back. It must have [Table.LookedUp] called soon, with or without an address.
func (t *Table) Start(lookUp func(host string)) {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	t.lookUp = lookUp
}

func (t *Table) starting() bool { return t.lookUp != nil && t.lastEnd == 0 }

// LookedUp gives the address that Start's function was asked for, or "" if the host needs none or has none.
func (t *Table) LookedUp(now time.Time, host, address string) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	if e := t.entries[host]; e != nil && e.lookingUp {
		if e.lookingUp = false; e.address == "" && address != "" {
			e.address, e.lookedUpAt, t.hasLocated = address, at, true
		}
		e.settle(at)
	}
}

// lookUpFirst is for an entry that has just been made.
func (e *entry) lookUpFirst() {
	if t := e.table; t.starting() && len(t.entries) <= smallTable {
		e.lookingUp = true
		t.lookUp(e.host)
	}
}
