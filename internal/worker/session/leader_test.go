package session

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

type slowLeader struct {
	rpc.UnimplementedLeaderServer
	latency atomic.Int64
}

func (s *slowLeader) Report(ctx context.Context, _ *wire.Usage) (*wire.Grants, error) {
	wait.Sleep(ctx, time.Duration(s.latency.Load()))
	return &wire.Grants{}, ctx.Err()
}

func TestALeaderThatSlowsDownIsWaitedForAndNotAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, slow := rpctest.New(), &slowLeader{}
		defer network.Close()
		rpc.RegisterLeaderServer(network.Listen("c:2"), slow)
		l := newLeader(t.Context(), network.From("w"))
		l.learn("c:2", 1)
		ask := func(latency time.Duration) (time.Duration, error) {
			slow.latency.Store(int64(latency))
			began := time.Now()
			_, err := askLeader(l, l.term(), rpc.LeaderClient.Report, &wire.Usage{})
			return time.Since(began), err
		}
		for latency := leaderTimeout / 2; latency < maxLeaderTimeout; latency *= 2 {
			if _, err := ask(latency); err != nil {
				t.Errorf("a call of %v: %v", latency, err)
			}
		}
		for range 10 {
			_, _ = ask(0)
		}
		if waited, err := ask(time.Hour); err == nil || waited != leaderTimeout {
			t.Errorf("once it was quick again, its silence was borne for %v", waited)
		}
	})
}
