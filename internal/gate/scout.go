package gate

// A national crawl meets tens of thousands of new hosts a second. A third of them have no address, and the others' first turns
// only look theirs up. Such a turn sends the host nothing, so a large table gives it without asking. The gate then
// hears of a host together with its address, and never hears of one that is given up at once. See journal/371-less-for-the-gate.md.

// AllowScouts says that the caller obeys [Turn.Scout].
func (t *Table) AllowScouts() {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	t.allowsScouts = true
}

// needsScout reports whether a new entry's first turn should be a scout. That would be wasted where hosts need no lookup.
func (t *Table) needsScout() bool {
	return t.allowsScouts && t.hasLocated && len(t.entries) > smallTable
}

// scouts reports whether the entry's next turn is a scout, or the one that is open. Meanwhile it asks the gate for nothing.
// A third party's host gets none, since the gate may know its address and its robots.txt.
func (e *entry) scouts() bool { return e.unscouted && e.address == "" && e.embedded == nil }

// isNews reports whether the gate has any use for a report of the entry.
func (e *entry) isNews() bool { return e.told || !e.gone || e.embedded != nil }
