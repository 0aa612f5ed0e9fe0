package rules

import (
	"cmp"
	"fmt"

	"github.com/harborlight/fairshare/internal/crawl"
)

// footprints bounds each tenant's footprint: the bytes that its records take in the ledger.
// A part that charges for a record gives the same amount back when the record goes.
type footprints struct {
	byTenant map[string]int
	// overhead is the memory that a tenant's crawls take beyond their bytes. It keeps only further crawls and settings out.
	overhead map[string]int

	// What it needs.
	config    Config
	keys      *keyIndex
	accounts  *Accounts
	schedules *Schedules
}

func (s *footprints) init(all *State) {
	*s = footprints{
		byTenant: map[string]int{}, overhead: map[string]int{},

		config: all.config, keys: all.keys, accounts: all.Accounts, schedules: all.Schedules,
	}
}

// A request may hold a megabyte of seeds and patterns, and a suspended crawl
// counts against no other limit. So one tenant could fill every coordinator's
// memory, and etcd, unless the bytes that it keeps there were bounded too.
const (
	maxTenantBytes = 256 << 20
	// Beyond half of defaultMaxBytes in all, only tenants with less than an equal part may grow. etcd itself has no
	// quota, so crawls that have been admitted can always commit, end and be deleted.
	defaultMaxBytes = 4 << 30
	bytesPerListRef = 128
	bytesPerRequest = 128     // so a tenant may use two million idempotency keys a day
	bytesPerCrawl   = 1 << 10 // apart from its spec and seeds
	// A coordinator keeps a value in its mirror, in etcd's mapped file and in raft's log, and twice more while it makes a snapshot.
	copiesPerValue = 5
	// memoryPerCrawl is what the smallest crawl takes of a coordinator, with the heap's slack. Other limits bound the crawls that run, wait or have ended.
	memoryPerCrawl = 40 << 10
)

var errTenantFull = fmt.Errorf("%w: the tenant's crawls and its last day's idempotency keys take all of its %d MiB of the ledger; "+
	"delete or cancel some, wait until those that have ended move to the store, or give long seeds as a seed list",
	ErrRefused, maxTenantBytes>>20)

// countCrawl adds a crawl to its tenant's bytes, or with a sign of -1 takes it away.
func (s *footprints) countCrawl(c *crawlState, sign int) {
	if c.record == nil {
		return
	}
	size := len(c.record.Spec) + SeedBytes(c.seeds) + len(c.record.Lists)*bytesPerListRef
	overhead := (copiesPerValue - 1) * max(0, size-bytesPerCrawl) // An ordinary crawl pays for none, so that a full queue of those fits.
	if c.state() == crawl.Suspended || c.state() == crawl.Paused {
		overhead += memoryPerCrawl
	}
	s.byTenant[c.record.Tenant] += sign * (bytesPerCrawl + size)
	s.overhead[c.record.Tenant] += sign * overhead
}

// checkCrawls is check for a new crawl, or for larger settings.
func (s *footprints) checkCrawls(tenant string) error {
	if s.accounts.tenants[tenant] != nil && s.byTenant[tenant]+s.overhead[tenant] >= maxTenantBytes {
		return errTenantFull
	}
	return s.checkRoom(tenant)
}

// check refuses to let a full tenant grow. Writes in flight may pass the bound by a little.
func (s *footprints) check(tenant string) error {
	if s.accounts.tenants[tenant] != nil && s.byTenant[tenant] >= maxTenantBytes {
		return errTenantFull
	}
	return s.checkRoom(tenant)
}

// checkRoom refuses to let a ledger grow that is nearly full, even for the operator.
func (s *footprints) checkRoom(tenant string) error {
	most, own := cmp.Or(s.config.MaxBytes, defaultMaxBytes), int64(s.byTenant[tenant]+s.schedules.bytes[tenant])
	if s.keys.bytes >= most || s.exceedsPart(own) {
		return fmt.Errorf("%w: the ledger is nearly full; delete some crawls or schedules, or wait until those that have ended move to the store", ErrRefused)
	}
	return nil
}

// exceedsPart reports whether the ledger is half full, and so many bytes are more than a tenant's equal part of that.
func (s *footprints) exceedsPart(own int64) bool {
	half := cmp.Or(s.config.MaxBytes, defaultMaxBytes) / 2
	return s.keys.bytes >= half && own > half/int64(s.accounts.sharers()+1)
}

// charge adds bytes to a tenant's footprint. A negative number gives them back.
func (s *footprints) charge(tenant string, bytes int) { s.byTenant[tenant] += bytes }
