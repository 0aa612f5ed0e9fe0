package share

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// learnTime is how long a new Planner waits for silent workers before it
	// plans without them.
	learnTime = 2 * time.Second

	// silenceTime is how long a holder may go unheard and still be believed over
	// another worker that reports the same crawl.
	silenceTime = time.Second

	// Others have a crawl's slots while it has no holder. It catches up by weighing
	// catchUpPart more, which is little enough that they keep their shares meanwhile.
	catchUpPart = 0.025

	// A new worker or a raised weight is planned for at once, unless the last plan
	// is younger than minPlanGap.
	minPlanGap = 100 * time.Millisecond

	// One round of reports stands for at most maxElapsed seconds. After a longer pause it
	// shows a cluster that is only just starting up again.
	maxElapsed = 1.0
)

// A Planner divides the cluster's slots among crawls and lays the shares out as
// grants. All that it knows comes from the workers' reports, so a new leader
// starts with a new one. It is not safe for concurrent use.
type Planner struct {
	workers  []*worker // slices as well as maps, so that plans are repeatable
	byLease  map[string]*worker
	accounts []*account
	byCrawl  map[string]*account
	orphans  map[string]*account // those that lately lost their holders, as they were then

	firstReport time.Time
	planned     time.Time // zero while it is still learning
	level       float64   // slots owed to a unit of weight; 0 if all demand is met
	toll        float64   // the part of the shares that the workers' overhead costs
}

// A worker is a live lease.
type worker struct {
	lease *wire.Lease
	heard time.Time
	usage *wire.Usage
	held  []*account
	parts []*part // the grants that it gets

	busy     float64 // slots in use, smoothed
	lapsed   float64 // of them, those still held under loans that have ended
	rested   float64 // slots left empty to spare its CPU
	overhead float64 // slots that are kept idle, or go to prompt crawls beyond their grants
	level    float64 // as Planner.level, among its pinned crawls
	room     float64 // slots not yet booked, during a plan

	crowdedSince time.Time // since when its homebound crawls have been too many
	arrears      float64   // seconds of their shares that they have gone without
	lastMove     time.Time
	moves        []move
}

// An account is a running crawl.
type account struct {
	demand  *wire.Demand
	earlier float64 // slots, in the report before that
	holder  *worker
	since   time.Time // when this holder first reported it
	seen    time.Time // when it last did
	gone    bool

	home  *part
	loans []*part
	shuns []shun

	inUse   float64   // slots, at the last reports
	busy    float64   // the same, smoothed
	slack   float64   // slots that it was granted and did not ask for, smoothed
	want    float64   // its demand, corrected by what it does use
	trust   float64   // want as a multiple of demand
	growth  float64   // of trust, if the crawl again uses more than it was thought to want
	raised  time.Time // when trust last grew
	doubt   float64   // seconds for which its use has been seen to contradict want
	share   float64
	balance float64 // slot-seconds that it is owed for the recent past
	missed  float64 // seconds that it was without a holder, and has yet to make up
	target  float64 // its share, corrected by the balance
	unmet   float64 // of the target, not yet booked, during a plan
	shed    float64 // slots of its holder that it leaves alone, to spare that worker's CPU
	spread  float64 // over how many borrowers, while it does
	prompt  bool
	whole   bool // it is narrow, and fits on its holder

	// The weight that share was computed from. A holder that knows of a higher one
	// anticipates the next plan, and must not take this one for the answer.
	dividedBy int32

	lacksConnections bool // on a worker other than its smallest borrower
}

// A part is a crawl's grant on one worker.
type part struct {
	account *account
	worker  *worker
	booked  float64 // slots
	granted float64 // the same, with its cut of the slots that nobody booked

	busy, waiting, excessWait float64 // as last reported
	usedAt                    time.Time
}

// A shun makes a borrower that could not use its grant the crawl's last choice.
type shun struct {
	worker *worker
	until  time.Time
}

// Standing is a crawl's place in the division of slots.
type Standing struct {
	Demand, Share, InUse float64 // slots
	// Limit is what holds the crawl back: its share, or what its holder reported.
	Limit crawl.Bottleneck
}

// NewPlanner returns a Planner that knows of no workers.
func NewPlanner() *Planner {
	return &Planner{byLease: map[string]*worker{}, byCrawl: map[string]*account{}, orphans: map[string]*account{}}
}

// Join adds a worker, or records a change to its lease.
func (p *Planner) Join(lease *wire.Lease) {
	w := p.byLease[lease.Id]
	if w == nil {
		w = &worker{}
		p.byLease[lease.Id] = w
		p.workers = append(p.workers, w)
	}
	w.lease = lease
}

