package rules

import (
	"cmp"
	"fmt"

	"github.com/harborlight/fairshare/internal/wire"
)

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
)

var errTenantFull = fmt.Errorf("%w: the tenant's crawls and its last day's idempotency keys take all of its %d MiB of the ledger; "+
	"delete some, or wait until those that have ended move to the store",
	ErrRefused, maxTenantBytes>>20)

// countFootprint adds a crawl to its tenant's bytes, or with a sign of -1 takes it away.
func (s *State) countFootprint(c *crawlState, sign int) {
	if c.record == nil {
		return
	}
	s.footprints[c.record.Tenant] += sign * (bytesPerCrawl + len(c.record.Spec) + SeedBytes(c.seeds) + len(c.record.Lists)*bytesPerListRef)
}

// setDeletion charges for the mark that a deleted crawl leaves for a while.
func (s *State) setDeletion(id string, deletion *wire.Deletion) {
	if old := s.deleted[id]; old != nil {
		s.footprints[old.Tenant] -= bytesPerCrawl
	}
	if deletion != nil {
		s.footprints[deletion.Tenant] += bytesPerCrawl
	}
	setOrDelete(s.deleted, id, deletion)
	s.indexUnapplied(id)
}

// setRequest charges for an idempotency key. None is forgotten early, so the tenant that has too many must wait.
func (s *State) setRequest(digest string, request *wire.RequestRecord) {
	if old := s.requests[digest]; old != nil {
		s.footprints[old.Tenant] -= bytesPerRequest
		age := ageOf(old.Crawl)
		if delete(s.requestsByAge[age], digest); len(s.requestsByAge[age]) == 0 {
			delete(s.requestsByAge, age)
		}
	}
	if request != nil {
		s.footprints[request.Tenant] += bytesPerRequest
		age := ageOf(request.Crawl)
		if s.requestsByAge[age] == nil {
			s.requestsByAge[age] = map[string]struct{}{}
		}
		s.requestsByAge[age][digest] = struct{}{}
	}
	setOrDelete(s.requests, digest, request)
}

func (s *State) setSeeds(c *crawlState, seeds *wire.Seeds) {
	s.countFootprint(c, -1)
	c.seeds = seeds.Urls
	s.countFootprint(c, +1)
}

// checkFootprint refuses to let a full tenant grow. Writes in flight may pass the bound by a little.
func (s *State) checkFootprint(tenant string) error {
	if s.tenants[tenant] != nil && s.footprints[tenant] >= maxTenantBytes {
		return errTenantFull
	}
	return s.checkRoom(tenant)
}

// checkRoom refuses to let a ledger grow that is nearly full, even for the operator.
func (s *State) checkRoom(tenant string) error {
	most, own := cmp.Or(s.config.MaxBytes, defaultMaxBytes), int64(s.footprints[tenant]+s.schedules.bytes[tenant])
	if s.bytes >= most || s.exceedsPart(own) {
		return fmt.Errorf("%w: the ledger is nearly full; delete some crawls or schedules, or wait until those that have ended move to the store", ErrRefused)
	}
	return nil
}

// exceedsPart reports whether the ledger is half full, and so many bytes are more than a tenant's equal part of that.
func (s *State) exceedsPart(own int64) bool {
	half := cmp.Or(s.config.MaxBytes, defaultMaxBytes) / 2
	return s.bytes >= half && own > half/int64(len(s.tenants)+1)
}
