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

func (s *State) editIndex(collection string, edit func(*indexState)) {
	index := s.collections.indexes[collection]
	if index == nil {
		index = &indexState{tables: map[string]*wire.CollectionTable{}, memberships: map[string]*wire.Membership{}}
		s.collections.indexes[collection] = index
	}
	index.changed = s.revision
	if edit(index); len(index.tables)+len(index.memberships) == 0 && s.collections.byID[collection] == nil {
		delete(s.collections.indexes, collection)
	}
}

func (s *State) applyToIndex(c *change) {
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
func (s *State) endIsShown(id string) bool { return s.crawls[id] == nil || !s.hidesStop(s.crawls[id]) }

// memberOf returns what its collection has of an ended crawl, or nil.
func (s *State) memberOf(c Crawl) *wire.Member {
	if mark := s.markOf(c); mark != nil || s.IsDeleted(c.ID) {
		return mark.GetMember()
	}
	return ownMember(c)
}

// IsSignedIn reports whether a crawl's captures may show what only its user should see. An import learns that from its records.
func (c Crawl) IsSignedIn() bool {
	return c.Spec.IsSignedIn() || c.Head.GetPosition().GetImport().GetSignedIn()
}

func ownMember(c Crawl) *wire.Member {
	imported := c.Head.GetPosition().GetImport()
	return &wire.Member{
		Crawl: c.ID, Urls: c.Head.GetPosition().GetSaved(), Bytes: c.Head.GetPosition().GetArchiveBytes(),
		Started: cmp.Or(imported.GetFirst(), c.Record.Started), Ended: cmp.Or(imported.GetLast(), c.Record.Finished), Finished: c.Record.State == string(crawl.Finished),
		Secret: c.IsSignedIn(),
	}
}

// membership returns one on which the decision now depends, or nil.
func (t *Tx) membership(collection, id string) *wire.Membership {
	t.depend(keyMember + collection + "/" + id)
	return t.collections.indexes[collection].memberships[id]
}

// setMember says that a collection had one thing of a crawl, and now has another. Either may be nil. The
// crawl's captures are read again from its archive, even if the two are equal.
func (t *Tx) setMember(collection, id string, was, now *wire.Member) {
	if t.collections.byID[collection] == nil {
		return
	}
	m := &wire.Membership{Now: now, Indexed: was}
	if old := t.membership(collection, id); old != nil {
		m.Indexed, m.Serial = old.Indexed, old.Serial+1
	}
	t.put(keyMember+collection+"/"+id, m)
}

// noteEnd enters a crawl that ends in its collection, and takes one out whose finish is taken back.
func (t *Tx) noteEnd(old *crawlState, record *wire.CrawlRecord, head *wire.Head) {
	if crawl.State(record.State).Ended() && record.State != old.record.State {
		spec := old.spec
		spec.Seeds = old.seeds
		t.setMember(record.Collection, old.id, nil, t.memberOf(Crawl{ID: old.id, Record: record, Spec: spec, Head: head}))
	} else if old.state().Ended() && !crawl.State(record.State).Ended() {
		t.setMember(old.record.Collection, old.id, nil, nil)
	}
}

// An Index is that of one collection at one revision.
type Index struct {
	Collection  *wire.CollectionRecord
	Tables      []*wire.CollectionTable
	Memberships map[string]*wire.Membership // by crawl, apart from those that join with an end that is not shown yet
}

// Index returns that of the collection with an id.
func (s *State) Index(collection string) (Index, error) {
	record, index := s.collections.byID[collection], s.collections.indexes[collection]
	if record == nil {
		return Index{}, ErrNoCollection
	}
	shown := Index{record, slices.Collect(maps.Values(index.tables)), maps.Clone(index.memberships)}
	maps.DeleteFunc(shown.Memberships, func(id string, m *wire.Membership) bool { return m.Now != nil && !s.endIsShown(id) })
	slices.SortFunc(shown.Tables, func(a, b *wire.CollectionTable) int { return cmp.Compare(a.Name, b.Name) })
	return shown, nil
}

// stillHas reports whether a collection has not been deleted. The decision now depends on that.
func (t *Tx) stillHas(c *wire.CollectionRecord) bool {
	return t.collection(c.Tenant, c.Name).GetId() == c.Id
}

// Reindex drops a collection's tables, if a damaged one is among them. The leader then enters all its crawls again.
func (t *Tx) Reindex(c *wire.CollectionRecord, damaged string) {
	if t.depend(keyTable + c.Id + "/" + damaged); !t.stillHas(c) || t.collections.indexes[c.Id].tables[damaged] == nil {
		return
	}
	for name := range t.collections.indexes[c.Id].tables {
		if name == damaged || len(t.txn.Then) < KeysPerTxn { // The crawls of any others are struck as they are entered.
			t.delete(keyTable + c.Id + "/" + name)
		}
	}
	record := proto.CloneOf(t.collections.byID[c.Id])
	held := t.describeCollection(record)
	record.Before = &wire.MemberTotals{Crawls: held.Crawls, Bytes: held.Bytes, First: held.First, Last: held.Last}
	record.ReindexBelow = aboveAllIDs + damaged // A step of an earlier round must not pass for one of this.
	t.putCollection(record)
}
