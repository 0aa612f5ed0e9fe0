package hold

import (
	"context"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

// rootCommitGap is the least time between a root's commits. Pages are not saved, nor granted, before the next.
const rootCommitGap = 200 * time.Millisecond

// maxRootMailBytes holds the mail of 25,000 pages a second for about ten seconds.
const maxRootMailBytes = 512 << 20

// A rootHolder drives the root of a divided crawl under one token. All that the root has not committed is
// still with the parts, so it needs no standby, and leaves at once when it is told to.
type rootHolder struct {
	tenure
	root atomic.Pointer[partition.Root] // nil until it is loaded
}

func (c *Crawls) holdRootLocked(a *wire.Assignment) {
	r := &rootHolder{tenure: tenure{driver: newDriver(c.cfg, a.Crawl), token: a.Head.Token, epoch: a.Epoch, assignment: a}}
	if c.roots[a.Crawl] = r; c.draining {
		r.handOver("")
	}
	c.startLocked(func() { r.run(a) }, func() {
		if c.roots[a.Crawl] == r {
			delete(c.roots, a.Crawl)
		}
	})
}

// Adopt answers a part's report. It returns nil unless the crawl's root is open here, in the report's epoch.
func (c *Crawls) Adopt(report *wire.PartReport) *wire.PartAnswer {
	c.mu.Lock()
	r := c.roots[wire.PartitionID(report.Part).Crawl()]
	c.mu.Unlock()
	if r == nil || r.ctx.Err() != nil || r.epoch != report.Epoch || r.root.Load() == nil {
		return nil
	}
	defer crash.Recover(r.stop)
	answer, due, err := r.root.Load().Adopt(time.Now(), report)
	if err != nil {
		r.stop(err)
		return nil
	} else if due {
		r.flush.Raise()
	}
	return answer
}

// run is the holder's whole life.
func (r *rootHolder) run(a *wire.Assignment) {
	pprof.SetGoroutineLabels(r.ctx)
	var committer sync.WaitGroup
	if a.Inherited {
		r.stop(errReload)
	} else {
		committer.Go(func() { r.stop(r.keepCommitting(a)) })
	}
	successor := r.awaitLeaving()
	r.stop(errNotHeld)
	if committer.Wait(); successor != nil {
		r.release(*successor)
	} else {
		r.leave()
	}
}

// awaitLeaving returns when the root has stopped, or else who should have it next.
func (r *rootHolder) awaitLeaving() *string {
	for r.wake.Await(r.ctx, time.Now().Add(timing.SilentAfter)) {
		if _, successor := r.orders(); successor != nil {
			return successor
		} else if root := r.root.Load(); root != nil && root.HearsFewParts(time.Now().Add(-timing.RootUnheardFor)) {
			r.log.Warn("most parts do not reach their root, so it tries another worker")
			return new("")
		}
		r.flush.Raise() // The orders may have changed, and a root that is to stop waits by the clock.
	}
	return nil
}

// keepCommitting loads the root, and makes its commits. It returns why it has stopped.
func (r *rootHolder) keepCommitting(followed *wire.Assignment) error {
	defer crash.Recover(r.stop)
	var root *partition.Root
	err := r.loadWith(r.ctx, func() (err error) {
		root, err = partition.OpenRoot(r.ctx, r.cfg.Health.Store, followed, time.Now)
		return err
	})
	if err != nil {
		return err
	}
	if followed.OnlyCounts {
		return r.countLinks(root, followed)
	}
	root.AllowMail(min(r.cfg.Resources.Memory.Ceiling(), maxRootMailBytes))
	r.root.Store(root)
	for start := (time.Time{}); r.flush.Await(r.ctx, time.Time{}) && wait.Sleep(r.ctx, rootCommitGap-time.Since(start)); {
		if a, _ := r.orders(); a != followed {
			if err := root.Update(time.Now(), a); err != nil {
				return err
			}
			followed = a
		}
		if pending := root.BeginCommit(time.Now()); pending != nil {
			start = time.Now()
			if err := r.commit(root, pending); err != nil {
				return err
			}
		}
	}
	return context.Cause(r.ctx)
}

// countLinks is all that the root of a cancelled crawl does.
func (r *rootHolder) countLinks(root *partition.Root, a *wire.Assignment) error {
	account, meter := r.cfg.Resources.Memory.Open(a.Owner.GetTenant(), func() {}), r.cfg.Resources.Brake.Open(a.Owner.GetTenant())
	defer account.Close()
	defer meter.Close()
	cfg := partition.Config{
		Store: r.cfg.Health.Store, Pool: r.cfg.Frontiers, Memory: account, CPU: meter, Patterns: r.cfg.Resources.Patterns,
		NewName: r.cfg.Shipper.Names.Name, Wake: func() {}, RequestCommit: func() {},
	}
	if err := r.loadWith(r.ctx, func() error { return root.CountLinks(r.ctx, cfg, a) }); err != nil {
		return err
	}
	return r.commit(root, root.BeginCommit(time.Now()))
}

func (r *rootHolder) commit(root *partition.Root, pending *partition.PendingCommit) error {
	result, err := r.cfg.Shipper.Ship(r.ctx, r.crawl, 0, func(w *pack.Writer) *wire.Commit {
		commit := pending.Write(w)
		commit.Epoch = r.epoch
		return commit
	})
	switch {
	case err == nil && result.Convened:
		return errReload
	case err != nil, pending.Ends():
		return errNotHeld
	case result.Rejected:
		r.log.Warn("commit rejected", "token", r.token, "why", result.Why)
		return errNotHeld
	}
	root.Committed(time.Now(), pending, result)
	return nil
}
