package rules

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// Collections has the tenants' collections, and what says which captures each one holds.
// A collection's index consists of tables in the store. A membership says what the index has of one crawl.
// A label is a change to an ended crawl that the catalog lacks so far. An external source is a crawl whose records
// the crawls of another collection refer to. Each collection is in byPath, byID and paths, or in none of them.
type Collections struct {
	byPath, byID map[string]*wire.CollectionRecord
	paths        sortedSets[string]              // by tenant, and all under ""
	unended      sortedSets[string]              // its crawls, by id
	indexes      map[string]*indexState          // by id. One outlasts its collection until the leader drops it
	labels       map[string]*wire.Label          // by crawl
	labelled     sortedSets[string]              // those crawls, by tenant
	externals    map[string]*wire.ExternalSource // by crawl
	sources      sortedSets[string]              // by the crawl that refers to them
	erasures     *wire.ErasureCheck
	lastDeleted  int64 // the revision at which a collection last was

	// What it needs.
	config     Config
	backup     *Backup
	footprints *footprints
	keys       *keyIndex
	requests   *Requests
	accounts   *Accounts
	catalog    *Catalog
	crawls     *Crawls
	schedules  *Schedules
	storage    *Storage
	checks     interface{ Damage(id string) []*wire.Ref }
}

func (s *Collections) init(all *State) {
	*s = Collections{
		byPath:    map[string]*wire.CollectionRecord{},
		byID:      map[string]*wire.CollectionRecord{},
		paths:     sortedSets[string]{},
		unended:   sortedSets[string]{},
		indexes:   map[string]*indexState{},
		labels:    map[string]*wire.Label{},
		labelled:  sortedSets[string]{},
		externals: map[string]*wire.ExternalSource{},
		sources:   sortedSets[string]{},

		config: all.config, backup: all.Backup, footprints: all.footprints, keys: all.keys, requests: all.Requests,
		accounts: all.Accounts, catalog: all.Catalog, checks: all.Checks, crawls: all.Crawls, schedules: all.Schedules, storage: all.Storage,
	}
}

// The keys that Collections owns, or what they begin with, and their values.
const (
	keyCollection     = "collection/" // + tenant/name: wire.CollectionRecord
	keyTable          = "table/"      // + collection's id/name: wire.CollectionTable
	keyMember         = "member/"     // + collection's id/crawl: wire.Membership
	keyLabel          = "label/"      // + crawl: wire.Label
	keyExternalSource = "guest/"      // + crawl: wire.ExternalSource
	keyErasures       = "erasures/"   // wire.ErasureCheck
)

var collectionKinds = []kind{
	{
		prefix: keyCollection, awaited: true, value: message[wire.CollectionRecord],
		apply: func(s *State, c *change) { s.Collections.setCollection(c.name, as[wire.CollectionRecord](c)) },
		alters: func(s *State, w write) Shown {
			tenant, name, _ := strings.Cut(w.name, "/")
			altered := shownOf(tenant, Subject{TopicCollections, name}, Subject{TopicPublished, ""})
			if w.Delete { // Its crawls are then shown without a collection.
				altered.add(Subject{TopicCrawls, ""})
			} else if old, err := s.Collections.Get(tenant, name); err == nil && old.Record.Access != written(w, new(wire.CollectionRecord)).Access {
				altered.add(Subject{TopicAccess, ""})
			}
			return altered
		},
	},
	{
		prefix: keyTable, value: message[wire.CollectionTable],
		apply: func(s *State, c *change) { s.Collections.applyToIndex(c) },
	},
	{
		prefix: keyMember, value: message[wire.Membership],
		apply: func(s *State, c *change) { s.Collections.applyToIndex(c) },
	},
	{
		prefix: keyLabel, awaited: true, value: message[wire.Label],
		apply: func(s *State, c *change) { s.Collections.setLabel(c.name, as[wire.Label](c)) },
		alters: func(s *State, w write) Shown {
			if w.Delete { // A label is deleted only with its crawl.
				return Shown{}
			}
			return shownOf(written(w, new(wire.Label)).Tenant, Subject{TopicCrawls, w.name}, Subject{TopicNames, ""}, Subject{TopicCollections, ""}, Subject{TopicPublic, ""})
		},
	},
	{
		prefix: keyExternalSource, value: message[wire.ExternalSource],
		apply: func(s *State, c *change) { s.Collections.setExternalSource(c.name, as[wire.ExternalSource](c)) },
	},
	{
		prefix: keyErasures, value: message[wire.ErasureCheck],
		apply: func(s *State, c *change) { s.Collections.erasures = as[wire.ErasureCheck](c) },
	},
}

