package wait

import (
	"sync"

	"golang.org/x/time/rate"
)

// Paces gives each tenant a limiter of its own. It forgets none, since only the operator can make tenants.
type Paces struct {
	PerSecond rate.Limit
	Burst     int

	byTenant sync.Map
}

// Of returns a tenant's limiter.
func (p *Paces) Of(tenant string) *rate.Limiter {
	l, ok := p.byTenant.Load(tenant)
	if !ok {
		l, _ = p.byTenant.LoadOrStore(tenant, rate.NewLimiter(p.PerSecond, p.Burst))
	}
	return l.(*rate.Limiter)
}
