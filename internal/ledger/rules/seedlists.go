package rules

// This file has the records of seed lists, whose seeds lie in the store.
//
// A record is written before any object of its list, so objects without one are garbage. It is
// then completed, and crawls may name it until it is closed: by its user, or when it expires.
// It is deleted once it is closed and no unended crawl needs it. Closing comes
// first so that naming a list need not write its record, and yet cannot race with its deletion.
// A schedule that has named a list keeps it, and its runs may name it although it is closed.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// SeedLists has the records of the lists of seeds that lie in the store.
// A list keeps its record while a crawl or a schedule needs it, so objects without a record are garbage.
type SeedLists struct {
	byID map[string]*wire.SeedListRecord

	// What it needs.
	footprints *footprints
	keys       *keyIndex
	requests   *Requests
	crawls     *Crawls
	schedules  *Schedules
	accounts   interface {
		tenant(t *Tx, name string) *wire.TenantRecord
	}
	storage interface {
		addStored(tenant string, bytes int64)
		checkRoom(t *Tx, tenant string, more int64) error
	}
}

func (s *SeedLists) init(all *State) {
	*s = SeedLists{
		byID: map[string]*wire.SeedListRecord{},

		footprints: all.footprints, keys: all.keys, requests: all.Requests, accounts: all.Accounts, crawls: all.Crawls,
		schedules: all.Schedules, storage: all.Storage,
	}
}

// The keys that SeedLists owns, or what they begin with, and their values.
const (
	keySeedList     = "list/"  // + list: wire.SeedListRecord
	keyListsChanged = "lists/" // + tenant: by each seed list that is completed
)

var seedListKinds = []kind{
	{
		prefix: keySeedList, value: message[wire.SeedListRecord],
		apply: func(s *State, c *change) { s.SeedLists.setSeedList(c.name, as[wire.SeedListRecord](c)) },
		alters: func(s *State, w write) Shown {
			if w.Delete {
				return shownOf(s.SeedLists.byID[w.name].GetTenant())
			}
			return shownOf(written(w, new(wire.SeedListRecord)).Tenant)
		},
	},
	{prefix: keyListsChanged, local: true},
}

// What one tenant may have of lists, closed ones included.
const (
	maxSeedLists     = 1000
	maxSeedListBytes = 2 << 30
)

// ErrNoSeedList is the ErrNotFound of seed lists.
var ErrNoSeedList = fmt.Errorf("seed list %w", ErrNotFound)

func (s *SeedLists) setSeedList(id string, record *wire.SeedListRecord) {
	if old := s.byID[id]; old != nil {
		s.storage.addStored(old.Tenant, -old.Bytes)
	}
	if record != nil {
		s.storage.addStored(record.Tenant, record.Bytes)
	}
	setOrDelete(s.byID, id, record)
}

// List returns a tenant's lists that crawls can name, by id.
func (s *SeedLists) List(tenant string) map[string]*wire.SeedListRecord {
	lists := map[string]*wire.SeedListRecord{}
	for id, list := range s.byID {
		if usable(list, tenant) {
			lists[id] = list
		}
	}
	return lists
}

func usable(list *wire.SeedListRecord, tenant string) bool {
	return list.GetExpires() != 0 && list.Seeds > 0 && list.Tenant == tenant
}

// Has reports whether the objects of a list must be kept.
func (s *SeedLists) Has(id string) bool { return s.byID[id] != nil }

// Kept returns those of a crawl's lists that can still be read.
func (s *SeedLists) Kept(lists []*wire.SeedListRef) []*wire.SeedListRef {
	return slices.DeleteFunc(slices.Clone(lists), func(list *wire.SeedListRef) bool { return !s.Has(list.Id) })
}

func (s *SeedLists) listed(id string) *wire.SeedListRecord { return s.byID[id] }

// seedList returns a list on which the decision now depends, or nil.
func (s *SeedLists) seedList(t *Tx, id string) *wire.SeedListRecord {
	t.depend(keySeedList + id)
	return s.byID[id]
}

// Begin makes the record of a list that is about to be stored, or fails with ErrRefused.
func (s *SeedLists) Begin(t *Tx, id, tenant string, expires time.Time) error {
	if s.seedList(t, id) != nil {
		return nil // an earlier try has landed
	}
	t.put(keySeedList+id, &wire.SeedListRecord{Tenant: tenant, Expires: expires.UnixNano()})
	return s.Check(t, id, tenant, 0)
}

// Check fails with ErrRefused unless a tenant has room for a list of so many bytes, beside its others.
func (s *SeedLists) Check(t *Tx, id, tenant string, size int64) error {
	var lists, bytes int64
	for other, list := range s.byID {
		if list.Tenant == tenant && other != id {
			lists, bytes = lists+1, bytes+list.Bytes
		}
	}
	if s.accounts.tenant(t, tenant) != nil && (s.byID[id] == nil && lists >= maxSeedLists || bytes+size >= maxSeedListBytes) {
		return fmt.Errorf("%w: the tenant has %d seed lists of %d bytes, and may have %d of %d; delete some, or wait until its crawls have ended",
			ErrRefused, lists, bytes, maxSeedLists, maxSeedListBytes)
	}
	return s.storage.checkRoom(t, tenant, size)
}

