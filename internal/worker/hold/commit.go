package hold

import (
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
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
	if section := pending.Section(); section != nil {
		h.cfg.Repacker.Keep(time.Now(), p, *section, result.SealedBytes)
	}
	return nil
}

// ship sends a commit to the ledger, once what it names is stored. A release that names nothing waits for no other crawl's upload.
func (h *holder) ship(pending *partition.PendingCommit) (commit *wire.Commit, result *wire.CommitResult, err error) {
	write := func(w *pack.Writer) *wire.Commit {
		commit = pending.Write(w)
		commit.Epoch = h.epoch
		h.askForStandby(commit)
		h.copyIfWorthIt(commit)
		commit.Slow = h.partition.Load().IsSlow()
		return commit
	}
	switch s := h.cfg.Shipper; {
	case pending.OnlyReleases():
		result, err = s.Commit(h.ctx, write(nil))
	case h.fillsExtent(pending.Records()):
		extent := pack.NewWriter(s.Names.Extent(h.crawl, 0))
		pending.WriteExtent(extent)
		result, err = s.ShipWith(h.ctx, extent, h.crawl, pending.Size(), write)
	default:
		result, err = s.Ship(h.ctx, h.crawl, pending.Size(), write)
	}
	return commit, result, err
}

// giveUp pauses a crawl whose state is broken. What it has committed stays as it is.
// If only uncommitted work is lost, the partition is released, and the next holder does that work again.
// So it is if the fault lies in this worker's reads.
func (h *holder) giveUp(cause error) {
	a, _ := h.orders()
	commit := &wire.Commit{Crawl: h.crawl, Token: h.token, Epoch: h.epoch, Version: a.Version, Ending: wire.Ending_PAUSE, Reason: crawl.ReasonPanic}
	if errors.Is(cause, frontier.ErrLost) || partition.Damaged(cause) && h.cfg.Health.Store.Garbles(h.cfg.Session.Context(), h.cfg.Shipper.Names.Name()) {
		commit.Ending, commit.Reason = wire.Ending_RELEASE, ""
	} else if errors.Is(cause, partition.ErrEncrypted) {
		commit.Reason = crawl.ReasonSecret
	} else if partition.Damaged(cause) {
		commit.Reason = crawl.ReasonDamaged
	}
	result, err := h.cfg.Shipper.Commit(h.cfg.Session.Context(), commit)
	if err == nil && !result.Rejected && commit.Ending == wire.Ending_PAUSE {
		h.log.Error("pausing the crawl", "reason", commit.Reason, "error", cause)
		return
	}
	// A holder that was replaced without knowing it finds its objects collected, which
	// is no damage. If there is any, the next holder finds out for itself.
	h.log.Warn("giving up the partition", "error", cause)
}