// maxCollections is for each tenant.
const maxCollections = 1000

// ErrNoCollection is the ErrNotFound of collections.
var ErrNoCollection = fmt.Errorf("collection %w", ErrNotFound)

// Collection is a collection at one revision. Nothing that it points to may be changed.
type Collection struct {
	Record        *wire.CollectionRecord
	Crawls, Bytes int64 // of all its crawls
	First, Last   int64 // the start and the end of those whose captures it has, or zero
}

// CollectionPath is the name of a collection among those of all tenants.
func CollectionPath(tenant, name string) string { return tenant + "/" + name }

func (s *Collections) setCollection(path string, record *wire.CollectionRecord) {
	index := func(record *wire.CollectionRecord, edit func(*sortedSet, string), sign int) {
		s.paths.edit("", path, edit)
		s.paths.edit(record.Tenant, path, edit)
		s.footprints.charge(record.Tenant, sign*(bytesPerCrawl+proto.Size(record)))
		s.storage.addStored(record.Tenant, int64(sign)*backlogBytes(record))
	}
	old := s.byPath[path]
	if old != nil {
		index(old, (*sortedSet).remove, -1)
		delete(s.byID, old.Id)
		s.editIndex(old.Id, func(*indexState) {})
	}
	if setOrDelete(s.byPath, path, record); record != nil {
		index(record, (*sortedSet).add, +1)
		s.byID[record.Id] = record
		s.editIndex(record.Id, func(*indexState) {})
	}
	if old.GetId() != record.GetId() {
		if old != nil {
			s.lastDeleted = s.keys.revision
		}
		for _, id := range slices.Concat(s.catalog.prunedIn[old.GetId()], s.catalog.prunedIn[record.GetId()]) {
			s.catalog.indexUnapplied(id)
		}
	}
}

// Get describes one of a tenant's collections. Like List, it finds none of a deleted tenant.
func (s *Collections) Get(tenant, name string) (Collection, error) {
	record := s.byPath[CollectionPath(tenant, name)]
	if record == nil || s.accounts.deleted[tenant] {
		return Collection{}, ErrNoCollection
	}
	return s.describeCollection(record), nil
}

// Growing returns the crawls of the collection with an id that have records, and have yet to end.
func (s *Collections) Growing(collection string) []string {
	return slices.DeleteFunc(slices.Clone(s.unended[collection]), func(id string) bool {
		return s.crawls.byID[id].head.GetPosition().GetArchiveBytes() == 0
	})
}

func (s *Collections) describeCollection(record *wire.CollectionRecord) Collection {
	if held := record.Before; held != nil { // Its index is being made again.
		return Collection{record, held.Crawls, held.Bytes, held.First, held.Last}
	}
	var have, stale wire.MemberTotals
	index := s.indexes[record.Id]
	for _, table := range index.tables {
		have.Add(table.Totals)
	}
	unended := slices.Clone(s.unended[record.Id])
	for id, m := range index.memberships {
		if stale.Add(m.Indexed.Totals()); s.endIsShown(id) {
			have.Add(m.Now.Totals())
		} else if m.Now != nil {
			unended = append(unended, id)
		}
	}
	for _, id := range unended {
		if have.Crawls++; s.crawls.backedUpHead(s.crawls.byID[id]) != nil {
			have.Bytes += s.crawls.backedUpHead(s.crawls.byID[id]).GetPosition().GetArchiveBytes()
		}
	}
	return Collection{record, max(0, have.Crawls-stale.Crawls), max(0, have.Bytes-stale.Bytes), have.First, have.Last}
}

// IsIn reports whether a crawl that has not ended is in the collection with an id.
func (s *Collections) IsIn(id, collection string) bool {
	return s.crawls.byID[id] != nil && s.crawls.byID[id].record.GetCollection() == collection
}

// List returns those of a tenant, or of all, whose CollectionPath follows one.
func (s *Collections) List(tenant, after string, limit int) (page []Collection) {
	paths := s.paths[tenant]
	first, _ := slices.BinarySearch(paths, after+"\x00")
	for _, path := range paths[first:] {
		if len(page) >= limit {
			break
		} else if record := s.byPath[path]; !s.accounts.deleted[record.Tenant] {
			page = append(page, s.describeCollection(record))
		}
	}
	return page
}

// collection returns a collection on which the decision now depends, or nil.
func (s *Collections) collection(t *Tx, tenant, name string) *wire.CollectionRecord {
	t.depend(keyCollection + CollectionPath(tenant, name))
	return s.byPath[CollectionPath(tenant, name)]
}

