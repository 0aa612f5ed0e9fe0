package ledger

import (
	"fmt"

	"github.com/harborlight/fairshare/internal/wire"
)

// A request may hold a megabyte of seeds and patterns, and a suspended crawl
// counts against no other limit. So one tenant could fill every coordinator's
// memory, and etcd, unless the bytes that it keeps there were bounded too.
const (
	maxTenantBytes = 256 << 20
	bytesPerCrawl  = 1 << 10 // apart from its spec and seeds
)

var errTenantFull = fmt.Errorf("%w: the tenant's crawls take all of its %d MiB of the ledger; "+
	"delete some, or wait until those that have ended move to the store",
	ErrRefused, maxTenantBytes>>20)

// weigh adds a crawl to its tenant's bytes, or with a sign of -1 takes it away.
func (s *state) weigh(c *crawlState, sign int) {
	if c.record == nil {
		return
	}
	tenant := c.record.Tenant
	if s.tenantBytes[tenant] += sign * (bytesPerCrawl + len(c.record.Spec) + seedBytes(c.seeds)); s.tenantBytes[tenant] == 0 {
		delete(s.tenantBytes, tenant)
	}
}

func (s *state) setSeeds(c *crawlState, seeds *wire.Seeds) {
	s.weigh(c, -1)
	c.seeds = seeds.Urls
	s.weigh(c, +1)
}

// checkRoom refuses to let a full tenant grow. Writes in flight may pass the bound by a little.
func (s *state) checkRoom(tenant string) error {
	if s.tenants[tenant] != nil && s.tenantBytes[tenant] >= maxTenantBytes {
		return errTenantFull
	}
	return nil
}
