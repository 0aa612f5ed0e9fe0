package rules

// Two kinds of need are in no head. A run's pages replay with the embeds that later runs have fetched for them, and an
// import's revisits with the originals of other crawls. Both work by themselves while the crawls share a collection.
// So only once one has left is it matched with the others (package catalog), and what it lends or borrows is noted as loans.
// The lender is then a guest, like any crawl that is needed.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/wire"
)

// Loans are needs by the crawls that lend, and then by those that borrow.
type Loans map[string]map[string]*wire.Need

// Add notes one. An import borrows no embeds, but any original.
func (l Loans) Add(lender, borrower string, embeds []int64) {
	if l[lender] == nil {
		l[lender] = map[string]*wire.Need{}
	}
	l[lender][borrower] = &wire.Need{Embeds: embeds}
}

func (s *State) indexLoans(id string, g *wire.Guest, edit func(*sortedSet, string)) {
	for borrower := range g.Loans {
		s.collections.lenders.edit(borrower, id, edit)
	}
}

func noteUnmatched(g *wire.Guest, collection string) {
	g.Unmatched, g.Matched = slices.Compact(slices.Sorted(slices.Values(append(g.Unmatched, collection)))), false
}

// mayLend reports whether a crawl that is being deleted must be matched first.
func mayLend(c Crawl) bool {
	return c.Spec.IsImport() && !c.LendsNothing || c.MayLend || c.Head.GetPosition().GetMends()
}

// Lent returns what others have borrowed of a crawl, by their ids.
func (s *State) Lent(id string) map[string]*wire.Need { return s.collections.guests[id].GetLoans() }

// Borrowed returns what a crawl has borrowed of others, by their ids.
func (s *State) Borrowed(id string) map[string]*wire.Need {
	loans := map[string]*wire.Need{}
	for _, lender := range s.collections.lenders[id] {
		loans[lender] = s.Lent(lender)[id]
	}
	return loans
}

// IsNarrowed reports whether a crawl's loan, which may be nil, stands in place of its need of the same lender.
func IsNarrowed(need, loan *wire.Need) bool { return loan != nil && archive.MayBeWidened(need) }

// isWhollyLent is true of a crawl that lends to an import, and of one whose loans are not known yet.
func (s *State) isWhollyLent(id string) bool {
	for _, loan := range s.Lent(id) {
		if len(loan.Embeds) == 0 {
			return true
		}
	}
	return len(s.collections.guests[id].GetUnmatched()) > 0
}

// Unmatched returns the records of the crawls whose loans are not all known.
func (s *State) Unmatched() map[string]*wire.Guest {
	all := map[string]*wire.Guest{}
	for id, g := range s.collections.guests {
		if len(g.Unmatched) > 0 {
			all[id] = g
		}
	}
	return all
}

// DueMatch returns a crawl's record if it should be matched now: at once, and again when no running crawl can come to mend it.
func (s *State) DueMatch(id string) *wire.Guest {
	if g := s.collections.guests[id]; len(g.GetUnmatched()) > 0 && s.isAtRest(id) && (!g.Matched || g.Left == 0) {
		return g
	}
	return nil
}

// Menders returns the crawls in the ledger that have taken up what one left undone.
func (s *State) Menders(id string) []string {
	return slices.DeleteFunc(slices.Clone(s.catalog.needers[id]), func(needer string) bool {
		return !slices.ContainsFunc(s.crawls[needer].head.Position.Needs, func(need *wire.Need) bool { return need.Crawl == id && need.Mends })
	})
}

// NoteLoans adds to those of a crawl.
func (t *Tx) NoteLoans(lender, tenant string, loans map[string]*wire.Need) {
	if t.isDeleted(lender) {
		return
	}
	t.editGuest(lender, tenant, func(g *wire.Guest) {
		for borrower, loan := range loans {
			g.Loans[borrower] = &wire.Need{Embeds: archive.EmbedsOf(g.Loans[borrower], loan)}
		}
		g.Doubted = true
	})
}

// NoteMatched follows NoteLoans for all that a match has found. It does nothing if the crawl may have left another collection since its record was read.
func (t *Tx) NoteMatched(id string, read *wire.Guest) {
	if len(read.Unmatched) > 0 {
		t.SetUnreadable(id, false)
	}
	t.editGuest(id, read.Tenant, func(g *wire.Guest) {
		if g.Left > read.Left || !slices.Equal(g.Unmatched, read.Unmatched) {
			return
		} else if g.Matched = read.Left != 0; !g.Matched {
			g.Unmatched = nil
		}
	})
}
