package ledger_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

func (c *cluster) workers() []ledger.Worker {
	return must(ledger.Read(c.ctx, c.ledgers[2], ledger.Latest, func(s *rules.State) (ledger.Cluster, error) { return s.Workers.Cluster(), nil })).Workers
}

// outlastGrace waits until the first leader's clocks run.
func outlastGrace() { time.Sleep(2 * time.Second) }

func TestOlderOfTwoWorkersWithOneNameIsTold(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		older, newer := renewal("w1", true), renewal("twin", true)
		newer.Lease.Name = older.Lease.Name
		for i, request := range []*wire.RenewRequest{older, newer, older} {
			if got := must(c.ledgers[1].Renew(c.ctx, request)).Replaced; got != (i == 2) {
				c.Errorf("renewal %d: replaced is %v", i, got)
			}
		}
	})
}

func TestSilentWorkerLosesItsPartitionAfterTheTTLAndIsFenced(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		heir := w.join("w2")
		outlastGrace()
		w.kill()
		w.commit(advance(a, 2, 20)) // also a renewal
		time.Sleep(timing.LeaseTTL - 20*time.Millisecond)
		if w.crawl(a.Crawl).Worker != w.id {
			w.Fatal("the lease ended early")
		}
		time.Sleep(200 * time.Millisecond)
		if head := w.crawl(a.Crawl).Head; head.Holder != heir.id || head.Token <= a.Head.Token {
			w.Fatalf("head %v", head)
		}
		if !w.commit(advance(a, 3, 30)).Rejected {
			w.Error("an expired lease committed")
		}
		for _, first := range []bool{false, true} {
			if !must(w.ledgers[0].Renew(w.ctx, renewal(w.id, first))).Expired {
				w.Errorf("a renewal with first=%v brought the lease back", first)
			}
		}
	})
}

func TestRenewalThatRacesTheReaperEitherFailsOrCounts(t *testing.T) {
	outcomes := map[bool]int{}
	for late := time.Duration(0); late < 600*time.Millisecond; late += 10 * time.Millisecond {
		simulate(t, options{}, func(c *cluster) {
			outlastGrace()
			c.clients[0].SetFaults(ledgertest.Faults{Delay: 100 * time.Millisecond})
			c.join("w1").kill()
			time.Sleep(timing.LeaseTTL + late)
			expired := must(c.ledgers[1].Renew(c.ctx, renewal("w1", false))).Expired
			outcomes[expired]++
			time.Sleep(timing.LeaseTTL - 20*time.Millisecond)
			if alive := len(c.workers()) == 1; alive == expired {
				c.Errorf("a renewal %v late: expired %v, alive %v", late, expired, alive)
			}
		})
	}
	if len(outcomes) != 2 {
		t.Errorf("there was no race: %v", outcomes)
	}
}

func TestOnlyAWorkerThatWasLatelyLateMayBeSilentForLonger(t *testing.T) {
	for name, test := range map[string]struct {
		outage   bool          // the ledger's, while it was late
		punctual time.Duration // since then
		kept     bool
	}{
		"late":               {kept: true},
		"late long ago":      {punctual: time.Minute},
		"late like everyone": {outage: true},
	} {
		simulate(t, options{}, func(c *cluster) {
			outlastGrace()
			c.join("w1").kill()
			renewFor := func(d time.Duration) {
				for end := time.Now().Add(d); !time.Now().After(end); time.Sleep(timing.RenewEvery) {
					must(c.ledgers[1].Renew(c.ctx, renewal("w1", false)))
				}
			}
			renewFor(0)
			c.setFaults(ledgertest.Faults{Cut: test.outage})
			time.Sleep(2 * time.Second)
			c.setFaults(ledgertest.Faults{})
			time.Sleep(100 * time.Millisecond)
			renewFor(test.punctual)
			time.Sleep(timing.LeaseTTL + 2*time.Second)
			if kept := len(c.workers()) == 1; kept != test.kept {
				c.Errorf("%s: its lease is kept: %v", name, kept)
			}
			if time.Sleep(timing.LeaseTTL); len(c.workers()) > 0 {
				c.Errorf("%s: its lease does not end", name)
			}
		})
	}
}

func TestOutageOfTheLedgerEvictsOnlyTheDead(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		for i := range 10 {
			c.join(fmt.Sprint("w", i))
		}
		dead := c.join("dead")
		outlastGrace()
		c.setFaults(ledgertest.Faults{Cut: true})
		dead.kill()
		time.Sleep(20 * time.Second)
		c.clients[0].SetFaults(ledgertest.Faults{}) // the leader is back well before the workers are
		time.Sleep(2 * time.Second)
		c.setFaults(ledgertest.Faults{})
		time.Sleep(2 * timing.LeaseTTL)
		if n := len(c.workers()); n != 10 {
			c.Errorf("%d workers are left, want 10", n)
		}
	})
}

