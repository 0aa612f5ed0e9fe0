package rules

// A collection's index is some tables in the store, and a membership for each crawl that those lack or are wrong about.
// The transaction that ends, moves or deletes a crawl writes its membership, so the index is right at every revision,
// however far the leader is behind with merging. Only the leader deletes memberships.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrReindexing is the ErrUnavailable of a collection whose index was damaged.
var ErrReindexing = fmt.Errorf("%w: the collection's index is being made again from its crawls", kv.ErrUnavailable)

// aboveAllIDs sorts after the id of any crawl.
const aboveAllIDs = "~"

type indexState struct {
	tables      map[string]*wire.CollectionTable // by name
	memberships map[string]*wire.Membership      // by crawl
	changed     int64                            // a revision
}

func (s *Collections) editIndex(collection string, edit func(*indexState)) {
	index := s.indexes[collection]
	if index == nil {
		index = &indexState{tables: map[string]*wire.CollectionTable{}, memberships: map[string]*wire.Membership{}}
		s.indexes[collection] = index
	}
	index.changed = s.keys.revision
	if edit(index); len(index.tables)+len(index.memberships) == 0 && s.byID[collection] == nil {
		delete(s.indexes, collection)
	}
}

func (s *Collections) applyToIndex(c *change) {
	collection, name, _ := strings.Cut(c.name, "/")
	s.editIndex(collection, func(index *indexState) {
		if c.kind == keyTable {
			setOrDelete(index.tables, name, as[wire.CollectionTable](c))
		} else {
			setOrDelete(index.memberships, name, as[wire.Membership](c))
		}
	})
}

// endIsShown is false while users are shown a finished crawl as running.
func (s *Collections) endIsShown(id string) bool {
	return s.crawls.byID[id] == nil || !s.crawls.hidesStop(s.crawls.byID[id])
}

// memberOf returns what its collection has of an ended crawl, or nil.
func (s *Collections) memberOf(c Crawl) *wire.Member {
	if mark := s.catalog.markOf(c); mark != nil || s.catalog.IsDeleted(c.ID) {
		return mark.GetMember()
	}
	return ownMember(c)
}

// IsSignedIn reports whether a crawl's captures may show what only its user should see. An import learns that from its list's records.
func (c Crawl) IsSignedIn() bool {
	state := c.Head.GetPosition().GetImport()
	return c.Spec.IsSignedIn() || state.GetSignedIn() || state.GetAwaitsList()
}

func ownMember(c Crawl) *wire.Member {
	imported := c.Head.GetPosition().GetImport()
	m := &wire.Member{
		Crawl: c.ID, Urls: c.Head.GetPosition().GetSaved(), Bytes: c.Head.GetPosition().GetArchiveBytes(),
		Started: cmp.Or(imported.GetFirst(), c.Record.Started), Ended: cmp.Or(imported.GetLast(), c.Record.Finished), Finished: c.Record.State == string(crawl.Finished),
		Secret: c.IsSignedIn(),
	}
	if c.Spec.IsImport() {
		m.Imported = c.Record.Finished
	}
	return m
}

// membership returns one on which the decision now depends, or nil.
func (s *Collections) membership(t *Tx, collection, id string) *wire.Membership {
	t.depend(keyMember + collection + "/" + id)
	return s.indexes[collection].memberships[id]
}

// setMember says that a collection had one thing of a crawl, and now has another. Either may be nil. The
// crawl's captures are read again from its archive, even if the two are equal.
func (s *Collections) setMember(t *Tx, collection, id string, was, now *wire.Member) {
	if s.byID[collection] == nil {
		return
	}
	m := &wire.Membership{Now: now, Indexed: was}
	if old := s.membership(t, collection, id); old != nil {
		m.Indexed, m.Serial = old.Indexed, old.Serial+1
	}
	t.put(keyMember+collection+"/"+id, m)
}

// noteEnd enters a crawl that ends in its collection, and takes one out whose finish is taken back.
func (s *Collections) noteEnd(t *Tx, old *crawlState, record *wire.CrawlRecord, head *wire.Head) {
	if crawl.State(record.State).Ended() && record.State != old.record.State {
		spec := old.spec
		spec.Seeds = old.seeds
		s.setMember(t, record.Collection, old.id, nil, s.memberOf(Crawl{ID: old.id, Record: record, Spec: spec, Head: head}))
	} else if old.state().Ended() && !crawl.State(record.State).Ended() {
		s.setMember(t, old.record.Collection, old.id, nil, nil)
	}
}

// An Index is that of one collection at one revision.
type Index struct {
	Collection  *wire.CollectionRecord
	Tables      []*wire.CollectionTable
	Memberships map[string]*wire.Membership // by crawl, apart from those that join with an end that is not shown yet
}

// Index returns that of the collection with an id.
func (s *Collections) Index(collection string) (Index, error) {
	record, index := s.byID[collection], s.indexes[collection]
	if record == nil {
		return Index{}, ErrNoCollection
	}
	shown := Index{record, slices.Collect(maps.Values(index.tables)), maps.Clone(index.memberships)}
	maps.DeleteFunc(shown.Memberships, func(id string, m *wire.Membership) bool { return m.Now != nil && !s.endIsShown(id) })
	slices.SortFunc(shown.Tables, func(a, b *wire.CollectionTable) int { return cmp.Compare(a.Name, b.Name) })
	return shown, nil
}

// stillHas reports whether a collection has not been deleted. The decision now depends on that.
func (s *Collections) stillHas(t *Tx, c *wire.CollectionRecord) bool {
	return s.collection(t, c.Tenant, c.Name).GetId() == c.Id
}

// dependOn makes a decision stand only if the collection with an id is not changed or deleted meanwhile.
func (s *Collections) dependOn(t *Tx, id string) {
	if c := s.byID[id]; c != nil {
		t.depend(keyCollection + CollectionPath(c.Tenant, c.Name))
	}
}

// Reindex drops a collection's tables, if a damaged one is among them. The leader then enters all its crawls again.
func (s *Collections) Reindex(t *Tx, c *wire.CollectionRecord, damaged string) {
	if t.depend(keyTable + c.Id + "/" + damaged); !s.stillHas(t, c) || s.indexes[c.Id].tables[damaged] == nil {
		return
	}
	for name := range s.indexes[c.Id].tables {
		if name == damaged || len(t.txn.Then) < KeysPerTxn { // The crawls of any others are struck as they are entered.
			t.delete(keyTable + c.Id + "/" + name)
		}
	}
	record := proto.CloneOf(s.byID[c.Id])
	held := s.describeCollection(record)
	record.Before = &wire.MemberTotals{Crawls: held.Crawls, Bytes: held.Bytes, First: held.First, Last: held.Last}
	record.ReindexBelow = aboveAllIDs + damaged // A step of an earlier round must not pass for one of this.
	s.putCollection(t, record)
}
