package ledger_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// burst submits n crawls within a second, through all coordinators, and counts
// the refusals.
func (c *cluster) burst(n int, tenant func(i int) string) int {
	var refused atomic.Int64
	var clients sync.WaitGroup
	for i := range n {
		clients.Go(func() {
			time.Sleep(time.Second * time.Duration(i) / time.Duration(n))
			if _, err := c.ledgers[i%3].Submit(c.ctx, tenant(i), newSpec(), ""); errors.Is(err, ledger.ErrRefused) {
				refused.Add(1)
			} else if err != nil {
				c.Error(err)
			}
		})
	}
	clients.Wait()
	return int(refused.Load())
}

func TestLimitsAreExactAmongCoordinators(t *testing.T) {
	for seed := range uint64(10) {
		simulate(t, options{maxRunning: 250, seed: seed}, func(c *cluster) {
			must(c.ledgers[0].CreateTenant(c.ctx, "small", &wire.TenantLimits{MaxRunning: new(int64(70)), MaxQueued: new(int64(20))}))
			c.setFaults(ledgertest.Faults{Delay: 20 * time.Millisecond, WatchDelay: 30 * time.Millisecond})
			refused := c.burst(400, func(i int) string { return []string{"small", "large"}[i%2] })
			small, all := must(ledger.Read(c.ctx, c.ledgers[0], ledger.Latest, func(s *rules.State) (ledger.Tenant, error) { return s.Accounts.Tenant("small") })), must(ledger.Read(c.ctx, c.ledgers[0], ledger.Latest, func(s *rules.State) (ledger.Cluster, error) { return s.Workers.Cluster(), nil }))
			if small.Running != 70 || small.Queued != 20 || refused != 110 || all.Running != 250 || all.Queued != 40 {
				c.Errorf("seed %d: tenant %+v, cluster %+v, %d refused", seed, small, all, refused)
			}
		})
	}
}

func TestBurstFarFromTheLimitsHasNoConflicts(t *testing.T) {
	simulate(t, options{maxRunning: 10_000}, func(c *cluster) {
		c.setFaults(ledgertest.Faults{Delay: 10 * time.Millisecond, WatchDelay: 10 * time.Millisecond})
		c.burst(300, func(int) string { return "library" })
		for _, l := range c.ledgers {
			if lane := l.Stats().Lanes["control"]; lane.Conflicts > 0 {
				c.Errorf("%+v", lane)
			}
		}
	})
}

func TestAWorkerAddsNoMoreCrawlsToMaxRunningThanItsMemoryHolds(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		small := renewal("small", true)
		small.Lease.MaxCrawls = 5
		must(c.ledgers[1].Renew(c.ctx, small))
		c.join("large")
		if got := must(ledger.Read(c.ctx, c.ledgers[1], ledger.Latest, func(s *rules.State) (ledger.Cluster, error) { return s.Workers.Cluster(), nil })).MaxRunning; got != 5+8*16 {
			c.Errorf("max_running is %d", got)
		}
	})
}

func TestQueueServesTenantsInTurnAndInTheOrderShown(t *testing.T) {
	simulate(t, options{maxRunning: 1}, func(c *cluster) {
		c.join("w1")
		running := c.submit("flood").ID
		var ids []string
		for _, tenant := range []string{"flood", "flood", "flood", "flood", "b", "c", "b"} {
			time.Sleep(time.Millisecond)
			ids = append(ids, c.submit(tenant).ID)
		}
		slices.SortFunc(ids, func(a, b string) int { return c.crawl(a).QueuePosition - c.crawl(b).QueuePosition })
		var order []string
		for _, id := range ids {
			if position := c.crawl(id).QueuePosition; position != 1 {
				c.Fatalf("the next crawl has position %d", position)
			}
			must(c.ledgers[1].Cancel(c.ctx, ledger.OwnWork, running))
			settle()
			if running = id; c.crawl(id).Worker != "w1" {
				c.Fatalf("the next crawl did not start: %+v", c.crawl(id))
			}
			order = append(order, c.crawl(id).Record.Tenant)
		}
		if got, want := strings.Join(order, " "), "flood b c flood b flood flood"; got != want {
			c.Errorf("order %q, want %q", got, want)
		}
	})
}

