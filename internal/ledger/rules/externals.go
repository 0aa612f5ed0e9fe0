package rules

// A crawl with only_new replays from the embeds of earlier ones. If a move or a deletion parts them, the earlier crawl is an external source
// of the later one's collection, which then lists the embeds that are needed there, and nothing else of it.
//
// What is listed errs towards less, unlike what is kept (kept.go). A crawl that leaves a collection leaves nothing behind, and only
// raises a doubt. Whoever settles that works out from the needs where the crawl is an external source.

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Collections) setExternalSource(id string, external *wire.ExternalSource) {
	if old := s.externals[id]; old != nil {
		s.footprints.charge(old.Tenant, -(bytesPerRequest + proto.Size(old)))
		s.indexReferences(id, old, (*sortedSet).remove)
	}
	if setOrDelete(s.externals, id, external); external != nil {
		s.footprints.charge(external.Tenant, bytesPerRequest+proto.Size(external))
		s.indexReferences(id, external, (*sortedSet).add)
	}
}

// external returns a record on which the decision now depends, or nil.
func (s *Collections) external(t *Tx, id string) *wire.ExternalSource {
	t.depend(keyExternalSource + id)
	return s.externals[id]
}

func (s *Collections) isExternalSource(t *Tx, id string) bool {
	return len(s.external(t, id).GetMembers()) > 0
}

// editExternalSource changes a copy of a crawl's record, and drops one that says nothing.
func (s *Collections) editExternalSource(t *Tx, id, tenant string, edit func(*wire.ExternalSource)) {
	old, g := s.external(t, id), &wire.ExternalSource{Tenant: tenant, Members: map[string]*wire.Member{}, Loans: map[string]*wire.Need{}}
	proto.Merge(g, old)
	edit(g)
	maps.DeleteFunc(g.Members, func(collection string, _ *wire.Member) bool { return s.byID[collection] == nil })
	matters := len(g.Members)+len(g.Loans)+len(g.Unmatched) > 0 || g.Left != 0 // A running crawl may yet come to need one that has left.
	if g.Doubted || matters && !proto.Equal(g, old) {                          // A doubt is written even if there is one, since that may be about to be settled.
		t.put(keyExternalSource+id, g)
	} else if !matters && old != nil {
		t.delete(keyExternalSource + id)
	}
}

// doubtExternalSource reports whether a crawl is one.
func (s *Collections) doubtExternalSource(t *Tx, id string) bool {
	is := s.isExternalSource(t, id)
	if is {
		s.editExternalSource(t, id, "", func(g *wire.ExternalSource) { g.Doubted = true })
	}
	return is
}

// asExternalSource returns a member that adds nothing to its collection's bytes or dates.
func (s *Collections) asExternalSource(c Crawl, embeds []int64, originals bool) *wire.Member {
	m := ownMember(c)
	return &wire.Member{Crawl: c.ID, Urls: m.Urls, Finished: m.Finished, Secret: m.Secret || s.catalog.markOf(c).GetSecret(), Deleted: true, Embeds: embeds, Originals: originals}
}

