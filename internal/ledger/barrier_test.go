package ledger_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestPollSeesEveryEarlierWriteForOneBarrier(t *testing.T) {
	simulate(t, options{maxRunning: 10}, func(c *cluster) {
		token := must(c.ledgers[0].CreateTenant(c.ctx, "library", &wire.TenantLimits{}))
		c.clients[2].SetFaults(ledgertest.Faults{WatchDelay: 200 * time.Millisecond})
		id := must(c.ledgers[0].Submit(c.ctx, "library", newSpec(), "")).ID
		must(c.ledgers[0].Suspend(c.ctx, ledger.OwnWork, id, ""))

		poll := ledger.Polling()
		must(c.ledgers[2].Authenticate(c.ctx, poll, token))
		c.clients[2].SetFaults(ledgertest.Faults{Cut: true})
		if got := must(c.ledgers[2].Crawl(c.ctx, poll, id)).Record.State; got != string(crawl.Suspended) {
			t.Errorf("the crawl is %s, although it was suspended before the poll", got)
		}
		if _, err := c.ledgers[2].Crawl(c.ctx, poll, id); !errors.Is(err, ledger.ErrUnavailable) {
			t.Errorf("a further read without a quorum: %v", err)
		}
	})
}

func TestPollsArePacedAndOtherReadsAreNot(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		l := c.ledgers[2]
		check(l.Sync(c.ctx, ledger.Latest))
		synctest.Wait() // A barrier that was asked for may still be to come, and the poll would share it.
		began := time.Now()
		polled := make(chan time.Duration)
		go func() {
			check(l.Sync(c.ctx, ledger.Polling()))
			polled <- time.Since(began)
		}()
		time.Sleep(time.Millisecond)
		check(l.Sync(c.ctx, ledger.Latest))
		if took := <-polled; took != time.Millisecond || time.Since(began) != took {
			t.Errorf("the poll took %v and the read %v: want both to share a barrier after 1ms", took, time.Since(began))
		}
	})
}

func TestCoordinatorThatIsCutOffStopsSayingThatThereIsNoNews(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w, l := c.join("w"), c.ledgers[2]
		check(l.Sync(c.ctx, ledger.Latest))
		c.clients[2].SetFaults(ledgertest.Faults{Cut: true})
		if _, err := l.Watch(c.ctx, &wire.WatchRequest{Lease: w.id}); !errors.Is(err, ledger.ErrUnavailable) {
			t.Errorf("Watch: %v", err)
		}
	})
}

func TestASubmissionWaitsForOneRoundAndItsWorkerForNone(t *testing.T) {
	simulate(t, options{maxRunning: 10}, func(c *cluster) {
		token := must(c.ledgers[0].CreateTenant(c.ctx, "library", &wire.TenantLimits{}))
		w, l := c.join("w"), c.ledgers[2]
		check(l.Sync(c.ctx, ledger.Latest))
		told := make(chan *wire.WatchReply)
		go func() { told <- must(l.Watch(c.ctx, &wire.WatchRequest{Lease: w.id})) }()
		synctest.Wait()
		before := c.clients[2].Barriers()
		caller := must(l.Authenticate(c.ctx, ledger.Submitting(), token))
		call := ledger.NewCall(ledger.Request{Tenant: "library", Token: caller})
		id := must(l.SubmitListed(c.ctx, ledger.Submitting(), call, "library", "", newSpec(), "", "")).ID
		if reply := <-told; len(reply.Changed) != 1 || reply.Changed[0].Crawl != id {
			t.Errorf("the worker is told %v", reply)
		}
		if n := c.clients[2].Barriers() - before; n > 0 {
			t.Errorf("it took %d barriers", n)
		}
	})
}

func TestARevokedTokenStartsNothingAtACoordinatorThatLags(t *testing.T) {
	simulate(t, options{maxRunning: 10}, func(c *cluster) {
		token, l := must(c.ledgers[0].CreateTenant(c.ctx, "library", &wire.TenantLimits{})), c.ledgers[2]
		check(l.Sync(c.ctx, ledger.Latest))
		c.clients[2].SetFaults(ledgertest.Faults{WatchDelay: 500 * time.Millisecond})
		must(c.ledgers[0].RotateToken(c.ctx, ledger.OwnWork, "library"))
		caller, err := l.Authenticate(c.ctx, ledger.Submitting(), token)
		if err != nil {
			t.Fatalf("the coordinator does not lag: %v", err)
		}
		call := ledger.NewCall(ledger.Request{Tenant: "library", Token: caller})
		if made, err := l.SubmitListed(c.ctx, ledger.Submitting(), call, "library", "", newSpec(), "", ""); !errors.Is(err, ledger.ErrCallerEnded) {
			t.Errorf("the old token has made %q: %v", made.ID, err)
		}
		next := must(c.ledgers[0].RotateToken(c.ctx, ledger.OwnWork, "library"))
		if _, err := l.Authenticate(c.ctx, ledger.Submitting(), next); err != nil {
			t.Errorf("a token that the coordinator has yet to hear of: %v", err)
		}
	})
}

func TestASubmissionIsNotQueuedOnAStaleCount(t *testing.T) {
	simulate(t, options{maxRunning: 1}, func(c *cluster) {
		c.join("w")
		first, l := must(c.ledgers[2].Submit(c.ctx, "operator", newSpec(), "")), c.ledgers[2]
		c.clients[2].SetFaults(ledgertest.Faults{WatchDelay: 500 * time.Millisecond})
		must(c.ledgers[0].Suspend(c.ctx, ledger.OwnWork, first.ID, ""))
		if got := must(l.SubmitListed(c.ctx, ledger.Submitting(), ledger.OwnWork, "operator", "", newSpec(), "", "")).Record.State; got != string(crawl.Running) {
			t.Errorf("the crawl is %s", got)
		}
	})
}
