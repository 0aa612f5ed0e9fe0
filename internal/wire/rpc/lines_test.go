package rpc

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
	"github.com/harborlight/fairshare/internal/wire"
)

// An echo answers a request for work with the request's lease as the crawl, after it has called during.
type echo struct {
	UnimplementedLeaderServer
	during func(context.Context, *wire.WorkRequest) error
}

func (e echo) Work(ctx context.Context, r *wire.WorkRequest) (*wire.WorkReply, error) {
	return &wire.WorkReply{Job: &wire.Job{Crawl: r.Lease}}, e.during(ctx, r)
}

func serveEcho(t *testing.T, address string, during func(context.Context, *wire.WorkRequest) error) (*Server, string) {
	server, listener := security(t, "secret").NewServer(), listen(t, address)
	RegisterLeaderServer(server, echo{during: during})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return server, listener.Addr().String()
}

func newEcho(t *testing.T, during func(context.Context, *wire.WorkRequest) error) LeaderClient {
	_, pool := newPair(t)
	_, address := serveEcho(t, "127.0.0.1:0", during)
	return NewLeaderClient(pool.Conn(address))
}

func mustEcho(t *testing.T, ctx context.Context, client LeaderClient, text string, options ...grpc.CallOption) {
	t.Helper()
	if reply, err := client.Work(ctx, &wire.WorkRequest{Lease: text}, options...); err != nil || reply.Job.Crawl != text {
		t.Errorf("sent %q, and got %v, %v", text, reply, err)
	}
}

func TestCallsOnOneLineHaveTheirOwnDeadlinesAndContexts(t *testing.T) {
	seen := make(chan context.Context, 1)
	client := newEcho(t, func(ctx context.Context, _ *wire.WorkRequest) error { seen <- ctx; return nil })
	var first grpc.ServerTransportStream
	for i, timeout := range []time.Duration{time.Hour, 3 * time.Hour, 2 * time.Hour} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		mustEcho(t, ctx, client, "")
		cancel()
		served := <-seen
		if deadline, _ := served.Deadline(); time.Until(deadline).Round(time.Hour) != timeout || served.Err() == nil {
			t.Errorf("a call with a timeout of %v had until %v, and its context's error is now %v", timeout, deadline, served.Err())
		}
		if stream := grpc.ServerTransportStreamFromContext(served); i == 0 {
			first = stream
		} else if stream != first {
			t.Errorf("call %d had a new stream", i)
		}
	}
}

func TestACallWaitsBehindNoOtherAndGetsNoLateReply(t *testing.T) {
	began, givenUp, goOn := make(chan struct{}), make(chan struct{}), make(chan struct{})
	client := newEcho(t, func(ctx context.Context, r *wire.WorkRequest) error {
		if r.Lease == "slow" {
			close(began)
			<-ctx.Done()
			close(givenUp)
			<-goOn
		}
		return nil
	})
	mustEcho(t, t.Context(), client, "first")
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-began
		mustEcho(t, t.Context(), client, "meanwhile")
		cancel()
	}()
	if _, err := client.Work(ctx, &wire.WorkRequest{Lease: "slow"}); status.Code(err) != codes.Canceled {
		t.Errorf("the call that was given up: %v", err)
	}
	<-givenUp
	mustEcho(t, t.Context(), client, "before its reply")
	close(goOn)
	mustEcho(t, t.Context(), client, "after it")
}

func TestEachOfManyCallsGetsItsOwnReplyOrError(t *testing.T) {
	client := newEcho(t, func(_ context.Context, r *wire.WorkRequest) error {
		if r.Runner%7 == 0 {
			return status.Error(codes.NotFound, r.Lease)
		}
		return nil
	})
	var callers sync.WaitGroup
	for caller := range 3 * maxIdleLines {
		callers.Go(func() {
			for i := range int32(200) {
				text := strconv.Itoa(caller*1000 + int(i))
				ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{time.Hour, time.Duration(i) * 5 * time.Microsecond}[i%2])
				reply, err := client.Work(ctx, &wire.WorkRequest{Lease: text, Runner: i})
				cancel()
				switch s := status.Convert(err); {
				case i%2 == 1 && s.Code() == codes.DeadlineExceeded:
				case i%7 == 0 && s.Code() == codes.NotFound && s.Message() == text:
				case i%7 != 0 && reply.GetJob().GetCrawl() == text:
				default:
					t.Errorf("call %s got %v, %v", text, reply, err)
				}
			}
		})
	}
	callers.Wait()
}

// overdue is a context whose deadline has passed and whose timer has not fired yet, as in a process that has just thawed.
type overdue struct{ context.Context }

func (overdue) Deadline() (time.Time, bool) { return time.Now().Add(-time.Second), true }

func TestACallWhoseDeadlineHasPassedIsNotServed(t *testing.T) {
	client := newEcho(t, func(_ context.Context, r *wire.WorkRequest) error {
		if r.Lease == "late" {
			t.Error("it was served")
		}
		return nil
	})
	mustEcho(t, t.Context(), client, "in time")
	if _, err := client.Work(overdue{t.Context()}, &wire.WorkRequest{Lease: "late"}); status.Code(err) != codes.DeadlineExceeded {
		t.Errorf("its error is %v", err)
	}
}

func TestALineThatBrokeWhileIdleFailsNoCall(t *testing.T) {
	_, pool := newPair(t)
	nothing := func(context.Context, *wire.WorkRequest) error { return nil }
	server, address := serveEcho(t, portstest.Coordinator(t), nothing)
	client := NewLeaderClient(pool.Conn(address))
	mustEcho(t, t.Context(), client, "before")
	server.Stop()
	if pool.conns[address].conn.idle[Leader_Work_FullMethodName][0].stream.RecvMsg(&wire.WorkReply{}) == nil {
		t.Fatal("the line has outlived its server")
	}
	serveEcho(t, address, nothing)
	mustEcho(t, t.Context(), client, "after", grpc.WaitForReady(true))
}
