package session

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A leaseKeeper says when it has ended its only lease.
type leaseKeeper struct {
	rpc.UnimplementedLedgerServer
	lending bool
	ended   chan time.Time
}

func (k leaseKeeper) Leave(_ context.Context, request *wire.LeaveRequest) (*wire.LeaveReply, error) {
	if k.lending && request.UnlessLending {
		return &wire.LeaveReply{Refused: true}, nil
	}
	k.ended <- time.Now()
	return &wire.LeaveReply{}, nil
}

func TestADeadLendersLeaseOutlastsItsLoans(t *testing.T) {
	for lending, want := range map[bool]time.Duration{false: timing.ClockMargin, true: timing.LoanOverAfter + timing.ClockMargin} {
		synctest.Test(t, func(t *testing.T) {
			network, keeper := rpctest.New(), leaseKeeper{lending: lending, ended: make(chan time.Time, 1)}
			defer network.Close()
			rpc.RegisterLedgerServer(network.Listen("c:2"), keeper)
			client, err := NewClient(network.From("w"), []string{"c:1"}, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			died := time.Now()
			client.EndDeadLease(t.Context(), "dead", died)
			if after := (<-keeper.ended).Sub(died); after != want {
				t.Errorf("lending is %v, and the lease ended %v after the death, want %v", lending, after, want)
			}
		})
	}
}
