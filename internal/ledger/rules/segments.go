package rules

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/wire"
)

// Segments names the tables in the store of which each collection's search index consists. They say nothing that the
// archives do not, and a search asks Collections which crawls count. So any segment may be dropped at any time.
//
// Segments count against a tenant's max_bytes and the store's capacity, but give way to crawls: no crawl is ever paused or refused for their bytes.
// Its invariant is that bytes is the sum over byCollection.
type Segments struct {
	byCollection map[string]map[string]*wire.Segment // by id, and then by name
	bytes        map[string]int64                    // by tenant
	unfit        map[string]*wire.Segment            // by tenant
	changed      map[string]int64                    // by id: the revision at which a segment last went

	// What it needs.
	keys        *keyIndex
	accounts    *Accounts
	collections *Collections
	storage     *Storage
}

func (s *Segments) init(all *State) {
	*s = Segments{
		byCollection: map[string]map[string]*wire.Segment{}, bytes: map[string]int64{}, unfit: map[string]*wire.Segment{}, changed: map[string]int64{},
		keys: all.keys, accounts: all.Accounts, collections: all.Collections, storage: all.Storage,
	}
}

// The keys that Segments owns, or what they begin with, and their values.
const (
	keySegment = "segment/" // + collection's id/name: wire.Segment
	keyUnfit   = "unfit/"   // + tenant: the wire.Segment for which its max_bytes had no room, until the next has
)

var segmentKinds = []kind{
	{
		prefix: keySegment, value: message[wire.Segment],
		apply: func(s *State, c *change) { s.Segments.set(c.name, as[wire.Segment](c)) },
	},
	{
		prefix: keyUnfit, value: message[wire.Segment],
		apply: func(s *State, c *change) { setOrDelete(s.Segments.unfit, c.name, as[wire.Segment](c)) },
	},
}

// The values of a collection's setting search, apart from the default.
const (
	SearchAlways = "always"
	SearchOff    = "off"
)

// indexingPercent of a tenant's max_bytes is where indexing stops.
const indexingPercent = 90

// indexingInStore is the part of the store's capacity at which indexing stops. Beyond nearlyFull, segments are dropped.
const indexingInStore = 0.85

func (s *Segments) set(key string, segment *wire.Segment) {
	collection, name, _ := strings.Cut(key, "/")
	if s.byCollection[collection] == nil {
		s.byCollection[collection] = map[string]*wire.Segment{}
	}
	if old := s.byCollection[collection][name]; old != nil {
		if s.changed[collection] = s.keys.revision; s.collections.byID[collection] == nil {
			delete(s.changed, collection)
		}
		if s.bytes[old.Tenant] -= old.Bytes; s.bytes[old.Tenant] == 0 {
			delete(s.bytes, old.Tenant)
		}
	}
	if segment != nil {
		s.bytes[segment.Tenant] += segment.Bytes
	}
	if setOrDelete(s.byCollection[collection], name, segment); len(s.byCollection[collection]) == 0 {
		delete(s.byCollection, collection)
	}
}

// Of returns the segments of the collection with an id, the largest first. A collection whose search is off has none.
func (s *Segments) Of(collection string) []*wire.Segment {
	if !s.isWanted(collection) {
		return nil
	}
	return slices.SortedFunc(maps.Values(s.byCollection[collection]), func(a, b *wire.Segment) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name))
	})
}

func (s *Segments) isWanted(collection string) bool {
	record := s.collections.byID[collection]
	return record != nil && record.Search != SearchOff
}

// All returns the segments of all collections, by name.
func (s *Segments) All() map[string]*wire.Segment {
	all := map[string]*wire.Segment{}
	for _, segments := range s.byCollection {
		maps.Copy(all, segments)
	}
	return all
}

// Changed is Collections.ChangedIndexes, and adds the collections that have lost a segment.
func (s *Segments) Changed(after int64) (changed []*wire.CollectionRecord, upTo int64) {
	changed, upTo = s.collections.ChangedIndexes(after)
	for id, revision := range s.changed {
		if c := s.collections.byID[id]; c != nil && revision > after {
			changed = append(changed, c)
		}
	}
	return changed, upTo
}

