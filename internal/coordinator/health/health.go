// Package health is the leader's rule for workers that keep their leases and still cannot work.
//
// Each worker reports for how long the store, its disk, the leader and the web have been
// failing it. The rule is that a worker is blamed once it has failed for long enough while
// the others were well. In an outage nobody is blamed, since moving partitions would throw
// away what they have fetched and mend nothing. Nor does the time of an outage count
// afterwards, since some worker has to be the last to recover. The others are most workers, or
// else any one, if the failure is plainly the worker's own.
//
// A worker that is blamed for the leader is dismissed, which ends its lease. One that is
// blamed for anything else is barred: it loses its partitions and loans until it is well.
//
// A bar throws work away, and so takes ten seconds. A worker is told much sooner that it seems to be cut
// from the store, and then gives up only what has saved nothing there, if its own probe fails too.
//
// The package does no I/O, and takes the time as an argument.
package health

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// longestBarAfter is the most that takes the place of timing.BarAfter, for a while after the store was seen to be swamped.
const longestBarAfter = time.Minute

// An Action is what the leader should write to a worker's lease.
type Action int

// The actions.
const (
	Bar Action = iota
	Readmit
	Dismiss
)

// A Verdict is an action for one worker.
type Verdict struct {
	Lease  *wire.Lease
	Action Action
	Reason string // for a bar
}

// A Board holds the latest report of each worker. Its zero value is ready for concurrent use.
type Board struct {
	mu      sync.Mutex
	workers map[string]*worker // by lease
	sites   []answer           // the workers' latest, as of the last judgement
	failed  []string           // likewise, their failed hosts

	mostFailAlone bool      // as of the last judgement: see MustTryStore
	storeAnswered time.Time // when the last probe began that the store answered
	storeWorked   time.Time // likewise, if that was prompt and most workers were served too
}

type worker struct {
	record *wire.LeaseRecord

	reported                     bool
	heard                        time.Time     // its last report, or its joining
	store, disk, web, unanswered time.Duration // for how long each had been failing then
	answer                       answer
	failedHost                   string
	failedAtWeb                  bool  // ever
	unconnected                  bool  // to the store, so that it is not just waiting its turn
	stall                        stall // its latest

	// When a failure could last have been the cluster's and not its own.
	excusedFromBar, excusedFromDismissal time.Time
}

// An answer is the latest that a worker has had from any site.
type answer struct {
	origin string
	at     time.Time
}

// A stall is a long wait for the store that ended by itself.
type stall struct{ began, ended time.Time }

func (w *worker) cannotWork(time.Time) time.Duration     { return max(w.store, w.disk, w.web) }
func (w *worker) outOfTouch(now time.Time) time.Duration { return now.Sub(w.heard) + w.unanswered }

// dismissAfter is longer for a starved worker, whose calls are late. Others would have to load its crawls, with CPU that is short.
func (w *worker) dismissAfter() time.Duration {
	if w.record.Lease.Starved%2 == 1 {
		return timing.DismissAfter + timing.StarvedGrace
	}
	return timing.DismissAfter
}

// Join adds a lease, or takes a change to its record.
func (b *Board) Join(now time.Time, record *wire.LeaseRecord) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.workers == nil {
		b.workers = map[string]*worker{}
	}
	id := record.Lease.Id
	if b.workers[id] == nil {
		b.workers[id] = &worker{heard: now, excusedFromBar: now, excusedFromDismissal: now}
	}
	b.workers[id].record = record
}

// Leave forgets a lease that has ended.
func (b *Board) Leave(lease string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.workers, lease)
}

// Hear takes a report. It returns a site that has answered some worker, by which this one can test
// its own way to the web, and a host at which a worker that reaches no site has failed. There may be neither.
func (b *Board) Hear(now time.Time, usage *wire.Usage) (answered *wire.SiteAnswer, failedHost string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if w := b.workers[usage.Lease]; w != nil {
		w.hear(now, usage)
	}
	if len(b.sites) > 0 {
		site := b.sites[rand.N(len(b.sites))]
		answered = &wire.SiteAnswer{Origin: site.origin, AgoMs: now.Sub(site.at).Milliseconds()}
	}
	if len(b.failed) > 0 {
		failedHost = b.failed[rand.N(len(b.failed))]
	}
	return answered, failedHost
}

