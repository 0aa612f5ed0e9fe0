package rules

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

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

type collectionState struct {
	byPath, byID map[string]*wire.CollectionRecord
	paths        sortedSets[string]              // by tenant, and all under ""
	unended      sortedSets[string]              // its crawls, by id
	indexes      map[string]*indexState          // by id. One outlasts its collection until the leader drops it
	labels       map[string]*wire.Label          // by crawl
	labelled     sortedSets[string]              // those crawls, by tenant
	externals    map[string]*wire.ExternalSource // by crawl
	sources      sortedSets[string]              // by the crawl that refers to them
}

func newCollectionState() collectionState {
	return collectionState{
		map[string]*wire.CollectionRecord{}, map[string]*wire.CollectionRecord{}, sortedSets[string]{}, sortedSets[string]{},
		map[string]*indexState{}, map[string]*wire.Label{}, sortedSets[string]{}, map[string]*wire.ExternalSource{}, sortedSets[string]{},
	}
}

// CollectionPath is the name of a collection among those of all tenants.
func CollectionPath(tenant, name string) string { return tenant + "/" + name }

func (s *State) setCollection(path string, record *wire.CollectionRecord) {
	index := func(record *wire.CollectionRecord, edit func(*sortedSet, string), sign int) {
		s.collections.paths.edit("", path, edit)
		s.collections.paths.edit(record.Tenant, path, edit)
		s.footprints[record.Tenant] += sign * (bytesPerCrawl + proto.Size(record))
		s.addStored(record.Tenant, int64(sign)*backlogBytes(record))
	}
	old := s.collections.byPath[path]
	if old != nil {
		index(old, (*sortedSet).remove, -1)
		delete(s.collections.byID, old.Id)
		s.editIndex(old.Id, func(*indexState) {})
	}
	if setOrDelete(s.collections.byPath, path, record); record != nil {
		index(record, (*sortedSet).add, +1)
		s.collections.byID[record.Id] = record
		s.editIndex(record.Id, func(*indexState) {})
	}
	if old.GetId() != record.GetId() {
		if old != nil {
			s.catalog.collectionDeleted = s.revision
		}
		for _, id := range slices.Concat(s.catalog.prunedIn[old.GetId()], s.catalog.prunedIn[record.GetId()]) {
			s.indexUnapplied(id)
		}
	}
}

// Collection describes one of a tenant's collections.
func (s *State) Collection(tenant, name string) (Collection, error) {
	record := s.collections.byPath[CollectionPath(tenant, name)]
	if record == nil {
		return Collection{}, ErrNoCollection
	}
	return s.describeCollection(record), nil
}

func (s *State) describeCollection(record *wire.CollectionRecord) Collection {
	if held := record.Before; held != nil { // Its index is being made again.
		return Collection{record, held.Crawls, held.Bytes, held.First, held.Last}
	}
	var have, stale wire.MemberTotals
	index := s.collections.indexes[record.Id]
	for _, table := range index.tables {
		have.Add(table.Totals)
	}
	unended := slices.Clone(s.collections.unended[record.Id])
	for id, m := range index.memberships {
		if stale.Add(m.Indexed.Totals()); s.endIsShown(id) {
			have.Add(m.Now.Totals())
		} else if m.Now != nil {
			unended = append(unended, id)
		}
	}
	for _, id := range unended {
		if have.Crawls++; s.witnessedHead(s.crawls[id]) != nil {
			have.Bytes += s.witnessedHead(s.crawls[id]).GetPosition().GetArchiveBytes()
		}
	}
	return Collection{record, max(0, have.Crawls-stale.Crawls), max(0, have.Bytes-stale.Bytes), have.First, have.Last}
}

// IsIn reports whether a crawl that has not ended is in the collection with an id.
func (s *State) IsIn(id, collection string) bool {
	return s.crawls[id] != nil && s.crawls[id].record.GetCollection() == collection
}

