package ledger_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/wire"
)

// cluster is three coordinators' ledgers on a simulated clock. The first leads.
type cluster struct {
	*testing.T
	ctx     context.Context
	tasks   sync.WaitGroup
	kv      *ledgertest.Cluster
	clients []*ledgertest.Client
	ledgers []*ledger.Ledger
	term    *ledger.Term
}

type options struct {
	maxRunning int
	seed       uint64
	clocks     []ledger.AskClock
	overridden bool
}

func simulate(t *testing.T, opts options, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &cluster{T: t, ctx: ctx, kv: ledgertest.NewCluster()}
		defer func() {
			cancel()
			c.tasks.Wait()
			for _, client := range c.clients {
				client.Settle()
			}
		}()
		for i := range uint64(3) {
			client := c.kv.Client(3*opts.seed + i)
			l := ledger.New(ledger.Config{MaxRunning: opts.maxRunning, Clocks: opts.clocks, IsOverridden: func() bool { return opts.overridden }, Log: slog.New(slog.DiscardHandler)})
			c.clients, c.ledgers = append(c.clients, client), append(c.ledgers, l)
			c.tasks.Go(func() {
				if err := l.Run(ctx, client); ctx.Err() == nil {
					t.Errorf("Run: %v", err)
				}
			})
		}
		c.lead(0)
		test(c)
	})
}

func (c *cluster) lead(i int) {
	term := must(c.ledgers[i].Lead(c.ctx, fmt.Sprint("coordinator", i)))
	c.term = term
	c.tasks.Go(func() { _ = term.Run(c.ctx) })
}

func (c *cluster) setFaults(faults ledgertest.Faults) {
	for _, client := range c.clients {
		client.SetFaults(faults)
	}
}

// worker renews its lease through the second coordinator, until it is killed.
type worker struct {
	*cluster
	id   string
	kill func()
}

func renewal(id string, first bool) *wire.RenewRequest {
	return &wire.RenewRequest{Lease: &wire.Lease{Id: id, Name: id, Slots: 8}, First: first}
}

func (c *cluster) join(id string) *worker {
	ctx, kill := context.WithCancel(c.ctx)
	must(c.ledgers[1].Renew(ctx, renewal(id, true)))
	c.tasks.Go(func() {
		for {
			select {
			case <-time.After(500 * time.Millisecond):
			case <-ctx.Done():
				return
			}
			try, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
			_, _ = c.ledgers[1].Renew(try, renewal(id, false))
			cancel()
		}
	})
	return &worker{c, id, kill}
}

// assignment returns the one crawl that the worker holds.
func (w *worker) assignment() *wire.Assignment {
	w.Helper()
	changed := must(w.ledgers[1].Watch(w.ctx, &wire.WatchRequest{Lease: w.id})).Changed
	if len(changed) != 1 {
		w.Fatalf("%s holds %d crawls, want 1", w.id, len(changed))
	}
	return changed[0]
}

func (w *worker) commit(commit *wire.Commit) *wire.CommitResult {
	return must(w.ledgers[1].Commit(w.ctx, &wire.CommitRequest{Lease: w.id, Commits: []*wire.Commit{commit}})).Results[0]
}

// advance returns a commit that leaves a crawl at a sequence and a count of pages.
func advance(a *wire.Assignment, sequence, saved int64) *wire.Commit {
	return &wire.Commit{
		Crawl: a.Crawl, Token: a.Head.Token, Version: a.Version, Generation: 1,
		Position: &wire.Position{Sequence: sequence, Saved: saved, Discovered: saved},
	}
}

func ending(commit *wire.Commit, how wire.Ending) *wire.Commit {
	commit.Ending = how
	return commit
}

func newSpec() crawl.Spec {
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{"http://news.test/"}
	return spec
}

func (c *cluster) submit(tenant string) ledger.Crawl {
	return must(c.ledgers[2].Submit(c.ctx, tenant, newSpec(), ""))
}

func (c *cluster) crawl(id string) ledger.Crawl {
	return must(c.ledgers[2].Crawl(c.ctx, ledger.Latest, id))
}

func (c *cluster) wantState(id string, want crawl.State) {
	c.Helper()
	if got := c.crawl(id).Record.State; got != string(want) {
		c.Fatalf("the crawl is %s, want %s", got, want)
	}
}

// put writes behind the ledger's back, as the collector and the sealer do.
func (c *cluster) put(key string, value []byte) {
	_, _, err := c.kv.Client(0).Apply(c.ctx, []kv.Txn{{Then: []kv.Write{{Key: key, Value: value}}}})
	check(err)
}

// settle gives the leader time for whatever does not wait for a lease to expire.
func settle() { time.Sleep(50 * time.Millisecond) }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