// reliedOn returns the crawls that may be external sources for the sake of one. The leader's reviews find any that are too many for a transaction.
func (s *Collections) reliedOn(c Crawl) []string {
	ids := slices.Clone(s.sources[c.ID].last(HeadsPerTxn, ""))
	for _, need := range c.Head.GetPosition().GetNeeds() {
		if len(need.Embeds) > 0 && need.Crawl != c.ID {
			ids = append(ids, need.Crawl)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Around returns a crawl that has left a collection, and those whose records that may have put in doubt.
func (s *Collections) Around(c Crawl) []string { return append([]string{c.ID}, s.reliedOn(c)...) }

// moveTo takes an ended crawl to another collection. It writes only that crawl's keys.
func (s *Collections) moveTo(t *Tx, c Crawl, to string) {
	s.editExternalSource(t, c.ID, c.Record.Tenant, func(g *wire.ExternalSource) {
		s.setMember(t, c.Record.Collection, c.ID, s.memberOf(c), nil)
		s.setMember(t, to, c.ID, g.Members[to], s.memberOf(c))
		delete(g.Members, to)
		g.Moved = len(s.reliedOn(c)) > 0
		g.Doubted = g.Doubted || g.Moved || s.externals[c.ID] != nil
		s.noteLeft(t, g, c.Record.Collection)
		noteUnmatched(g, c.Record.Collection)
	})
}

// noteMoving completes the next record of a crawl that has not ended, which may name another collection.
func (s *Collections) noteMoving(t *Tx, c *crawlState, next *wire.CrawlRecord) {
	next.HasMoved = hasMoved(c.record, next.Collection)
	if next.Collection != c.record.Collection && c.spec.OnlyNew != nil {
		s.editExternalSource(t, c.id, next.Tenant, func(g *wire.ExternalSource) {
			g.Doubted, g.Moved = true, true
			noteUnmatched(g, c.record.Collection)
		})
	}
}

// noteLeft does not ask whether the collection has readers, since one may be admitted before the decision lands.
func (s *Collections) noteLeft(t *Tx, g *wire.ExternalSource, collection string) {
	if s.byID[collection] != nil {
		g.Doubted, g.Left = true, max(g.Left, t.env.Now.UnixNano())
		g.LeftCollections = slices.Compact(slices.Sorted(slices.Values(append(g.LeftCollections, collection))))
	}
}

// doubtExternalSourcesOf is for a crawl that no longer counts among those that need them.
func (s *Collections) doubtExternalSourcesOf(t *Tx, c Crawl) {
	for _, id := range s.reliedOn(c) {
		if s.externals[id] != nil {
			s.editExternalSource(t, id, c.Record.Tenant, func(g *wire.ExternalSource) { g.Doubted = true })
		}
	}
}

// mayGainNeeders reports whether a crawl is running that may have read a collection before an external source left that.
func (s *Collections) mayGainNeeders(g *wire.ExternalSource, now time.Time) bool {
	return slices.ContainsFunc(g.LeftCollections, func(collection string) bool {
		return s.catalog.mayComeToBeNeeded(&wire.KeptCrawl{Tenant: g.Tenant, At: g.Left, Collection: collection}, now)
	})
}

// lacksEmbeds reports whether a crawl has come to need more of an external source since that was settled.
func (s *Collections) lacksEmbeds(id string, g *wire.ExternalSource) bool {
	for collection, needs := range s.Needers(id) {
		lacks := func(need *wire.Need) bool { return !archive.Includes(g.Members[collection].GetEmbeds(), need.Embeds) }
		if s.byID[collection] != nil && (g.Members[collection] != nil || slices.Contains(g.LeftCollections, collection)) && slices.ContainsFunc(needs, lacks) {
			return true
		}
	}
	return false
}

// DueExternalSource returns a crawl's record if that should be settled now.
func (s *Collections) DueExternalSource(id string, now time.Time) *wire.ExternalSource {
	if g := s.externals[id]; g != nil && s.isAtRest(id) && (g.Doubted || g.Left != 0 && !s.mayGainNeeders(g, now) || s.lacksEmbeds(id, g)) {
		return g
	}
	return nil
}

// isAtRest reports whether a crawl has ended, and that is shown.
func (s *Collections) isAtRest(id string) bool {
	c := s.crawls.byID[id]
	return c == nil || c.state().Ended() && c.head.GetHolder() == "" && !s.crawls.hidesStop(c)
}

// ExternalSources returns, by crawl, the records that should be settled now, and the others that can be.
func (s *Collections) ExternalSources(now time.Time) (due, others map[string]*wire.ExternalSource) {
	due, others = map[string]*wire.ExternalSource{}, map[string]*wire.ExternalSource{}
	for id, g := range s.externals {
		if s.DueExternalSource(id, now) != nil {
			due[id] = g
		} else if s.isAtRest(id) {
			others[id] = g
		}
	}
	return due, others
}

// IsUnlisted reports whether a crawl has been deleted, and none of its pages stays in its collection.
func (s *Collections) IsUnlisted(id string) bool {
	kept := s.catalog.kept[id]
	return s.catalog.IsDeleted(id) || kept != nil && (!kept.Member.GetPruned() || s.byID[kept.Collection] == nil)
}

// LeavesCaptures reports whether a crawl has been deleted, but some collection still lists a part of it.
func (s *Collections) LeavesCaptures(c Crawl) bool {
	mark := s.catalog.markOf(c)
	return mark != nil && (mark.Member != nil || len(s.externals[c.ID].GetMembers()) > 0)
}

// IsExternalSourceOf reports whether a collection lists records of a crawl that is not in it.
func (s *Collections) IsExternalSourceOf(collection, id string) bool {
	return s.externals[id].GetMembers()[collection] != nil
}

// IsReliable reports whether a collection can count on a capture of a crawl, with its payload in that or another.
// It cannot if either is known to be damaged, or if the crawl is an external source, which leaves with those that need it.
func (s *Collections) IsReliable(collection, id, original string) bool {
	return len(s.checks.Damage(id))+len(s.checks.Damage(original)) == 0 && !s.IsExternalSourceOf(collection, id) && !s.IsUnlisted(id)
}

// Needers returns what the pages of the crawls in the ledger need of one, by their collections.
func (s *Collections) Needers(id string) map[string][]*wire.Need {
	needs := map[string][]*wire.Need{}
	for _, needer := range s.catalog.needers[id] {
		c := s.crawls.byID[needer]
		collection := c.record.Collection
		if label := s.labels[needer]; label != nil {
			collection = label.Collection
		}
		for _, need := range c.head.Position.Needs {
			if need.Crawl == id && !s.IsUnlisted(needer) && !IsNarrowed(need, s.ReferencesTo(id)[needer]) {
				needs[collection] = append(needs[collection], need)
			}
		}
	}
	return needs
}

// A Settlement is what is needed of a crawl.
type Settlement struct {
	Embeds    map[string][]int64 // by collection
	Widened   map[string]bool    // likewise: format 8 may have noted more than that
	Originals map[string]bool    // likewise: an import there needs those
	Ended     []string           // the crawls whose references have ended
}

// SettleExternalSource lists a crawl where it is needed. The settlement, and the crawl, must have been read after its record was. It does nothing if that has been written since.
func (s *Collections) SettleExternalSource(t *Tx, c Crawl, read *wire.ExternalSource, settlement Settlement) {
	embeds, ended := settlement.Embeds, settlement.Ended
	if s.external(t, c.ID) != read {
		return
	}
	home := c.Record.GetCollection()
	if s.catalog.isGone(t, c.ID) && s.catalog.kept[c.ID].GetMember() == nil {
		home = ""
	}
	if c.Record == nil || s.catalog.IsDeleted(c.ID) {
		embeds, ended = nil, slices.Collect(maps.Keys(read.Loans))
	}
	s.editExternalSource(t, c.ID, read.Tenant, func(g *wire.ExternalSource) {
		g.Members, g.Doubted, g.Moved = map[string]*wire.Member{}, false, false
		for _, referrer := range ended {
			delete(g.Loans, referrer)
		}
		for collection, runs := range embeds {
			if originals := c.Spec.IsImport() || settlement.Originals[collection]; collection != home && (len(runs) > 0 || originals) {
				if g.Members[collection] = s.asExternalSource(c, runs, originals); settlement.Widened[collection] && !g.Narrows {
					g.Narrows = true
					noteUnmatched(g, "")
				}
			}
		}
		for collection, was := range read.Members {
			if len(was.Embeds) == 0 && !was.Originals { // Format 8 listed all while it did not know.
				s.noteLeft(t, g, collection)
			}
			if g.Members[collection] == nil {
				s.setMember(t, collection, c.ID, was, nil)
			}
		}
		for collection, now := range g.Members {
			if was := read.Members[collection]; !proto.Equal(was, now) || read.Doubted && s.catalog.kept[c.ID].GetThinned() {
				s.setMember(t, collection, c.ID, was, now)
			}
		}
		g.LeftCollections = slices.DeleteFunc(g.LeftCollections, func(collection string) bool { return collection == home })
		if g.Left != 0 && !s.mayGainNeeders(g, t.env.Now) {
			g.Left, g.LeftCollections, g.Doubted = 0, nil, true // The last reader may have ended after the needs were read.
		}
	})
	if len(ended) > 0 {
		s.catalog.editKept(t, c.ID, func(kept *wire.KeptCrawl) { kept.Needed = kept.Settled })
	}
	for _, id := range s.reliedOn(c) {
		if read.Moved {
			s.editExternalSource(t, id, read.Tenant, func(g *wire.ExternalSource) { g.Doubted = true })
		}
	}
}

// HasOverlisted reports whether there are deleted crawls that format 8 has left in their collections, with more embeds than may be needed.
func (s *Collections) HasOverlisted() bool { return len(s.catalog.overlisted) > 0 }

// DoubtOverlisted makes external sources of some of those.
func (s *Collections) DoubtOverlisted(t *Tx) {
	for id := range s.catalog.overlisted {
		if len(t.txn.Then) >= HeadsPerTxn {
			return
		}
		s.catalog.editKept(t, id, func(kept *wire.KeptCrawl) {
			s.editExternalSource(t, id, kept.Tenant, func(g *wire.ExternalSource) { g.Members[kept.Collection], g.Doubted = kept.Member, true })
			kept.Member = nil
		})
	}
}
