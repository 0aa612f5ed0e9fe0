package member

// AppliedEntries is the length that raft's log has reached.
func (m *Member) AppliedEntries() uint64 { return m.running().server.AppliedIndex() }

// BeforeSync has f called as part of each timed sync.
func (c *Config) BeforeSync(f func()) { c.beforeSync = f }
