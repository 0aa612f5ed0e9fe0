package gate

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

// teamCredit is how far a team's usage may trail the clock. It lets a few new crawls start together.
const teamCredit = creditTurns * quantum

// A team is one tenant's flows in a fairQueue, which together get no more than one flow
// of the tenant's total weight would. Two things see to that.
//
// Their weights are scaled down to the total, which divides the team's part among them. And the
// team has a usage of its own, which none of its flows may go before. Otherwise a hundred crawls
// could each take one turn that hangs, and new crawls could take the places of those in debt.
type team[T any] struct {
	queue   *fairQueue[T]
	tenant  string
	total   int
	members int
	weight  int // of the flows that are counted
	usage   instant
	lead    lead

	ready, newcomers     queue[flow[T]] // the flows that wait, by rank; and those of them that may go first
	inReady, inNewcomers place[team[T]] // by the first of each

	// Trouble that only one tenant meets narrows only its own part of the server, since it may have provoked that.
	occupied   int // connections
	most       int // of those, when it was last narrowed; zero if it never was
	narrowedAt instant
}

func (q *fairQueue[T]) findTeam(tenant string) (int, bool) {
	return slices.BinarySearchFunc(q.teams, tenant, func(t *team[T], name string) int { return strings.Compare(t.tenant, name) })
}

// joinTeam returns a tenant's team, with one more member.
func (q *fairQueue[T]) joinTeam(now instant, tenant string) *team[T] {
	if len(q.teams) > q.sweepAt { // One that is ahead stays, or its tenant could shed that by pausing between crawls.
		q.teams = slices.DeleteFunc(q.teams, func(t *team[T]) bool { return t.members == 0 && t.usage <= q.clock && t.lead.forgivenAt <= now })
		q.sweepAt = 2 * len(q.teams)
	}
	i, found := q.findTeam(tenant)
	if !found {
		t := q.spare
		if t == nil {
			t = new(team[T])
		}
		q.spare, t.queue, t.tenant, t.total = nil, q, tenant, math.MaxInt32
		t.inReady.owner, t.inNewcomers.owner = t, t
		q.teams = slices.Insert(q.teams, i, t)
	}
	t := q.teams[i]
	if t.members++; t.members == 1 {
		q.present++
	}
	return t
}

func (t *team[T]) leave() {
	if t.members--; t.members == 0 {
		t.queue.present--
	}
}

// setTotal takes zero for no bound.
func (t *team[T]) setTotal(total int) {
	t.queue.weight -= min(t.weight, t.total)
	t.total = cmp.Or(total, math.MaxInt32)
	t.queue.weight += min(t.weight, t.total)
}

func (t *team[T]) addWeight(weight int) {
	t.queue.weight += min(t.weight+weight, t.total) - min(t.weight, t.total)
	t.weight += weight
}

// requeue follows every change to the team's queues or its usage.
func (t *team[T]) requeue() {
	t.queue.ready.put(&t.inReady, t.behind(t.ready.next()))
	t.queue.newcomers.put(&t.inNewcomers, t.newcomers.next())
}

// isAhead reports whether the team has had more of the server than it is due so far.
func (t *team[T]) isAhead() bool { return t.usage > t.queue.clock }

// behind puts a rank off until the team is due again. The team's flows keep their order.
func (t *team[T]) behind(rank instant) instant {
	if !t.isAhead() || rank >= t.usage {
		return rank
	}
	return t.usage - (t.usage-rank)/1024
}

// charge books time that the team has used, or takes some back. It allows for extraWeight, or the
// team's usage would outrun those of its flows, which order them.
func (t *team[T]) charge(used time.Duration) {
	t.usage = max(t.usage, t.queue.clock-teamCredit) + scale(used, 1/(float64(t.total)*(1+extraWeight)))
	t.requeue()
}

// isAtMost reports whether it has all that its narrowing allows. That grows back as a width does.
func (t *team[T]) isAtMost(now instant) bool {
	return t.most > 0 && t.occupied >= t.most+int(max(0, now-t.narrowedAt-holdOff)/growEvery)
}

func (q *fairQueue[T]) isShared() bool { return q.present > 1 }

// narrowTenant halves the connections that a tenant has. It returns zeros if it has changed nothing.
func (q *fairQueue[T]) narrowTenant(now instant, tenant string) (from, to int) {
	i, found := q.findTeam(tenant)
	if !found {
		return 0, 0
	}
	t := q.teams[i]
	if t.most > 0 && now < t.narrowedAt+halveEvery {
		return 0, 0
	}
	t.most, t.narrowedAt, q.narrowedUntil = max(t.occupied/2, 1), now, now+holdOff
	return t.occupied, t.most
}
