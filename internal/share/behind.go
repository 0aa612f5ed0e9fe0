package share

// Fewer than leastBehind crawls that are behind have costly pages, and show no shortage.
const leastBehind = 4

// Behind returns the part of the worker's small crawls whose responses wait long for the CPU. The worker serves the crawl that
// has had least first, so these wait only if it has too little CPU for all of them. A giant can always fetch more than one core
// can follow, and so says nothing. The tenant with most such crawls counts only if it is alone, or its costly pages could slow all others.
func (s *Slicer) Behind() float64 {
	type count struct{ small, behind int }
	var all, worst count
	tenants := map[string]count{}
	for _, f := range s.flows {
		c := tenants[f.Tenant]
		if tenants[f.Tenant] = c; f.demand > steadySlots {
			continue
		}
		c.small, all.small = c.small+1, all.small+1
		if f.IsBehind != nil && f.IsBehind() {
			c.behind, all.behind = c.behind+1, all.behind+1
		}
		if tenants[f.Tenant] = c; c.behind >= worst.behind {
			worst = c
		}
	}
	if len(tenants) > 1 {
		all = count{all.small - worst.small, all.behind - worst.behind}
	}
	if all.behind < leastBehind {
		return 0
	}
	return float64(all.behind) / float64(all.small)
}
