package rules

// This file has the leader's changes to the indexes of collections. None of them changes what a lookup finds.

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// ChangedIndexes returns the collections whose indexes may have changed after a revision, and the revision for the next call.
func (s *Collections) ChangedIndexes(after int64) (changed []*wire.CollectionRecord, upTo int64) {
	for id, index := range s.indexes {
		if c := s.byID[id]; c != nil && index.changed > after {
			changed = append(changed, c)
		}
	}
	return changed, min(s.keys.revision, s.backup.revision()) // A finish is shown only once it is backed up.
}

// HasTable reports whether the collection with an id has a table, or a backlog that is stored under such a name.
func (s *Collections) HasTable(collection, name string) bool {
	return s.keys.stamps[keyTable+collection+"/"+name].version > 0 ||
		slices.ContainsFunc(listsOf(s.byID[collection]), func(list *wire.Ref) bool {
			return list.Object == BacklogObject(name) || list.Object == ClaimsObject(name)
		})
}

// An IndexChange replaces some of a collection's tables.
type IndexChange struct {
	Collection    *wire.CollectionRecord
	Before, After []*wire.CollectionTable
	// As they were read: those whose members the new tables have, and those of which no table has any row that counts.
	Merged, Struck map[string]*wire.Membership
}

// ChangeIndex does nothing if the tables are no longer those from before, as when an earlier try has landed.
func (s *Collections) ChangeIndex(t *Tx, c IndexChange) {
	if !s.stillHas(t, c.Collection) {
		return
	}
	prefix, expected, next := c.Collection.Id+"/", map[string]*wire.CollectionTable{}, map[string]*wire.CollectionTable{}
	for _, table := range c.After {
		expected[table.Name], next[table.Name] = nil, table
	}
	for _, table := range c.Before {
		expected[table.Name] = table
	}
	for name, table := range expected {
		if t.depend(keyTable + prefix + name); !proto.Equal(s.indexes[c.Collection.Id].tables[name], table) {
			return
		}
	}
	for id := range c.Merged {
		if m := s.membership(t, c.Collection.Id, id); m == nil || m.Indexed != nil { // Another merge has taken it.
			return
		}
	}
	for name := range expected {
		if next[name] == nil {
			t.delete(keyTable + prefix + name)
		} else {
			t.put(keyTable+prefix+name, next[name])
		}
	}
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(c.Merged)), maps.Keys(c.Struck)) {
		m, merged := s.membership(t, c.Collection.Id, id), c.Merged[id]
		if merged == nil && !proto.Equal(m.GetIndexed(), c.Struck[id].Indexed) {
			continue // A merge has taken it meanwhile.
		} else if merged != nil && proto.Equal(m, merged) || merged == nil && m.GetNow() == nil {
			t.delete(keyMember + prefix + id)
		} else {
			t.put(keyMember+prefix+id, &wire.Membership{Now: m.GetNow(), Indexed: merged.GetNow(), Serial: m.GetSerial() + 1})
		}
	}
}

// EndedIn returns the ended crawls of a collection that are in the ledger, or have labels there, and its external sources.
func (s *Collections) EndedIn(c *wire.CollectionRecord) (ids []string) {
	for _, id := range slices.Concat(s.crawls.lists[listKey{c.Tenant, crawl.Finished}], s.crawls.lists[listKey{c.Tenant, crawl.Cancelled}]) {
		if s.crawls.byID[id].record.Collection == c.Id {
			ids = append(ids, id)
		}
	}
	for id, label := range s.Labels(c.Tenant) {
		if label.Collection == c.Id {
			ids = append(ids, id)
		}
	}
	for id, external := range s.externals {
		if external.Members[c.Id] != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Reenter is a step of making an index again, which goes on below an id, or ends if that is empty. A crawl that
// has changed since it was read has a membership, provided that the leader has deleted none meanwhile.
func (s *Collections) Reenter(t *Tx, c *wire.CollectionRecord, ended []Crawl, below string) {
	if !s.stillHas(t, c) || s.byID[c.Id].ReindexBelow != c.ReindexBelow {
		return
	}
	for _, found := range ended {
		m := s.external(t, found.ID).GetMembers()[c.Id]
		if m == nil && found.Record == nil {
			m = s.unreadMember(t, c, found.ID)
		} else if m == nil && found.Record.Collection == c.Id {
			m = s.memberOf(found)
		}
		// A merge may have taken it since the tables were dropped.
		if s.membership(t, c.Id, found.ID) == nil && m != nil {
			s.setMember(t, c.Id, found.ID, m, m)
		}
	}
	record := proto.CloneOf(s.byID[c.Id])
	if record.ReindexBelow = below; below == "" {
		record.Before = nil
	}
	s.putCollection(t, record)
}

// unreadMember keeps the place of a crawl whose record is damaged, since that may be restored. The public is shown nothing of it.
func (s *Collections) unreadMember(t *Tx, c *wire.CollectionRecord, id string) *wire.Member {
	if label := s.labels[id]; label != nil && label.Collection != c.Id || s.catalog.IsKept(id) && s.catalog.kept[id].Collection != c.Id {
		return nil
	} else if s.catalog.IsKept(id) || s.catalog.IsDeleted(id) {
		return s.catalog.kept[id].GetMember()
	}
	return &wire.Member{Crawl: id, Secret: true, Unread: true}
}

// Reread puts a crawl in the place that was kept for it.
func (s *Collections) Reread(t *Tx, c *wire.CollectionRecord, found Crawl) {
	if s.stillHas(t, c) && s.membership(t, c.Id, found.ID).GetNow().GetUnread() {
		s.setMember(t, c.Id, found.ID, nil, s.memberOf(found))
	}
}

// LeftoverIndexes returns the keys of the indexes of deleted collections, and their tables.
func (s *Collections) LeftoverIndexes() (keys []Leftover, tables []*wire.CollectionTable) {
	for id, index := range s.indexes {
		if s.byID[id] != nil {
			continue
		}
		for name, table := range index.tables {
			keys, tables = append(keys, s.keys.leftover(keyTable+id+"/"+name)), append(tables, table)
		}
		for crawl := range index.memberships {
			keys = append(keys, s.keys.leftover(keyMember+id+"/"+crawl))
		}
	}
	return keys, tables
}
