package wire

// Plus returns the sum of two findings, either of which may be nil.
func (f *Findings) Plus(g *Findings) *Findings {
	return &Findings{
		Objects: f.GetObjects() + g.GetObjects(), Damaged: f.GetDamaged() + g.GetDamaged(), Restored: f.GetRestored() + g.GetRestored(),
		Mended: f.GetMended() + g.GetMended(), Replicated: f.GetReplicated() + g.GetReplicated(),
		Cold: f.GetCold() + g.GetCold(), ColdReplicated: f.GetColdReplicated() + g.GetColdReplicated(),
	}
}

// EndOf returns the position after all of a crawl's items.
func EndOf(crawl string) string { return crawl + "/~" }

// CheckedSince returns a time since which the patrol has passed all of a crawl, or zero.
func (p *Patrol) CheckedSince(crawl string) int64 {
	round, after := p.GetPassed(), crawl
	if p.Position() < EndOf(crawl) {
		round, after = p.GetEarlier(), max(crawl, p.Position())
	}
	for _, s := range round {
		if after < s.Until && EndOf(crawl) <= round[len(round)-1].Until {
			return s.Since
		}
	}
	return 0
}

// Position returns the last that this round has passed.
func (p *Patrol) Position() string {
	if n := len(p.GetPassed()); n > 0 {
		return p.Passed[n-1].Until
	}
	return ""
}

// WaitingSince returns from when the period counts for a position that this round has yet to pass.
func (p *Patrol) WaitingSince(position string) int64 {
	since := p.GetBegan()
	for _, s := range p.GetEarlier() {
		if since = s.Since; position <= s.Until {
			break
		}
	}
	return since
}