// Leave forgets a worker. The crawls that it held get nothing until others report them.
func (p *Planner) Leave(id string) {
	w := p.byLease[id]
	if w == nil {
		return
	}
	for _, a := range w.held {
		if a.holder == w {
			p.forget(a)
			p.orphans[a.demand.Crawl] = a
		}
	}
	for _, pt := range w.parts {
		pt.account.loans = without(pt.account.loans, pt)
	}
	delete(p.byLease, id)
	p.workers = without(p.workers, w)
}

// Report takes in a worker's report, which must not change afterwards. Those of
// workers that have not joined are ignored. One with news may lead to a Plan.
func (p *Planner) Report(now time.Time, usage *wire.Usage) {
	w := p.byLease[usage.Lease]
	if w == nil {
		return
	}
	if p.firstReport.IsZero() {
		p.firstReport = now
	}
	news := w.usage == nil
	w.heard, w.usage = now, usage
	before := w.held
	w.held = make([]*account, 0, len(usage.Demands))
	for _, a := range before {
		if a.holder == w {
			a.seen = time.Time{}
		}
	}
	for _, d := range usage.Demands {
		if a := p.claim(now, w, d.Crawl); a != nil {
			news = news || a.demand != nil && d.Weight > a.demand.Weight
			if d.Limit != a.demand.GetLimit() && stalled(a.demand) {
				a.trust = 1 // What it could use until now says nothing of what it can.
			}
			if a.trust < 1 && d.Slots > 0 && d.Slots < a.demand.GetSlots() {
				// It loses demand that it could not use anyway, so its want stays.
				a.trust = min(1, a.trust*a.demand.Slots/d.Slots)
			}
			a.earlier = a.demand.GetSlots()
			a.demand, a.seen = d, now
			w.held = append(w.held, a)
		}
	}
	for _, a := range before {
		if a.holder == w && a.seen.IsZero() {
			p.forget(a)
		}
	}
	if news && now.Sub(p.planned) >= minPlanGap {
		p.Plan(now)
	}
}

// stalled reports whether the crawl waits for what it has fetched to be stored.
func stalled(d *wire.Demand) bool {
	return bottleneck(d) == crawl.ByMemory || bottleneck(d) == crawl.ByStore
}

func bottleneck(d *wire.Demand) crawl.Bottleneck { return crawl.Bottleneck(d.GetLimit()) }

// claim returns the account of a crawl that w says it holds, or nil if another
// worker has the better claim. Reports cross during a move, and flipping
// between two holders would send borrowers to and fro.
func (p *Planner) claim(now time.Time, w *worker, crawl string) *account {
	a := p.byCrawl[crawl]
	switch {
	case a == nil:
		a = &account{trust: 1}
		if old := p.orphans[crawl]; old != nil {
			a.missed = min(old.missed+now.Sub(old.seen).Seconds(), catchUpPart*windowSeconds)
			delete(p.orphans, crawl)
		}
		p.byCrawl[crawl] = a
		p.accounts = append(p.accounts, a)
	case a.holder == w:
		return a
	case now.Sub(a.seen) < silenceTime && !a.holder.isMoving(a, w):
		return nil
	}
	a.holder, a.since, a.shed = w, now, 0
	a.home = &part{account: a, worker: w}
	a.loans = slices.DeleteFunc(a.loans, func(pt *part) bool { return pt.worker == w })
	return a
}

func (p *Planner) forget(a *account) {
	if !a.gone {
		a.gone = true
		delete(p.byCrawl, a.demand.Crawl)
	}
}

// Plan recomputes the shares and the grants from the latest reports.
func (p *Planner) Plan(now time.Time) {
	p.accounts = slices.DeleteFunc(p.accounts, func(a *account) bool { return a.gone })
	maps.DeleteFunc(p.orphans, func(_ string, a *account) bool { return now.Sub(a.seen).Seconds() > windowSeconds })
	if p.planned.IsZero() {
		if !p.hasLearned(now) {
			return
		}
		p.adoptGrants(now)
		p.planned = now
	}
	elapsed := min(now.Sub(p.planned).Seconds(), maxElapsed)
	p.planned = now
	for _, w := range p.workers {
		w.held = slices.DeleteFunc(w.held, func(a *account) bool { return a.gone || a.holder != w })
	}
	p.measure(now, elapsed)
	p.shed(elapsed)
	p.correct(elapsed)
	p.divide()
	p.place(now)
	p.planMoves(now, elapsed)
}

// hasLearned reports whether enough is known to replace the last leader's grants.
func (p *Planner) hasLearned(now time.Time) bool {
	if p.firstReport.IsZero() {
		return false
	}
	return now.Sub(p.firstReport) >= learnTime ||
		!slices.ContainsFunc(p.workers, func(w *worker) bool { return w.usage == nil })
}

