package rules

// One small transaction deletes a tenant: it turns the tenant's record into a mark, which stays for good. From then on
// nobody can act for the tenant, and none of its collections can be found. The leader deletes all that such a tenant
// has, piece by piece and as a user would (package upkeep). Nothing records how far it has got, so no crash can confuse that.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// DeleteTenant ends a tenant's tokens, and leaves it no room for a crawl.
func (s *Accounts) DeleteTenant(t *Tx, name string) error {
	s.endTokens(t, name)
	return s.editTenant(t, name, func(record *wire.TenantRecord) {
		if record.Limits == nil {
			record.Limits = new(wire.TenantLimits)
		}
		record.Limits.MaxRunning, record.Limits.MaxQueued = new(int64), new(int64)
		record.TokenSha256, record.SignIn, record.Deleted = nil, nil, t.env.Now.UnixNano()
	})
}

// DeletedTenants returns their names, in order.
func (s *Accounts) DeletedTenants() []string { return slices.Sorted(maps.Keys(s.deleted)) }

// CheckDeleted lets a decision stand only if a tenant is deleted. A restore of the ledger undoes a deletion that was never confirmed.
func (s *Accounts) CheckDeleted(t *Tx, name string) error {
	if s.tenant(t, name).GetDeleted() == 0 {
		return fmt.Errorf("%w: the tenant has not been deleted", ErrConflict)
	}
	return nil
}

// sharers counts the tenants among which room is divided.
func (s *Accounts) sharers() int { return len(s.tenants) - len(s.deleted) }

// Remains is what the ledger knows a tenant to have. Its retired crawls count only in Bytes.
type Remains struct {
	Schedules   []string // apart from those of sites, which go with their collections
	Webhooks    []string
	Unended     []string // crawls
	Collections []*wire.CollectionRecord
	SeedLists   []string
	Blocks      []*wire.Block
	Unreadable  []string // deleted crawls that are held for damage

	Crawls   int // in the ledger, or deleted and still in the catalog
	Bytes    int64
	HasSites bool // which the leader drops once their collections are gone
}

// IsEmpty reports whether nothing is left.
func (r Remains) IsEmpty() bool {
	return r.Bytes <= 0 && !r.HasSites && r.Crawls+len(r.Schedules)+len(r.Webhooks)+len(r.Collections)+len(r.SeedLists)+len(r.Blocks) == 0
}

// RemainsOf lists up to limit things of each kind.
func (s *State) RemainsOf(tenant string, limit int) Remains {
	r := Remains{
		SeedLists: slices.Sorted(maps.Keys(s.SeedLists.List(tenant))), Blocks: s.Accounts.blocks[tenant],
		Crawls: len(s.Catalog.keptOf[tenant]), Bytes: s.Accounts.describeTenant(tenant).Bytes, HasSites: s.Sites.bytes[tenant] > 0,
	}
	r.Blocks = r.Blocks[:min(len(r.Blocks), limit)]
	for _, id := range s.Schedules.ids[tenant] {
		if len(r.Schedules) < limit && s.Schedules.byID[id].Record.Site == nil {
			r.Schedules = append(r.Schedules, id)
		}
	}
	for _, hook := range s.Webhooks.byTenant[tenant].GetWebhooks() {
		r.Webhooks = append(r.Webhooks, hook.Id)
	}
	for _, state := range crawl.States() {
		ids := s.Crawls.lists[listKey{tenant, state}]
		if r.Crawls += len(ids); !state.Ended() {
			r.Unended = append(r.Unended, ids.last(limit, "")...)
		}
	}
	for _, path := range s.Collections.paths[tenant].last(limit, "") {
		r.Collections = append(r.Collections, s.Collections.byPath[path])
	}
	for _, id := range s.Catalog.keptOf[tenant] {
		if len(r.Unreadable) < limit && s.Catalog.kept[id].Unreadable {
			r.Unreadable = append(r.Unreadable, id)
		}
	}
	for _, deletion := range s.Catalog.deleted {
		if deletion.Tenant == tenant && !deletion.Removed {
			r.Crawls++
		}
	}
	return r
}