func (s *Collections) putCollection(t *Tx, record *wire.CollectionRecord) {
	t.put(keyCollection+CollectionPath(record.Tenant, record.Name), record)
}

// collectionID returns what a crawl's record says of the collection that its spec names.
func (s *Collections) collectionID(t *Tx, tenant, name string) (string, error) {
	if name == "" {
		return "", nil
	}
	if record := s.collection(t, tenant, name); record != nil {
		return record.Id, nil
	}
	return "", &BoundError{"collection", "the crawl's tenant has no such collection"}
}

// Create does nothing if the same request has made it already. That is a digest, as in a Submission.
func (s *Collections) Create(t *Tx, record *wire.CollectionRecord, request string) error {
	earlier, existing := s.requests.earlierRequest(t, request), s.collection(t, record.Tenant, record.Name)
	switch {
	case existing != nil && (existing.Id == record.Id || existing.Id == earlier):
		return nil
	case existing != nil:
		return fmt.Errorf("%w: there is a collection of that name already", ErrConflict)
	case earlier != "":
		return fmt.Errorf("%w: the collection that this Idempotency-Key made has been deleted", ErrConflict)
	case len(s.paths[record.Tenant]) >= maxCollections: // Writes in flight may pass it by a little.
		return fmt.Errorf("%w: a tenant may have %d collections; delete some", ErrRefused, maxCollections)
	}
	s.putCollection(t, record)
	s.requests.noteRequest(t, request, record.Tenant, record.Id)
	return s.footprints.check(record.Tenant)
}

// Edit has edit change a copy of a collection's record, unless the same request has been made before.
func (s *Collections) Edit(t *Tx, tenant, name, request string, edit func(*wire.CollectionRecord) error) error {
	old := s.collection(t, tenant, name)
	if old == nil {
		return ErrNoCollection
	} else if s.requests.earlierRequest(t, request) != "" {
		return nil
	}
	record := proto.CloneOf(old)
	if err := edit(record); err != nil {
		return err
	}
	s.putCollection(t, record)
	// A tenant that is full can still make a collection private.
	if full := s.footprints.check(tenant); full == nil {
		s.requests.noteRequest(t, request, tenant, CrawlIDPrefix(t.env.Now))
	} else if writtenBytes(record) > writtenBytes(old) {
		return full
	}
	return nil
}

// writtenBytes is the size of the texts that users have given a collection.
func writtenBytes(c *wire.CollectionRecord) int {
	return len(c.Title) + len(c.Metadata) + proto.Size(&wire.CollectionRecord{Watch: c.Watch})
}

// Delete leaves its crawls in no collection, and its sites to Sites.DropLeftovers. It refuses while any other schedule names it, since no run could be made.
func (s *Collections) Delete(t *Tx, record *wire.CollectionRecord) error {
	if s.collection(t, record.Tenant, record.Name).GetId() != record.Id {
		return nil // an earlier try has landed
	}
	t.depend(keyDependents + record.Tenant) // for a schedule that is being made
	named := fmt.Appendf(nil, `"collection":%q`, record.Name)
	for _, id := range s.schedules.ids[record.Tenant] {
		if schedule := s.schedules.byID[id]; bytes.Contains(schedule.Record.Spec, named) {
			if spec, _ := s.schedules.schedule(t, id).Spec(); spec.Collection == record.Name {
				return fmt.Errorf("%w: the runs of the schedule %s go into the collection; delete or change that first", ErrConflict, id)
			}
		}
	}
	t.delete(keyCollection + CollectionPath(record.Tenant, record.Name))
	t.delete(sitesKey(record))
	return nil
}

// AccessTo returns who may read a collection, or "" if there is none. The decision now depends on that.
func (s *Collections) AccessTo(t *Tx, tenant, collection string) string {
	if collection == "" {
		return ""
	}
	return s.collection(t, tenant, collection).GetAccess()
}

// Destination returns the collection into which a tenant's crawl will go, or "" if it has ended. The decision now depends on that.
func (s *Collections) Destination(t *Tx, tenant, id string) string {
	if c, err := s.crawls.unended(t, id); err == nil && c.record.Tenant == tenant {
		return s.byID[c.record.Collection].GetName()
	}
	return ""
}

// LastDeletion changes whenever a collection may have been deleted.
func (s *Collections) LastDeletion() int64 { return max(s.keys.loaded, s.lastDeleted) }

// indexCrawl adds a crawl to the sets of its collection, or removes it.
func (s *Collections) indexCrawl(c *crawlState, edit func(*sortedSet, string)) {
	if c.record.Collection != "" && !c.state().Ended() {
		s.unended.edit(c.record.Collection, c.id, edit)
	}
}
