package ledger

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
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
}

var errNoTenant = fmt.Errorf("tenant %w", ErrNotFound)

func (s *state) describeTenant(name string) Tenant {
	return Tenant{name, s.tenants[name], s.count(name, crawl.Running), s.count(name, crawl.Queued)}
}

// newToken returns a secret and its hash. With 130 random bits, a fast hash
// without salt gives nothing away.
func newToken() (token string, hash []byte) {
	token = "fs_" + rand.Text()
	sum := sha256.Sum256([]byte(token))
	return token, sum[:]
}

// Authenticate returns the tenant whose token this is, or ErrNotFound.
func (l *Ledger) Authenticate(ctx context.Context, token string) (string, error) {
	hash := sha256.Sum256([]byte(token))
	return read(ctx, l, func(s *state) (string, error) {
		if name, ok := s.tokens[string(hash[:])]; ok {
			coverNextRead(ctx)
			return name, nil
		}
		return "", errNoTenant
	})
}

// CreateTenant returns the new tenant's token, of which only a hash is kept.
func (l *Ledger) CreateTenant(ctx context.Context, name string, limits *wire.TenantLimits) (string, error) {
	token, hash := newToken()
	return token, l.update(ctx, l.control, func(t *tx) error {
		existing := t.tenant(name)
		if existing == nil {
			t.put(keyTenant+name, &wire.TenantRecord{TokenSha256: hash, Limits: limits, Created: t.now.UnixNano()})
		} else if !bytes.Equal(existing.TokenSha256, hash) {
			return fmt.Errorf("%w: there is a tenant named %s", ErrConflict, name)
		}
		return nil
	})
}

// Tenant returns one tenant.
func (l *Ledger) Tenant(ctx context.Context, name string) (Tenant, error) {
	return read(ctx, l, func(s *state) (Tenant, error) {
		if s.tenants[name] == nil {
			return Tenant{}, errNoTenant
		}
		return s.describeTenant(name), nil
	})
}

// Tenants returns all of them, by name.
func (l *Ledger) Tenants(ctx context.Context) ([]Tenant, error) {
	return read(ctx, l, func(s *state) (tenants []Tenant, _ error) {
		for _, name := range slices.Sorted(maps.Keys(s.tenants)) {
			tenants = append(tenants, s.describeTenant(name))
		}
		return tenants, nil
	})
}

func (l *Ledger) updateTenant(ctx context.Context, name string, edit func(*wire.TenantRecord)) error {
	return l.update(ctx, l.control, func(t *tx) error {
		record := t.tenant(name)
		if record == nil {
			return errNoTenant
		}
		record = proto.CloneOf(record)
		edit(record)
		t.put(keyTenant+name, record)
		return nil
	})
}

// SetLimits replaces a tenant's limits with what edit makes of them; it may call
// edit more than once. Bounds on weight and politeness reach running crawls too,
// but a lower max_running stops none.
func (l *Ledger) SetLimits(ctx context.Context, name string, edit func(*wire.TenantLimits) *wire.TenantLimits) error {
	return l.updateTenant(ctx, name, func(record *wire.TenantRecord) {
		record.Limits = edit(record.Limits)
		record.Version++
	})
}

// RotateToken gives a tenant a new token, in place of any other.
func (l *Ledger) RotateToken(ctx context.Context, name string) (string, error) {
	token, hash := newToken()
	return token, l.updateTenant(ctx, name, func(record *wire.TenantRecord) { record.TokenSha256 = hash })
}

// RevokeToken leaves a tenant without a token.
func (l *Ledger) RevokeToken(ctx context.Context, name string) error {
	return l.updateTenant(ctx, name, func(record *wire.TenantRecord) { record.TokenSha256 = nil })
}

// BoundError names a field of a spec that asks for more than is allowed.
type BoundError struct {
	Field  string // as in JSON, with dots
	Detail string
}

func (e *BoundError) Error() string { return e.Field + ": " + e.Detail }

// boundSpec returns a crawl's whole spec as its tenant's bounds now allow it.
func (s *state) boundSpec(c *crawlState) crawl.Spec {
	spec := withinBounds(c.spec, s.tenants[c.record.Tenant].GetLimits())
	spec.Seeds = c.seeds
	return spec
}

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
	spec.Politeness.DelayMS = max(spec.Politeness.DelayMS, limits.GetMinDelayMs())
	if !limits.MayIgnoreRobots {
		spec.Politeness.Robots = crawl.RobotsObey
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
	case asked.Robots != allowed.Robots:
		return &BoundError{"politeness.robots", "the tenant must obey robots.txt"}
	}
	return nil
}
