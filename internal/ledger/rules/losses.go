package rules

// A worker that is killed outright, as by the kernel for want of memory, leaves no evidence.
// All that is known is which crawls it held, and for how long. A crawl whose holders keep
// dying within seconds is therefore tried in a cell, like one that evidence points at, but only for about
// twice as long as its last holder lived. A wrong guess costs a crawl some seconds of speed.

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// Each loss of a holder is a point, and each pointsHalfLife under one holder halves them. A loss
	// within suddenLoss, with no page saved, is suddenPoints. So a trial takes four of those, or sixteen quick ones.
	pointsHalfLife = 5 * time.Second
	suddenLoss     = 2 * time.Second
	suddenPoints   = 4
	trialPoints    = 16
	// A crawl that needs longer to kill looks just like one whose holders are killed from outside. So it is tried
	// only after longestStreak losses in a row, which is more than any such storm that we test.
	longestStreak = 120
	// After lossMemory under one holder no point is left, and the head drops the record.
	lossMemory = time.Minute

	// shortestTrial lets a cell start, get its hosts, and fetch the page that was being fetched.
	shortestTrial = 5 * time.Second
	longestTrial  = 10 * time.Minute
	// One death makes no more suspects than a worker's cells can try within longestQueue.
	longestQueue = 30 * time.Second
)

// A Loss is the end of a lease, with the heads of the running crawls that it held.
type Loss struct {
	heard time.Time // the lease's last renewal
	cell  bool
	heads map[string]*wire.Head
}

// Judge returns the new Losses of each of those crawls. The leader writes them as it finds the crawls new holders.
func Judge(lost *Loss) map[string]*wire.Losses {
	verdicts := map[string]*wire.Losses{}
	var suspects []suspect
	for id, head := range lost.heads {
		old := cmp.Or(head.Losses, &wire.Losses{})
		v, ran := proto.CloneOf(old), min(lost.heard.Sub(time.Unix(0, old.Since)), lossMemory)
		v.Since, verdicts[id] = 0, v
		switch {
		case lost.cell:
			postponeTrial(v)
		case old.TrialNs > 0: // it was still waiting for a cell
		case ran < 0:
			// From its second point on, no worker starts a crawl without renewing first. So this
			// one was dead already, or else the crawl now gets that point.
			v.Points = max(v.Points, min(v.Points+1, 2))
		case ran < suddenLoss && head.Position.GetSaved() == old.Saved:
			v.Points += suddenPoints
		default:
			v.Points = v.Points>>(ran/pointsHalfLife) + 1
		}
		if ran >= 0 && !lost.cell && old.TrialNs == 0 {
			v.Streak = old.Streak + 1
		}
		if (v.Points >= trialPoints || v.Streak >= longestStreak) && v.TrialNs == 0 && ran >= 0 {
			suspects = append(suspects, suspect{id, v, doubled(shortestTrial+2*ran, v.Trials)})
		}
	}
	chooseForTrial(suspects)
	return verdicts
}

type suspect struct {
	crawl  string
	losses *wire.Losses
	trial  time.Duration
}

// chooseForTrial takes the worst suspects. If the culprit is not among them, the next death takes
// the next. Among equals the newest crawl goes first, since the others did no harm before it came.
func chooseForTrial(suspects []suspect) {
	slices.SortFunc(suspects, func(a, b suspect) int {
		return cmp.Or(cmp.Compare(b.losses.Points, a.losses.Points), cmp.Compare(b.crawl, a.crawl))
	})
	var queue time.Duration
	for i, s := range suspects {
		if i%wire.CellsPerWorker == 0 {
			queue += s.trial
		}
		if i >= wire.CellsPerWorker && queue > longestQueue {
			return
		}
		s.losses.TrialNs = int64(s.trial)
	}
}

// postponeTrial follows the loss of a cell that its worker did not live to report. That proves
// nothing, as their machine may have failed. But some kernels kill a whole container for one
// process's memory, and then only waiting ever longer protects the neighbours. A worker runs
// a postponed trial beside no other, so that an innocent crawl does not die with a culprit twice.
func postponeTrial(v *wire.Losses) {
	v.TrialNs = max(v.TrialNs, int64(shortestTrial))
	v.QuarantineNs = int64(doubled(shortestTrial, v.Doublings))
	v.Doublings += 3 // it can grow fast, since a second such loss is hardly an innocent crawl's
}

func doubled(d time.Duration, times int32) time.Duration {
	return min(d<<min(times, maxDoublings), longestTrial)
}

// endTrial ends the trial of a crawl that is being released. If it served all of it, the next
// is twice as long, since a culprit may need longer in a cell than it did on a worker.
func endTrial(head *wire.Head, now time.Time) {
	if old := head.Losses; old.GetTrialNs() > 0 {
		head.Losses = &wire.Losses{Trials: old.Trials, Since: now.UnixNano(), Saved: head.Position.GetSaved()}
		if now.UnixNano()-old.Since >= old.TrialNs {
			head.Losses.Trials++
		}
	}
}

// startClock notes that a crawl has a holder again after a loss.
func startClock(head *wire.Head, now time.Time) {
	if head.Losses != nil && head.Losses.Since == 0 {
		head.Losses = proto.CloneOf(head.Losses)
		head.Losses.Since, head.Losses.Saved = now.UnixNano()+head.Losses.QuarantineNs, head.Position.GetSaved()
	}
}
