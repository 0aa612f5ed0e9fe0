package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func (c *cluster) accuse(id, death string, alone bool) {
	check(c.ledgers[0].Accuse(c.ctx, &wire.AccuseRequest{Death: death, Crawls: []string{id, "unknown"}, Alone: alone}))
}

func TestOnlyARepeatSuspectIsTriedAndOnlyForAWhile(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w := c.join("w1")
		id := c.submit("library").ID
		token := w.assignment().Head.Token
		c.accuse(id, "first", false)
		c.accuse(id, "first", false)
		if a := w.assignment(); a.TrialMs != 0 || a.Head.Token != token {
			c.Fatalf("after one death, reported twice: %v", a)
		}
		c.accuse(id, "second", false)
		if a := w.assignment(); a.TrialMs == 0 || a.Head.Token == token {
			c.Fatalf("after two deaths: %v", a)
		}
		time.Sleep(5*time.Minute + time.Second)
		if a := w.assignment(); a.TrialMs != 0 {
			c.Fatalf("after its trial: %v", a)
		}
		c.accuse(id, "third", false)
		if a := w.assignment(); a.TrialMs < (9 * time.Minute).Milliseconds() {
			c.Fatalf("the next trial is no longer: %v", a)
		}
		c.wantState(id, crawl.Running)
		c.accuse(id, "in a cell", true)
		c.wantState(id, crawl.Paused)
	})
}

func TestSuspicionFades(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		id := c.submit("library").ID
		c.accuse(id, "first", false)
		time.Sleep(61 * time.Minute)
		c.accuse(id, "second", false)
		if s := c.crawl(id).Record.Suspicion; s.Strikes != 1 {
			c.Errorf("suspicion %v", s)
		}
	})
}

func TestCellTakesItsCrawlOnlyFromTheHolderThatStartedIt(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w := c.join("w1")
		id := c.submit("library").ID
		token := w.assignment().Head.Token
		for _, step := range []struct {
			lease, holder string
			token         int64
		}{{"stale", "w1", token - 1}, {"cell", "cell", token}, {"late", "cell", token}} {
			request := renewal(step.lease, true)
			request.Lease.Draining, request.Lease.Cell = true, &wire.Cell{Crawl: id, Token: step.token}
			must(c.ledgers[1].Renew(c.ctx, request))
			if holder := c.crawl(id).Head.Holder; holder != step.holder {
				c.Errorf("after %s has joined, %s holds the crawl", step.lease, holder)
			}
		}
	})
}

func TestACrawlThatIsNamedTwiceGetsOneStrike(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		c.join("w")
		id := c.submit("library").ID
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		err := c.ledgers[0].Accuse(ctx, &wire.AccuseRequest{Death: "d", Crawls: []string{id, id}})
		if strikes := c.crawl(id).Record.Suspicion.GetStrikes(); err != nil || strikes != 1 {
			c.Errorf("%d strikes: %v", strikes, err)
		}
	})
}
