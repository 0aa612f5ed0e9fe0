package hold

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/health"
	"github.com/harborlight/fairshare/internal/worker/pipeline"
	"github.com/harborlight/fairshare/internal/worker/session"
	"github.com/harborlight/fairshare/internal/worker/ship"
	"github.com/harborlight/fairshare/internal/worker/standby"
)

// A fakeLedger renews every lease, and accepts every commit but those of the crawl called "moved".
type fakeLedger struct{ rpc.UnimplementedLedgerServer }

func (fakeLedger) Renew(context.Context, *wire.RenewRequest) (*wire.RenewReply, error) {
	return &wire.RenewReply{TtlMs: 3000}, nil
}

func (fakeLedger) Commit(_ context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	reply := &wire.CommitReply{}
	for _, commit := range request.Commits {
		reply.Results = append(reply.Results, &wire.CommitResult{Rejected: commit.Crawl == "moved"})
	}
	return reply, nil
}

// withCrawls runs a test under a lease. There is no leader, so no crawl gets a host unless the test gives it one.
func withCrawls(t *testing.T, test func(*testing.T, *Crawls, *storetest.Store)) {
	synctest.Test(t, func(t *testing.T) {
		network, objects, log := rpctest.New(), storetest.New(), slog.New(slog.DiscardHandler)
		defer network.Close()
		rpc.RegisterLedgerServer(network.Listen("c:2"), fakeLedger{})
		client, err := session.NewClient(network.From("w"), []string{"c:1"}, log)
		if err != nil {
			t.Fatal(err)
		}
		frontiers, err := frontier.NewPool(t.TempDir(), 1<<20, func() {})
		if err != nil {
			t.Fatal(err)
		}
		defer frontiers.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		monitor := health.New(objects, t.TempDir(), nil, log)
		s := session.New(ctx, client, session.Config{OutOfTouch: monitor.OutOfTouch})
		fetcher, err := fetch.NewClient(fetch.Config{SpoolDir: t.TempDir(), Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }})
		if err != nil {
			t.Fatal(err)
		}
		defer fetcher.Close()
		c := New(Config{
			Session: s, Shipper: ship.New(ctx, s, monitor.Store, time.Second), Repacker: ship.NewRepacker(0),
			Resources: pipeline.NewResources(pipeline.Config{Fetcher: fetcher, Slots: 1, Memory: memory.NewTree(3 << 20), Patterns: crawl.NewPatternCache(0)}), Health: monitor, Copies: &standby.Copies{}, Frontiers: frontiers,
		})
		var running sync.WaitGroup
		defer c.Wait()
		defer running.Wait()
		defer cancel()
		running.Go(func() { s.Run(c) })
		test(t, c, objects)
	})
}

func assignment(name string, token int64) *wire.Assignment {
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{"http://a.test/"}
	a := &wire.Assignment{Crawl: name, Version: 1, Run: true, Head: &wire.Head{Token: token}}
	a.Spec, _ = json.Marshal(spec)
	return a
}

func TestOnlyDamageToACrawlThatIsStillHeldIsAnError(t *testing.T) {
	for _, test := range []struct {
		crawl  string
		cause  error
		paused bool
	}{{"held", frontier.ErrDamaged, true}, {"moved", frontier.ErrDamaged, false}, {"held", frontier.ErrLost, false}} {
		withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
			var log strings.Builder
			h := newHolder(c.cfg, assignment(test.crawl, 1))
			h.log = slog.New(slog.NewTextHandler(&log, nil))
			h.giveUp(test.cause)
			if strings.Contains(log.String(), "pausing") != test.paused {
				t.Errorf("%+v: %s", test, &log)
			}
		})
	}
}

func TestSuspectStopsWaitingForItsCellOnlyWhenItMustLeave(t *testing.T) {
	suspect := func(run bool) []*wire.Assignment {
		return []*wire.Assignment{{Crawl: "c", Run: run, TrialMs: 5000, Head: &wire.Head{}}}
	}
	for name, test := range map[string]struct {
		update session.Update
		stops  bool
	}{
		"patched":   {session.Update{Changed: suspect(true)}, false},
		"suspended": {session.Update{Changed: suspect(false)}, true},
		"moved":     {session.Update{Removed: []string{"c"}}, true},
	} {
		withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
			wanted := make(chan context.Context, 1)
			c.cfg.Trial = func(ctx context.Context, _ *wire.Assignment) { wanted <- ctx }
			c.Assign(session.Update{New: suspect(true)})
			c.Assign(test.update)
			if err := (<-wanted).Err(); (err != nil) != test.stops {
				t.Errorf("once it is %s: %v", name, err)
			}
		})
	}
}

func TestCrawlThatKeepsLosingHoldersStartsOnlyAfterARenewal(t *testing.T) {
	for points, waits := range map[int32]bool{1: false, 2: true} {
		withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
			time.Sleep(timing.RenewEvery / 2)
			h := newHolder(c.cfg, &wire.Assignment{Run: true, Head: &wire.Head{Losses: &wire.Losses{Points: points}}})
			h.awaitRenewal(h.assignment)
			if c.cfg.Session.RenewedAt().After(h.began) != waits {
				t.Errorf("with %d points it started after %v", points, time.Since(h.began))
			}
		})
	}
}

