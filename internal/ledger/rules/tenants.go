package rules

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Tenant is a tenant at one revision. Its record must not be changed.
type Tenant struct {
	Name            string
	Record          *wire.TenantRecord
	Running, Queued int
	Bytes           int64 // of its archives
}

var errNoTenant = fmt.Errorf("tenant %w", ErrNotFound)

func (s *State) describeTenant(name string) Tenant {
	return Tenant{name, s.tenants[name], s.count(name, crawl.Running), s.count(name, crawl.Queued), s.stored[name]}
}

func isRevoked(tenant *wire.TenantRecord) bool { return tenant != nil && len(tenant.TokenSha256) == 0 }

// Tenant describes one tenant.
func (s *State) Tenant(name string) (Tenant, error) {
	if s.tenants[name] == nil {
		return Tenant{}, errNoTenant
	}
	return s.describeTenant(name), nil
}

// Tenants describes all of them, by name.
func (s *State) Tenants() (tenants []Tenant) {
	for _, name := range slices.Sorted(maps.Keys(s.tenants)) {
		tenants = append(tenants, s.describeTenant(name))
	}
	return tenants
}

// CreateTenant makes a tenant whose token has this hash.
func (t *Tx) CreateTenant(name string, hash []byte, limits *wire.TenantLimits) error {
	existing := t.tenant(name)
	if existing == nil {
		t.put(keyTenant+name, &wire.TenantRecord{TokenSha256: hash, Limits: limits, Created: t.env.Now.UnixNano()})
	} else if !bytes.Equal(existing.TokenSha256, hash) {
		return fmt.Errorf("%w: there is a tenant named %s", ErrConflict, name)
	}
	return nil
}

func (t *Tx) editTenant(name string, edit func(*wire.TenantRecord)) error {
	record := t.tenant(name)
	if record == nil {
		return errNoTenant
	}
	record = proto.CloneOf(record)
	edit(record)
	t.put(keyTenant+name, record)
	return nil
}

// SetLimits replaces a tenant's limits with what edit makes of them. Bounds on weight and
// politeness reach running crawls too, but a lower max_running stops none.
func (t *Tx) SetLimits(name string, edit func(*wire.TenantLimits) *wire.TenantLimits) error {
	return t.editTenant(name, func(record *wire.TenantRecord) {
		record.Limits = edit(record.Limits)
		record.Version++
	})
}

// BoundError names a field of a spec that asks for more than is allowed.
type BoundError struct {
	Field  string // as in JSON, with dots
	Detail string
}

func (e *BoundError) Error() string { return e.Field + ": " + e.Detail }

// boundSpec returns a crawl's whole spec as its tenant's bounds now allow it, or did when it ended.
func (s *State) boundSpec(c *crawlState) crawl.Spec {
	spec := c.spec
	if !c.state().Ended() {
		spec = withinBounds(spec, s.tenants[c.record.Tenant].GetLimits())
	}
	spec.Seeds = c.seeds
	return spec
}

// keepBounds writes into the record of a crawl that ends how its tenant's bounds have changed its spec, if they have.
func (t *Tx) keepBounds(id string, record *wire.CrawlRecord) {
	if c := t.crawls[id]; c != nil && checkBounds(c.spec, t.tenants[record.Tenant].GetLimits()) != nil {
		record.Spec = encodeSpec(t.boundSpec(c))
	}
}

// Bound returns a spec as the tenant's bounds allow it.
func (t Tenant) Bound(spec crawl.Spec) crawl.Spec { return withinBounds(spec, t.Record.GetLimits()) }

func withinBounds(spec crawl.Spec, limits *wire.TenantLimits) crawl.Spec {
	if limits == nil {
		return spec
	}
	if limits.MaxWeight != nil {
		spec.Weight = min(spec.Weight, int(*limits.MaxWeight))
	}
	if limits.MaxConnections != nil {
		spec.Politeness.Connections = min(spec.Politeness.Connections, int(*limits.MaxConnections))
	}
	spec.Politeness = spec.Politeness.AtLeast(limits.GetMinDelayMs())
	if !limits.MayIgnoreRobots {
		spec.Politeness.Robots = crawl.RobotsObey
	}
	if !limits.MayIgnoreRobots && spec.Politeness.Nofollow == crawl.RobotsIgnore {
		spec.Politeness.Nofollow = crawl.RobotsObey
	}
	if !limits.MaySendChanges && spec.Posts == crawl.PostsAll {
		spec.Posts = crawl.PostsReads
	}
	if !limits.MaySendChanges && spec.Clicks == crawl.ClicksAll {
		spec.Clicks = crawl.ClicksSafe
	}
	return spec
}

func checkBounds(spec crawl.Spec, limits *wire.TenantLimits) error {
	bound := withinBounds(spec, limits)
	asked, allowed := spec.Politeness, bound.Politeness
	switch {
	case spec.Weight != bound.Weight:
		return &BoundError{"weight", fmt.Sprintf("the tenant is allowed at most %d", bound.Weight)}
	case asked.Connections != allowed.Connections:
		return &BoundError{"politeness.connections", fmt.Sprintf("the tenant is allowed at most %d", allowed.Connections)}
	case asked.DelayMS != allowed.DelayMS:
		return &BoundError{"politeness.delay_ms", fmt.Sprintf("the tenant must rest at least %d ms", allowed.DelayMS)}
	case asked.EmbedDelay() != allowed.EmbedDelay():
		return &BoundError{"politeness.embed_delay_ms", fmt.Sprintf("the tenant must rest at least %d ms", allowed.EmbedDelay().Milliseconds())}
	case asked.EmbedDelayMS != nil && *asked.EmbedDelayMS > asked.DelayMS:
		return &BoundError{"politeness.embed_delay_ms", fmt.Sprintf("it cannot exceed delay_ms, which is %d", asked.DelayMS)}
	case asked.Robots != allowed.Robots:
		return &BoundError{"politeness.robots", "the tenant must obey robots.txt"}
	case asked.Nofollow != allowed.Nofollow:
		return &BoundError{"politeness.nofollow", "the tenant must obey nofollow, as it must robots.txt"}
	case spec.Posts != bound.Posts:
		return &BoundError{"posts", "all could change a site, and needs the tenant's limit may_send_changes"}
	case spec.Clicks != bound.Clicks:
		return &BoundError{"clicks", "all could change a site, and needs the tenant's limit may_send_changes"}
	}
	return nil
}

// owner returns the tenant that pays for a crawl, or nil if it is the operator's.
func (s *State) owner(c *crawlState) *wire.Owner {
	record := s.tenants[c.record.Tenant]
	if record == nil {
		return nil
	}
	return &wire.Owner{Tenant: c.record.Tenant, TotalWeight: int32(record.Limits.GetTotalWeight())}
}

// TenantOf returns a crawl's tenant and its limit on connections. A crawl that is no longer known gets the lowest limit.
func (s *State) TenantOf(id string) (tenant string, maxConnections int) {
	c := s.crawls[id]
	if c == nil {
		return "", 1
	}
	tenant = c.record.GetTenant()
	return tenant, int(s.tenants[tenant].GetLimits().GetMaxConnections())
}
