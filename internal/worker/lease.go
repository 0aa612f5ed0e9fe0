package worker

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	renewInterval = 500 * time.Millisecond
	renewTimeout  = 2500 * time.Millisecond
	// renewRetry follows a refusal, which unlike silence is known at once.
	renewRetry = 100 * time.Millisecond

	// complaintInterval is how often a worker says what keeps it from working.
	complaintInterval = 10 * time.Second

	// leaseMargin is how long before the reaper could act that requests are
	// stopped. It allows for timers that fire late, and clocks that run apart.
	leaseMargin = 150 * time.Millisecond
)

// A renewal is the outcome of one call.
type renewal struct {
	choice *choice
	sent   time.Time
	reply  *wire.RenewReply
	err    error
}

// renew takes the lease and keeps it, and ends the tenure once it has expired.
//
// A call that is slow is not given up: the next goes to another coordinator, and
// whichever is answered counts. So neither a frozen coordinator nor a slow ledger
// costs the lease.
func (t *tenure) renew() {
	outcomes := make(chan renewal)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var unanswered *choice
	var renewed time.Time
	complainAt := time.Now().Add(renewTimeout)
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.renewNow:
			timer.Reset(0)
		case <-timer.C:
			if unanswered != nil {
				t.coordinators.moveOn(unanswered)
			}
			unanswered = t.coordinators.choice()
			go t.renewAt(unanswered, renewed.IsZero(), outcomes)
			timer.Reset(renewInterval)
		case r := <-outcomes:
			if time.Now().After(complainAt) && t.complain(r) {
				complainAt = time.Now().Add(complaintInterval)
			}
			switch {
			case r.err != nil:
				if r.choice == unanswered {
					timer.Reset(renewRetry)
				}
			case r.reply.Expired:
				t.log.Warn("the lease has expired, so whatever was not committed under it is rejected")
				t.end()
			case r.sent.After(renewed):
				if renewed = r.sent; r.choice == unanswered {
					unanswered = nil
					t.coordinators.confirm(r.choice)
				}
				t.renewed(r)
			}
		}
	}
}

// complain logs a renewal that shows trouble which an operator may have to mend, if r is one.
func (t *tenure) complain(r renewal) bool {
	switch {
	case r.err != nil && t.permit.left() == 0:
		t.cannotJoin(r.choice, r.err)
	case r.reply.GetReplaced():
		t.log.Warn("a newer worker has the same --name, so this one is not listed, and is given no more crawls")
	default:
		return false
	}
	return true
}

func (w *Worker) cannotJoin(ch *choice, err error) {
	because := "the coordinator does not answer: check --join, and that the coordinators are up"
	if rpc.KeyRefused(err) {
		because = "the coordinator has another key: check FAIRSHARE_TOKEN, and that `fairshare --version` shows the same format there"
	}
	w.cfg.Log.Warn("waiting to join the cluster", "because", because, "coordinator", w.cfg.Join[ch.index], "error", err)
}

func (t *tenure) renewAt(ch *choice, first bool, outcomes chan<- renewal) {
	ctx, cancel := context.WithTimeout(t.ctx, renewTimeout)
	defer cancel()
	lease := &wire.Lease{
		Id: t.lease, Name: t.cfg.Name, Rack: t.cfg.Rack, Address: t.cfg.Advertise,
		Slots: int32(t.cfg.Slots), Cell: t.cfg.Cell, Lending: t.lending.declare(time.Now()),
		Draining: t.draining.Load() || t.cfg.Cell != nil || t.beganOutOfTouch && t.outOfTouch.Load(),
	}
	r := renewal{choice: ch, sent: time.Now()}
	holdings, held := t.followed()
	r.reply, r.err = t.coordinators.client(ch).Renew(ctx, &wire.RenewRequest{Lease: lease, First: first, Held: held})
	if r.err == nil && !r.reply.Expired {
		t.lending.acknowledged(lease.Lending)
		stopOutdated(holdings, r.reply)
	}
	select {
	case outcomes <- r:
	case <-t.ctx.Done():
	}
}

func (t *tenure) renewed(r renewal) {
	t.renewedAt.Store(&r.sent)
	t.generation.Store(max(t.generation.Load(), r.reply.Generation))
	t.generationMS.Store(r.reply.GenerationMs)
	t.shipper.rounds.advise(time.Duration(r.reply.RoundMs) * time.Millisecond)
	t.leader.learn(r.reply.LeaderAddress, r.reply.LeaderEpoch)
	// The reaper counts from when it saw this renewal, which is after it was sent.
	if lapsed := t.permit.set(r.sent.Add(time.Duration(r.reply.TtlMs)*time.Millisecond - leaseMargin)); lapsed {
		for _, h := range t.allHoldings() {
			h.flow.wake.raise()
		}
	}
	if !isClosed(t.joined) {
		t.log.Info("joined the cluster")
		close(t.joined)
	}
}