func TestTenantAtItsLimitHoldsUpNobodyElse(t *testing.T) {
	simulate(t, options{maxRunning: 3}, func(c *cluster) {
		must(c.ledgers[0].CreateTenant(c.ctx, "small", &wire.TenantLimits{MaxRunning: new(int64(1))}))
		c.submit("small")
		waiting := c.submit("small").ID
		c.wantState(c.submit("other").ID, crawl.Running)
		c.wantState(waiting, crawl.Queued)
		check(c.ledgers[1].Update(c.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error {
			return s.Accounts.SetLimits(tx, "small", func(*wire.TenantLimits) *wire.TenantLimits { return nil })
		}))
		settle()
		c.wantState(waiting, crawl.Running)
	})
}

func TestFreedPlaceIsSeenByACoordinatorThatIsBehind(t *testing.T) {
	simulate(t, options{maxRunning: 1}, func(c *cluster) {
		first := c.submit("library").ID
		c.clients[2].SetFaults(ledgertest.Faults{WatchDelay: 400 * time.Millisecond})
		must(c.ledgers[1].Suspend(c.ctx, ledger.OwnWork, first, ""))
		if second := c.submit("library"); second.Record.Queued != 0 {
			c.Error("a crawl was queued although there was room")
		}
		if resumed := must(c.ledgers[1].Resume(c.ctx, ledger.OwnWork, first, "")); resumed.QueuePosition != 1 {
			c.Errorf("a resume passed the limit: %+v", resumed)
		}
	})
}

func TestCrawlsWaitForTheFirstWorker(t *testing.T) {
	for _, maxRunning := range []int{0, 10} {
		simulate(t, options{maxRunning: maxRunning}, func(c *cluster) {
			id := c.submit("library").ID
			if a := c.join("w1").assignment(); a.Crawl != id || !a.Run {
				c.Errorf("assignment %v", a)
			}
		})
	}
}

func TestIdempotencyKeyMakesOneCrawl(t *testing.T) {
	simulate(t, options{maxRunning: 100}, func(c *cluster) {
		c.setFaults(ledgertest.Faults{Delay: 5 * time.Millisecond, LostRate: 0.2})
		ids := make([]string, 12)
		var clients sync.WaitGroup
		for i := range ids {
			clients.Go(func() { ids[i] = must(c.ledgers[i%3].Submit(c.ctx, "library", newSpec(), "key")).ID })
		}
		clients.Wait()
		if ids = slices.Compact(ids); len(ids) != 1 || must(ledger.Read(c.ctx, c.ledgers[0], ledger.Latest, func(s *rules.State) (ledger.Cluster, error) { return s.Workers.Cluster(), nil })).Running != 1 {
			c.Errorf("crawls %v", ids)
		}
		different := newSpec()
		different.Weight = 2
		if id := must(c.ledgers[0].Submit(c.ctx, "library", different, "key")).ID; id != ids[0] {
			c.Errorf("another body made crawl %s", id)
		}
		if must(c.ledgers[0].Submit(c.ctx, "museum", newSpec(), "key")).ID == ids[0] {
			c.Error("two tenants share a key")
		}
	})
}

func TestChangeWithAKeyIsMadeOnceAndTheKeysAreBounded(t *testing.T) {
	simulate(t, options{maxRunning: 100}, func(c *cluster) {
		id := must(c.ledgers[0].Submit(c.ctx, "library", newSpec(), "")).ID
		c.setFaults(ledgertest.Faults{Delay: 5 * time.Millisecond, LostRate: 0.2})
		const changes = 100
		for change := range changes {
			var tries sync.WaitGroup
			for _, l := range c.ledgers {
				tries.Go(func() {
					must(l.Edit(c.ctx, ledger.OwnWork, id, fmt.Sprint(change), func(s *crawl.Spec) error { s.Weight++; return nil }))
				})
			}
			tries.Wait()
		}
		if got := must(c.ledgers[0].Crawl(c.ctx, ledger.Latest, id)); got.Spec.Weight != newSpec().Weight+changes || len(got.Record.Orders) != 64 {
			c.Errorf("weight %d, with %d keys", got.Spec.Weight, len(got.Record.Orders))
		}
	})
}