// Bytes returns what a tenant's segments take in the store.
func (s *Segments) Bytes(tenant string) int64 { return s.bytes[tenant] }

// Has reports whether the collection with an id has a segment.
func (s *Segments) Has(collection, name string) bool { return s.byCollection[collection][name] != nil }

// AllBytes returns what the segments of all tenants take in the store.
func (s *Segments) AllBytes() (all int64) {
	for _, bytes := range s.bytes {
		all += bytes
	}
	return all
}

// storeRoom returns how many bytes are left below some part of the store's capacity. A capacity of zero is not known.
func (s *Segments) storeRoom(capacity int64, part float64) int64 {
	if capacity == 0 {
		return math.MaxInt64 / 2
	}
	return int64(part*float64(capacity)) - s.storage.allStored - s.AllBytes()
}

// FillStore reports whether a store is so near its capacity that no further crawl is indexed.
func (s *Segments) FillStore(capacity int64) bool { return s.storeRoom(capacity, indexingInStore) <= 0 }

// room returns how many bytes a tenant has left below some percent of its max_bytes.
func (s *Segments) room(tenant string, percent int64) (bytes int64, isLimited bool) {
	limits := s.accounts.tenants[tenant].GetLimits()
	if limits == nil || limits.MaxBytes == nil {
		return 0, false
	}
	most := *limits.MaxBytes
	return most - most/100*(100-percent) - s.storage.stored[tenant] - s.bytes[tenant], true
}

// IsFull reports whether a tenant is so near its max_bytes that no further crawl is indexed.
func (s *Segments) IsFull(tenant string) bool {
	room, isLimited := s.room(tenant, indexingPercent)
	return isLimited && room <= 0 || s.unfit[tenant] != nil && !s.fits(s.unfit[tenant])
}

// Replace puts a new segment, which may be nil, in the place of some others. It does nothing if one of those has gone.
func (s *Segments) Replace(t *Tx, collection string, before []*wire.Segment, after *wire.Segment) {
	for _, old := range before {
		if t.depend(keySegment + collection + "/" + old.Name); !s.Has(collection, old.Name) {
			return
		}
	}
	for _, old := range before {
		t.delete(keySegment + collection + "/" + old.Name)
	}
	if after != nil && !s.Has(collection, after.Name) {
		t.replace(keySegment+collection+"/"+after.Name, after)
	}
}

// Add enters a further segment, if its tenant has room for that. Otherwise the tenant is full until it has.
func (s *Segments) Add(t *Tx, collection string, segment *wire.Segment) {
	if !s.Has(collection, segment.Name) && !s.fits(segment) {
		t.replace(keyUnfit+segment.Tenant, segment)
		return
	}
	if s.Replace(t, collection, nil, segment); s.unfit[segment.Tenant] != nil {
		t.delete(keyUnfit + segment.Tenant)
	}
}

func (s *Segments) fits(segment *wire.Segment) bool {
	room, isLimited := s.room(segment.Tenant, 100)
	return !isLimited || segment.Bytes <= room
}

// Unwanted returns some segments that are to be dropped, by collection: those of collections that are deleted
// or not searched, and those whose room crawls have taken. Of a collection's the smallest go first.
func (s *Segments) Unwanted(capacity int64) map[string][]*wire.Segment {
	unwanted, room, n := map[string][]*wire.Segment{}, map[string]int64{}, 0
	inStore := s.storeRoom(capacity, nearlyFull)
	for tenant := range s.bytes {
		room[tenant], _ = s.room(tenant, 100)
	}
	for collection, segments := range s.byCollection {
		if s.isWanted(collection) && room[s.collections.byID[collection].Tenant] >= 0 && inStore >= 0 {
			continue
		}
		for _, segment := range slices.SortedFunc(maps.Values(segments), func(a, b *wire.Segment) int { return cmp.Compare(a.Bytes, b.Bytes) }) {
			if n < HeadsPerTxn && (!s.isWanted(collection) || room[segment.Tenant] < 0 || inStore < 0) {
				unwanted[collection], n = append(unwanted[collection], segment), n+1
				room[segment.Tenant], inStore = room[segment.Tenant]+segment.Bytes, inStore+segment.Bytes
			}
		}
	}
	return unwanted
}
