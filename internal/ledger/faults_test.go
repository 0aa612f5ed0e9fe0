package ledger_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const faultMaxRunning = 12

// backup holds every revision of the KV, and what workers were told, against
// the ledger's promises.
type backup struct {
	*testing.T
	mu      sync.Mutex
	heads   map[string]*wire.Head
	states  map[string]crawl.State
	live    map[string]bool      // by lease; false once it has ended
	ended   map[string]time.Time // by lease
	history map[string]bool      // every crawl, token and position that landed

	acknowledged, expiries int
}

func landing(crawl string, token int64, p *wire.Position) string {
	return fmt.Sprint(crawl, token, p.Sequence, p.Saved)
}

func (w *backup) observe(_ uint64, changes []kv.Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range changes { // heads are judged by the leases before this revision
		if id, ok := strings.CutPrefix(e.Key, "head/"); ok {
			head := new(wire.Head)
			check(proto.Unmarshal(e.Value, head))
			w.observeHead(id, head)
		}
	}
	for _, e := range changes {
		if id, ok := strings.CutPrefix(e.Key, "lease/"); ok {
			if !w.ended[id].IsZero() {
				w.Errorf("lease %s came back", id)
			}
			if w.live[id] = e.Version > 0; !w.live[id] {
				w.ended[id] = time.Now()
				w.expiries++
			}
		} else if id, ok := strings.CutPrefix(e.Key, "crawl/"); ok {
			var record wire.CrawlRecord
			check(proto.Unmarshal(e.Value, &record))
			if w.states[id].Ended() {
				w.Errorf("crawl %s changed after it was %s", id, w.states[id])
			}
			w.states[id] = crawl.State(record.State)
		}
	}
	running := 0
	for _, state := range w.states {
		if state == crawl.Running {
			running++
		}
	}
	if running > faultMaxRunning {
		w.Errorf("%d crawls run", running)
	}
}

func (w *backup) observeHead(id string, head *wire.Head) {
	old := w.heads[id]
	if w.heads[id] = head; old == nil {
		return
	}
	if head.Token < old.Token || head.Holder != "" && head.Holder != old.Holder && head.Token == old.Token {
		w.Errorf("the token did not grow from %v to %v", old, head)
	}
	if !proto.Equal(head.Position, old.Position) {
		if head.Position.Sequence != old.Position.Sequence+1 || head.Position.Saved < old.Position.Saved || !w.live[old.Holder] {
			w.Errorf("a bad commit from %v to %v", old, head)
		}
		w.history[landing(id, old.Token, head.Position)] = true
	}
}

func (w *backup) acknowledge(commit *wire.Commit) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.acknowledged++; !w.history[landing(commit.Crawl, commit.Token, commit.Position)] {
		w.Errorf("acknowledged, but never landed: %v", commit)
	}
}

// checkLease is told when a lease's last acknowledged renewal was sent.
func (w *backup) checkLease(id string, sent time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if ended := w.ended[id]; ended.IsZero() {
		w.Errorf("lease %s was called expired, but stands", id)
	} else if ended.Sub(sent) < timing.LeaseTTL {
		w.Errorf("lease %s ended %v after a renewal was sent", id, ended.Sub(sent))
	}
}