func TestNewBoundsReachRunningCrawls(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w := c.join("w1")
		must(c.ledgers[0].CreateTenant(c.ctx, "library", &wire.TenantLimits{}))
		c.submit("library")
		before := w.assignment()
		check(c.ledgers[0].Update(c.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error {
			return s.Accounts.SetLimits(tx, "library", func(*wire.TenantLimits) *wire.TenantLimits {
				return &wire.TenantLimits{MinDelayMs: new(int64(5000))}
			})
		}))
		after := w.assignment()
		var spec crawl.Spec
		check(json.Unmarshal(after.Spec, &spec))
		if spec.Politeness.DelayMS != 5000 || after.Version <= before.Version {
			c.Errorf("assignment %v", after)
		}
		_, submitted := c.ledgers[0].Submit(c.ctx, "library", newSpec(), "")
		_, edited := c.ledgers[0].Edit(c.ctx, ledger.OwnWork, after.Crawl, "", func(s *crawl.Spec) error { s.Politeness.DelayMS = 0; return nil })
		for _, err := range []error{submitted, edited} {
			if bound, ok := errors.AsType[*ledger.BoundError](err); !ok || bound.Field != "politeness.delay_ms" {
				c.Errorf("beyond the bound: %v", err)
			}
		}
	})
}

func TestOldTokenFailsAtOnceEverywhere(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		old := must(c.ledgers[0].CreateTenant(c.ctx, "library", nil))
		must(c.ledgers[1].Authenticate(c.ctx, ledger.Latest, old))
		c.clients[1].SetFaults(ledgertest.Faults{WatchDelay: 400 * time.Millisecond})
		fresh := must(c.ledgers[0].RotateToken(c.ctx, ledger.OwnWork, "library"))
		if _, err := c.ledgers[1].Authenticate(c.ctx, ledger.Latest, old); !errors.Is(err, ledger.ErrNotFound) {
			c.Errorf("the old token: %v", err)
		}
		must(c.ledgers[1].Authenticate(c.ctx, ledger.Latest, fresh))
		check(c.ledgers[0].Update(c.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error { return s.Accounts.SetToken(tx, "library", nil) }))
		if _, err := c.ledgers[1].Authenticate(c.ctx, ledger.Latest, fresh); !errors.Is(err, ledger.ErrNotFound) {
			c.Errorf("the revoked token: %v", err)
		}
	})
}

func TestPagesMissNothingWhileCrawlsComeAndGo(t *testing.T) {
	simulate(t, options{maxRunning: 100}, func(c *cluster) {
		var want, got []string
		for range 10 {
			time.Sleep(time.Millisecond)
			want = slices.Insert(want, 0, c.submit("library").ID)
			c.submit("museum")
		}
		query := ledger.Query{Tenant: "library", Limit: 3}
		for more := true; more; {
			page, next, err := c.ledgers[0].Crawls(c.ctx, ledger.Latest, query)
			check(err)
			for _, crawl := range page {
				got, query.Before, more = append(got, crawl.ID), crawl.ID, next
			}
			must(c.ledgers[1].Cancel(c.ctx, ledger.OwnWork, query.Before))
			check(c.ledgers[1].Delete(c.ctx, ledger.OwnWork, must(c.ledgers[0].Crawl(c.ctx, ledger.Latest, query.Before)), nil))
			time.Sleep(time.Millisecond)
			c.submit("library")
		}
		if !slices.Equal(got, want) {
			c.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestDeletedCrawlLeavesNoKeyOnceItsIdempotencyKeyHasExpired(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		id := must(c.ledgers[0].Submit(c.ctx, "library", newSpec(), "key")).ID
		if err := c.ledgers[0].Delete(c.ctx, ledger.OwnWork, must(c.ledgers[0].Crawl(c.ctx, ledger.Latest, id)), nil); !errors.Is(err, ledger.ErrConflict) {
			c.Errorf("deleting it too soon: %v", err)
		}
		must(c.ledgers[0].Cancel(c.ctx, ledger.OwnWork, id))
		for start := range int64(1500) {
			c.put(fmt.Sprintf("file/%s/%019d", id, start), must(proto.Marshal(&wire.SealedFile{Start: start})))
		}
		check(c.ledgers[0].Sync(c.ctx, ledger.Latest))
		check(c.ledgers[0].Delete(c.ctx, ledger.OwnWork, must(c.ledgers[0].Crawl(c.ctx, ledger.Latest, id)), nil))
		term := must(c.ledgers[0].Lead(c.ctx, "leader"))
		check(term.DropFiles(c.ctx))
		check(term.ForgetDeletions(c.ctx, []string{id}))
		check(term.ExpireRequests(c.ctx, time.Now().Add(time.Second)))
		entries, _, err := c.clients[0].Snapshot(c.ctx)
		check(err)
		for _, e := range entries {
			if strings.Contains(e.Key+string(e.Value), id) {
				c.Fatalf("%s is left", e.Key)
			}
		}
	})
}
