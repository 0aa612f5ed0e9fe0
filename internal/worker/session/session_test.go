package session

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const ttl = timing.ShortTTL

// A fakeCoordinator answers after its latency.
type fakeCoordinator struct {
	rpc.UnimplementedLedgerServer
	latency time.Duration
	expired *atomic.Bool
}

func (f fakeCoordinator) Renew(ctx context.Context, _ *wire.RenewRequest) (*wire.RenewReply, error) {
	wait.Sleep(ctx, f.latency)
	return &wire.RenewReply{TtlMs: ttl.Milliseconds(), Expired: f.expired.Load(), LeaderAddress: "c0:2", Generation: generationAt(time.Now()), GenerationMs: 5000}, ctx.Err()
}

func (f fakeCoordinator) Commit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	wait.Sleep(ctx, f.latency)
	reply := &wire.CommitReply{}
	for range request.Commits {
		reply.Results = append(reply.Results, &wire.CommitResult{})
	}
	return reply, ctx.Err()
}

func (fakeCoordinator) Identify(context.Context, *wire.IdentifyRequest) (*wire.IdentifyReply, error) {
	return &wire.IdentifyReply{Cluster: "ours"}, nil
}

// A rig is a running session that holds no crawl.
type rig struct {
	*Session
	network *rpctest.Net
	expired atomic.Bool
	resumed atomic.Int32
}

func (*rig) Held() map[string]*wire.AssignmentVersion                          { return nil }
func (*rig) StopOutdated(map[string]*wire.AssignmentVersion, *wire.RenewReply) {}
func (r *rig) Resume()                                                         { r.resumed.Add(1) }

func inTouch() bool { return false }

// withSession runs a test against three coordinators, each with its own latency. The worker starts at the first, which leads.
func withSession(t *testing.T, latencies [3]time.Duration, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{network: rpctest.New()}
		defer r.network.Close()
		var join []string
		for i, latency := range latencies {
			join = append(join, fmt.Sprintf("c%d:1", i))
			rpc.RegisterLedgerServer(r.network.Listen(fmt.Sprintf("c%d:2", i)), fakeCoordinator{latency: latency, expired: &r.expired})
		}
		client, err := NewClient(r.network.From("w"), join, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		client.current = 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		r.Session = New(ctx, client, Config{Name: "w", OutOfTouch: inTouch})
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { r.Run(r) })
		test(t, r)
	})
}

func (r *rig) commit() error {
	_, err := r.Commit(r.Context(), []*wire.Commit{{Crawl: "c"}})
	return err
}

func TestCommitsGetThroughALedgerSlowerThanTheRenewals(t *testing.T) {
	const slow = timing.RenewEvery * 3 / 2
	withSession(t, [3]time.Duration{slow, slow, slow}, func(t *testing.T, r *rig) {
		if err := r.commit(); err != nil {
			t.Error(err)
		}
	})
}