func (w *worker) hear(now time.Time, usage *wire.Usage) {
	ms := func(n int64) time.Duration { return time.Duration(n) * time.Millisecond }
	if w.store >= timing.BarAfter/2 && ms(usage.StoreFailingMs) < w.store {
		w.stall = stall{w.heard.Add(-w.store), w.heard}
	}
	w.reported, w.heard, w.failedHost, w.unconnected = true, now, usage.FailedHost, usage.StoreUnconnected
	w.store, w.disk, w.web, w.unanswered = ms(usage.StoreFailingMs), ms(usage.DiskFailingMs), ms(usage.WebFailingMs), ms(usage.UnansweredMs)
	w.failedAtWeb = w.failedAtWeb || w.web > 0
	if a := usage.Answered; a != nil {
		w.answer = answer{a.Origin, now.Add(-ms(a.AgoMs))}
	}
}

// StoreInDoubt reports whether the leader should try the store itself. The other workers
// are no proof that it works, since they may have had nothing to store.
func (b *Board) StoreInDoubt() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, w := range b.workers {
		if w.store >= timing.SilentAfter {
			return true
		}
	}
	return false
}

// StoreFailed notes that the store has failed the leader too.
func (b *Board) StoreFailed(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, w := range b.workers {
		w.excusedFromBar = now
	}
}

// StoreWorked notes that the store has answered a probe of the leader's.
func (b *Board) StoreWorked(began, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.storeAnswered = began
	served := 0
	for _, w := range b.workers {
		if w.reported && w.store < timing.RenewEvery {
			served++
		}
	}
	if now.Sub(began) < timing.RenewEvery && 2*served >= len(b.workers) { // A swamped store serves somebody at any moment.
		b.storeWorked = began
	}
}

// CutFromStore reports whether the store has worked for others well after it began to fail a worker.
func (b *Board) CutFromStore(now time.Time, lease string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	w := b.workers[lease]
	return w != nil && now.Sub(b.storeWorked) < timing.SilentAfter && b.storeWorked.Sub(w.heard.Add(-w.store)) >= timing.SilentAfter
}

// MustTryStore reports whether workers should probe the store although they have nothing to store.
// One that is idle would otherwise pass for well, and get the partitions of all that are cut off like itself.
func (b *Board) MustTryStore() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.mostFailAlone
}

// Judge applies the rule. It must be called often, and repeats a verdict until Join has shown its effect.
func (b *Board) Judge(now time.Time) (verdicts []Verdict) {
	b.mu.Lock()
	defer b.mu.Unlock()
	mostInTouch, mostCanWork := b.mostAreWell(now, (*worker).outOfTouch), b.mostAreWell(now, (*worker).cannotWork)
	storePatience, webWorkedAt := b.storePatience(now), b.gatherSites(now)
	inVain, anyCanWork := b.webWasTriedInVain(), b.anyCanWork(now)
	b.mostFailAlone = false
	for _, w := range b.workers {
		b.mostFailAlone = b.mostFailAlone || !mostCanWork && b.failsByItself(w)
		// An answer that another worker got well after this one's failures began counts for more than a majority.
		webWorks := w.web > 0 && webWorkedAt.Sub(w.heard.Add(-w.web)) > timing.WellBelow
		othersCanWork := mostCanWork && !(inVain && w.web > 0) || webWorks || anyCanWork && b.failsByItself(w)
		if !othersCanWork {
			w.excusedFromBar = now
		}
		if !mostInTouch {
			w.excusedFromDismissal = now
		}
		switch reason := w.reasonToBar(storePatience); {
		case !w.record.Dismissed && min(w.outOfTouch(now), now.Sub(w.excusedFromDismissal)) >= w.dismissAfter():
			verdicts = append(verdicts, Verdict{Lease: w.record.Lease, Action: Dismiss})
		case !w.record.Barred && reason != "" && now.Sub(w.excusedFromBar) >= timing.BarAfter:
			verdicts = append(verdicts, Verdict{Lease: w.record.Lease, Action: Bar, Reason: reason})
		case w.record.Barred && w.reported && (w.cannotWork(now) < timing.BarAfter || !othersCanWork):
			verdicts = append(verdicts, Verdict{Lease: w.record.Lease, Action: Readmit})
		}
	}
	return verdicts
}

