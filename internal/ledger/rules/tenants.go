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
	Bytes           int64 // of its archives and their search indexes
}

var errNoTenant = fmt.Errorf("tenant %w", ErrNotFound)

func (s *Accounts) describeTenant(name string) Tenant {
	return Tenant{name, s.tenants[name], s.crawls.count(name, crawl.Running), s.crawls.count(name, crawl.Queued), s.storage.stored[name] + s.segments.Bytes(name)}
}

func isRevoked(tenant *wire.TenantRecord) bool { return tenant != nil && len(tenant.TokenSha256) == 0 }

// Tenant describes one tenant.
func (s *Accounts) Tenant(name string) (Tenant, error) {
	if s.tenants[name] == nil || s.deleted[name] {
		return Tenant{}, errNoTenant
	}
	return s.describeTenant(name), nil
}

// Tenants describes all of them, by name.
func (s *Accounts) Tenants() (tenants []Tenant) {
	for _, name := range slices.Sorted(maps.Keys(s.tenants)) {
		if !s.deleted[name] {
			tenants = append(tenants, s.describeTenant(name))
		}
	}
	return tenants
}

// CreateTenant makes a tenant whose token has this hash.
func (s *Accounts) CreateTenant(t *Tx, name string, hash []byte, limits *wire.TenantLimits) error {
	existing := s.tenant(t, name)
	if existing == nil {
		t.put(keyTenant+name, &wire.TenantRecord{TokenSha256: hash, Limits: limits, Created: t.env.Now.UnixNano()})
	} else if s.deleted[name] {
		return fmt.Errorf("%w: a tenant named %s has been deleted, and its name is never used again", ErrConflict, name)
	} else if !bytes.Equal(existing.TokenSha256, hash) {
		return fmt.Errorf("%w: there is a tenant named %s", ErrConflict, name)
	}
	return nil
}

func (s *Accounts) editTenant(t *Tx, name string, edit func(*wire.TenantRecord)) error {
	record := s.tenant(t, name)
	if record == nil || s.deleted[name] {
		return errNoTenant
	}
	record = proto.CloneOf(record)
	edit(record)
	t.put(keyTenant+name, record)
	return nil
}

// SetLimits replaces a tenant's limits with what edit makes of them. Bounds on weight and
// politeness reach running crawls too, but a lower max_running stops none.
func (s *Accounts) SetLimits(t *Tx, name string, edit func(*wire.TenantLimits) *wire.TenantLimits) error {
	return s.editTenant(t, name, func(record *wire.TenantRecord) {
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

func (s *Accounts) setTenant(name string, record *wire.TenantRecord) {
	old, oldToken := s.tenants[name], s.ownToken(name)
	setOrDelete(s.tenants, name, record)
	if delete(s.deleted, name); record.GetDeleted() != 0 {
		s.deleted[name] = true
	}
	s.tokens.replace(oldToken, s.ownToken(name))
	if old.GetVersion() != record.GetVersion() {
		for _, id := range s.crawls.lists[listKey{name, crawl.Running}] {
			for _, p := range s.crawls.byID[id].partitions() {
				s.workers.wakeHolder(p.head.GetHolder())
			}
		}
		s.queue.wake()
	}
}

// tenant returns a tenant on which the decision now depends, or nil.
func (s *Accounts) tenant(t *Tx, name string) *wire.TenantRecord {
	t.depend(keyTenant + name)
	return s.tenants[name]
}
