package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/workload"
)

// keepToTotals lowers the weights of each tenant's claims just so far that, together,
// they get no more of capacity than one claim of the tenant's total weight would.
func (a *auditor) keepToTotals(claims []claim, capacity float64) {
	byTenant := map[int][]*claim{}
	for i := range claims {
		byTenant[claims[i].tenant] = append(byTenant[claims[i].tenant], &claims[i])
	}
	allowed := func(tenant int, level float64) float64 {
		if total := a.Workload.Tenants.TotalWeightOf(tenant); total > 0 {
			return min(taken(byTenant[tenant], level), level*float64(total))
		}
		return taken(byTenant[tenant], level)
	}
	level := levelFor(capacity, func(level float64) (sum float64) {
		for tenant := range byTenant {
			sum += allowed(tenant, level)
		}
		return sum
	})
	for tenant, own := range byTenant {
		if most := allowed(tenant, level); most < taken(own, level) {
			lower := levelFor(most, func(level float64) float64 { return taken(own, level) })
			for _, c := range own {
				c.weight *= lower / level
			}
		}
	}
}

// taken is what claims get if each unit of weight is worth level.
func taken(claims []*claim, level float64) (sum float64) {
	for _, c := range claims {
		sum += min(c.demand, level*c.weight)
	}
	return sum
}

// levelFor finds by bisection the level at which a rising amount reaches its goal. It is huge if none does.
func levelFor(goal float64, amount func(level float64) float64) float64 {
	low, high := 1e-9, 1e9
	for high > low*(1+1e-6) {
		if middle := math.Sqrt(low * high); amount(middle) < goal {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}

// attackClaims returns, by tick, the claims of the attacking tenant's crawls that have no story. What one could use cannot
// be worked out. So it claims what it got on average from its first request to its last, with a weight of 1.
// Its claim lasts between its requests too, since a crawl that is owed a sixth of a slot has none open most of the time.
func (a *auditor) attackClaims() map[int][]claim {
	attacking, unanswered := map[string]bool{}, map[string]bool{}
	for _, attack := range a.Attacks {
		for _, id := range attack.Crawls {
			attacking[id] = true
		}
	}
	for _, crawls := range a.sites {
		if s := crawls[0]; len(crawls) == 1 && s.isAttacker() && s.ID == "" { // A POST that timed out may have made it all the same.
			unanswered[s.site.Domain()] = true
		}
	}
	type use struct{ from, to, open time.Duration }
	uses := make([]use, len(a.Log.Crawls))
	for _, r := range a.Log.Requests {
		if u := &uses[r.Crawl]; attacking[a.Log.Crawls[r.Crawl]] || unanswered[a.Log.Sites[r.Site]] {
			*u = use{min(cmp.Or(u.from, r.Start), r.Start), max(u.to, r.End), u.open + r.End - r.Start}
		}
	}
	claims := map[int][]claim{}
	for _, u := range uses {
		first, last := tickOf(u.from), tickOf(u.to)
		c := claim{tenant: a.Workload.Tenants.AttackerNumber(), weight: 1, demand: float64(u.open) / float64(timeOf(last+1-first))}
		for n := first; n <= last && u.open > 0; n++ {
			claims[n] = append(claims[n], c)
		}
	}
	return claims
}

// isAttacker reports whether the crawl is the attacking tenant's. Such a crawl is promised no share,
// since its own tenant's attacks may take that, and the cluster may pause it with them.
func (s *story) isAttacker() bool {
	return s.Plan.Tenant == s.auditor.Workload.Tenants.AttackerNumber()
}

// isBlocked reports whether an attack takes turns at the crawl's host which no site can see.
func (s *story) isBlocked() bool {
	return slices.ContainsFunc(s.auditor.Workload.Attacks, func(a workload.Attack) bool { return a.Group == s.Plan.Group })
}

// An Attack says what became of one attack.
type Attack struct {
	Name    string         `json:"name"`
	Answers map[int]int    `json:"answers"` // by status
	States  map[string]int `json:"states"`  // of its crawls, at the end
	// If it blocked a host: the part of the time for which the victim had a request open there, and its longest wait.
	VictimBusy        float64 `json:"victim_busy,omitempty"`
	VictimWaitSeconds float64 `json:"victim_wait_seconds,omitempty"`
}

func (a *auditor) measureAttack(attack *record.Attack, plan workload.Attack) Attack {
	result := Attack{Name: attack.Name, Answers: attack.Answers, States: attack.States}
	if i := slices.IndexFunc(a.stories, func(s *story) bool { return s.Plan.Group == plan.Group }); i >= 0 {
		var busy, longest time.Duration
		last := plan.At
		for _, r := range a.stories[i].requests {
			if r.Start >= plan.At && r.End <= a.End {
				busy, longest, last = busy+r.End-r.Start, max(longest, r.Start-last), r.End
			}
		}
		result.VictimBusy, result.VictimWaitSeconds = float64(busy)/float64(a.End-plan.At), max(longest, a.End-last).Seconds()
	}
	return result
}

func (a Attack) String() string {
	text := fmt.Sprintf("answers %v, crawls %v", a.Answers, a.States)
	if a.VictimWaitSeconds > 0 {
		text += fmt.Sprintf("; its victim had the host for %s of the time, and waited up to %s", showPart(a.VictimBusy), showSeconds(a.VictimWaitSeconds))
	}
	return text
}
