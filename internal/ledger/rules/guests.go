package rules

// A crawl with only_new replays from the embeds of earlier ones. If a move or a deletion parts them, the earlier crawl is a guest
// of the later one's collection, which then lists the embeds that are needed there, and nothing else of it.
//
// What is listed errs towards less, unlike what is kept (kept.go). A crawl that leaves a collection leaves nothing behind, and only
// raises a doubt. Whoever settles that works out from the needs where the crawl is a guest.

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *State) setGuest(id string, guest *wire.Guest) {
	if old := s.collections.guests[id]; old != nil {
		s.footprints[old.Tenant] -= bytesPerRequest + proto.Size(old)
		s.indexLoans(id, old, (*sortedSet).remove)
	}
	if setOrDelete(s.collections.guests, id, guest); guest != nil {
		s.footprints[guest.Tenant] += bytesPerRequest + proto.Size(guest)
		s.indexLoans(id, guest, (*sortedSet).add)
	}
}

// guest returns a record on which the decision now depends, or nil.
func (t *Tx) guest(id string) *wire.Guest {
	t.depend(keyGuest + id)
	return t.collections.guests[id]
}

func (t *Tx) isGuest(id string) bool { return len(t.guest(id).GetMembers()) > 0 }

// editGuest changes a copy of a crawl's record, and drops one that says nothing.
func (t *Tx) editGuest(id, tenant string, edit func(*wire.Guest)) {
	old, g := t.guest(id), &wire.Guest{Tenant: tenant, Members: map[string]*wire.Member{}, Loans: map[string]*wire.Need{}}
	proto.Merge(g, old)
	edit(g)
	maps.DeleteFunc(g.Members, func(collection string, _ *wire.Member) bool { return t.collections.byID[collection] == nil })
	matters := len(g.Members)+len(g.Loans)+len(g.Unmatched) > 0 || g.Left != 0 // A running crawl may yet come to need one that has left.
	if g.Doubted || matters && !proto.Equal(g, old) {                          // A doubt is written even if there is one, since that may be about to be settled.
		t.put(keyGuest+id, g)
	} else if !matters && old != nil {
		t.delete(keyGuest + id)
	}
}

// doubtGuest reports whether a crawl is one.
func (t *Tx) doubtGuest(id string) bool {
	is := t.isGuest(id)
	if is {
		t.editGuest(id, "", func(g *wire.Guest) { g.Doubted = true })
	}
	return is
}

// asGuest returns a member that adds nothing to its collection's bytes or dates.
func (s *State) asGuest(c Crawl, embeds []int64, originals bool) *wire.Member {
	m := ownMember(c)
	return &wire.Member{Crawl: c.ID, Urls: m.Urls, Finished: m.Finished, Secret: m.Secret || s.markOf(c).GetSecret(), Deleted: true, Embeds: embeds, Originals: originals}
}

