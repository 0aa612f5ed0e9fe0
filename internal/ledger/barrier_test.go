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
