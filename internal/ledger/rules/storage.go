package rules

// This file divides the store. A tenant is charged for what all its crawls and seed lists
// keep there, until it deletes them.

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Storage knows the crawls' sealed files and which packs are still needed, and keeps each tenant within its room in the store.
// A crawl's records are unsealed until they are in a WARC file. Its invariant is that allStored is the sum over stored.
type Storage struct {
	files       map[string][]*wire.SealedFile // by crawl, in order
	generations *wire.Generations
	trail       *trail // nil unless this coordinator collects garbage

	retiredBytes  map[string]*wire.RetiredBytes // by tenant
	stored        map[string]int64              // by tenant: those, and the archives of its crawls in the ledger
	allStored     int64
	unsealed      int64 // of allStored
	unsealedSpans int64

	// What it needs.
	backup      *Backup
	keys        *keyIndex
	accounts    *Accounts
	catalog     *Catalog
	crawls      *Crawls
	collections interface{ lacksInBacklog(c *crawlState) bool }
}

func (s *Storage) init(all *State) {
	*s = Storage{
		files:        map[string][]*wire.SealedFile{},
		retiredBytes: map[string]*wire.RetiredBytes{},
		stored:       map[string]int64{},

		backup: all.Backup, keys: all.keys, accounts: all.Accounts, catalog: all.Catalog, collections: all.Collections,
		crawls: all.Crawls,
	}
}

// The keys that Storage owns, or what they begin with, and their values.
const (
	keyFile         = "file/"          // + crawl/start: wire.SealedFile
	keyRetiredBytes = "retired-bytes/" // + tenant: wire.RetiredBytes
	keyGenerations  = "generations/"   // wire.Generations
)

var storageKinds = []kind{
	{
		prefix: keyFile, value: message[wire.SealedFile],
		apply: func(s *State, c *change) { s.Storage.setFile(c.Key, as[wire.SealedFile](c)) },
	},
	{
		prefix: keyRetiredBytes, value: message[wire.RetiredBytes],
		apply: func(s *State, c *change) { s.Storage.setRetiredBytes(c.name, as[wire.RetiredBytes](c)) },
	},
	{
		prefix: keyGenerations, value: message[wire.Generations],
		apply: func(s *State, c *change) {
			s.Storage.generations = as[wire.Generations](c)
			s.Storage.dropStaleTrail()
		},
	},
}

// nearlyFull is the part of the store's capacity beyond which the largest tenants are paused.
const nearlyFull = 0.9

// ChargedBytes is what a crawl counts as. Its index is free while it is no larger than its records,
// as it is unless a site has made it so, so that a crawl which has ended counts as its progress.bytes.
func ChargedBytes(head *wire.Head) int64 {
	p := head.GetPosition()
	if files := p.GetImport(); files != nil { // Most of its records lie in its files.
		return max(files.StoredBytes+files.ArrivingBytes, p.EntryBytes)
	}
	return max(p.GetArchiveBytes(), p.GetEntryBytes()) + p.GetFrontierBytes()
}

// countArchive adds a crawl to its tenant's bytes, or with a sign of -1 takes them away. Of its parts only the frontiers count, since the root has their records.
func (s *Storage) countArchive(c *crawlState, sign int64) {
	if c.record != nil {
		s.addStored(c.record.Tenant, sign*ChargedBytes(c.head))
		for _, part := range c.parts {
			s.addStored(c.record.Tenant, sign*part.head.GetPosition().GetFrontierBytes())
		}
	}
}

func (s *Storage) addStored(tenant string, bytes int64) {
	s.stored[tenant] += bytes
	s.allStored += bytes
}

func (s *Storage) setRetiredBytes(tenant string, record *wire.RetiredBytes) {
	s.addStored(tenant, record.GetBytes()-s.retiredBytes[tenant].GetBytes())
	setOrDelete(s.retiredBytes, tenant, record)
}

// addRetiredBytes may be called once for each tenant in a decision. The sum cannot fall below
// zero, although crawls that retired before it was kept are deleted from it too.
func (s *Storage) addRetiredBytes(t *Tx, tenant string, bytes int64) {
	if bytes != 0 {
		t.depend(keyRetiredBytes + tenant)
		t.put(keyRetiredBytes+tenant, &wire.RetiredBytes{Bytes: max(0, s.retiredBytes[tenant].GetBytes()+bytes)})
	}
}

// A Recount is the start of a count of what tenants' retired crawls take.
type Recount struct {
	Catalog *wire.Catalog
	// Except has the crawls that count otherwise than the catalog says, and for how much.
	Except map[string]int64
	before map[string]*wire.RetiredBytes
}

// BeginRecount returns nil unless a count is due, and the catalog has all crawls that can be read.
func (s *Storage) BeginRecount() *Recount {
	if s.catalog.retired == nil || s.catalog.retired.Counted || s.catalog.root.GetOld() == wire.OldRecords_OLD_MOVING {
		return nil
	}
	r := &Recount{s.catalog.root, map[string]int64{}, maps.Clone(s.retiredBytes)}
	for id, kept := range s.catalog.kept {
		r.Except[id] = kept.Bytes
	}
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(s.catalog.deleted)), maps.Keys(s.crawls.byID)) {
		r.Except[id] = 0
	}
	return r
}