// Complete replaces a list's record once all its objects are stored.
func (s *SeedLists) Complete(t *Tx, id string, record *wire.SeedListRecord) error {
	if s.seedList(t, id).GetExpires() == 0 {
		return fmt.Errorf("%w: the seed list was given up while it was being stored; send it again", ErrRefused)
	}
	if s.byID[id].Bytes > 0 {
		return nil // an earlier try has landed
	}
	t.depend(keyListsChanged + record.Tenant) // or lists that are completed together would each find room
	t.touch(keyListsChanged + record.Tenant)
	t.put(keySeedList+id, record)
	return s.Check(t, id, record.Tenant, record.Bytes)
}

// First closes a list if the same request has made another. It returns the first, which may be closed or gone.
func (s *SeedLists) First(t *Tx, tenant, id, request string) (string, *wire.SeedListRecord) {
	if first := s.requests.earlierRequest(t, request); first != id && first != "" {
		s.Close(t, id)
		return first, s.seedList(t, first)
	}
	s.requests.noteRequest(t, request, tenant, id)
	return id, s.byID[id]
}

// Close keeps further crawls from naming a list.
func (s *SeedLists) Close(t *Tx, id string) {
	if list := s.seedList(t, id); list.GetExpires() != 0 {
		closed := proto.CloneOf(list)
		closed.Expires = 0
		t.put(keySeedList+id, closed)
	}
}

// Expired returns those that are due to be closed.
func (s *SeedLists) Expired(now time.Time) (ids []string) {
	for id, list := range s.byID {
		if list.Expires != 0 && list.Expires < now.UnixNano() {
			ids = append(ids, id)
		}
	}
	return ids
}

// Leftovers returns the records of closed lists that no unended crawl needs, and no schedule names.
func (s *SeedLists) Leftovers() (keys []Leftover) {
	closed := map[string]bool{}
	for id, list := range s.byID {
		if list.Expires == 0 {
			closed[id] = true
		}
	}
	if len(closed) == 0 {
		return nil
	}
	for _, c := range s.crawls.byID {
		if !s.crawls.hasEndedForGood(c) {
			for _, ref := range c.neededLists() {
				delete(closed, ref.Id)
			}
		}
	}
	for _, schedule := range s.schedules.byID {
		delete(closed, schedule.Record.SeedList)
	}
	for id := range closed {
		keys = append(keys, s.keys.leftover(keySeedList+id))
	}
	return keys
}

// neededLists are those that the crawl has yet to read, and the one with which it began, for whoever wants to copy the crawl.
func (c *crawlState) neededLists() []*wire.SeedListRef {
	read := c.head.GetPosition().GetSeedsRead()
	return slices.DeleteFunc(slices.Clone(c.record.GetLists()), func(ref *wire.SeedListRef) bool { return ref.First > 0 && ref.First+ref.Seeds <= read })
}

func seedCount(record *wire.CrawlRecord, inline []string) int64 {
	if len(record.Lists) == 0 {
		return int64(len(inline))
	}
	last := record.Lists[len(record.Lists)-1]
	return last.First + last.Seeds
}

// attach adds a list to a crawl's record, and gives its seeds the numbers from first on.
func (s *SeedLists) attach(t *Tx, record *wire.CrawlRecord, id string, first int64) (*wire.SeedListRecord, error) {
	list := s.seedList(t, id)
	kept := list != nil && s.schedules.byID[record.Schedule].Record.GetSeedList() == id
	switch {
	case !usable(list, record.Tenant) && !kept:
		return nil, &BoundError{"seed_list", "the crawl's tenant has no such list; it may have expired"}
	case first+list.Seeds > math.MaxInt32:
		return nil, &BoundError{"seeds", fmt.Sprintf("a crawl may have at most %d", math.MaxInt32)}
	case len(record.Lists) >= maxSeedLists:
		return nil, fmt.Errorf("%w: the crawl has %d lists of seeds that it has not read yet", ErrRefused, len(record.Lists))
	}
	record.Lists = append(record.Lists, &wire.SeedListRef{Id: id, First: first, Seeds: list.Seeds, Distinct: list.Distinct})
	return list, nil
}

// A SessionReach says where a crawl's session goes because seeds are added.
type SessionReach struct {
	Origins []string // of the added seeds
	InClear []string // the names of the values that scripts can read, once the session goes there too
}

// AddSeeds adds a list to a crawl that has not ended. That raises the crawl's version, so a
// holder that has just found nothing left to do cannot finish it.
func (s *SeedLists) AddSeeds(t *Tx, id, key, list string, reach SessionReach) error {
	c, err := s.crawls.unended(t, id)
	if c == nil {
		return err
	} else if c.spec.IsImport() {
		return ErrImport
	}
	record, refusal := s.crawls.recordForChange(t, c, key, true)
	if record == nil && refusal == nil {
		return nil // An earlier try has landed, and the crawl may have ended since.
	}
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	record.Lists = c.neededLists()
	if _, err := s.attach(t, record, list, seedCount(c.record, c.seeds)); err != nil {
		return err
	}
	if len(reach.Origins) > 0 {
		var spec crawl.Spec
		if err := json.Unmarshal(record.Spec, &spec); err != nil {
			return err
		}
		spec.SessionAlsoAt = slices.Compact(slices.Sorted(slices.Values(append(spec.SessionAlsoAt, reach.Origins...))))
		spec.InClear = crawl.MergeInClear(spec.InClear, reach.InClear) // Another call may have added seeds meanwhile.
		if len(spec.SessionAlsoAt) > crawl.MaxInlineSeeds {
			return &BoundError{"seeds", fmt.Sprintf("a session may go to %d added hosts", crawl.MaxInlineSeeds)}
		}
		record.Spec = encodeSpec(spec)
	}
	s.crawls.putCrawl(t, id, record, c.head)
	return s.footprints.check(record.Tenant)
}
