package session

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A tardyCoordinator grants the longest lease, after its latency.
type tardyCoordinator struct {
	rpc.UnimplementedLedgerServer
	latency        atomic.Int64
	refuses        atomic.Bool
	beats, commits atomic.Int32
}

func (c *tardyCoordinator) answer(ctx context.Context) error {
	if c.refuses.Load() {
		return status.Error(codes.Unavailable, "restarting")
	}
	wait.Sleep(ctx, time.Duration(c.latency.Load()))
	return ctx.Err()
}

func (c *tardyCoordinator) Renew(ctx context.Context, _ *wire.RenewRequest) (*wire.RenewReply, error) {
	return &wire.RenewReply{TtlMs: timing.StarvedTTL.Milliseconds(), Coordinators: []string{"c:2"}}, c.answer(ctx)
}

func (c *tardyCoordinator) Beat(ctx context.Context, _ *wire.BeatRequest) (*wire.BeatReply, error) {
	c.beats.Add(1)
	return &wire.BeatReply{}, c.answer(ctx)
}

func (c *tardyCoordinator) Commit(ctx context.Context, _ *wire.CommitRequest) (*wire.CommitReply, error) {
	c.commits.Add(1)
	return &wire.CommitReply{Results: []*wire.CommitResult{{}}}, c.answer(ctx)
}

// withSlowAnswers runs a test against a starved worker, whose calls have come to take longer than callTimeout.
func withSlowAnswers(t *testing.T, test func(*testing.T, *rig, *tardyCoordinator)) {
	synctest.Test(t, func(t *testing.T) {
		r, c := &rig{network: rpctest.New()}, &tardyCoordinator{}
		defer r.network.Close()
		rpc.RegisterLedgerServer(r.network.Listen("c:2"), c)
		client, err := NewClient(r.network.From("w"), []string{"c:1"}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		r.Session = New(ctx, client, Config{Name: "w", OutOfTouch: inTouch})
		r.Starve()
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { r.Run(r) })
		<-r.Joined()
		c.latency.Store(int64(2 * callTimeout))
		time.Sleep(3 * callTimeout)
		test(t, r, c)
	})
}

func TestAWorkerWithALongLeaseBeatsWhenItIsRefusedAndNotWhenItIsAnsweredLate(t *testing.T) {
	withSlowAnswers(t, func(t *testing.T, _ *rig, c *tardyCoordinator) {
		if beats := c.beats.Load(); beats > 0 {
			t.Errorf("late answers brought %d beats", beats)
		}
		c.refuses.Store(true)
		if time.Sleep(timing.LateAfter + timing.BeatEvery); c.beats.Load() == 0 {
			t.Error("refusals brought no beat")
		}
	})
}

func TestACommitToASlowLedgerIsSentOnce(t *testing.T) {
	withSlowAnswers(t, func(t *testing.T, r *rig, c *tardyCoordinator) {
		if err := r.commit(); err != nil || c.commits.Load() != 1 {
			t.Errorf("after %d calls: %v", c.commits.Load(), err)
		}
	})
}

func TestALeaderThatIsAsSlowAsBeforeIsNotDoubted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, slow := rpctest.New(), &slowLeader{}
		defer network.Close()
		rpc.RegisterLeaderServer(network.Listen("c:2"), slow)
		l := newLeader(t.Context(), network.From("w"))
		l.learn("c:2", 1)
		doubted := func(latency time.Duration) bool {
			slow.latency.Store(int64(latency))
			l.doubt.Lower()
			_, _ = askLeader(l, l.term(), rpc.LeaderClient.Report, &wire.Usage{})
			return len(l.doubt) > 0
		}
		if first, second, silent := doubted(2*doubtAfter), doubted(2*doubtAfter), doubted(time.Hour); !first || second || !silent {
			t.Errorf("doubted at the first slow answer: %v, at the second: %v, and without one: %v", first, second, silent)
		}
	})
}
