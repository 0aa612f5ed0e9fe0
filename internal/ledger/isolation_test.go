package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// largestWrite returns what tells the bytes of the largest revision since it was last asked.
func (c *cluster) largestWrite() func() int {
	largest := make(chan int, 1)
	largest <- 0
	c.kv.Observe(func(_ uint64, changes []kv.Entry) {
		bytes := 0
		for _, e := range changes {
			bytes += len(e.Value)
		}
		largest <- max(<-largest, bytes)
	})
	return func() int {
		defer func() { largest <- 0 }()
		return <-largest
	}
}

// finishAll finishes all the worker's crawls in one call, and returns how many they were.
func (w *worker) finishAll() int {
	request, known := &wire.CommitRequest{Lease: w.id}, map[string]*wire.AssignmentVersion{}
	for more := true; more; {
		changed := must(w.ledgers[1].Watch(w.ctx, &wire.WatchRequest{Lease: w.id, Known: known})).Changed
		for _, a := range changed {
			known[a.Crawl] = &wire.AssignmentVersion{Token: a.Head.Token, Version: a.Version}
			request.Commits = append(request.Commits, ending(advance(a, 1, 1), wire.Ending_FINISH))
		}
		more = len(changed) > 0
	}
	for _, result := range must(w.ledgers[1].Commit(w.ctx, request)).Results {
		if result.Rejected {
			w.Errorf("a commit was rejected: %s", result.Why)
		}
	}
	return len(request.Commits)
}

func TestAChangeOfStateDoesNotRewriteACrawlsPatterns(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w, l, spec := c.join("w"), c.ledgers[0], newSpec()
		spec.Scope.Exclude = slices.Repeat([]string{strings.Repeat("x", 4000)}, 16)
		var ids []string
		for range 128 {
			ids = append(ids, must(l.Submit(c.ctx, "library", spec, "")).ID)
		}
		must(l.Edit(c.ctx, ledger.OwnWork, ids[0], "", func(s *crawl.Spec) error { s.Name = "renamed"; return nil }))
		largest := c.largestWrite()
		must(l.Suspend(c.ctx, ledger.OwnWork, ids[0], "a"))
		must(l.Resume(c.ctx, ledger.OwnWork, ids[0], "b"))
		if n := w.finishAll(); n != len(ids) {
			c.Errorf("%d crawls were finished", n)
		}
		if bytes := largest(); bytes > 256<<10 {
			c.Errorf("one transaction had %d bytes", bytes)
		}
		for range 2 { // The second time, the coordinators have loaded the ledger afresh.
			if got := c.crawl(ids[0]); got.Record.State != "finished" || got.Spec.Name != "renamed" || len(got.Spec.Scope.Exclude) != 16 || len(got.Record.Spec) < 64_000 {
				c.Errorf("the crawl is %s, is called %q, and has %d patterns", got.Record.State, got.Spec.Name, len(got.Spec.Scope.Exclude))
			}
			c.kv.Bootstrap(c.kv.Disk())
			time.Sleep(time.Second)
		}
	})
}

// An older release accepted specs of up to 8 MiB, and kept them in the crawls' records.
func TestHugeRecordsOfAnOlderReleaseBlockNothing(t *testing.T) {
	const huge, crawls = 3 << 20, 4
	setLimits := func(c *cluster, limits *wire.TenantLimits) {
		check(c.ledgers[0].Update(c.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error {
			return s.Accounts.SetLimits(tx, "old", func(*wire.TenantLimits) *wire.TenantLimits { return limits })
		}))
	}
	for name, test := range map[string]struct {
		from, to crawl.State
		change   func(w *worker, ids []string)
	}{
		"started from the queue": {crawl.Queued, crawl.Running, func(w *worker, _ []string) { setLimits(w.cluster, nil) }},
		"finished together":      {crawl.Running, crawl.Finished, func(w *worker, _ []string) { w.finishAll() }},
		"paused for their quota": {crawl.Running, crawl.Paused, func(w *worker, _ []string) { setLimits(w.cluster, &wire.TenantLimits{MaxBytes: new(int64(0))}) }},
		"accused together": {crawl.Running, crawl.Paused, func(w *worker, ids []string) {
			check(w.ledgers[0].Accuse(w.ctx, &wire.AccuseRequest{Death: "d", Crawls: ids, Alone: true}))
		}},
		"resumed together": {crawl.Suspended, crawl.Running, func(w *worker, ids []string) {
			w.setFaults(ledgertest.Faults{Delay: time.Millisecond}) // so that they wait in the line together
			for _, id := range ids {
				w.tasks.Go(func() { must(w.ledgers[0].Resume(w.ctx, ledger.OwnWork, id, "")) })
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, options{}, func(c *cluster) {
				w := c.join("w")
				must(c.ledgers[0].CreateTenant(c.ctx, "old", nil))
				if test.from == crawl.Queued {
					setLimits(c, &wire.TenantLimits{MaxRunning: new(int64(0))})
				}
				var ids []string
				for range crawls {
					made := c.submit("old")
					record := proto.CloneOf(made.Record)
					record.State, record.Spec = string(test.from), slices.Concat(record.Spec, []byte(strings.Repeat(" ", huge)))
					c.put("crawl/"+made.ID, must(proto.Marshal(record)))
					ids = append(ids, made.ID)
				}
				settle()
				largest := c.largestWrite()
				test.change(w, ids)
				time.Sleep(2 * time.Second)
				for _, id := range ids {
					c.wantState(id, test.to)
				}
				if bytes := largest(); bytes > huge+kv.BatchBytes {
					c.Errorf("one transaction had %d bytes", bytes)
				}
			})
		})
	}
}

