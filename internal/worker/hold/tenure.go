package hold

import (
	"context"
	"errors"
	"sync"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

var (
	// errNotHeld is why a holder stops when nothing is wrong with its crawl.
	errNotHeld = errors.New("the partition is no longer held here")
	// errReload stops one that cannot go on from what it has in memory.
	errReload = errors.New("the partition must be loaded again")
)

// A tenure is what the holder of a partition and that of a root have in common: one token, and the orders under it.
type tenure struct {
	driver
	token int64
	epoch int64 // in which it may commit: see bootstrap.go. It belongs to the goroutine that commits

	mu         sync.Mutex
	assignment *wire.Assignment // the latest
	successor  *string          // set when the partition should be handed over; empty means to anyone
}

// loadWith repeats open until it succeeds or finds damage.
func (h *tenure) loadWith(ctx context.Context, open func() error) error {
	return wait.Retry(ctx, partition.Damaged, func() error {
		err := open()
		if errors.Is(err, pack.ErrGarbled) {
			h.cfg.Health.Store.Doubt()
		}
		if err != nil && ctx.Err() == nil {
			h.log.Warn("cannot load the partition", "error", err)
		}
		return err
	})
}

// leave tells the ledger why the holder has stopped, unless the ledger knows.
func (h *tenure) leave() {
	switch cause := context.Cause(h.ctx); {
	case h.cfg.Session.Context().Err() != nil:
	case h.isBehindEpoch(), errors.Is(cause, errReload):
		h.release(h.cfg.Session.Lease())
	case !errors.Is(cause, errNotHeld):
		h.giveUp(cause)
	}
}

// orders returns what the holder has been told. The loop in feed carries that out.
func (h *tenure) orders() (a *wire.Assignment, successor *string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.assignment, h.successor
}

func (h *tenure) update(a *wire.Assignment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.assignment = a
	h.wake.Raise()
}

func (h *tenure) handOver(successor string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.successor = &successor
	h.wake.Raise()
}

// isBehindEpoch reports whether the holder has an assignment of an epoch in which it may not commit yet.
func (h *tenure) isBehindEpoch() bool {
	a, _ := h.orders()
	return a.Epoch != h.epoch
}

// release gives the partition up without its uncommitted work. If the successor is this lease, that gets it back under a new token.
func (h *tenure) release(successor string) {
	commit := &wire.Commit{Crawl: h.crawl, Token: h.token, Ending: wire.Ending_RELEASE, Successor: successor}
	_, _ = h.cfg.Shipper.Commit(h.cfg.Session.Context(), commit) // If it is rejected, the head has another token already.
}

// giveUp pauses a crawl whose state is broken. What it has committed stays as it is.
// If only uncommitted work is lost, the partition is released, and the next holder does that work again.
// So it is if the fault lies in this worker's reads.
func (h *tenure) giveUp(cause error) {
	a, _ := h.orders()
	commit := &wire.Commit{Crawl: h.crawl, Token: h.token, Epoch: h.epoch, Version: a.Version, Ending: wire.Ending_PAUSE, Reason: crawl.ReasonPanic}
	if errors.Is(cause, frontier.ErrLost) || partition.Damaged(cause) && h.cfg.Health.Store.Garbles(h.cfg.Session.Context(), h.cfg.Shipper.Names.Name()) {
		commit.Ending, commit.Reason, commit.Abandons = wire.Ending_RELEASE, "", errors.Is(cause, errCutOff)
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
