package hold

// A holder that is told to hand its partition over fetches on until its successor has a copy
// of the log. The partition then decides when to wind down: see partition/handover.go.

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// standbyAfter is how long a crawl runs before it gets a standby. Many have ended by then.
	standbyAfter = 10 * time.Second
	// restingAfter leaves time for a commit that is due anyway.
	restingAfter = 2 * time.Second
	// A call to the standby costs up to a quarter of a page. It is made at once for a commit of copyPages, for a crawl
	// with as many visits, and for freeCopies others of each worker in a second. The rest are copied if they take copyIfLate.
	copyPages, freeCopies = 4, 2
	copyIfLate            = timing.RenewEvery / 2
	// successorPatience is how long a hand-over waits for that copy. Without one, the successor reads the store.
	successorPatience = timing.SilentAfter
	// splitAfter keeps a holder from obeying an order to split that was meant for the one before it.
	splitAfter = 2 * timing.SilentAfter
	// maxBlindHolders bounds the moves of a new crawl while no worker reaches any site.
	maxBlindHolders = 2
)

// errStuck makes a holder release its partition without the pages that it has failed to save.
var errStuck = fmt.Errorf("a hand-over cannot wait for the store any longer: %w", frontier.ErrLost)

// errUnconnected does the same for a new crawl, which has none.
var errUnconnected = fmt.Errorf("its first connection gets no reply, so it tries another worker: %w", frontier.ErrLost)

// split hands the partition over, to this worker if no other is named, and has the ledger copy its head for a new part.
func (h *holder) split(successor string) {
	if _, leaving := h.orders(); leaving == nil && h.divisible.Load() && time.Since(h.began) > splitAfter {
		h.splits.Store(true)
		h.handOver(cmp.Or(successor, h.cfg.Session.Lease()))
	}
}

// askForStandby has a commit ask for one, if the crawl is long or is to be handed over.
func (h *holder) askForStandby(commit *wire.Commit) {
	commit.WantsStandby = commit.Position.GetRanMs() >= standbyAfter.Milliseconds()
	if _, successor := h.orders(); successor != nil {
		commit.WantsStandby, commit.Successor = true, *successor
	}
}

// copyIfWorthIt sends the standby a commit that has just been written.
func (h *holder) copyIfWorthIt(commit *wire.Commit) {
	pages := commit.Position.GetSaved() - h.saved
	h.saved = max(h.saved, commit.Position.GetSaved())
	if _, successor := h.orders(); successor != nil || commit.WantsStandby && (pages >= copyPages || h.pipeline.Visits() >= copyPages || !h.cfg.Session.Starved() && h.cfg.freeCopies.Allow()) {
		h.standby.Send()
	}
}

// A leaving is how far feed has come with the order to hand over.
type leaving struct {
	ordered time.Time
	named   chan struct{} // closed when the ledger has made the successor the standby
	begun   bool
}

// advance returns when it must be called again, unless the holder is woken before.
func (l *leaving) advance(h *holder, p *partition.Partition, successor string) (next time.Time) {
	now := time.Now()
	if l.begun {
		if h.cfg.Health.Web.Down() && p.CommitHangs(now) { // To fetch on is no use here.
			h.stop(errStuck)
		}
		return time.Time{}
	}
	if l.named == nil && !h.cfg.Health.Web.Down() {
		l.ordered, l.named = now, make(chan struct{})
		go func() {
			defer h.wake.Raise()
			defer close(l.named)
			h.nameStandby()
		}()
	}
	if next = l.ordered.Add(successorPatience); now.Before(next) && !(wait.Closed(l.named) && h.standby.Settled()) {
		return next
	}
	l.begun = true
	h.cfg.Shipper.Rush()
	p.HandOver(now, successor)
	return time.Time{}
}

// standByWhileResting gets a standby for a crawl that makes no commit to ask with.
func (h *holder) standByWhileResting(ranBefore time.Duration) {
	for pause := max(standbyAfter-ranBefore, 0) + restingAfter; wait.Sleep(h.ctx, pause); pause = standbyAfter {
		if h.standbyAsked.Load() {
			return
		}
		h.nameStandby()
	}
}

// nameStandby asks for a standby, which is the successor if there is one, by a commit that has nothing else.
func (h *holder) nameStandby() {
	a, _ := h.orders()
	commit := &wire.Commit{Crawl: h.crawl, Token: h.token, Epoch: a.Epoch}
	h.askForStandby(commit)
	commit.WantsStandby = true
	if result, err := h.cfg.Shipper.Commit(h.ctx, commit); err == nil && !result.Rejected {
		h.standbyAsked.Store(true)
		h.standby.SetStandby(result.StandbyAddress)
	}
}

// leaveIfBlind hands over a new crawl that no site has answered yet, if this worker reaches none. The leader would
// take ten seconds over that, since it must be sure. Such a crawl has nothing to lose by a needless move.
func (h *holder) leaveIfBlind(p *partition.Partition) {
	if !h.isUntried(p) {
		return
	}
	if !h.hurried.Load() { // A probe costs some site a connection.
		h.hurried.Store(h.cfg.Health.Web.Hurry())
	}
	if h.cfg.Health.Web.Down() {
		h.handOver("")
	}
}

// leaveIfStuck lets go of such a crawl if the worker's packets seem to vanish. If it is only the site that is dead, the crawl loses a second.
// A starved worker is only slow to see the reply.
func (h *holder) leaveIfStuck(url string) {
	if p := h.partition.Load(); !h.cfg.Session.Starved() && h.cfg.Health.Web.Stuck(url) && p != nil && h.isUntried(p) {
		h.stop(errUnconnected)
	}
}

// isUntried reports whether the crawl is new, has had no answer, and may try another worker.
func (h *holder) isUntried(p *partition.Partition) bool {
	a, _ := h.orders()
	return h.token <= maxBlindHolders && a.Head.GetPosition().GetSaved() == 0 && time.Since(h.began) <= timing.BarAfter && p.AnsweredSite() == ""
}