func TestCommitDoesNotWaitForAFrozenCoordinator(t *testing.T) {
	withSession(t, [3]time.Duration{time.Hour}, func(t *testing.T, r *rig) {
		start := time.Now()
		if err := r.commit(); err != nil || time.Since(start) > 2*timing.RenewEvery {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func TestRequestsStopBeforeTheLeaseCanExpireAndResumeIfItHasNot(t *testing.T) {
	const latency = 400 * time.Millisecond
	withSession(t, [3]time.Duration{latency, latency, latency}, func(t *testing.T, r *rig) {
		sent := time.Now()
		<-r.Joined()
		r.network.SetHook(func(rpctest.Call) rpctest.Fault { return rpctest.Fault{DropRequest: true} })
		<-r.Permit().Context().Done()
		if after := time.Since(sent); after != ttl-timing.ClockMargin {
			t.Errorf("requests were cut short %v after the last renewal was sent", after)
		}
		resumed := r.resumed.Load()
		r.network.SetHook(nil)
		time.Sleep(2 * timing.RenewEvery)
		if !r.Permit().Valid() || r.resumed.Load() != resumed+1 {
			t.Errorf("with the network back, the permit is valid: %v", r.Permit().Valid())
		}
	})
}

func TestWorkerLeavesTheLeaderOnlyForACoordinatorThatAnswers(t *testing.T) {
	withSession(t, [3]time.Duration{0, time.Hour, time.Hour}, func(t *testing.T, r *rig) {
		if time.Sleep(50 * time.Second); r.client.chosen() != 0 {
			t.Error("it has moved to a frozen coordinator")
		}
	})
	withSession(t, [3]time.Duration{}, func(t *testing.T, r *rig) {
		if time.Sleep(59 * time.Second); r.client.chosen()%3 == 0 {
			t.Error("it is still at the leader")
		}
	})
}

func TestSessionEndsWithItsLease(t *testing.T) {
	withSession(t, [3]time.Duration{}, func(t *testing.T, r *rig) {
		<-r.Joined()
		r.expired.Store(true)
		time.Sleep(timing.RenewEvery)
		synctest.Wait()
		if r.Context().Err() == nil || r.Permit().Valid() {
			t.Errorf("its context has the error %v, and its permit is valid: %v", r.Context().Err(), r.Permit().Valid())
		}
	})
}

func TestWorkerThatCannotJoinSaysSoNowAndThen(t *testing.T) {
	for name, join := range map[string]func(context.Context, *Client){
		"at its start": func(ctx context.Context, c *Client) { _, _ = c.ClusterID(ctx) },
		"later":        func(ctx context.Context, c *Client) { New(ctx, c, Config{OutOfTouch: inTouch}).Run(&rig{}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.New()
			defer network.Close()
			var log strings.Builder
			client, err := NewClient(network.From("w"), []string{"nobody:1"}, slog.New(slog.NewTextHandler(&log, nil)))
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*wait.RemindEvery)
			defer cancel()
			join(ctx, client)
			if n := strings.Count(log.String(), "check --join"); n < 2 || n > 3 {
				t.Errorf("%s, its log:\n%s", name, &log)
			}
		})
	}
}

func TestCoordinatorThatIsDownDoesNotHideARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		client, err := NewClient(nil, []string{"down:1", "other:1"}, slog.New(slog.NewTextHandler(&log, nil)))
		if err != nil {
			t.Fatal(err)
		}
		complaints := client.newComplaints()
		time.Sleep(timing.RenewTimeout)
		complaints.cannotJoin(0, errors.New("connection refused"))
		complaints.cannotJoin(1, errors.New("tls: failed to verify certificate"))
		if !strings.Contains(log.String(), "another key") {
			t.Errorf("its log:\n%s", &log)
		}
	})
}

func TestWatchTellsANewTokenFromANewVersion(t *testing.T) {
	assign := func(crawl string, token, version int64) *wire.Assignment {
		return &wire.Assignment{Crawl: crawl, Version: version, Head: &wire.Head{Token: token}}
	}
	request := &wire.WatchRequest{Known: map[string]*wire.AssignmentVersion{}}
	advance(request, &wire.WatchReply{Changed: []*wire.Assignment{assign("patched", 1, 1), assign("back", 1, 1), assign("gone", 1, 1)}})
	patched, back := assign("patched", 1, 2), assign("back", 3, 1)
	u := advance(request, &wire.WatchReply{Revision: 9, Changed: []*wire.Assignment{patched, back}, Removed: []string{"gone"}})
	if len(u.New) != 1 || u.New[0] != back || len(u.Changed) != 1 || u.Changed[0] != patched || u.Total != 2 || request.Revision != 9 {
		t.Errorf("the update is %+v, and the next request %v", u, request)
	}
}

func TestWorkerWaitsForItsClustersStore(t *testing.T) {
	withSession(t, [3]time.Duration{}, func(t *testing.T, r *rig) {
		objects, began := storetest.New(), time.Now()
		time.AfterFunc(20*time.Second, func() { _ = store.Write(t.Context(), objects, store.OwnerPrefix+"ours", nil) })
		if err := r.client.AwaitStore(r.Context(), objects); err != nil || time.Since(began) < 20*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func generationAt(t time.Time) int64 { return t.Add(1230*time.Millisecond).Unix() / 5 }

func TestANewNameOutlastsAPromptCommitAndNoMore(t *testing.T) {
	withSession(t, [3]time.Duration{}, func(t *testing.T, r *rig) {
		for i := range 400 {
			time.Sleep(70 * time.Millisecond)
			got, _ := r.Generation()
			committed := time.Now().Add(commitTime)
			if got < generationAt(committed) || i > 100 && got > generationAt(committed.Add(timing.RenewEvery)) {
				t.Fatalf("step %d: generation %d for a commit in %d", i, got, generationAt(committed))
			}
		}
	})
}
