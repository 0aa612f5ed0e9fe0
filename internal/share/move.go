package share

// This file decides which partitions should change holders. A move pauses its crawl
// for a commit and a resume, so it needs one of five reasons:
//
//   - A narrow crawl is being lent, and would fit whole on another worker.
//   - Its holder has over twice the partitions of another worker, which is probably new.
//   - Its holder's CPU is needed by a giant, or its holder's machine is always late (sluggish.go).
//   - No borrower can reach its holder, and it is owed much more than that can give.
//   - Its holder reaches no site, or is starved of CPU, unlike most others.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// settleTime is how long a choice of worker stands, unless it costs a crawl its share.
	// Most small crawls finish within it.
	settleTime = 30 * time.Second

	// partitionLoad is what a partition adds to its holder's load, however idle it is.
	partitionLoad = 0.005
)

// planMoves orders moves, those with the least state to load first.
func (p *Planner) planMoves(now time.Time) {
	for _, w := range p.workers {
		w.partitions = len(w.held)
		w.shedding = slices.ContainsFunc(w.held, func(a *account) bool { return a.homeLimit > 0 })
	}
	var movable, stranded []*account
	for _, a := range p.accounts {
		if now.Sub(a.ordered) > orphanTime {
			a.successor = nil
		}
		if len(a.bookings) <= 1 || !a.narrow() {
			a.fitted = now
		}
		if a.successor != nil {
			a.countAsMoved()
		} else if p.stranded(now, a) || a.holder != nil && (a.holder.blind || a.holder.starved) && now.Sub(a.rescued) > settleTime {
			stranded = append(stranded, a)
		} else if a.holder != nil && a.homeLimit == 0 && duration(a.demand.LatencyS) < reactionTime {
			movable = append(movable, a) // A hand-over would cut slower fetches off.
		}
	}
	homes := slices.DeleteFunc(slices.Clone(p.workers), func(w *worker) bool {
		return !w.mayBorrow() || w.shedding || w.usage.MemoryLoad > highLoad || now.Sub(w.heard) > silenceTime
	})
	if well := slices.DeleteFunc(slices.Clone(homes), (*worker).ailing); len(well) > 0 {
		homes = well
	} else { // The store is away. A standby can fetch all the same, which a blind holder cannot.
		movable, stranded = nil, slices.DeleteFunc(stranded, func(a *account) bool { return !a.holder.blind })
	}
	for _, a := range stranded {
		others := slices.DeleteFunc(slices.Clone(homes), func(w *worker) bool { return w == a.holder || now.Sub(w.strandedAt) < settleTime })
		if a.holder.strandedAt = now; len(others) > 0 {
			_, a.successor = extremes(others)
			a.ordered, a.rescued = now, now
			a.countAsMoved()
		}
	}
	homes = slices.DeleteFunc(homes, func(w *worker) bool { return now.Sub(w.strandedAt) < settleTime })
	if len(homes) == 0 {
		return
	}
	roomiest, emptiest := extremes(homes)
	movable = slices.DeleteFunc(movable, func(a *account) bool { return a.betterHome(now, roomiest, emptiest) == nil })
	slices.SortStableFunc(movable, func(a, b *account) int { return cmp.Compare(a.demand.Pending, b.demand.Pending) })
	for _, a := range movable {
		if to := a.betterHome(now, roomiest, emptiest); to != nil {
			a.successor, a.ordered = to, now
			a.countAsMoved()
			roomiest, emptiest = extremes(homes)
		}
	}
}

// findBlind marks the workers that reach no site, although one has answered another worker well after their failures began.
// The leader bars such a worker only after ten seconds, since that throws work away. A move does not, and so need not wait.
func (p *Planner) findBlind(now time.Time) {
	ago := func(w *worker, ms int64) time.Time { return w.heard.Add(-time.Duration(ms) * time.Millisecond) }
	var answered time.Time
	for _, w := range p.workers {
		if a := w.usage.GetAnswered(); a != nil && w.usage.WebFailingMs == 0 && ago(w, a.AgoMs).After(answered) {
			answered = ago(w, a.AgoMs)
		}
	}
	for _, w := range p.workers {
		failing := w.usage.GetWebFailingMs()
		w.blind = failing > 0 && now.Sub(w.heard) < silenceTime && answered.Sub(ago(w, failing)) > timing.RenewEvery
	}
}

