package hold

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

// minCommitGap keeps a crawl that is always in a hurry from flooding the ledger.
const minCommitGap = 20 * time.Millisecond

// lastAnswerGrace is how long a part that is no longer held here waits for the answer to its last commit.
const lastAnswerGrace = time.Second

// keepCommitting makes the partition's commits, one at a time, and stops the holder after the last.
func (h *holder) keepCommitting(p *partition.Partition) {
	defer crash.Recover(h.Crashed)
	defer h.cfg.Repacker.Forget(p)
	for start := (time.Time{}); h.awaitFlush() && wait.Sleep(h.ctx, minCommitGap-time.Since(start)); {
		h.pipeline.Meter().WaitBriefly(h.ctx)
		start = time.Now()
		if err := h.enterEpoch(p); err != nil {
			h.stop(err)
			return
		}
		charges := h.takeCharges()
		h.borrowed.beginCommit()
		began := time.Now()
		pending := p.BeginCommit(start)
		h.pipeline.Meter().Charge(time.Since(began))
		if pending != nil {
			failpoint.Sleep("no-fence", 250*time.Millisecond) // Pages arrive meanwhile, so a worker that freezes has a commit left to make.
			if err := h.commit(p, pending); err != nil {
				h.stop(err)
			}
		}
		memory.ReleaseAll(charges)
	}
}

func (h *holder) takeCharges() []*memory.Charge {
	h.mu.Lock()
	defer h.mu.Unlock()
	charges := h.uncommitted
	h.uncommitted = nil
	return charges
}

// commit returns nil if the pages are saved and the partition is still held here.
func (h *holder) commit(p *partition.Partition, pending *partition.PendingCommit) error {
	if h.cfg.Session.Starved() { // All its commits are late, and what borrowers have stored waits for them.
		h.cfg.Shipper.Names.UseHeadStart()
	} else {
		defer time.AfterFunc(copyIfLate, h.standby.Send).Stop()
	}
	defer time.AfterFunc(partition.OverdueAfter, func() { p.NoteOverdue(pending) }).Stop()
	hopeless := func(err error) bool {
		return partition.Damaged(err) || errors.Is(err, frontier.ErrLost) || errors.Is(err, frontier.ErrPanic)
	}
	if err := wait.Retry(h.ctx, hopeless, func() error { return pending.Prepare(h.ctx) }); err != nil {
		return err
	}
	if err := h.findBorrowed(); err != nil {
		return err
	}
	commit, result, err := h.ship(pending)
	for err == nil && result.Convened {
		result, err = h.commitAgain(p, commit)
	}
	if errors.Is(err, frontier.ErrLost) {
		return err
	}
	// The news that the crawl is no longer held here may overtake the answer to its last commit.
	if a, _ := h.orders(); pending.Ends() && (!a.Run || commit != nil && commit.Ending != wire.Ending_RELEASE) {
		h.standby.Forget(h.cfg.Session.Context())
	}
	if err == nil && !result.Rejected && pending.Ends() && h.root != nil {
		p.Committed(time.Now(), pending, result)
		h.root.noteRelease(p)
	}
	if err != nil || pending.Ends() {
		return errNotHeld
	}
	if result.Rejected {
		h.log.Warn("commit rejected", "token", h.token, "why", result.Why)
		return errNotHeld
	}
	h.borrowed.committed()
	h.noteBackedUp(result.BackedUp)
	p.Committed(time.Now(), pending, result)
	h.standby.SetStandby(result.StandbyAddress)
	if commit.GetWantsStandby() {
		h.standbyAsked.Store(true)
	}
	if h.takeover != nil {
		h.takeover.committed.Store(true)
	}
	if h.root != nil { // The root names its spans where they lie, so they are never repacked.
		h.root.due.Raise()
	} else if section := pending.Section(); section != nil {
		h.cfg.Repacker.Keep(time.Now(), p, *section, result.SealedBytes)
	}
	return nil
}

// ship sends a commit to the ledger, once what it names is stored. A release that names nothing waits for no other crawl's upload.
func (h *holder) ship(pending *partition.PendingCommit) (commit *wire.Commit, result *wire.CommitResult, err error) {
	write := func(w *pack.Writer) *wire.Commit {
		commit = pending.Write(w)
		commit.Epoch, commit.Split = h.epoch, commit.Ending == wire.Ending_RELEASE && h.splits.Load()
		h.askForStandby(commit)
		h.copyIfWorthIt(commit)
		commit.Slow = h.partition.Load().IsSlow()
		return commit
	}
	ctx := h.ctx
	if a, _ := h.orders(); h.root != nil && !a.Run && pending.Ends() {
		// The root must hear of this commit, so the news that the part is released must not cut off the answer.
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(h.cfg.Session.Context())
		defer cancel()
		defer context.AfterFunc(h.ctx, func() { time.AfterFunc(lastAnswerGrace, cancel) })()
	}
	switch s := h.cfg.Shipper; {
	case pending.OnlyReleases():
		result, err = s.Commit(ctx, write(nil))
	case h.fillsExtent(pending.Records()):
		extent := pack.NewWriter(s.Names.Extent(h.id().Crawl(), 0))
		pending.WriteExtent(extent)
		result, err = s.ShipWith(ctx, extent, h.crawl, pending.Size(), write)
	default:
		result, err = s.Ship(ctx, h.crawl, pending.Size(), write)
	}
	return commit, result, err
}
