package gate

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// teamCredit is how far a team's usage may trail the host's clock. It lets a few new crawls start together.
const teamCredit = creditTurns * quantum

// A team is one tenant's claims on one host, which together get no more of it than
// one claim of the tenant's total weight would. Two things see to that.
//
// Their weights are scaled down to the total, which divides the team's part among them. And the
// team has a usage of its own, which none of its claims may go before. Otherwise a hundred crawls
// could each take one turn that hangs, and new crawls could take the places of those in debt.
type team struct {
	tenant string
	total  int
	claims int
	weight int // of those that are users
	usage  instant

	// A crawl of one page goes first, and leaves before it has paid. So first turns have a usage too, which goes
	// by the weight that the team really has. Once it is creditTurns ahead, further crawls begin there.
	firstTurns, newFrom instant
}

// joinTeam follows the claim's tenant's total weight. The claim must not be counted among the users.
func (c *claim) joinTeam() {
	h, owner := c.host, c.table.owner
	if c.team == nil && owner.GetTotalWeight() > 0 {
		i := slices.IndexFunc(h.teams, func(t *team) bool { return t.tenant == owner.Tenant })
		if i < 0 {
			i, h.teams = len(h.teams), append(h.teams, &team{tenant: owner.Tenant})
		}
		c.team = h.teams[i]
		c.team.claims++
		if len(c.ends) == 0 && c.team.newFrom > c.usage {
			c.usage, c.late = c.team.newFrom, true
		}
	}
	if c.team != nil {
		h.changeTeam(c.team, 0, cmp.Or(int(owner.GetTotalWeight()), math.MaxInt32))
	}
}

// leaveTeam keeps a team that is ahead, or its tenant could shed that by pausing between crawls.
func (c *claim) leaveTeam() {
	if h := c.host; c.team != nil {
		c.team.claims--
		h.teams = slices.DeleteFunc(h.teams, func(t *team) bool { return t.claims == 0 && max(t.usage, t.firstTurns) <= h.clock })
	}
}

// addWeight changes the weight of the host's users, on account of one claim.
func (h *host) addWeight(c *claim, weight int) {
	if c.team == nil {
		h.weight += weight
	} else {
		h.changeTeam(c.team, weight, c.team.total)
	}
}

func (h *host) changeTeam(t *team, moreWeight, total int) {
	h.weight -= min(t.weight, t.total)
	t.weight, t.total = t.weight+moreWeight, total
	h.weight += min(t.weight, t.total)
}

// scaling is the part of the claim's weight that counts.
func (c *claim) scaling() float64 {
	if c.team == nil {
		return 1
	}
	weight := c.team.weight
	if !c.counted {
		weight += c.weight
	}
	return min(1, float64(c.team.total)/float64(weight))
}

func (c *claim) effectiveWeight() float64 { return float64(c.weight) * c.scaling() }

// teamIsAhead reports whether the claim's team has had more of the host than it is due so far.
func (c *claim) teamIsAhead() bool { return c.team != nil && c.team.usage > c.host.clock }

// behindTeam puts a rank off until the claim's team is due again. The team's claims keep their order.
func (c *claim) behindTeam(rank instant) instant {
	if !c.teamIsAhead() || rank >= c.team.usage {
		return rank
	}
	return c.team.usage - (c.team.usage-rank)/1024
}

// cost is the usage for so much of the host's time. It allows for extraWeight, or the
// team's usage would outrun those of its claims, which order them.
func (t *team) cost(used time.Duration) time.Duration {
	return scale(used, 1/(float64(t.total)*(1+extraWeight)))
}

func (c *claim) chargeTeam(used time.Duration) {
	if t := c.team; t != nil {
		t.usage = max(t.usage, c.host.clock-teamCredit) + t.cost(used)
		if c.used == 0 && c.host.rotation != nil {
			turn := min(used, c.length()) // Its claim pays for more, if it stays.
			t.firstTurns = max(t.firstTurns, c.host.clock) + scale(turn, 1/float64(min(max(t.weight, c.weight), t.total)))
			t.newFrom = t.firstTurns - scale(turn, creditTurns/c.effectiveWeight())
		}
	}
}
