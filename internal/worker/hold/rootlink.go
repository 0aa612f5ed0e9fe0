package hold

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

// reportEvery is how often a part reports between its commits, since only answers bring it mail and pages.
const reportEvery = 200 * time.Millisecond

var errNoRoot = errors.New("nobody holds the crawl's root")

// A rootLink takes the reports of one part's holder to the crawl's root, one at a time.
type rootLink struct {
	h     *holder
	epoch int64       // in which the part was loaded
	due   wait.Signal // a commit has landed
	last  *wire.PartReport

	reports int64
	holder  *wire.HolderReply // of the root, as last heard
	failing time.Time         // since when calls to that holder have failed, or zero
	asked   time.Time         // when the ledger last said who it is
}

func newRootLink(h *holder, a *wire.Assignment) *rootLink {
	return &rootLink{h: h, epoch: a.Epoch, due: wait.NewSignal()}
}

// keepReporting returns when the holder stops. A part that cannot reach its root joins that on its worker.
func (l *rootLink) keepReporting(p *partition.Partition) {
	h := l.h
	defer crash.Recover(h.Crashed)
	for l.due.Raise(); l.due.Await(h.ctx, time.Now().Add(reportEvery)); {
		if answer, err := l.send(h.ctx, p.Report(time.Now())); err == nil {
			p.Answered(time.Now(), answer)
		} else if !l.failing.IsZero() && time.Since(l.failing) > timing.RootUnreachedFor && l.holder.Lease != h.cfg.Session.Lease() {
			h.log.Warn("the part cannot reach its root, and moves to the root's worker", "error", err)
			h.handOver(l.holder.Lease)
			l.failing = time.Time{}
		}
	}
}

// noteRelease keeps the report of the last commit of a crawl that is stopping, since no further holder will make it.
func (l *rootLink) noteRelease(p *partition.Partition) {
	if a, _ := l.h.orders(); !a.Run {
		l.last = p.Report(time.Now())
		l.last.Status.Released = true
	}
}

// sendLast must follow keepReporting. If it fails, those pages are saved when the crawl is resumed.
func (l *rootLink) sendLast() {
	if l.last == nil {
		return
	}
	ctx, cancel := context.WithTimeout(l.h.cfg.Session.Context(), timing.ReportTimeout)
	defer cancel()
	_ = wait.Retry(ctx, func(err error) bool { return errors.Is(err, errNoRoot) }, func() error {
		_, err := l.send(ctx, l.last)
		return err
	})
}

func (l *rootLink) send(ctx context.Context, report *wire.PartReport) (*wire.PartAnswer, error) {
	h := l.h
	l.reports++
	report.Part, report.Epoch, report.Token, report.Number = h.crawl, l.epoch, h.token, l.reports
	if answer := h.cfg.adopt(report); answer != nil {
		l.holder, l.failing = nil, time.Time{}
		return answer, nil
	}
	if l.findRoot(ctx); l.holder.GetAddress() == "" {
		return nil, errNoRoot
	}
	ctx, cancel := context.WithTimeout(ctx, timing.ReportTimeout)
	defer cancel()
	began := time.Now()
	answer, err := rpc.NewLenderClient(h.cfg.Network.Conn(l.holder.Address)).Adopt(ctx, report)
	if err == nil {
		l.failing = time.Time{}
	} else if l.failing.IsZero() {
		l.failing = began
	}
	return answer, err
}

// findRoot asks the ledger if the root's holder is unknown or does not answer. While the ledger is away, the last one stands.
func (l *rootLink) findRoot(ctx context.Context) {
	if l.holder.GetAddress() != "" && l.failing.IsZero() || time.Since(l.asked) < timing.RenewEvery {
		return
	}
	l.asked = time.Now()
	holder, err := l.h.cfg.Holder(ctx, wire.FirstPartition(l.h.id().Crawl()))
	if err != nil {
		return
	} else if holder.Token != l.holder.GetToken() || holder.Address == "" {
		l.failing = time.Time{}
	}
	l.holder = holder
}
