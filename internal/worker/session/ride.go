package session

// This file is a worker's side of a ride, as a rider and as a juror: see package wire/jury.

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/jury"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// ride asks the jury of the last renewal to keep the permit going, if that runs low.
func (s *Session) ride(held Assignments, last *renewal) {
	sent, leeway := time.Now(), s.permit.Leeway()
	left := wait.Earliest(leeway.Begin, leeway.Open).Sub(sent)
	if left <= 0 || left > s.lowPermit() {
		return
	}
	until := wait.Earliest(sent.Add(timing.ShortTTL), last.sent.Add(timing.RideFor)).Add(-timing.ClockMargin)
	var vouches atomic.Int32
	for _, address := range last.reply.Jury {
		go func() {
			ctx, cancel := context.WithTimeout(s.ctx, left)
			defer cancel()
			_, err := rpc.NewJurorClient(s.client.network.Conn(address)).Vouch(ctx, &wire.BeatRequest{Lease: s.lease})
			if err != nil || int(vouches.Add(1)) != jury.ToRide(len(last.reply.Jury)) {
				return
			}
			if s.permit.prolong(Leeway{Begin: until, Open: until}) {
				held.Resume()
			}
			if s.riddenOn.Swap(last) != last {
				s.log.Warn("the coordinators seem to be restarting, and other workers agree, so this one goes on fetching for a while", "at_most", timing.RideFor)
			}
		}()
	}
}

// juror is rpc.JurorServer. Every worker serves it, and the ledger names those that count.
type juror struct {
	vouched    *jury.Memory
	turnedAway atomic.Pointer[time.Time] // when most coordinators last refused a beat; nil if a renewal has been answered since
	changed    wait.Broadcast
}

// Juror returns the worker's service as a juror.
func (c *Client) Juror() rpc.JurorServer { return &c.juror }

func (j *juror) noteTurnedAway() {
	j.turnedAway.Store(new(time.Now()))
	j.changed.Fire()
}

// Vouch waits a moment before it declines, since the caller may have missed the coordinators first.
func (j *juror) Vouch(ctx context.Context, request *wire.BeatRequest) (*wire.BeatReply, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.BeatEvery)
	defer cancel()
	for {
		changed := j.changed.Next()
		if at := j.turnedAway.Load(); at != nil && time.Since(*at) < 2*timing.BeatEvery {
			j.vouched.Note(time.Now(), request.Lease)
			return &wire.BeatReply{}, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, status.Error(codes.FailedPrecondition, "the coordinators have not turned this worker away")
		}
	}
}

func (j *juror) Unvouched(_ context.Context, request *rpc.QuietRequest) (*rpc.QuietReply, error) {
	return rpc.NewQuietReply(j.vouched.Quiet(time.Now(), request.Leases)), nil
}