// Collections returns those of a tenant, or of all, whose CollectionPath follows one.
func (s *State) Collections(tenant, after string, limit int) (page []Collection) {
	paths := s.collections.paths[tenant]
	first, _ := slices.BinarySearch(paths, after+"\x00")
	for _, path := range paths[first:min(len(paths), first+limit)] {
		page = append(page, s.describeCollection(s.collections.byPath[path]))
	}
	return page
}

// collection returns a collection on which the decision now depends, or nil.
func (t *Tx) collection(tenant, name string) *wire.CollectionRecord {
	t.depend(keyCollection + CollectionPath(tenant, name))
	return t.collections.byPath[CollectionPath(tenant, name)]
}

func (t *Tx) putCollection(record *wire.CollectionRecord) {
	t.put(keyCollection+CollectionPath(record.Tenant, record.Name), record)
}

// collectionID returns what a crawl's record says of the collection that its spec names.
func (t *Tx) collectionID(tenant, name string) (string, error) {
	if name == "" {
		return "", nil
	}
	if record := t.collection(tenant, name); record != nil {
		return record.Id, nil
	}
	return "", &BoundError{"collection", "the crawl's tenant has no such collection"}
}

// CreateCollection does nothing if the same request has made it already. That is a digest, as in a Submission.
func (t *Tx) CreateCollection(record *wire.CollectionRecord, request string) error {
	earlier, existing := t.earlierRequest(request), t.collection(record.Tenant, record.Name)
	switch {
	case existing != nil && (existing.Id == record.Id || existing.Id == earlier):
		return nil
	case existing != nil:
		return fmt.Errorf("%w: there is a collection of that name already", ErrConflict)
	case earlier != "":
		return fmt.Errorf("%w: the collection that this Idempotency-Key made has been deleted", ErrConflict)
	case len(t.collections.paths[record.Tenant]) >= maxCollections: // Writes in flight may pass it by a little.
		return fmt.Errorf("%w: a tenant may have %d collections; delete some", ErrRefused, maxCollections)
	}
	t.putCollection(record)
	t.noteRequest(request, record.Tenant, record.Id)
	return t.checkFootprint(record.Tenant)
}

// EditCollection has edit change a copy of a collection's record, unless the same request has been made before.
func (t *Tx) EditCollection(tenant, name, request string, edit func(*wire.CollectionRecord) error) error {
	old := t.collection(tenant, name)
	if old == nil {
		return ErrNoCollection
	} else if t.earlierRequest(request) != "" {
		return nil
	}
	record := proto.CloneOf(old)
	if err := edit(record); err != nil {
		return err
	}
	t.putCollection(record)
	// A tenant that is full can still make a collection private.
	if full := t.checkFootprint(tenant); full == nil {
		t.noteRequest(request, tenant, CrawlIDPrefix(t.env.Now))
	} else if len(record.Title)+len(record.Metadata) > len(old.Title)+len(old.Metadata) {
		return full
	}
	return nil
}

// DeleteCollection leaves its crawls in no collection. It refuses while a schedule names it, since no run could be made.
func (t *Tx) DeleteCollection(record *wire.CollectionRecord) error {
	if t.collection(record.Tenant, record.Name).GetId() != record.Id {
		return nil // an earlier try has landed
	}
	t.depend(keyDependents + record.Tenant) // for a schedule that is being made
	named := fmt.Appendf(nil, `"collection":%q`, record.Name)
	for _, id := range t.schedules.ids[record.Tenant] {
		if s := t.schedules.byID[id]; bytes.Contains(s.Record.Spec, named) {
			if spec, _ := t.schedule(id).Spec(); spec.Collection == record.Name {
				return fmt.Errorf("%w: the runs of the schedule %s go into the collection; delete or change that first", ErrConflict, id)
			}
		}
	}
	t.delete(keyCollection + CollectionPath(record.Tenant, record.Name))
	return nil
}
