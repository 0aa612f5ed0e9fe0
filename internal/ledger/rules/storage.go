package rules

// This file divides the store. A tenant is charged for what all its crawls and seed lists
// keep there, until it deletes them.

import (
	"fmt"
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

// SealedBytes is all that tenants are charged for, except the records that are yet to be sealed.
func (s *State) SealedBytes() int64 { return s.allStored - s.unsealed }

func unsealedBytes(head *wire.Head) int64 {
	if len(head.GetPosition().GetLog()) == 0 {
		return 0
	}
	return head.Position.ArchiveBytes - head.SealedBytes
}

// checkQuota returns an ErrRefused that says why, if a tenant may store no more.
func (t *Tx) checkQuota(tenant string) error {
	record, stored, capacity := t.tenants[tenant], t.stored[tenant], t.env.StoreCapacity
	if record == nil {
		return nil
	}
	if limits := record.Limits; limits != nil && limits.MaxBytes != nil && stored >= *limits.MaxBytes {
		return fmt.Errorf("%w: the tenant's crawls take %d bytes, and its max_bytes is %d; delete some crawls",
			ErrRefused, stored, *limits.MaxBytes)
	}
	// A folder's capacity is an estimate, and drops far below what it holds whenever its disk fills for a moment.
	part := max(capacity, t.allStored) / int64(len(t.tenants))
	if capacity > 0 && float64(t.allStored) > nearlyFull*float64(capacity) && stored > part {
		return fmt.Errorf("%w: the store is nearly full, and the tenant's crawls take %d bytes, where an equal part is %d; delete some crawls",
			ErrRefused, stored, part)
	}
	return nil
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