func (w *worker) ailing() bool {
	return w.blind || w.starved || w.sluggish || time.Duration(w.usage.GetStoreFailingMs())*time.Millisecond >= timing.SilentAfter
}

// watchLoans notes whether the crawl's loans lie idle while it takes all that it can at home.
func (a *account) watchLoans(now time.Time) {
	idle := 0
	for _, bk := range a.bookings[1:] {
		if bk.usage.GetBusy() > 0 {
			a.idleLoansAt = time.Time{}
			return
		} else if bk.usage.GetFull() {
			idle++
		}
	}
	if home := a.bookings[0]; home.usage.GetBusy() < (1-margin)*home.booked {
		a.idleLoansAt = time.Time{}
	} else if a.holder.unreachedBy >= 2 { // That is proof, and needs no watching.
		a.idleLoansAt = now.Add(-3 * reactionTime)
	} else if idle >= 2 && a.idleLoansAt.IsZero() {
		a.idleLoansAt = now
	}
}

// stranded reports whether that has lasted, and costs it half of what it is owed. Its share is no
// guide, since that follows its use. If the trouble is everywhere, moving mends nothing, so it is seldom tried again.
func (p *Planner) stranded(now time.Time, a *account) bool {
	return a.holder != nil && !a.idleLoansAt.IsZero() && now.Sub(a.idleLoansAt) > 2*reactionTime &&
		now.Sub(a.rescued) > 2*settleTime && !a.capped && 2*a.inUse < min(a.demand.Slots, p.level*a.weight())
}

func extremes(homes []*worker) (roomiest, emptiest *worker) {
	return slices.MaxFunc(homes, func(v, w *worker) int { return cmp.Compare(v.vacancy, w.vacancy) }),
		slices.MinFunc(homes, func(v, w *worker) int { return v.partitions - w.partitions })
}

// betterHome returns the worker that the crawl should move to, or nil.
func (a *account) betterHome(now time.Time, roomiest, emptiest *worker) *worker {
	fits := func(w *worker) bool { return w != a.holder && w.vacancy > (1+margin)*a.target }
	overloaded := a.holder.shedding || a.holder.sluggish || a.holder.partitions > 2*(emptiest.partitions+2)
	switch {
	case now.Sub(a.fitted) > reactionTime && fits(roomiest):
		return roomiest
	case overloaded && now.Sub(a.since) >= settleTime && fits(emptiest):
		return emptiest
	}
	return nil
}

// countAsMoved keeps further moves from being ordered for a reason that this one has dealt with.
func (a *account) countAsMoved() {
	a.successor.vacancy -= a.target
	a.successor.partitions++
	if a.holder != nil {
		a.holder.partitions--
	}
}

// Load says how poor a home a worker would be for one more partition: about 1 when its own narrow
// crawls take all its slots, its memory, or its CPU. Other work does not count, since that makes way.
// It is infinite while the worker cannot fetch, and the largest finite number while it is sluggish, or only the store fails it.
func (p *Planner) Load(id string) float64 {
	w := p.byLease[id]
	if w == nil {
		return 0
	}
	if w.blind || w.starved {
		return math.Inf(1)
	} else if w.ailing() {
		return math.MaxFloat64
	}
	var cpu, slots float64
	for _, a := range w.held {
		cpu += a.demand.CpuLoad
		if a.narrow() {
			slots += min(a.share, w.slots())
		}
	}
	return max(slots/max(w.slots(), 1), cpu, w.withheld, w.usage.GetMemoryLoad()) + partitionLoad*float64(len(w.held))
}