// EndRecount charges tenants what they have been spared. The count stays due if one of those has deleted a crawl meanwhile.
func (s *Storage) EndRecount(t *Tx, r *Recount, sums map[string]int64) {
	done := true
	for tenant, sum := range sums {
		if lacking := sum - r.before[tenant].GetBytes(); lacking <= 0 {
			continue
		} else if s.retiredBytes[tenant] != r.before[tenant] || len(t.txn.Then) >= KeysPerTxn {
			done = false
		} else {
			s.addRetiredBytes(t, tenant, lacking)
		}
	}
	if t.depend(keyRetired); done {
		t.put(keyRetired, &wire.Retirement{Newest: s.catalog.retired.Newest, Reviewed: s.catalog.retired.Reviewed, Counted: true})
	}
}

// SealedBytes is all that tenants are charged for, except the records that are yet to be sealed.
func (s *Storage) SealedBytes() int64 { return s.allStored - s.unsealed }

func unsealedSpans(head *wire.Head) int64 {
	if unsealedBytes(head) == 0 {
		return 0
	}
	return head.Position.Spans - head.SealedSpans
}

func unsealedBytes(head *wire.Head) int64 {
	if len(head.GetPosition().GetLog()) == 0 {
		return 0
	}
	return head.Position.ArchiveBytes - head.SealedBytes
}

// checkQuota returns an ErrRefused that says why, if a tenant may store no more.
func (s *Storage) checkQuota(t *Tx, tenant string) error { return s.checkRoom(t, tenant, 0) }

// checkRoom is checkQuota as it would be with some more bytes.
func (s *Storage) checkRoom(t *Tx, tenant string, more int64) error {
	record, stored := s.accounts.tenants[tenant], s.stored[tenant]+more
	takes := func() string {
		if more > 0 {
			return fmt.Sprintf("with this upload the tenant would have at least %d bytes", stored)
		}
		return fmt.Sprintf("the tenant's crawls take %d bytes", stored)
	}
	if record == nil {
		return nil
	}
	if limits := record.Limits; limits != nil && limits.MaxBytes != nil && stored >= *limits.MaxBytes {
		return fmt.Errorf("%w: %s, and its max_bytes is %d; delete some crawls", ErrRefused, takes(), *limits.MaxBytes)
	}
	if part := s.roomToDivide(t, s.allStored+more) / int64(max(1, s.accounts.sharers())); stored > part {
		return fmt.Errorf("%w: the store is nearly full, and %s, where its part is %d; delete some crawls", ErrRefused, takes(), part)
	}
	return nil
}

// quotaShare returns one partition's share of what a tenant's max_bytes leaves, or zero if the tenant has none.
// The room is divided among all crawls that the tenant may run, since a holder hears of none that starts while its commits fail.
func (s *Storage) quotaShare(tenant string) int64 {
	limits := s.accounts.tenants[tenant].GetLimits()
	if limits == nil || limits.MaxBytes == nil {
		return 0
	}
	crawls := max(SafeRunning, limits.GetMaxRunning(), int64(s.crawls.count(tenant, crawl.Running)))
	return max(1, (*limits.MaxBytes-s.stored[tenant])/crawls)
}

// roomToDivide returns that of which each tenant may have an equal part, while the store holds so many bytes.
func (s *Storage) roomToDivide(t *Tx, held int64) int64 {
	capacity := t.env.StoreCapacity
	switch most := int64(nearlyFull * float64(capacity)); {
	case capacity == 0 || held <= most:
		return math.MaxInt64
	case !t.env.CapacityIsGiven: // It drops far below what a folder holds whenever its disk fills for a moment.
		return max(capacity, held)
	case held <= capacity:
		return most
	default: // Those that have taken the room must not stop the smallest tenants too.
		return capacity - most
	}
}

// PauseOverQuota pauses some of the running and queued crawls of tenants that may store no more.
// As after a suspension, each holder first commits what it has fetched.
func (s *Storage) PauseOverQuota(t *Tx) {
	paused := 0
	for tenant := range s.accounts.tenants {
		if s.checkQuota(t, tenant) == nil {
			continue
		}
		t.depend(keyTenant + tenant)
		// The queued ones go first, or they would take the places of the others.
		for _, id := range slices.Concat(s.crawls.lists[listKey{tenant, crawl.Queued}], s.crawls.lists[listKey{tenant, crawl.Running}]) {
			if paused == HeadsPerTxn || t.Full() {
				return
			}
			c := s.crawls.crawl(t, id)
			record := proto.CloneOf(c.record)
			record.State, record.Reason = string(crawl.Paused), crawl.ReasonQuota
			s.crawls.putCrawl(t, id, record, c.head)
			paused++
		}
	}
}

// setFile copies the crawl's list, which downloads may be reading.
func (s *Storage) setFile(key string, file *wire.SealedFile) {
	id, _, _ := strings.Cut(key[len(keyFile):], "/")
	files := slices.Clone(s.files[id])
	i, found := slices.BinarySearchFunc(files, key, func(f *wire.SealedFile, key string) int {
		return strings.Compare(fileKey(id, f.Start), key)
	})
	if found {
		files = slices.Delete(files, i, i+1)
	}
	if file != nil {
		files = slices.Insert(files, i, file)
	}
	s.files[id] = files
	if len(files) == 0 {
		delete(s.files, id)
	}
}

// countUnsealed follows a change of a crawl's head.
func (s *Storage) countUnsealed(old, head *wire.Head) {
	s.unsealed += unsealedBytes(head) - unsealedBytes(old)
	s.unsealedSpans += unsealedSpans(head) - unsealedSpans(old)
}

func fileKey(crawl string, start int64) string {
	return fmt.Sprintf("%s%s/%019d", keyFile, crawl, start)
}
