package rpctest_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

type leader struct {
	rpc.UnimplementedLeaderServer
	handle func(context.Context, *rpc.AwaitGateRequest) error
}

func (l leader) AwaitGate(ctx context.Context, r *rpc.AwaitGateRequest) (*rpc.AwaitGateReply, error) {
	return &rpc.AwaitGateReply{Orders: true}, l.handle(ctx, r)
}

func call(network *rpctest.Net, request *rpc.AwaitGateRequest) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	reply, err := rpc.NewLeaderClient(network.From("worker").Conn("leader")).AwaitGate(ctx, request)
	if err == nil && !reply.Orders {
		return errors.New("the reply was lost")
	}
	return err
}

func TestFaults(t *testing.T) {
	const s = time.Second
	for _, test := range []struct {
		fault   rpctest.Fault
		code    codes.Code
		took    time.Duration
		handled bool
	}{
		{rpctest.Fault{}, codes.OK, 0, true},
		{rpctest.Fault{Refuse: true}, codes.Unavailable, 0, false},
		{rpctest.Fault{Delay: s, ReplyDelay: 2 * s}, codes.OK, 3 * s, true},
		{rpctest.Fault{DropRequest: true}, codes.DeadlineExceeded, 5 * s, false},
		{rpctest.Fault{DropReply: true}, codes.DeadlineExceeded, 5 * s, true},
		{rpctest.Fault{Delay: 9 * s}, codes.DeadlineExceeded, 5 * s, false},
		{rpctest.Fault{Delay: 9 * s, Late: true}, codes.DeadlineExceeded, 5 * s, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.New()
			defer network.Close()
			var handled atomic.Bool
			rpc.RegisterLeaderServer(network.Listen("leader"), leader{handle: func(ctx context.Context, r *rpc.AwaitGateRequest) error {
				handled.Store(ctx.Err() == nil && r.Lease == "as sent")
				return nil
			}})
			network.SetHook(func(rpctest.Call) rpctest.Fault { return test.fault })
			request, began := &rpc.AwaitGateRequest{Lease: "as sent"}, time.Now()
			code, took := status.Code(call(network, request)), time.Since(began)
			request.Lease = "reused"
			time.Sleep(time.Minute)
			if code != test.code || took != test.took || handled.Load() != test.handled {
				t.Errorf("%+v: %v after %v, handled %v", test.fault, code, took, handled.Load())
			}
		})
	}
}

func TestStoppingAServerEndsItsCallsAndAnotherCanTakeItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.New()
		defer network.Close()
		server := network.Listen("leader")
		rpc.RegisterLeaderServer(server, leader{handle: func(ctx context.Context, _ *rpc.AwaitGateRequest) error {
			<-ctx.Done()
			return nil
		}})
		time.AfterFunc(time.Second, server.Stop)
		for range 2 {
			if err := call(network, &rpc.AwaitGateRequest{}); status.Code(err) != codes.Unavailable {
				t.Errorf("got %v", err)
			}
		}
		private := errors.New("only its text crosses the wire")
		rpc.RegisterLeaderServer(network.Listen("leader"), leader{handle: func(context.Context, *rpc.AwaitGateRequest) error { return private }})
		if err := call(network, &rpc.AwaitGateRequest{}); status.Code(err) != codes.Unknown || errors.Is(err, private) {
			t.Errorf("got %v", err)
		}
	})
}
