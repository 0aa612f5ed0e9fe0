package rules

// This file has the records of seed lists, whose seeds lie in the store.
//
// A record is written before any object of its list, so objects without one are garbage. It is
// then completed, and crawls may name it until it is closed: by its user, or when it expires.
// It is deleted once it is closed and no crawl has any of it left to read. Closing comes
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

// What one tenant may have of lists, closed ones included.
const (
	maxSeedLists     = 1000
	maxSeedListBytes = 2 << 30
)

// ErrNoSeedList is the ErrNotFound of seed lists.
var ErrNoSeedList = fmt.Errorf("seed list %w", ErrNotFound)

func (s *State) setSeedList(id string, record *wire.SeedListRecord) {
	if old := s.seedLists[id]; old != nil {
		s.addStored(old.Tenant, -old.Bytes)
	}
	if record != nil {
		s.addStored(record.Tenant, record.Bytes)
	}
	setOrDelete(s.seedLists, id, record)
}

// SeedLists returns a tenant's lists that crawls can name, by id.
func (s *State) SeedLists(tenant string) map[string]*wire.SeedListRecord {
	lists := map[string]*wire.SeedListRecord{}
	for id, list := range s.seedLists {
		if usable(list, tenant) {
			lists[id] = list
		}
	}
	return lists
}

func usable(list *wire.SeedListRecord, tenant string) bool {
	return list.GetExpires() != 0 && list.Seeds > 0 && list.Tenant == tenant
}

// HasSeedList reports whether the objects of a list must be kept.
func (s *State) HasSeedList(id string) bool { return s.seedLists[id] != nil }

// seedList returns a list on which the decision now depends, or nil.
func (t *Tx) seedList(id string) *wire.SeedListRecord {
	t.depend(keySeedList + id)
	return t.seedLists[id]
}

// BeginSeedList makes the record of a list that is about to be stored, or fails with ErrRefused.
func (t *Tx) BeginSeedList(id, tenant string, expires time.Time) error {
	if t.seedList(id) != nil {
		return nil // an earlier try has landed
	}
	t.put(keySeedList+id, &wire.SeedListRecord{Tenant: tenant, Expires: expires.UnixNano()})
	return t.CheckSeedList(id, tenant, 0)
}

// CheckSeedList fails with ErrRefused unless a tenant has room for a list of so many bytes, beside its others.
func (t *Tx) CheckSeedList(id, tenant string, size int64) error {
	var lists, bytes int64
	for other, list := range t.seedLists {
		if list.Tenant == tenant && other != id {
			lists, bytes = lists+1, bytes+list.Bytes
		}
	}
	if t.tenant(tenant) != nil && (t.seedLists[id] == nil && lists >= maxSeedLists || bytes+size >= maxSeedListBytes) {
		return fmt.Errorf("%w: the tenant has %d seed lists of %d bytes, and may have %d of %d; delete some, or wait until its crawls have read them",
			ErrRefused, lists, bytes, maxSeedLists, maxSeedListBytes)
	}
	return t.checkRoom(tenant, size)
}

// CompleteSeedList replaces a list's record once all its objects are stored.
func (t *Tx) CompleteSeedList(id string, record *wire.SeedListRecord) error {
	if t.seedList(id).GetExpires() == 0 {
		return fmt.Errorf("%w: the seed list was given up while it was being stored; send it again", ErrRefused)
	}
	if t.seedLists[id].Bytes > 0 {
		return nil // an earlier try has landed
	}
	t.depend(keyListsChanged + record.Tenant) // or lists that are completed together would each find room
	t.touch(keyListsChanged + record.Tenant)
	t.put(keySeedList+id, record)
	return t.CheckSeedList(id, record.Tenant, record.Bytes)
}

// FirstSeedList closes a list if the same request has made another. It returns the first, which may be closed or gone.
func (t *Tx) FirstSeedList(tenant, id, request string) (string, *wire.SeedListRecord) {
	if first := t.earlierRequest(request); first != id && first != "" {
		t.CloseSeedList(id)
		return first, t.seedList(first)
	}
	t.noteRequest(request, tenant, id)
	return id, t.seedLists[id]
}

// CloseSeedList keeps further crawls from naming a list.
func (t *Tx) CloseSeedList(id string) {
	if list := t.seedList(id); list.GetExpires() != 0 {
		closed := proto.CloneOf(list)
		closed.Expires = 0
		t.put(keySeedList+id, closed)
	}
}

// ExpiredSeedLists returns those that are due to be closed.
func (s *State) ExpiredSeedLists(now time.Time) (ids []string) {
	for id, list := range s.seedLists {
		if list.Expires != 0 && list.Expires < now.UnixNano() {
			ids = append(ids, id)
		}
	}
	return ids
}

// LeftoverSeedLists returns the records of closed lists that no crawl has yet to read, and no schedule names.
func (s *State) LeftoverSeedLists() (keys []Leftover) {
	closed := map[string]bool{}
	for id, list := range s.seedLists {
		if list.Expires == 0 {
			closed[id] = true
		}
	}
	if len(closed) == 0 {
		return nil
	}
	for _, c := range s.crawls {
		if !s.hasEndedForGood(c) {
			for _, ref := range c.unreadLists() {
				delete(closed, ref.Id)
			}
		}
	}
	for _, schedule := range s.schedules.byID {
		delete(closed, schedule.Record.SeedList)
	}
	for id := range closed {
		keys = append(keys, s.leftover(keySeedList+id))
	}
	return keys
}

func (c *crawlState) unreadLists() []*wire.SeedListRef {
	read := c.head.GetPosition().GetSeedsRead()
	return slices.DeleteFunc(slices.Clone(c.record.GetLists()), func(ref *wire.SeedListRef) bool { return ref.First+ref.Seeds <= read })
}

func seedCount(record *wire.CrawlRecord, inline []string) int64 {
	if len(record.Lists) == 0 {
		return int64(len(inline))
	}
	last := record.Lists[len(record.Lists)-1]
	return last.First + last.Seeds
}

// attach adds a list to a crawl's record, and gives its seeds the numbers from first on.
func (t *Tx) attach(record *wire.CrawlRecord, id string, first int64) (*wire.SeedListRecord, error) {
	list := t.seedList(id)
	kept := list != nil && t.schedules.byID[record.Schedule].Record.GetSeedList() == id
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

// AddSeeds adds a list to a crawl that has not ended. That raises the crawl's version, so a
// holder that has just found nothing left to do cannot finish it.
func (t *Tx) AddSeeds(id, key, list string, signedIn []string) error {
	c, err := t.unended(id)
	if c == nil {
		return err
	} else if c.spec.IsImport() {
		return ErrImport
	}
	record, refusal := t.recordForChange(c, key, true)
	if record == nil && refusal == nil {
		return nil // An earlier try has landed, and the crawl may have ended since.
	}
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	record.Lists = c.unreadLists()
	if _, err := t.attach(record, list, seedCount(c.record, c.seeds)); err != nil {
		return err
	}
	if len(signedIn) > 0 {
		var spec crawl.Spec
		if err := json.Unmarshal(record.Spec, &spec); err != nil {
			return err
		}
		spec.SessionAlsoAt = slices.Compact(slices.Sorted(slices.Values(append(spec.SessionAlsoAt, signedIn...))))
		if len(spec.SessionAlsoAt) > crawl.MaxInlineSeeds {
			return &BoundError{"seeds", fmt.Sprintf("a session may go to %d added hosts", crawl.MaxInlineSeeds)}
		}
		record.Spec = encodeSpec(spec)
	}
	t.putCrawl(id, record, c.head)
	return t.checkFootprint(record.Tenant)
}
