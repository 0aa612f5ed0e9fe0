package rules

// Two kinds of need are in no head. A run's pages replay with the embeds that later runs have fetched for them, and an
// import's revisits with the originals of other crawls. Both work by themselves while the crawls share a collection.
// So only once one has left is it matched with the others (package catalog), and each such need is noted as a reference, from a referrer to a source.
// The source is then an external source (externals.go), like any crawl that is needed.

import (
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/wire"
)

// References are needs by their sources, and then by their referrers.
type References map[string]map[string]*wire.Need

// Add notes one. An import needs no embeds, but any original.
func (l References) Add(source, referrer string, embeds []int64) {
	if l[source] == nil {
		l[source] = map[string]*wire.Need{}
	}
	l[source][referrer] = &wire.Need{Embeds: embeds}
}

func (s *Collections) indexReferences(id string, g *wire.ExternalSource, edit func(*sortedSet, string)) {
	for referrer := range g.Loans {
		s.sources.edit(referrer, id, edit)
	}
}

func noteUnmatched(g *wire.ExternalSource, collection string) {
	g.Unmatched, g.Matched = slices.Compact(slices.Sorted(slices.Values(append(g.Unmatched, collection)))), false
}

// mayBeReferenced reports whether a crawl that is being deleted must be matched first.
func mayBeReferenced(c Crawl) bool {
	return c.Spec.IsImport() && !c.IsUnreferenced || c.MayBeReferenced || c.Head.GetPosition().GetMends()
}

// ReferencesTo returns the references of others to a crawl, by their ids.
func (s *Collections) ReferencesTo(id string) map[string]*wire.Need {
	return s.externals[id].GetLoans()
}

// ReferencesFrom returns a crawl's references to others, by their ids.
func (s *Collections) ReferencesFrom(id string) map[string]*wire.Need {
	references := map[string]*wire.Need{}
	for _, source := range s.sources[id] {
		references[source] = s.ReferencesTo(source)[id]
	}
	return references
}

// IsNarrowed reports whether a crawl's reference, which may be nil, stands in place of its need of the same source.
func IsNarrowed(need, reference *wire.Need) bool {
	return reference != nil && archive.MayBeWidened(need)
}

// isWhollyReferenced is true of a crawl to which an import refers, and of one whose references are not known yet.
func (s *Collections) isWhollyReferenced(id string) bool {
	for _, reference := range s.ReferencesTo(id) {
		if len(reference.Embeds) == 0 {
			return true
		}
	}
	return len(s.externals[id].GetUnmatched()) > 0
}

// Unmatched returns the records of the crawls whose references are not all known.
func (s *Collections) Unmatched() map[string]*wire.ExternalSource {
	all := map[string]*wire.ExternalSource{}
	for id, g := range s.externals {
		if len(g.Unmatched) > 0 {
			all[id] = g
		}
	}
	return all
}

// DueMatch returns a crawl's record if it should be matched now: at once, and again when no running crawl can come to mend it.
func (s *Collections) DueMatch(id string) *wire.ExternalSource {
	if g := s.externals[id]; len(g.GetUnmatched()) > 0 && s.isAtRest(id) && (!g.Matched || g.Left == 0) {
		return g
	}
	return nil
}

// Menders returns the crawls in the ledger that have taken up what one left undone.
func (s *Collections) Menders(id string) []string {
	return slices.DeleteFunc(slices.Clone(s.catalog.needers[id]), func(needer string) bool {
		return !slices.ContainsFunc(s.crawls.byID[needer].head.Position.Needs, func(need *wire.Need) bool { return need.Crawl == id && need.Mends })
	})
}

// NoteReferences adds to those of a crawl.
func (s *Collections) NoteReferences(t *Tx, source, tenant string, references map[string]*wire.Need) {
	if s.catalog.isDeleted(t, source) {
		return
	}
	s.editExternalSource(t, source, tenant, func(g *wire.ExternalSource) {
		for referrer, reference := range references {
			g.Loans[referrer] = &wire.Need{Embeds: archive.EmbedsOf(g.Loans[referrer], reference)}
		}
		g.Doubted = true
	})
	if s.catalog.kept[source].GetSettled() && !s.catalog.IsPruned(source) { // Its collection is gone, so it is held from now on.
		s.catalog.editKept(t, source, func(kept *wire.KeptCrawl) { kept.Settled = false })
	}
}

// DropImportsReferences lets a crawl go although imports may have their originals in it.
func (s *Collections) DropImportsReferences(t *Tx, source string) {
	if g := s.external(t, source); len(g.GetLoans()) > 0 {
		s.editExternalSource(t, source, g.Tenant, func(g *wire.ExternalSource) {
			maps.DeleteFunc(g.Loans, func(_ string, reference *wire.Need) bool { return len(reference.Embeds) == 0 })
			g.Doubted = true
		})
	}
}

// NoteMatched follows NoteReferences for all that a match has found. It does nothing if the crawl may have left another collection since its record was read.
func (s *Collections) NoteMatched(t *Tx, id string, read *wire.ExternalSource) {
	if len(read.Unmatched) > 0 {
		s.catalog.SetUnreadable(t, id, false)
	}
	s.editExternalSource(t, id, read.Tenant, func(g *wire.ExternalSource) {
		if g.Left > read.Left || !slices.Equal(g.Unmatched, read.Unmatched) {
			return
		} else if g.Matched = read.Left != 0; !g.Matched {
			g.Unmatched = nil
		}
	})
}
