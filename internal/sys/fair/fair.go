// Package fair bounds some work over all tenants, and has them take turns at it.
package fair

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Limit lets a few of each tenant work at once, and so many in all. Only those that are within
// their tenant's limit queue for the common one, so tenants take turns however much each of them asks for.
type Limit struct {
	perTenant int64
	tenants   sync.Map // of *semaphore.Weighted, by name
	common    *semaphore.Weighted
	firsts    *sync.Map // unless nil, each tenant has one place outside the common limit, which is taken while its name is here
}

// NewLimit returns a Limit at which nobody works yet.
func NewLimit(perTenant, total int64) *Limit {
	return &Limit{perTenant: perTenant, common: semaphore.NewWeighted(total)}
}

// WithFirsts is for work that can take minutes, so that a few tenants cannot keep all others waiting.
func (l *Limit) WithFirsts() *Limit {
	l.firsts = new(sync.Map)
	return l
}

// Do runs work once there is room under both limits. A semaphore serves its callers in order.
func (l *Limit) Do(ctx context.Context, tenant string, work func() error) error {
	own, _ := l.tenants.LoadOrStore(tenant, semaphore.NewWeighted(l.perTenant))
	for _, limit := range [...]*semaphore.Weighted{own.(*semaphore.Weighted), l.common} {
		if limit == l.common && l.firsts != nil {
			if _, taken := l.firsts.LoadOrStore(tenant, nil); !taken {
				defer l.firsts.Delete(tenant)
				break
			}
		}
		if err := limit.Acquire(ctx, 1); err != nil {
			return err
		}
		defer limit.Release(1)
	}
	return work()
}