// keepEditing writes the heads of some crawls every millisecond, as a tenant's edits through several coordinators can.
func (c *cluster) keepEditing(ids ...string) (stop func()) {
	ctx, stop := context.WithCancel(c.ctx)
	client := c.kv.Client(0)
	c.tasks.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			entries, _, _ := client.Snapshot(ctx)
			for _, e := range entries {
				if slices.Contains(ids, strings.TrimPrefix(e.Key, "head/")) {
					_, _, _ = client.Apply(ctx, []kv.Txn{{If: []kv.Condition{{Key: e.Key, Revision: e.Revision}}, Then: []kv.Write{{Key: e.Key, Value: e.Value}}}})
				}
			}
		}
	})
	c.setFaults(ledgertest.Faults{Delay: 20 * time.Millisecond, LeastDelay: 2 * time.Millisecond})
	return stop
}

func TestACrawlThatIsEditedWithoutPauseHoldsUpNoOthersCommit(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w := c.join("w")
		edited, other := c.submit("editor").ID, c.submit("library").ID
		request := &wire.CommitRequest{Lease: w.id}
		for _, a := range must(c.ledgers[1].Watch(c.ctx, &wire.WatchRequest{Lease: w.id})).Changed {
			request.Commits = append(request.Commits, advance(a, 1, 7))
		}
		stop := c.keepEditing(edited)
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		reply, err := c.ledgers[1].Commit(ctx, request)
		if err != nil || c.crawl(other).Head.Position.Saved != 7 {
			c.Fatalf("the other crawl has %v: %v", c.crawl(other).Head, err)
		}
		stop()
		for i, commit := range request.Commits {
			if result := reply.Results[i]; result.Again != (commit.Crawl == edited) || result.Rejected != result.Again {
				c.Errorf("the result for %s is %v", c.crawl(commit.Crawl).Record.Tenant, result)
			} else if w.commit(commit).Rejected || c.crawl(commit.Crawl).Head.Position.Saved != 7 {
				c.Error("sending it again did not save its pages")
			}
		}
	})
}

func TestACrawlThatIsEditedWithoutPauseHoldsUpNoOthersStart(t *testing.T) {
	t.Run("in admission", func(t *testing.T) {
		simulate(t, options{}, func(c *cluster) {
			c.join("w")
			edited := c.submit("editor").ID
			c.keepEditing(edited)
			for i := range 8 {
				c.tasks.Go(func() { _, _ = c.ledgers[2].Resume(c.ctx, ledger.OwnWork, edited, fmt.Sprint(i)) })
			}
			time.Sleep(100 * time.Millisecond)
			ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
			defer cancel()
			if _, err := c.ledgers[2].Submit(ctx, "library", newSpec(), ""); err != nil {
				c.Error(err)
			}
		})
	})
	t.Run("in the queue", func(t *testing.T) {
		simulate(t, options{}, func(c *cluster) {
			edited, other := c.submit("editor").ID, c.submit("library").ID
			c.keepEditing(edited)
			c.join("w")
			time.Sleep(2 * time.Second)
			c.wantState(other, crawl.Running)
		})
	})
	t.Run("after a worker's death", func(t *testing.T) {
		simulate(t, options{}, func(c *cluster) {
			w := c.join("w")
			edited, other := c.submit("editor").ID, c.submit("library").ID
			for _, a := range must(c.ledgers[1].Watch(c.ctx, &wire.WatchRequest{Lease: w.id})).Changed {
				w.commit(advance(a, 1, 1))
			}
			c.join("next")
			c.keepEditing(edited)
			w.kill()
			time.Sleep(6 * time.Second)
			if holder := c.crawl(other).Head.Holder; holder != "next" {
				c.Errorf("the other crawl's holder is %q", holder)
			}
		})
	})
}

func TestAChangeThatIsTooLargeIsRefusedAndNotRepeated(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		spec := newSpec()
		spec.Seeds = []string{strings.Repeat("x", kv.MaxTxnBytes)}
		_, err := c.ledgers[0].Submit(c.ctx, "library", spec, "")
		if _, refused := errors.AsType[*ledger.BoundError](err); !refused {
			c.Errorf("got %v", err)
		}
	})
}

func TestALedgerWhoseEveryWriteIsSlowStillAnswers(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w := c.join("w")
		c.submit("library")
		a := w.assignment()
		c.setFaults(ledgertest.Faults{LeastDelay: 700 * time.Millisecond})
		time.Sleep(5 * time.Second)
		for i := range int64(10) {
			ctx, cancel := context.WithTimeout(c.ctx, timing.RenewTimeout)
			defer cancel()
			if reply, err := c.ledgers[1].Renew(ctx, renewal(w.id, false)); err != nil || reply.Expired {
				c.Fatalf("renewal %d: %v, %v", i, reply, err)
			}
			if w.commit(advance(a, i+1, i+1)).Rejected {
				c.Fatalf("commit %d was rejected", i)
			}
		}
	})
}
