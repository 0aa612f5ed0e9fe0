package gate

import (
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// creditTurns is how many turns a crawl may make up for after an absence.
	creditTurns = 4
	// debtTurns is how many a new one may begin behind, for what others left unpaid.
	debtTurns = 16
	// A five-minute window can end just before a turn, and the lightest crawls have so few in
	// one that this matters. All get extraWeight, which only they notice.
	extraWeight = 0.025
)

// A fairQueue orders the crawls at a server, which is a host or an address, by weighted fair queueing. A crawl's
// usage is the server's time that it has had, divided by its share, and the next turn goes to the lowest.
// Crawls queue within their tenants (team.go), and newcomers may go first (newcomer.go).
//
// Choosing a turn takes time in the logarithm of the number of crawls.
type fairQueue[T any] struct {
	narrowedUntil instant // nothing grows back before then for the team that was last narrowed

	clock  instant       // the highest usage that has been given a turn by its rank
	fair   instant       // the usage that all would have if the server could be divided without turns
	turn   time.Duration // a moving mean
	weight int           // of the users together, within their tenants' totals

	teams     []*team[T] // by tenant
	spare     *team[T]   // room for the next, if any
	present   int        // those that have members
	sweepAt   int        // the number of teams at which those that have gone are forgotten
	ready     queue[team[T]]
	newcomers queue[team[T]]
	lead      lead
}

// A flow is one crawl in a fairQueue.
type flow[T any] struct {
	owner *T
	team  *team[T]

	weight   int
	counted  bool // its weight is part of its team's
	usage    instant
	requests int  // that it has made at the server
	charged  bool // it has paid for a turn

	ready, early place[flow[T]] // in its team's queues while it waits for a turn
	jumped       bool           // its latest turn went before its rank
	ledUntil     instant        // see chargeLeads
	advance      time.Duration  // what such turns have added to the leads
}

// join puts a flow into the queue, or else follows its tenant's total weight.
func (q *fairQueue[T]) join(now instant, f *flow[T], owner *T, tenant *wire.Owner) {
	if f.team == nil {
		f.owner, f.team, f.usage = owner, q.joinTeam(now, tenant.GetTenant()), q.clock
		f.ready.owner, f.early.owner = f, f
	}
	f.team.setTotal(int(tenant.GetTotalWeight()))
}

func (f *flow[T]) leave() {
	f.stopWaiting()
	f.uncount()
	f.team.leave()
}

// count makes the flow one of those among which the server is divided. Its weight must not change until uncount.
func (f *flow[T]) count() {
	f.counted = true
	f.team.addWeight(f.weight)
}

func (f *flow[T]) uncount() {
	if f.counted {
		f.counted = false
		f.team.addWeight(-f.weight)
	}
}

// scaling is the part of the flow's weight that counts.
func (f *flow[T]) scaling() float64 {
	weight := f.team.weight
	if !f.counted {
		weight += f.weight
	}
	return min(1, float64(f.team.total)/float64(weight))
}

func (f *flow[T]) effectiveWeight() float64 { return float64(f.weight) * f.scaling() }

func (f *flow[T]) fullShare() float64 { return (float64(f.weight) + extraWeight) * f.scaling() }

// A bid describes a flow's turns.
type bid struct {
	length time.Duration // of the server's time
	share  float64       // its fullShare, or less if it cannot use all that is due to that
	out    int           // turns that it has been given, and has not paid for
}

// stride is how much one turn adds to the flow's usage.
func (b bid) stride() time.Duration { return scale(b.length, 1/b.share) }

func (f *flow[T]) maxDebt(b bid) time.Duration {
	return scale(b.length, debtTurns/f.effectiveWeight())
}

// debt is what a flow that has yet to pay for a turn takes over. Short crawls get their turns early, and leave before they
// have paid for their last. Those that stay would never catch up if the next began level with them.
func (f *flow[T]) debt(b bid) time.Duration {
	if q := f.team.queue; !f.charged && q.fair > q.clock {
		return min(q.fair-q.clock, f.maxDebt(b))
	}
	return 0
}

// rank is the usage at the middle of the flow's next turn. Ranking by the start would favour
// light crawls whenever they begin together, and by the end heavy ones. The half turn goes by
// the weight and not the share, or a crawl with a long delay would wait for half of that again.
func (f *flow[T]) rank(b bid) instant {
	halfTurn := scale(b.length, 0.5/f.fullShare())
	if f.isNew(b) { // It may leave after its first requests, so it waits until it is due those.
		return f.usage + f.debt(b) + halfTurn + scale(max(b.length, f.team.queue.turn), (firstRequests-0.5)/float64(f.weight))
	}
	f.limitCredit(b)
	return f.usage + time.Duration(b.out)*b.stride() + halfTurn
}

func (f *flow[T]) limitCredit(b bid) {
	f.usage = max(f.usage, f.team.queue.clock-creditTurns*b.stride())
}

// wait has the flow wait for a turn, or ranks it anew. Unless its place among the newcomers is never, it may go before its rank.
func (f *flow[T]) wait(b bid, early instant) {
	f.team.ready.put(&f.ready, f.rank(b))
	f.team.newcomers.put(&f.early, early)
	f.team.requeue()
}

func (f *flow[T]) isWaiting() bool { return f.ready.in != nil }

func (f *flow[T]) stopWaiting() {
	if f.isWaiting() {
		f.ready.leave()
		f.early.leave()
		f.team.requeue()
	}
}

// first returns the flow with the lowest rank among the teams that have room, or nil.
func (q *fairQueue[T]) first(hasRoom func(*team[T]) bool) *flow[T] {
	if p := q.ready.firstWhere(hasRoom); p != nil {
		return p.owner.ready.first()
	}
	return nil
}

// noteTurn records that the flow is about to be given a turn, and whether that goes before another's of a lower rank.
func (f *flow[T]) noteTurn(jumped bool) {
	if f.jumped = jumped; !jumped {
		q := f.team.queue
		q.clock = max(q.clock, f.team.behind(f.usage))
		f.repayLeads()
	}
}

// charge books the time that the flow has used of a server with so many connections.
func (f *flow[T]) charge(now instant, used time.Duration, b bid, connections int) {
	q := f.team.queue
	f.usage += f.debt(b)
	f.limitCredit(b)
	f.usage += scale(used, 1/b.share)
	f.charged, q.turn = true, blend(q.turn, used, 8)
	q.fair = max(q.fair, q.clock) + scale(used, 1/(float64(q.weight)+f.effectiveWeight()))
	if f.jumped {
		f.chargeLeads(now, used, connections)
	}
	f.team.charge(used)
}
