package rules

// This file divides the store. A tenant is charged for what all its crawls and seed lists
// keep there, until it deletes them.

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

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

// countArchive adds a crawl to its tenant's bytes, or with a sign of -1 takes them away.
func (s *State) countArchive(c *crawlState, sign int64) {
	if c.record != nil {
		s.addStored(c.record.Tenant, sign*ChargedBytes(c.head))
	}
}

func (s *State) addStored(tenant string, bytes int64) {
	s.stored[tenant] += bytes
	s.allStored += bytes
}

func (s *State) setRetiredBytes(tenant string, record *wire.RetiredBytes) {
	s.addStored(tenant, record.GetBytes()-s.retiredBytes[tenant].GetBytes())
	setOrDelete(s.retiredBytes, tenant, record)
}

// addRetiredBytes may be called once for each tenant in a decision. The sum cannot fall below
// zero, although crawls that retired before it was kept are deleted from it too.
func (t *Tx) addRetiredBytes(tenant string, bytes int64) {
	if bytes != 0 {
		t.depend(keyRetiredBytes + tenant)
		t.put(keyRetiredBytes+tenant, &wire.RetiredBytes{Bytes: max(0, t.retiredBytes[tenant].GetBytes()+bytes)})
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
func (s *State) BeginRecount() *Recount {
	if s.retired == nil || s.retired.Counted || s.catalog.root.GetOld() == wire.OldRecords_OLD_MOVING {
		return nil
	}
	r := &Recount{s.catalog.root, map[string]int64{}, maps.Clone(s.retiredBytes)}
	for id, kept := range s.catalog.kept {
		r.Except[id] = kept.Bytes
	}
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(s.deleted)), maps.Keys(s.crawls)) {
		r.Except[id] = 0
	}
	return r
}

// EndRecount charges tenants what they have been spared. The count stays due if one of those has deleted a crawl meanwhile.
func (t *Tx) EndRecount(r *Recount, sums map[string]int64) {
	done := true
	for tenant, sum := range sums {
		if lacking := sum - r.before[tenant].GetBytes(); lacking <= 0 {
			continue
		} else if t.retiredBytes[tenant] != r.before[tenant] || len(t.txn.Then) >= KeysPerTxn {
			done = false
		} else {
			t.addRetiredBytes(tenant, lacking)
		}
	}
	if t.depend(keyRetired); done {
		t.put(keyRetired, &wire.Retirement{Newest: t.retired.Newest, Reviewed: t.retired.Reviewed, Counted: true})
	}
}

// SealedBytes is all that tenants are charged for, except the records that are yet to be sealed.
func (s *State) SealedBytes() int64 { return s.allStored - s.unsealed }

func unsealedBytes(head *wire.Head) int64 {
	if len(head.GetPosition().GetLog()) == 0 {
		return 0
	}
	return head.Position.ArchiveBytes - head.SealedBytes
}

// checkQuota returns an ErrRefused that says why, if a tenant may store no more.
func (t *Tx) checkQuota(tenant string) error { return t.checkRoom(tenant, 0) }

// checkRoom is checkQuota as it would be with some more bytes.
func (t *Tx) checkRoom(tenant string, more int64) error {
	record, stored := t.tenants[tenant], t.stored[tenant]+more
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
	if part := t.roomToDivide(t.allStored+more) / int64(len(t.tenants)); stored > part {
		return fmt.Errorf("%w: the store is nearly full, and %s, where its part is %d; delete some crawls", ErrRefused, takes(), part)
	}
	return nil
}

// roomToDivide returns that of which each tenant may have an equal part, while the store holds so many bytes.
func (t *Tx) roomToDivide(held int64) int64 {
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
func (t *Tx) PauseOverQuota() {
	paused := 0
	for tenant := range t.tenants {
		if t.checkQuota(tenant) == nil {
			continue
		}
		t.depend(keyTenant + tenant)
		// The queued ones go first, or they would take the places of the others.
		for _, id := range slices.Concat(t.lists[listKey{tenant, crawl.Queued}], t.lists[listKey{tenant, crawl.Running}]) {
			if paused == HeadsPerTxn || t.Full() {
				return
			}
			c := t.crawl(id)
			record := proto.CloneOf(c.record)
			record.State, record.Reason = string(crawl.Paused), crawl.ReasonQuota
			t.putCrawl(id, record, c.head)
			paused++
		}
	}
}