// anyCanWork reports whether some worker could take others' partitions.
func (b *Board) anyCanWork(now time.Time) bool {
	for _, w := range b.workers {
		if w.reported && !w.record.Lease.Draining && max(w.cannotWork(now), w.outOfTouch(now)) < timing.WellBelow {
			return true
		}
	}
	return false
}

// failsByItself reports whether a worker's trouble is its own, however many others have the same.
// A swamped store keeps most workers waiting too, but it takes their connections, and serves each in the end.
func (b *Board) failsByItself(w *worker) bool {
	storeWorks := b.storeAnswered.After(w.heard.Add(-w.store))
	return w.disk > 0 || storeWorks && (w.unconnected && w.store > 0 || w.store >= longestBarAfter)
}

// webWasTriedInVain reports whether most workers have failed at some site, and no site is known to have answered any.
// Those that are idle again are then no better than the rest, and a crawl of dead sites would go round them for ever.
func (b *Board) webWasTriedInVain() bool {
	failed := 0
	for _, w := range b.workers {
		if w.failedAtWeb {
			failed++
		}
	}
	return len(b.sites) == 0 && 2*failed > len(b.workers)
}

func (w *worker) reasonToBar(storePatience time.Duration) string {
	switch {
	case w.store >= storePatience, w.store >= timing.BarAfter && w.unconnected:
		return "cannot reach the store"
	case w.disk >= timing.BarAfter:
		return "cannot write to its disk"
	case w.web >= timing.BarAfter && !failpoint.On("unbarred-worker"):
		return "reaches no site"
	}
	return ""
}

// mostAreWell reports whether, leaving out one that is not, most workers are well.
func (b *Board) mostAreWell(now time.Time, failing func(*worker, time.Time) time.Duration) bool {
	well := 0
	for _, w := range b.workers {
		if w.reported && failing(w, now) < timing.WellBelow {
			well++
		}
	}
	return len(b.workers) > 1 && 2*well >= len(b.workers)
}

// gatherSites collects the sites for Hear, and returns when one last answered a worker that is still well.
func (b *Board) gatherSites(now time.Time) (latest time.Time) {
	var sites []answer
	b.failed = b.failed[:0]
	for _, w := range b.workers {
		if w.failedHost != "" {
			b.failed = append(b.failed, w.failedHost)
		}
		if w.answer.origin != "" {
			sites = append(sites, w.answer)
		}
		if w.cannotWork(now) < timing.WellBelow && w.answer.at.After(latest) {
			latest = w.answer.at
		}
	}
	if len(sites) > 0 {
		b.sites = sites
	}
	return latest
}

// storePatience is how long a worker may wait for the store just now. A swamped store keeps
// a few workers waiting at any moment, which looks like a cut, but then serves them and keeps
// others waiting. Moving their partitions would only add reads. It shows as stalls of
// different workers at different times, which one cut or one outage does not cause.
func (b *Board) storePatience(now time.Time) time.Duration {
	var lastBegan, firstEnded time.Time
	var longest time.Duration
	for _, w := range b.workers {
		if now.Sub(w.stall.ended) > longestBarAfter {
			continue
		}
		if w.stall.began.After(lastBegan) {
			lastBegan = w.stall.began
		}
		firstEnded = wait.Earliest(firstEnded, w.stall.ended)
		longest = max(longest, w.stall.ended.Sub(w.stall.began))
	}
	if !lastBegan.After(firstEnded) {
		return timing.BarAfter
	}
	return min(2*longest, longestBarAfter)
}