// On a starved worker, borrowers' calls may be served long before the holder's own
// goroutine runs. Here that never does.
func TestOutdatedHolderLendsNothingBeforeItsOwnLoopHasRun(t *testing.T) {
	for name, reply := range map[string]*wire.RenewReply{
		"current":   {},
		"cancelled": {Removed: []string{"c"}},
		"patched":   {Newer: map[string]int64{"c": 2}},
	} {
		t.Run(name, func(t *testing.T) {
			withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
				h := readyToLend(t, c)
				defer h.partition.Load().Free(time.Now())
				c.StopOutdated(c.Held(), reply)
				visits := c.Exchange(&wire.ExchangeRequest{Crawl: "c", Loan: "l", Sequence: 1, Want: 1}).Visits
				if want := name == "current"; len(visits) > 0 != want || h.mayRequest() != want {
					t.Errorf("it lent %d visits, and may begin requests: %v", len(visits), h.mayRequest())
				}
			})
		})
	}
}

// readyToLend returns a holder that has a URL, its host, and a lease that is known to lend.
func readyToLend(t *testing.T, c *Crawls) *holder {
	a, s := assignment("c", 1), c.cfg.Session
	h := newHolder(c.cfg, a)
	p, err := h.load(a)
	if err != nil {
		t.Fatal(err)
	}
	h.partition.Store(p)
	c.mu.Lock()
	c.holders["c"] = []*holder{h}
	c.mu.Unlock()
	s.Lendable(time.Now())
	time.Sleep(time.Second)
	if _, err := p.Tick(time.Now()); err != nil {
		t.Fatal(err)
	}
	synctest.Wait() // for the lookup of its host
	g := gate.New(time.Now(), 1, []string{s.Lease()}, time.Time{})
	s.Agent().Deliver(time.Now(), g.Handle(time.Now(), s.Agent().Request(time.Now(), 1)))
	return h
}

func TestLateRenewalDoesNotStopTheCrawlsNextHolder(t *testing.T) {
	withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
		c.Assign(session.Update{New: []*wire.Assignment{assignment("c", 1)}})
		held := c.Held()
		c.Assign(session.Update{New: []*wire.Assignment{assignment("c", 2)}})
		c.StopOutdated(held, &wire.RenewReply{Removed: []string{"c"}})
		synctest.Wait()
		if holders := c.holdersOf("c"); len(holders) != 1 || c.Held()["c"].GetToken() != 2 {
			t.Errorf("the crawl has %d holders, and is held as %v", len(holders), c.Held())
		}
	})
}

func TestAnAssignmentThatArrivesAfterAConfirmedChangeBeginsNoRequest(t *testing.T) {
	withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
		if err := c.AwaitVersion(t.Context(), "c", 2); err != nil {
			t.Fatal(err)
		}
		for version := range int64(2) {
			a := assignment("c", 1)
			if a.Version += version; version == 0 {
				c.Assign(session.Update{New: []*wire.Assignment{a}})
			} else {
				c.Assign(session.Update{Changed: []*wire.Assignment{a}})
			}
			time.Sleep(time.Second)
			if may := c.holdersOf("c")[0].mayRequest(); may != (a.Version == 2) {
				t.Errorf("under version %d it may begin requests: %v", a.Version, may)
			}
		}
	})
}

func TestBorrowerThatCannotStoreALargePageGivesTheLoanUp(t *testing.T) {
	withCrawls(t, func(t *testing.T, c *Crawls, objects *storetest.Store) {
		objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
		records := make([]byte, 2*pack.LargeBytes)
		var checksums pack.Splitter
		_, _ = checksums.Write(records)
		b, start := newBorrower(c.cfg, &wire.Grant{Crawl: "c"}), time.Now()
		_, err := b.Upload(b.ctx, bytes.NewReader(records), &checksums)
		if err == nil || b.ctx.Err() == nil || time.Since(start) > 2*timing.BorrowerUploadTimeout {
			t.Errorf("it kept the loan for %v: %v", time.Since(start), err)
		}
	})
}

// A later page may be a shorter way, and the holder may have cut the first one's links as a trap's.
func TestBorrowerPassesOnEveryLinkOfEveryPage(t *testing.T) {
	withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
		b := newBorrower(c.cfg, &wire.Grant{Crawl: "c", Weight: 1})
		defer b.pipeline.Close()
		var links crawl.LinksBuilder
		links.Add([]byte("http://a.test/x"), crawl.HopLink)
		for range 2 {
			b.Deliver(pipeline.Page{
				Result: &wire.Result{Links: links.Links()}, Run: pack.Run{Records: []byte("page")}, LinksCharge: b.pipeline.Reserve(0),
			})
		}
		if len(b.unstored[1].Result.Links) == 0 {
			t.Error("the second page has lost its link")
		}
	})
}

func TestBorrowerBeginsNoRequestOnOldNews(t *testing.T) {
	withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
		b := newBorrower(c.cfg, &wire.Grant{Crawl: "c", Weight: 1})
		defer b.pipeline.Close()
		b.permit.Set(session.Leeway{Begin: time.Now().Add(time.Minute), Open: time.Now().Add(time.Minute)})
		for age, want := range map[time.Duration]bool{0: true, timing.BorrowerStopsAfter: false} {
			if b.askedAt.Store(new(time.Now().Add(-age))); b.mayRequest() != want {
				t.Errorf("with news of %v ago it may request: %v", age, !want)
			}
		}
	})
}
