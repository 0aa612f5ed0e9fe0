package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/frontier"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A slowLedger answers after a while. Like the real one, it refuses a call that
// has two commits for one crawl. The crawl called "moved" has another holder.
type slowLedger struct {
	rpc.UnimplementedLedgerServer
	latency time.Duration
}

func (l slowLedger) Renew(ctx context.Context, _ *wire.RenewRequest) (*wire.RenewReply, error) {
	wait.Sleep(ctx, l.latency)
	return &wire.RenewReply{TtlMs: 3000}, ctx.Err()
}

func (l slowLedger) Commit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	reply, named := &wire.CommitReply{}, map[string]bool{}
	for _, commit := range request.Commits {
		if named[commit.Crawl] {
			return nil, errors.New("two commits for one crawl")
		}
		named[commit.Crawl], reply.Results = true, append(reply.Results, &wire.CommitResult{Rejected: commit.Crawl == "moved"})
	}
	wait.Sleep(ctx, l.latency)
	return reply, ctx.Err()
}

// withTenure runs a test under a lease that three coordinators renew, each with
// its own latency. The worker starts at the first.
func withTenure(t *testing.T, latencies [3]time.Duration, test func(*testing.T, *tenure, *storetest.Store)) {
	synctest.Test(t, func(t *testing.T) {
		network, objects := rpctest.New(), storetest.New()
		defer network.Close()
		cfg := Config{Dir: t.TempDir(), Slots: 1, Log: slog.New(slog.DiscardHandler)}
		for i, latency := range latencies {
			cfg.Join = append(cfg.Join, fmt.Sprintf("c%d:1", i))
			rpc.RegisterLedgerServer(network.Listen(fmt.Sprintf("c%d:2", i)), slowLedger{latency: latency})
		}
		w, err := New(cfg, Parts{Store: objects, Network: network.From("w"), Server: network.Listen("w:1")})
		if err != nil {
			t.Fatal(err)
		}
		defer w.pool.Close()
		w.coordinators.current.index = 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		tenure := newTenure(ctx, w)
		defer tenure.running.Wait()
		defer cancel()
		tenure.running.Go(tenure.renew)
		tenure.running.Go(tenure.probeStore)
		test(t, tenure, objects)
	})
}

func commitFor(ctx context.Context, t *tenure, crawl string) error {
	_, err := t.shipper.ship(ctx, crawl, 0, func(*pack.Writer) *wire.Commit { return &wire.Commit{Crawl: crawl} })
	return err
}

func TestAbandonedCommitDoesNotSpoilItsNeighboursCall(t *testing.T) {
	withTenure(t, [3]time.Duration{}, func(t *testing.T, tenure *tenure, _ *storetest.Store) {
		var neighbour sync.WaitGroup
		defer neighbour.Wait()
		neighbour.Go(func() {
			if err := commitFor(tenure.ctx, tenure, "neighbour"); err != nil {
				t.Error("the neighbour's commit:", err)
			}
		})
		ctx, cancel := context.WithTimeout(tenure.ctx, linger/2)
		defer cancel()
		if commitFor(ctx, tenure, "crawl") == nil || commitFor(tenure.ctx, tenure, "crawl") != nil {
			t.Error("the first commit should be abandoned, and the second answered")
		}
	})
}

func TestOnlyDamageToACrawlThatIsStillHeldIsAnError(t *testing.T) {
	for _, c := range []struct {
		crawl  string
		cause  error
		paused bool
	}{{"held", frontier.ErrDamaged, true}, {"moved", frontier.ErrDamaged, false}, {"held", frontier.ErrLost, false}} {
		withTenure(t, [3]time.Duration{}, func(t *testing.T, tenure *tenure, _ *storetest.Store) {
			var log strings.Builder
			h := newHolding(tenure, &wire.Assignment{Crawl: c.crawl, Head: &wire.Head{}})
			h.flow.log = slog.New(slog.NewTextHandler(&log, nil))
			if h.giveUp(c.cause); strings.Contains(log.String(), "pausing") != c.paused {
				t.Errorf("%+v: %s", c, &log)
			}
		})
	}
}

func TestWorkerThatCannotJoinSaysSoNowAndThen(t *testing.T) {
	for name, join := range map[string]func(context.Context, *Worker){
		"at its start": func(ctx context.Context, w *Worker) { _ = w.checkStore(ctx) },
		"later":        func(ctx context.Context, w *Worker) { newTenure(ctx, w).renew() },
	} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.New()
			defer network.Close()
			var log strings.Builder
			cfg := Config{Dir: t.TempDir(), Slots: 1, Join: []string{"nobody:1"}, Log: slog.New(slog.NewTextHandler(&log, nil))}
			w, err := New(cfg, Parts{Store: storetest.New(), Network: network.From("w"), Server: network.Listen("w:1")})
			if err != nil {
				t.Fatal(err)
			}
			defer w.pool.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 3*complaintInterval)
			defer cancel()
			join(ctx, w)
			if n := strings.Count(log.String(), "check --join"); n < 2 || n > 3 {
				t.Errorf("%s, its log:\n%s", name, &log)
			}
		})
	}
}