// adoptGrants carries on with the last leader's choice of where each crawl runs.
func (p *Planner) adoptGrants(now time.Time) {
	for _, w := range p.workers {
		for _, u := range w.usage.GetFlows() {
			switch a := p.byCrawl[u.Crawl]; {
			case a == nil || u.Granted <= 0:
			case a.holder == w:
				a.home.booked = u.Granted
			default:
				a.loans = append(a.loans, &part{account: a, worker: w, booked: u.Granted, usedAt: now})
			}
		}
	}
}

// Grants returns a worker's part of the last plan, for the caller to keep. Nil
// means that the worker should go on with the grants that it has.
func (p *Planner) Grants(id string) *wire.Grants {
	w := p.byLease[id]
	if w == nil || w.usage == nil || p.planned.IsZero() {
		return nil
	}
	grants := &wire.Grants{Level: p.level, Toll: p.toll, RestedSlots: int32(w.rested)}
	for _, pt := range w.parts {
		a := pt.account
		borrowed := a.holder != w
		if a.gone || a.partOn(w) != pt || borrowed && w.lease.Draining {
			continue
		}
		grants.Grants = append(grants.Grants, &wire.Grant{
			Crawl: a.demand.Crawl, Weight: a.dividedBy, HolderAddress: a.holder.lease.Address,
			Slots: pt.granted, Ceiling: p.ceiling(pt), Borrowed: borrowed,
			LatencyS: a.demand.LatencyS, MaxRequests: pt.maxRequests(),
		})
	}
	for _, m := range w.moves {
		if !m.account.gone && m.account.holder == w && p.byLease[m.successor.lease.Id] != nil {
			grants.Moves = append(grants.Moves, &wire.Move{Crawl: m.account.demand.Crawl, Successor: m.successor.lease.Id})
		}
	}
	return grants
}

// Standing describes a crawl as of the last plan, if a worker has reported it.
func (p *Planner) Standing(id string) (Standing, bool) {
	a := p.byCrawl[id]
	if a == nil {
		return Standing{}, false
	}
	s := Standing{Demand: a.demand.Slots, Share: a.share, InUse: a.inUse, Limit: bottleneck(a.demand)}
	if a.share < a.want && !a.overBudget() {
		s.Limit = crawl.ByShare
	}
	return s, true
}

// Load says how poor a home a worker would be for one more partition: about 1
// when its own crawls take all its slots, its memory, or its CPU. Borrowed work
// does not count, since that makes way.
func (p *Planner) Load(id string) float64 {
	if w := p.byLease[id]; w != nil {
		return w.load()
	}
	return 0
}

func (w *worker) load() float64 {
	// Every partition costs something, however idle it is now.
	const perPartition = 0.005
	var cpu float64
	for _, a := range w.held {
		cpu += a.demand.CpuLoad
	}
	return max(w.crowding(), cpu, w.usage.GetMemoryLoad()) + perPartition*float64(len(w.held))
}

func (w *worker) slots() float64 { return float64(w.lease.Slots) }

// crowding is the part of the worker's slots that is owed to homebound crawls.
func (w *worker) crowding() float64 {
	var slots float64
	for _, a := range w.held {
		if a.homebound() {
			slots += a.share
		}
	}
	return slots / max(w.slots(), 1)
}

// mayBorrow reports whether the worker can be given other workers' crawls.
func (w *worker) mayBorrow() bool { return w.usage != nil && !w.lease.Draining }

func (a *account) weight() float64 {
	weight := float64(max(a.demand.Weight, 1))
	if a.missed > 0 {
		return weight * (1 + catchUpPart)
	}
	return weight
}

// narrow reports whether the crawl has few connections beyond its share. Every
// worker that runs a crawl keeps a visit waiting, and with it a connection, so a
// narrow crawl loses by being split.
func (a *account) narrow() bool { return a.want < a.narrowWant() }

func (a *account) narrowWant() float64 { return 1.1*a.share + 4 }

// homebound reports whether the crawl is narrow and small enough to run whole.
func (a *account) homebound() bool { return a.pinned() || a.whole }

// pinned reports whether the crawl has too few connections to be split at all.
func (a *account) pinned() bool { return a.want < 4 }

// parts yields the crawl's grant on its holder, and then its loans.
func (a *account) parts(yield func(*part) bool) {
	if !yield(a.home) {
		return
	}
	for _, pt := range a.loans {
		if !yield(pt) {
			return
		}
	}
}

// descending orders by key, largest first.
func descending[T any](key func(T) float64) func(a, b T) int {
	return func(a, b T) int { return cmp.Compare(key(b), key(a)) }
}