// insist makes a call at one coordinator after another until it succeeds. It
// returns nil if ctx ends first.
func insist[T any](ctx context.Context, c *cluster, random *rand.Rand, call func(context.Context, *ledger.Ledger) (*T, error)) *T {
	for ctx.Err() == nil {
		try, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		reply, err := call(try, c.ledgers[random.IntN(3)])
		if cancel(); err == nil {
			return reply
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

// work uses one lease until it has expired, and freezes now and then.
func (w *backup) work(ctx context.Context, c *cluster, random *rand.Rand, id string) {
	var renewed time.Time
	for first := true; ; first = false {
		var sent time.Time
		reply := insist(ctx, c, random, func(ctx context.Context, l *ledger.Ledger) (*wire.RenewReply, error) {
			sent = time.Now()
			return l.Renew(ctx, renewal(id, first))
		})
		if reply == nil {
			return
		}
		if reply.Expired {
			w.checkLease(id, renewed)
			return
		}
		renewed = sent
		request := &wire.CommitRequest{Lease: id}
		for _, a := range insist(ctx, c, random, func(ctx context.Context, l *ledger.Ledger) (*wire.WatchReply, error) {
			return l.Watch(ctx, &wire.WatchRequest{Lease: id, Known: map[string]*wire.AssignmentVersion{"none": {}}})
		}).GetChanged() {
			commit := advance(a, a.Head.Position.Sequence+1, a.Head.Position.Saved+random.Int64N(1000))
			if !a.Run || random.IntN(8) == 0 {
				commit.Ending = wire.Ending(1 + random.IntN(3))
			}
			request.Commits = append(request.Commits, commit)
		}
		if time.Sleep(200 * time.Millisecond); random.IntN(15) == 0 {
			time.Sleep(time.Duration(2000+random.IntN(3000)) * time.Millisecond)
		}
		for i, result := range insist(ctx, c, random, func(ctx context.Context, l *ledger.Ledger) (*wire.CommitReply, error) {
			return l.Commit(ctx, request)
		}).GetResults() {
			if !result.Rejected {
				w.acknowledge(request.Commits[i])
			}
		}
	}
}

// use submits and changes crawls, and checks that their counts never fall.
func (w *backup) use(ctx context.Context, c *cluster, random *rand.Rand) {
	var ids []string
	saved := map[string]int64{}
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		l := c.ledgers[random.IntN(3)]
		if len(ids) == 0 || random.IntN(20) == 0 {
			if created, err := l.Submit(ctx, "library", newSpec(), ""); err == nil {
				ids = append(ids, created.ID)
			}
			continue
		}
		action := func(ctx context.Context, id string) (ledger.Crawl, error) { return l.Crawl(ctx, ledger.Latest, id) }
		if n := random.IntN(50); n < 10 {
			suspend := func(ctx context.Context, id string) (ledger.Crawl, error) {
				return l.Suspend(ctx, ledger.OwnWork, id, "")
			}
			resume := func(ctx context.Context, id string) (ledger.Crawl, error) {
				return l.Resume(ctx, ledger.OwnWork, id, "")
			}
			cancel := func(ctx context.Context, id string) (ledger.Crawl, error) { return l.Cancel(ctx, ledger.OwnWork, id) }
			action = []func(context.Context, string) (ledger.Crawl, error){cancel, suspend, resume}[min(n, 2)]
		}
		if got, err := action(ctx, ids[random.IntN(len(ids))]); err == nil {
			if got.Head.Position.Saved < saved[got.ID] {
				w.Errorf("saved fell from %d to %d", saved[got.ID], got.Head.Position.Saved)
			}
			saved[got.ID] = got.Head.Position.Saved
		}
	}
}

// disturb gives one coordinator new faults, and at times makes it the leader.
func disturb(c *cluster, random *rand.Rand) {
	i := random.IntN(3)
	c.clients[i].SetFaults(ledgertest.Faults{
		Cut: random.IntN(6) == 0, Delay: 20 * time.Millisecond, WatchDelay: time.Duration(random.IntN(300)) * time.Millisecond,
		FailRate: 0.03, LostRate: 0.05, LateRate: 0.05, LateBy: 8 * time.Second,
	})
	c.kv.Compact()
	if random.IntN(8) == 0 {
		c.tasks.Go(func() {
			if term, err := c.ledgers[i].Lead(c.ctx, fmt.Sprint("coordinator", i)); err == nil {
				_ = term.Run(c.ctx)
			}
		})
	}
}

func TestPromisesHoldOnAFaultyKV(t *testing.T) {
	var acknowledged, expiries int
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			simulate(t, options{maxRunning: faultMaxRunning, seed: seed}, func(c *cluster) {
				w := &backup{
					T: c.T, heads: map[string]*wire.Head{}, states: map[string]crawl.State{},
					live: map[string]bool{}, ended: map[string]time.Time{}, history: map[string]bool{},
				}
				c.kv.Observe(w.observe)
				ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
				defer cancel()
				var actors sync.WaitGroup
				for i := range uint64(4) {
					actors.Go(func() { w.use(ctx, c, rand.New(rand.NewPCG(seed, 10+i))) })
					actors.Go(func() {
						for n, random := 0, rand.New(rand.NewPCG(seed, 20+i)); ctx.Err() == nil; n++ {
							w.work(ctx, c, random, fmt.Sprint("w", i, "-", n))
						}
					})
				}
				for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; time.Sleep(time.Second) {
					disturb(c, random)
				}
				actors.Wait()
				w.mu.Lock()
				defer w.mu.Unlock()
				acknowledged, expiries = acknowledged+w.acknowledged, expiries+w.expiries
			})
		})
	}
	t.Logf("%d commits acknowledged, %d leases expired", acknowledged, expiries)
	if acknowledged == 0 || expiries == 0 {
		t.Error("the runs proved nothing")
	}
}