func TestQuarantineEndsOnTimeOrWhenTheCrawlMustLeave(t *testing.T) {
	for want, after := range map[time.Duration]func(*holding){
		10 * time.Second: func(h *holding) { h.update(&wire.Assignment{Run: true, QuarantineMs: 9000}) },
		time.Second:      func(h *holding) { h.update(&wire.Assignment{}) },
		2 * time.Second:  func(h *holding) { time.Sleep(time.Second); h.handOver("") },
	} {
		withTenure(t, [3]time.Duration{}, func(t *testing.T, tenure *tenure, _ *storetest.Store) {
			h, start := newHolding(tenure, &wire.Assignment{Run: true, QuarantineMs: 10_000, Head: &wire.Head{}}), time.Now()
			time.AfterFunc(time.Second, func() { after(h) })
			if h.sitOut(tenure.ctx); time.Since(start) != want {
				t.Errorf("it sat out %v, want %v", time.Since(start), want)
			}
		})
	}
}

func TestCrawlThatKeepsLosingHoldersStartsOnlyAfterARenewal(t *testing.T) {
	for points, waits := range map[int32]bool{1: false, 2: true} {
		withTenure(t, [3]time.Duration{}, func(t *testing.T, tenure *tenure, _ *storetest.Store) {
			time.Sleep(renewInterval / 2)
			h := newHolding(tenure, &wire.Assignment{Run: true, Head: &wire.Head{Losses: &wire.Losses{Points: points}}})
			if h.sitOut(tenure.ctx); tenure.renewedAt.Load().After(h.began) != waits {
				t.Errorf("with %d points it started after %v", points, time.Since(h.began))
			}
		})
	}
}

func TestCommitsGetThroughALedgerSlowerThanTheRenewals(t *testing.T) {
	const slow = renewInterval * 3 / 2
	withTenure(t, [3]time.Duration{slow, slow, slow}, func(t *testing.T, tenure *tenure, _ *storetest.Store) {
		if err := commitFor(tenure.ctx, tenure, "crawl"); err != nil {
			t.Error(err)
		}
	})
}

func TestCommitDoesNotWaitForAFrozenCoordinator(t *testing.T) {
	withTenure(t, [3]time.Duration{time.Hour}, func(t *testing.T, tenure *tenure, _ *storetest.Store) {
		start := time.Now()
		if err := commitFor(tenure.ctx, tenure, "crawl"); err != nil || time.Since(start) > 2*renewInterval {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func TestWorkerThatCannotReadSaysSoUntilItCan(t *testing.T) {
	withTenure(t, [3]time.Duration{}, func(t *testing.T, tenure *tenure, objects *storetest.Store) {
		objects.SetHook(func(call storetest.Call) (f storetest.Fault) {
			if call.Op == storetest.Get {
				f.Delay = time.Hour
			}
			return f
		})
		tenure.running.Go(func() { _, _ = tenure.store.Get(tenure.ctx, "log", 0, 1) })
		time.Sleep(9 * time.Second)
		if failing, _ := tenure.store.failing(); failing != 9*time.Second {
			t.Errorf("failing for %v", failing)
		}
		objects.SetHook(nil) // the calls that are stuck stay so
		time.Sleep(storeDoubt)
		if failing, _ := tenure.store.failing(); failing > 0 {
			t.Errorf("still failing, for %v", failing)
		}
	})
}

func TestBorrowerThatCannotStoreALargePageGivesTheLoanUp(t *testing.T) {
	withTenure(t, [3]time.Duration{}, func(t *testing.T, tenure *tenure, objects *storetest.Store) {
		objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
		records := newRecordFile(t.TempDir())
		defer records.close()
		if _, err := records.Write(make([]byte, 2*largeBytes)); err != nil || records.flush() != nil {
			t.Fatal(err)
		}
		b, start := newBorrowing(tenure, &wire.Grant{Crawl: "c"}), time.Now()
		if b.flow.storeLarge(records, 0); b.flow.ctx.Err() == nil || time.Since(start) > 2*storePatience {
			t.Errorf("it kept the loan for %v", time.Since(start))
		}
	})
}