// reliedOn returns the crawls that may be guests for the sake of one. The leader's reviews find any that are too many for a transaction.
func (s *State) reliedOn(c Crawl) []string {
	ids := slices.Clone(s.collections.lenders[c.ID].last(HeadsPerTxn, ""))
	for _, need := range c.Head.GetPosition().GetNeeds() {
		if len(need.Embeds) > 0 && need.Crawl != c.ID {
			ids = append(ids, need.Crawl)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Around returns a crawl that has left a collection, and those whose records that may have put in doubt.
func (s *State) Around(c Crawl) []string { return append([]string{c.ID}, s.reliedOn(c)...) }

// moveTo takes an ended crawl to another collection. It writes only that crawl's keys.
func (t *Tx) moveTo(c Crawl, to string) {
	t.editGuest(c.ID, c.Record.Tenant, func(g *wire.Guest) {
		t.setMember(c.Record.Collection, c.ID, t.memberOf(c), nil)
		t.setMember(to, c.ID, g.Members[to], t.memberOf(c))
		delete(g.Members, to)
		g.Moved = len(t.reliedOn(c)) > 0
		g.Doubted = g.Doubted || g.Moved || t.collections.guests[c.ID] != nil
		t.noteLeft(g, c.Record.Collection)
		noteUnmatched(g, c.Record.Collection)
	})
}

// noteMoving takes the next record of a crawl that has not ended, which may name another collection.
func (t *Tx) noteMoving(c *crawlState, next *wire.CrawlRecord) {
	if next.Collection != c.record.Collection && c.spec.OnlyNew != nil {
		t.editGuest(c.id, next.Tenant, func(g *wire.Guest) {
			g.Doubted, g.Moved = true, true
			noteUnmatched(g, c.record.Collection)
		})
	}
}

// noteLeft does not ask whether the collection has readers, since one may be admitted before the decision lands.
func (t *Tx) noteLeft(g *wire.Guest, collection string) {
	if t.collections.byID[collection] != nil {
		g.Doubted, g.Left = true, max(g.Left, t.env.Now.UnixNano())
		g.LeftCollections = slices.Compact(slices.Sorted(slices.Values(append(g.LeftCollections, collection))))
	}
}

// doubtGuestsOf is for a crawl that no longer counts among those that need them.
func (t *Tx) doubtGuestsOf(c Crawl) {
	for _, id := range t.reliedOn(c) {
		if t.collections.guests[id] != nil {
			t.editGuest(id, c.Record.Tenant, func(g *wire.Guest) { g.Doubted = true })
		}
	}
}

// mayGainNeeders reports whether a crawl is running that may have read a collection before a guest left that.
func (s *State) mayGainNeeders(g *wire.Guest, now time.Time) bool {
	return slices.ContainsFunc(g.LeftCollections, func(collection string) bool {
		return s.mayComeToBeNeeded(&wire.KeptCrawl{Tenant: g.Tenant, At: g.Left, Collection: collection}, now)
	})
}

// lacksEmbeds reports whether a crawl has come to need more of a guest since that was settled.
func (s *State) lacksEmbeds(id string, g *wire.Guest) bool {
	for collection, needs := range s.Needers(id) {
		lacks := func(need *wire.Need) bool { return !archive.Includes(g.Members[collection].GetEmbeds(), need.Embeds) }
		if s.collections.byID[collection] != nil && (g.Members[collection] != nil || slices.Contains(g.LeftCollections, collection)) && slices.ContainsFunc(needs, lacks) {
			return true
		}
	}
	return false
}

// DueGuest returns a crawl's record if that should be settled now.
func (s *State) DueGuest(id string, now time.Time) *wire.Guest {
	if g := s.collections.guests[id]; g != nil && s.isAtRest(id) && (g.Doubted || g.Left != 0 && !s.mayGainNeeders(g, now) || s.lacksEmbeds(id, g)) {
		return g
	}
	return nil
}

// isAtRest reports whether a crawl has ended, and that is shown.
func (s *State) isAtRest(id string) bool {
	c := s.crawls[id]
	return c == nil || c.state().Ended() && c.head.GetHolder() == "" && !s.hidesStop(c)
}

// Guests returns, by crawl, the records that should be settled now, and the others that can be.
func (s *State) Guests(now time.Time) (due, others map[string]*wire.Guest) {
	due, others = map[string]*wire.Guest{}, map[string]*wire.Guest{}
	for id, g := range s.collections.guests {
		if s.DueGuest(id, now) != nil {
			due[id] = g
		} else if s.isAtRest(id) {
			others[id] = g
		}
	}
	return due, others
}

// IsUnlisted reports whether a crawl has been deleted, and none of its pages stays in its collection.
func (s *State) IsUnlisted(id string) bool {
	kept := s.catalog.kept[id]
	return s.IsDeleted(id) || kept != nil && (!kept.Member.GetPruned() || s.collections.byID[kept.Collection] == nil)
}

// LeavesCaptures reports whether a crawl has been deleted, but some collection still lists a part of it.
func (s *State) LeavesCaptures(c Crawl) bool {
	mark := s.markOf(c)
	return mark != nil && (mark.Member != nil || len(s.collections.guests[c.ID].GetMembers()) > 0)
}

// IsGuestOf reports whether a collection lists records of a crawl that is not in it.
func (s *State) IsGuestOf(collection, id string) bool {
	return s.collections.guests[id].GetMembers()[collection] != nil
}

// IsReliable reports whether a collection can count on a capture of a crawl, with its payload in that or another.
// It cannot if either is known to be damaged, or if the crawl is a guest, which leaves with those that need it.
func (s *State) IsReliable(collection, id, original string) bool {
	return len(s.Damage(id))+len(s.Damage(original)) == 0 && !s.IsGuestOf(collection, id) && !s.IsUnlisted(id)
}

// Needers returns what the pages of the crawls in the ledger need of one, by their collections.
func (s *State) Needers(id string) map[string][]*wire.Need {
	needs := map[string][]*wire.Need{}
	for _, needer := range s.catalog.needers[id] {
		c := s.crawls[needer]
		collection := c.record.Collection
		if label := s.collections.labels[needer]; label != nil {
			collection = label.Collection
		}
		for _, need := range c.head.Position.Needs {
			if need.Crawl == id && !s.IsUnlisted(needer) && !IsNarrowed(need, s.Lent(id)[needer]) {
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
	Repaid    []string           // the crawls whose loans have ended
}

// SettleGuest lists a crawl where it is needed. The settlement, and the crawl, must have been read after its record was. It does nothing if that has been written since.
func (t *Tx) SettleGuest(c Crawl, read *wire.Guest, s Settlement) {
	embeds, repaid := s.Embeds, s.Repaid
	if t.guest(c.ID) != read {
		return
	}
	home := c.Record.GetCollection()
	if t.isGone(c.ID) && t.catalog.kept[c.ID].GetMember() == nil {
		home = ""
	}
	if c.Record == nil || t.IsDeleted(c.ID) {
		embeds, repaid = nil, slices.Collect(maps.Keys(read.Loans))
	}
	t.editGuest(c.ID, read.Tenant, func(g *wire.Guest) {
		g.Members, g.Doubted, g.Moved = map[string]*wire.Member{}, false, false
		for _, borrower := range repaid {
			delete(g.Loans, borrower)
		}
		for collection, runs := range embeds {
			if originals := c.Spec.IsImport() || s.Originals[collection]; collection != home && (len(runs) > 0 || originals) {
				if g.Members[collection] = t.asGuest(c, runs, originals); s.Widened[collection] && !g.Narrows {
					g.Narrows = true
					noteUnmatched(g, "")
				}
			}
		}
		for collection, was := range read.Members {
			if len(was.Embeds) == 0 && !was.Originals { // Format 8 listed all while it did not know.
				t.noteLeft(g, collection)
			}
			if g.Members[collection] == nil {
				t.setMember(collection, c.ID, was, nil)
			}
		}
		for collection, now := range g.Members {
			if was := read.Members[collection]; !proto.Equal(was, now) || read.Doubted && t.catalog.kept[c.ID].GetThinned() {
				t.setMember(collection, c.ID, was, now)
			}
		}
		g.LeftCollections = slices.DeleteFunc(g.LeftCollections, func(collection string) bool { return collection == home })
		if g.Left != 0 && !t.mayGainNeeders(g, t.env.Now) {
			g.Left, g.LeftCollections, g.Doubted = 0, nil, true // The last reader may have ended after the needs were read.
		}
	})
	if len(repaid) > 0 {
		t.editKept(c.ID, func(kept *wire.KeptCrawl) { kept.Needed = kept.Settled })
	}
	for _, id := range t.reliedOn(c) {
		if read.Moved {
			t.editGuest(id, read.Tenant, func(g *wire.Guest) { g.Doubted = true })
		}
	}
}

// HasOverlisted reports whether there are deleted crawls that format 8 has left in their collections, with more embeds than may be needed.
func (s *State) HasOverlisted() bool { return len(s.catalog.overlisted) > 0 }

// DoubtOverlisted makes guests of some of those.
func (t *Tx) DoubtOverlisted() {
	for id := range t.catalog.overlisted {
		if len(t.txn.Then) >= HeadsPerTxn {
			return
		}
		t.editKept(id, func(kept *wire.KeptCrawl) {
			t.editGuest(id, kept.Tenant, func(g *wire.Guest) { g.Members[kept.Collection], g.Doubted = kept.Member, true })
			kept.Member = nil
		})
	}
}