func TestWithoutQuorumCallsFailPromptly(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		id := c.submit("library").ID
		c.setFaults(ledgertest.Faults{Cut: true})
		for _, most := range []time.Duration{2 * time.Second, 0} {
			began := time.Now()
			if _, err := c.ledgers[2].Crawl(c.ctx, ledger.Latest, id); !errors.Is(err, ledger.ErrUnavailable) || time.Since(began) > most {
				c.Errorf("after %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestMirrorThatMissedCompactedChangesReloads(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		w.clients[2].SetFaults(ledgertest.Faults{Cut: true})
		for sequence := int64(2); sequence <= 5; sequence++ {
			w.commit(advance(a, sequence, 10*sequence))
		}
		w.kv.Compact()
		w.clients[2].SetFaults(ledgertest.Faults{})
		if got := w.crawl(a.Crawl); got.Head.Position.Saved != 50 || got.Worker != w.id || len(got.Spec.Seeds) != 1 {
			w.Errorf("%+v", got)
		}
		if stats := w.ledgers[2].Stats(); stats.Orphans != 0 || w.workers()[0].Partitions != 1 {
			w.Errorf("%+v", stats)
		}
	})
}

func TestDeposedLeaderWritesNothing(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w, old := c.join("w1"), c.term
		c.clients[0].SetFaults(ledgertest.Faults{WatchDelay: 400 * time.Millisecond})
		c.lead(1)
		if err := old.Update(c.ctx, func(s *rules.State, tx *rules.Tx) { s.Workers.Bar(tx, w.id, true) }); !errors.Is(err, ledger.ErrDeposed) || c.workers()[0].Barred {
			c.Errorf("got %v", err)
		}
		if reply := must(c.ledgers[0].Renew(c.ctx, renewal("w2", true))); reply.LeaderEpoch != c.term.Epoch || reply.LeaderAddress != "coordinator1" {
			c.Errorf("a new lease is told %v", reply)
		}
	})
}

func TestOrphansAreSpreadAndGiantsKeptApart(t *testing.T) {
	simulate(t, options{maxRunning: 1000}, func(c *cluster) {
		doomed, request := c.join("doomed"), &wire.CommitRequest{Lease: "doomed"}
		for range 500 {
			c.submit("library")
		}
		const giants = 10
		for i, a := range must(c.ledgers[1].Watch(c.ctx, &wire.WatchRequest{Lease: doomed.id})).Changed {
			request.Commits = append(request.Commits, advance(a, 1, 1))
			if i < giants {
				request.Commits[i].Position.Discovered = 1e6
			}
		}
		must(c.ledgers[1].Commit(c.ctx, request))
		for i := range giants {
			c.join(fmt.Sprint("w", i))
		}
		must(c.ledgers[1].Leave(c.ctx, &wire.LeaveRequest{Lease: doomed.id}))
		settle()
		for _, w := range c.workers() {
			if w.Partitions < 35 || w.Partitions > 60 {
				c.Errorf("%s holds %d of 500", w.Lease.Name, w.Partitions)
			}
		}
		holders := map[string]bool{}
		for _, commit := range request.Commits[:giants] {
			holders[c.crawl(commit.Crawl).Worker] = true
		}
		if len(holders) != giants {
			c.Errorf("%d giants are on %d workers", giants, len(holders))
		}
	})
}

func TestNewcomerDoesNotWaitForADeadWorkersLease(t *testing.T) {
	withHolder(t, func(w *worker, committed *wire.Assignment) {
		outlastGrace()
		w.kill()
		newcomer := w.submit("library").ID
		w.join("w2")
		time.Sleep(1200 * time.Millisecond)
		if got := w.crawl(newcomer).Worker; got != "w2" {
			w.Errorf("the newcomer is on %s", got)
		}
		if got := w.crawl(committed.Crawl).Worker; got != w.id {
			w.Errorf("a crawl with something to lose was moved to %s", got)
		}
	})
}

func TestNewLeaderSoonMovesNewcomersOffTheDeadAndOnlyThose(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		dead := c.join("dead")
		c.join("well")
		var newcomers []ledger.Crawl
		for range 10 {
			newcomers = append(newcomers, c.submit("library"))
		}
		dead.kill()
		c.setFaults(ledgertest.Faults{Cut: true})
		time.Sleep(1100 * time.Millisecond)
		c.setFaults(ledgertest.Faults{})
		c.lead(2)
		time.Sleep(700 * time.Millisecond)
		for _, was := range newcomers {
			if is := c.crawl(was.ID); is.Worker != "well" || was.Worker == "well" && is.Head.Token != was.Head.Token {
				c.Errorf("a newcomer of %s is on %s, with token %d", was.Worker, is.Worker, is.Head.Token)
			}
		}
	})
}

func TestUnfitWorkersGetNoCrawls(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		c.join("silent").kill()
		c.join("fit")
		c.join("barred")
		check(c.term.Update(c.ctx, func(s *rules.State, tx *rules.Tx) { s.Workers.Bar(tx, "barred", true) }))
		time.Sleep(1100 * time.Millisecond)
		draining, restarted := renewal("draining", true), renewal("again", true)
		draining.Lease.Draining, restarted.Lease.Name, restarted.Lease.Draining = true, "replaced", true
		for _, request := range []*wire.RenewRequest{draining, renewal("replaced", true), restarted} {
			must(c.ledgers[0].Renew(c.ctx, request))
		}
		for range 20 {
			if got := c.submit("library").Worker; got != "fit" {
				c.Fatalf("a crawl went to %s", got)
			}
		}
		if n := len(c.workers()); n != 5 {
			c.Errorf("%d workers are listed for 5 names", n)
		}
	})
}

func TestSuccessorCannotEndALeaseThatMayHaveBorrowers(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		for _, step := range []struct {
			lending int64
			refused bool
		}{{3, true}, {2, true}, {4, false}} { // the second renewal has been overtaken
			request := renewal("w1", true)
			request.Lease.Lending = step.lending
			must(c.ledgers[1].Renew(c.ctx, request))
			reply := must(c.ledgers[2].Leave(c.ctx, &wire.LeaveRequest{Lease: "w1", UnlessLending: true}))
			if alive := len(c.workers()) == 1; reply.Refused != step.refused || alive != step.refused {
				c.Errorf("after lending=%d: refused %v, alive %v", step.lending, reply.Refused, alive)
			}
		}
	})
}
