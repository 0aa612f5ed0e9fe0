package share

// An import's request may last for hours, and would begin again from its first byte. So the first few on a worker take places in
// the burst, where they are never aborted. That lowers the ceiling for crawls, and leaves their mean as it is.
// Further ones belong to one flow for each tenant. The leader knows nothing of those flows, so they divide
// what it has not booked. A tenant without a place in the burst gets a slot at least, so others' slow downloads do not hold it up.

import (
	"math"
	"slices"
	"time"
)

// importersPart is the most of its slots that a fully booked worker gives to those flows.
const importersPart = 0.5

// A Place is that of an import's request under the ceiling.
type Place struct {
	tenant  string
	request *Request // nil in the burst
}

// Reserve returns a place for a file that has been cut short so many times, or nil if the tenant can have none now.
// The request is to wait while the worker is Overfull. Step may order it to be aborted, by its owner.
func (s *Slicer) Reserve(now time.Time, tenant string, aborts int, owner any) *Place {
	s.advance(now)
	if float64(2*(len(s.reserved)+1)) < s.burst {
		if !s.Overfull() {
			s.overfullAt = s.now
		}
		s.reserved = append(s.reserved, tenant)
		return &Place{tenant: tenant}
	}
	f := s.importsOf(tenant)
	if f == nil {
		return nil
	}
	defer s.closeIfIdle(now, f)
	if float64(len(f.running)+1) > f.rate {
		return nil
	}
	if r := s.Start(now, f, aborts, owner); r != nil {
		return &Place{tenant, r}
	}
	return nil
}

// Unreserve gives back a place.
func (s *Slicer) Unreserve(now time.Time, p *Place) {
	if p.request == nil {
		s.reserved, s.examined = without(s.reserved, p.tenant), 0
		return
	}
	s.Release(now, p.request, 0)
	s.closeIfIdle(now, p.request.flow)
}

// importsOf returns the tenant's flow, or nil if too many others have one.
func (s *Slicer) importsOf(tenant string) *Flow {
	if i := slices.IndexFunc(s.imports, func(f *Flow) bool { return f.Tenant == tenant }); i >= 0 {
		return s.imports[i]
	}
	if float64(len(s.imports)) >= max(s.unbooked, importersPart*s.slots) {
		return nil
	}
	f := &Flow{FlowOptions: FlowOptions{Tenant: tenant}, imports: true, demand: math.Inf(1), bucket: s.emptyBucket()}
	s.flows, s.imports = append(s.flows, f), append(s.imports, f)
	s.setRates()
	return f
}

func (s *Slicer) closeIfIdle(now time.Time, f *Flow) {
	if len(f.running) == 0 {
		s.Close(now, f)
		s.imports = without(s.imports, f)
		s.setRates()
	}
}

// Overfull reports whether another request still has a place that is reserved.
func (s *Slicer) Overfull() bool { return s.free() < 0 }

// free is how many more requests fit under the ceiling.
func (s *Slicer) free() int { return int(s.slots+s.burst) - s.open - len(s.reserved) }
