package rules

// A crawl with only_new replays from the embeds of earlier ones. If a move parts them, the earlier crawl is a guest of the
// later one's collection, which then lists the embeds that are needed there, and nothing else of it.
//
// A crawl that leaves a collection where it may be needed stays as a guest with all its embeds, so that nothing is missing even
// for a moment. Beyond that, a move only raises doubts, and the leader works out from the needs where each crawl is a guest.

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

func (s *State) setGuest(id string, guest *wire.Guest) {
	if old := s.collections.guests[id]; old != nil {
		s.footprints[old.Tenant] -= bytesPerRequest + proto.Size(old)
	}
	if setOrDelete(s.collections.guests, id, guest); guest != nil {
		s.footprints[guest.Tenant] += bytesPerRequest + proto.Size(guest)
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
	old, g := t.guest(id), &wire.Guest{Tenant: tenant, Members: map[string]*wire.Member{}}
	proto.Merge(g, old)
	edit(g)
	maps.DeleteFunc(g.Members, func(collection string, _ *wire.Member) bool { return t.collections.byID[collection] == nil })
	if g.Doubted || len(g.Members) > 0 && !proto.Equal(g, old) { // A doubt is written even if there is one, since that may be about to be settled.
		t.put(keyGuest+id, g)
	} else if len(g.Members) == 0 && old != nil {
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
func (s *State) asGuest(c Crawl, embeds []int64) *wire.Member {
	m := ownMember(c)
	return &wire.Member{Crawl: c.ID, Urls: m.Urls, Finished: m.Finished, Secret: m.Secret || s.catalog.kept[c.ID].GetSecret(), Deleted: true, Embeds: embeds}
}

func leavesEmbeds(need *wire.Need) bool { return len(need.Embeds) > 0 }

// moveTo takes an ended crawl to another collection.
func (t *Tx) moveTo(c Crawl, to string, asked int64) {
	t.editGuest(c.ID, c.Record.Tenant, func(g *wire.Guest) {
		from := c.Record.Collection
		if t.collections.byID[from] != nil && t.mayBeNeeded(c, asked) {
			g.Members[from], g.Left = t.asGuest(c, nil), t.env.Now.UnixNano()
		}
		t.setMember(from, c.ID, t.memberOf(c), g.Members[from])
		t.setMember(to, c.ID, g.Members[to], t.memberOf(c))
		delete(g.Members, to)
		g.Moved = slices.ContainsFunc(c.Head.GetPosition().GetNeeds(), leavesEmbeds)
		g.Doubted = g.Doubted || g.Moved || len(g.Members) > 0
	})
}

// keepsAllEmbeds reports whether a collection that a guest has left has a reader whose needs are not known yet.
func (s *State) keepsAllEmbeds(g *wire.Guest, collection string, now time.Time) bool {
	return len(g.Members[collection].Embeds) == 0 && s.mayComeToBeNeeded(&wire.KeptCrawl{Tenant: g.Tenant, At: g.Left, Collection: collection}, now)
}

// Guests returns, by crawl, the records that should be settled now, and the others. It leaves out crawls whose ends are not shown.
func (s *State) Guests(now time.Time) (due, others map[string]*wire.Guest) {
	due, others = map[string]*wire.Guest{}, map[string]*wire.Guest{}
	for id, g := range s.collections.guests {
		if c := s.crawls[id]; c != nil && (!c.state().Ended() || c.head.GetHolder() != "" || s.hidesStop(c)) {
			continue
		}
		isDue := g.Doubted
		for collection, m := range g.Members {
			isDue = isDue || len(m.Embeds) == 0 && !s.keepsAllEmbeds(g, collection, now)
		}
		if isDue {
			due[id] = g
		} else {
			others[id] = g
		}
	}
	return due, others
}

// Needers returns what the crawls in the ledger need of one, by their collections.
func (s *State) Needers(id string) map[string][]*wire.Need {
	needs := map[string][]*wire.Need{}
	for _, needer := range s.catalog.needers[id] {
		c := s.crawls[needer]
		collection := s.Labelled(Crawl{Record: c.record}, s.collections.labels[needer]).Record.Collection
		for _, need := range c.head.Position.Needs {
			if need.Crawl == id {
				needs[collection] = append(needs[collection], need)
			}
		}
	}
	return needs
}

// SettleGuest takes the embeds that each collection needs of a crawl. Those, and the crawl, must have been read after its record was.
// It does nothing if that has been written since.
func (t *Tx) SettleGuest(c Crawl, read *wire.Guest, embeds map[string][]int64) {
	if t.guest(c.ID) != read {
		return
	}
	if c.Record == nil || t.isDeleted(c.ID) {
		embeds = nil
	}
	t.editGuest(c.ID, read.Tenant, func(g *wire.Guest) {
		g.Members, g.Doubted, g.Moved, g.Left = map[string]*wire.Member{}, false, false, 0
		for collection, runs := range embeds {
			if collection != c.Record.Collection && len(runs) > 0 {
				g.Members[collection] = t.asGuest(c, runs)
			}
		}
		for collection, was := range read.Members {
			if t.keepsAllEmbeds(read, collection, t.env.Now) {
				g.Members[collection], g.Left = was, read.Left
			} else if g.Members[collection] == nil {
				t.setMember(collection, c.ID, was, nil)
			}
		}
		for collection, now := range g.Members {
			if was := read.Members[collection]; !proto.Equal(was, now) || read.Doubted && t.IsKept(c.ID) { // which may have been thinned
				t.setMember(collection, c.ID, was, now)
			}
		}
	})
	for _, need := range c.Head.GetPosition().GetNeeds() {
		if read.Moved && leavesEmbeds(need) && need.Crawl != c.ID {
			t.editGuest(need.Crawl, read.Tenant, func(g *wire.Guest) { g.Doubted = true })
		}
	}
}
