package wire

import "cmp"

// Totals returns what a member adds to its collection. Those of no member are nil.
func (m *Member) Totals() *MemberTotals {
	if m == nil {
		return nil
	}
	t := &MemberTotals{Urls: m.Urls, Bytes: m.Bytes}
	if !m.Deleted {
		t.Crawls = 1
	}
	if m.Urls > 0 {
		t.First, t.Last = m.Started, m.Ended
	}
	return t
}

// Add adds other totals, which may be nil.
func (t *MemberTotals) Add(other *MemberTotals) {
	if other != nil {
		t.Crawls, t.Urls, t.Bytes = t.Crawls+other.Crawls, t.Urls+other.Urls, t.Bytes+other.Bytes
		t.First, t.Last = min(cmp.Or(t.First, other.First), cmp.Or(other.First, t.First)), max(t.Last, other.Last)
	}
}

// PartlyListed is the Head.BacklogMark of a crawl whose saved pages may lead to URLs that the backlog lacks.
// It is no backlog's mark, and the crawl counts as cut short, so the next run searches its pages.
const PartlyListed = "~"
