package session

// A short lease would not outlast an election. So a worker whose renewal is late beats: it tells every
// coordinator that it lives, which needs neither a leader nor a write. The leader ends no lease before timing.LeaseTTL
// unless most coordinators have heard no beat of it for timing.ShortTTL (see ledger/beats.go). A beat
// that most of them have answered therefore prolongs the permit, though only a renewal brings back one that has run out.

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// keepBeating beats whenever the permit runs low, until the session ends. It goes on after
// the permit has run out, so that the lease outlasts a time without a ledger.
//
// No beat prolongs a long lease. Its worker beats only while renewals are refused, so that it can ride and serve as a juror.
// Were it to beat whenever they are late, nodes that are short of CPU would get six times the calls.
func (s *Session) keepBeating(held Assignments) {
	for s.ctx.Err() == nil {
		pause := min(s.permit.Leeway().Left()-s.lowPermit(), time.Until(s.RenewedAt().Add(timing.LateAfter)))
		if pause <= 0 {
			if s.refused.Load() || s.latest.Load().length() <= timing.ShortTTL {
				s.beat(held)
			}
			pause = timing.BeatEvery
		}
		due := time.Now().Add(pause)
		wait.Sleep(s.ctx, pause)
		if timing.Strains(time.Since(due)) {
			s.Strain()
		}
	}
}

func (s *Session) lowPermit() time.Duration {
	if s.lending.standsAt(time.Now()) { // Its borrowers get what is left, and need time to come back for more.
		return timing.LenderBeatsBelow
	}
	return timing.BeatBelow
}

func (s *Session) beat(held Assignments) {
	sent, last := time.Now(), s.latest.Load()
	open := wait.Earliest(sent.Add(timing.ShortTTL), last.sent.Add(timing.LeaseTTL)).Add(-timing.ClockMargin)
	var answers, refusals atomic.Int32
	for _, address := range last.reply.Coordinators {
		go func() {
			ctx, cancel := context.WithTimeout(s.ctx, timing.ShortTTL)
			defer cancel()
			_, err := rpc.NewLedgerClient(s.client.network.Conn(address)).Beat(ctx, &wire.BeatRequest{Lease: s.lease})
			quorum := len(last.reply.Coordinators)/2 + 1
			if failpoint.On("beat-without-quorum") {
				quorum = 1
			}
			// Silence is more often a cut than a restart, and then the ledger should not have to wait for a jury.
			if status.Code(err) == codes.Unavailable && int(refusals.Add(1)) == quorum {
				s.client.juror.noteTurnedAway()
				s.ride(held, last)
			}
			if err != nil || int(answers.Add(1)) != quorum {
				return
			}
			s.refused.Store(false)
			if timing.Strains(time.Since(sent)) {
				s.Strain()
			}
			if last.reply.Witnessed && s.permit.prolong(Leeway{Open: open}) {
				held.Resume()
			}
		}()
	}
}
