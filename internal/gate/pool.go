package gate

// The parts of an import are tables that make one request at a time, and together have a connection each.
// This file keeps them from asking for the connections of parts that are not at work, which other crawls would then use.

// Pool says that the table uses one connection, and that its policy's are for all such tables of its tenant together.
// It must be called before the table has hosts.
func (t *Table) Pool() {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	t.pooled = true
}

// resizePool follows a change to a claim. Those of its pool then ask for a connection for each that uses the host.
func (g *Gate) resizePool(changed *claim) {
	if !changed.table.pooled {
		return
	}
	users := 0
	for _, c := range changed.host.pooled {
		if c.tenant() == changed.tenant() && c.counted {
			users++
		}
	}
	for _, c := range changed.host.pooled {
		if n := min(max(users, 1), c.poolSize); c.tenant() == changed.tenant() && n != c.limits.connections {
			c.limits.connections = n
			g.changed(c)
		}
	}
}
