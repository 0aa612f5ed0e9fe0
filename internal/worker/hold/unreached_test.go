package hold

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

type idleLender struct{ rpc.UnimplementedLenderServer }

func (idleLender) AwaitVisit(context.Context, *rpc.AwaitVisitRequest) (*rpc.AwaitVisitReply, error) {
	return &rpc.AwaitVisitReply{}, nil
}

func TestAHolderCountsAsUnreachedOnlyWhileProbesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, c := rpctest.New(), New(Config{})
		defer net.Close()
		wantAfter := func(d time.Duration, want ...string) {
			t.Helper()
			time.Sleep(d)
			if got := slices.Sorted(slices.Values(c.Unreached())); !slices.Equal(got, want) {
				t.Errorf("%v are unreached, want %v", got, want)
			}
		}
		rpc.RegisterLenderServer(net.Listen("well:1"), idleLender{})
		for _, address := range []string{"well:1", "back:1", "gone:1"} {
			c.cfg.unreached.doubt(t.Context(), net.From("borrower"), address, 0)
		}
		wantAfter(time.Second, "back:1", "gone:1")
		rpc.RegisterLenderServer(net.Listen("back:1"), idleLender{})
		wantAfter(time.Second, "gone:1")
		wantAfter(probeHolderFor)
	})
}
