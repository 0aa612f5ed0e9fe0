package rules_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A book is a State with a map in place of etcd. It has no goroutines, and its clock is a field.
type book struct {
	*testing.T
	*rules.State
	env      rules.Env
	entries  map[string]kv.Entry
	revision int64
	ids      int
}

func newBook(t *testing.T, maxRunning int) *book {
	return &book{
		T: t, State: rules.NewState(rules.Config{MaxRunning: maxRunning}), entries: map[string]kv.Entry{},
		env: rules.Env{Now: time.Unix(1e9, 0), Random: rand.New(rand.NewPCG(1, 2))},
	}
}

// plan makes a decision, and does not write it.
func (b *book) plan(decide func(*rules.State, *rules.Tx)) kv.Txn {
	txn, err := b.Decide(b.env, func(s *rules.State, t *rules.Tx) error {
		decide(s, t)
		return nil
	})
	b.check(err)
	return txn
}

// write applies a transaction if its conditions hold, and reports whether they did.
func (b *book) write(txn kv.Txn) bool {
	for _, c := range txn.If {
		e := b.entries[c.Key]
		if c.VersionBelow > 0 && e.Version >= c.VersionBelow || c.VersionBelow == 0 && e.Revision != c.Revision {
			return false
		}
	}
	if len(txn.Then) > 0 {
		b.revision++
	}
	var changes []kv.Entry
	for _, w := range txn.Then {
		e := kv.Entry{Key: w.Key, Revision: b.revision}
		if w.Delete {
			delete(b.entries, w.Key)
		} else {
			e.Value, e.Version = w.Value, b.entries[w.Key].Version+1
			b.entries[w.Key] = e
		}
		changes = append(changes, e)
	}
	change, err := b.PrepareChange(changes)
	b.check(err)
	change(b.env.Now)
	return true
}

func (b *book) do(decide func(*rules.State, *rules.Tx)) {
	b.Helper()
	if !b.write(b.plan(decide)) {
		b.Fatal("a decision on the latest state did not hold")
	}
}

func (b *book) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *book) renewal(lease string) func(*rules.State, *rules.Tx) {
	return func(s *rules.State, t *rules.Tx) {
		_, err := s.Workers.Renew(t, &wire.RenewRequest{Lease: &wire.Lease{Id: lease, Name: lease, Slots: 8}, First: true})
		b.check(err)
	}
}

// submission returns the decision to submit a new crawl, and that crawl's id.
func (b *book) submission(tenant string) (func(*rules.State, *rules.Tx), string) {
	b.ids++
	s := rules.Submission{ID: fmt.Sprintf("crawl%04d", b.ids), Tenant: tenant, Spec: crawl.DefaultSpec()}
	return func(state *rules.State, t *rules.Tx) {
		state.Admit(t, func(a *rules.Admission) {
			_, err := a.Submit(s)
			b.check(err)
		})
	}, s.ID
}

func (b *book) submit(tenant string) string {
	decide, id := b.submission(tenant)
	b.do(decide)
	return id
}

func (b *book) crawl(id string) rules.Crawl {
	b.Helper()
	c, err := b.Crawls.Get(id)
	b.check(err)
	return c
}

// nextPage returns the decision on a commit of one more page than head has. It fills in result.
func nextPage(id string, head *wire.Head, result []*wire.CommitResult) func(*rules.State, *rules.Tx) {
	n := head.Position.Saved + 1
	commit := &wire.Commit{Crawl: id, Token: head.Token, Generation: 1, Position: &wire.Position{Sequence: n, Saved: n, Discovered: n}}
	return func(s *rules.State, t *rules.Tx) {
		s.Workers.Commit(t, head.Holder, []*wire.Commit{commit}, result, true)
	}
}

func (b *book) adoptOrphans() {
	for _, orphan := range b.Workers.Orphans() {
		b.do(func(s *rules.State, t *rules.Tx) { s.Workers.Adopt(t, orphan, nil) })
	}
}

func TestACommitDecidedBeforeItsLeaseExpiredDoesNotHold(t *testing.T) {
	b := newBook(t, 10)
	b.do(b.renewal("a"))
	id, began := b.submit("tenant"), b.env.Now
	head, result := b.crawl(id).Head, make([]*wire.CommitResult, 1)
	late := b.plan(nextPage(id, head, result))

	b.env.Now = began.Add(10 * time.Second)
	b.do(b.renewal("b"))
	b.do(func(s *rules.State, t *rules.Tx) { s.Workers.ExpireLeases(t, began, b.env.Now, nil) })
	if b.write(late) {
		t.Fatal("the commit held after its lease had expired")
	}
	b.adoptOrphans()
	b.do(nextPage(id, head, result))
	if c := b.crawl(id); !result[0].Rejected || c.Worker != "b" || c.Token != head.Token+1 || c.Head.Position.Saved != 0 {
		t.Errorf("the commit got %v, and the head is %v", result[0], c.Head)
	}
}

func TestALeaseExpiresOnlyAfterSilenceWhileWritesGotThrough(t *testing.T) {
	for _, c := range []struct {
		silent, writable time.Duration
		expires          bool
	}{
		{timing.LeaseTTL - 1, time.Hour, false}, {timing.LeaseTTL, time.Hour, true},
		{time.Hour, timing.LeaseTTL, false}, {time.Hour, timing.LeaseTTL + time.Second, true},
	} {
		b := newBook(t, 10)
		b.do(b.renewal("a"))
		b.env.Now = b.env.Now.Add(c.silent)
		expiry := b.plan(func(s *rules.State, t *rules.Tx) {
			s.Workers.ExpireLeases(t, b.env.Now.Add(-c.writable), b.env.Now, nil)
		})
		if expires := len(expiry.Then) > 0; expires != c.expires {
			t.Errorf("%+v: got %v", c, expires)
		}
		b.do(b.renewal("a"))
		if c.expires && b.write(expiry) {
			t.Errorf("%+v: the expiry held although a renewal came first", c)
		}
	}
}

func TestTwoCoordinatorsConflictOnlyOverTheLastPlaces(t *testing.T) {
	for maxRunning, bothHold := range map[int]bool{1: false, 1000: true} {
		b := newBook(t, maxRunning)
		first, _ := b.submission("a")
		second, _ := b.submission("b")
		one, other := b.plan(first), b.plan(second)
		if !b.write(one) || b.write(other) != bothHold {
			t.Errorf("with room for %d, %d run", maxRunning, b.Workers.Cluster().Running)
		}
	}
}

func TestTheQueueTakesOneCrawlOfEachTenantInTurn(t *testing.T) {
	b := newBook(t, 1)
	running := b.submit("a")
	a1, a2, a3 := b.submit("a"), b.submit("a"), b.submit("a")
	b.env.Now = b.env.Now.Add(time.Second)
	b1 := b.submit("b")
	for _, next := range []string{a1, b1, a2, a3} {
		if position := b.crawl(next).QueuePosition; position != 1 {
			t.Fatalf("%s is at %d in the queue", next, position)
		}
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, running)) })
		b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, (*rules.Admission).StartQueued) })
		running = next
	}
}

func TestALateTryOfAChangeUndoesNothing(t *testing.T) {
	b := newBook(t, 10)
	id := b.submit("tenant")
	suspend := func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Suspend(t, id, "key")) }
	b.do(suspend)
	b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, func(a *rules.Admission) { b.check(a.Resume(id, "")) }) })
	b.do(suspend)
	if state := b.crawl(id).Record.State; state != string(crawl.Running) {
		t.Errorf("the crawl is %s", state)
	}
}

func TestADeposedLeaderWritesNothing(t *testing.T) {
	b := newBook(t, 10)
	var number int64
	b.do(func(s *rules.State, t *rules.Tx) { number = s.Workers.Lead(t, "a") })
	term, err := b.Workers.Term(number)
	b.check(err)
	pulse := func(s *rules.State, t *rules.Tx) error {
		return s.Within(t, term, func(s *rules.State, t *rules.Tx) { s.Workers.Pulse(t) })
	}
	late, err := b.Decide(b.env, pulse)
	b.check(err)
	b.do(func(s *rules.State, t *rules.Tx) { s.Workers.Lead(t, "b") })
	if _, err := b.Decide(b.env, pulse); !errors.Is(err, rules.ErrDeposed) || b.write(late) {
		t.Errorf("got %v, or its earlier decision held", err)
	}
}

func TestTheSameChancesPlaceCrawlsAlikeAndEvenly(t *testing.T) {
	place := func() (holders []string) {
		b := newBook(t, 1000)
		for i := range 10 {
			b.do(b.renewal(fmt.Sprint("w", i)))
		}
		for range 200 {
			holders = append(holders, b.crawl(b.submit("tenant")).Worker)
		}
		for _, w := range b.Workers.Cluster().Workers {
			if w.Partitions < 16 || w.Partitions > 24 {
				t.Errorf("%s holds %d of 200", w.Lease.Name, w.Partitions)
			}
		}
		return holders
	}
	if first, second := place(), place(); !slices.Equal(first, second) {
		t.Error("two runs differ")
	}
}

func TestALoadedStateDescribesCrawlsAsOneThatFollowedEveryChange(t *testing.T) {
	b := newBook(t, 3)
	b.do(b.renewal("w"))
	for i := range 8 {
		id := b.submit(fmt.Sprint("tenant", i%2))
		b.do(nextPage(id, b.crawl(id).Head, make([]*wire.CommitResult, 1)))
		if i%3 == 0 {
			b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, id)) })
		}
	}
	loaded := rules.NewState(rules.Config{MaxRunning: 3})
	load, err := loaded.PrepareLoad(slices.Collect(maps.Values(b.entries)), b.revision) // in any order
	b.check(err)
	load(b.env.Now)
	describe := func(s *rules.State) (text string) {
		page, _, _, err := s.Crawls.List(rules.Query{Limit: 100})
		b.check(err)
		for _, c := range page {
			text += fmt.Sprintln(c.ID, c.Record, c.Head, c.Worker, c.QueuePosition)
		}
		return text + fmt.Sprint(s.Totals(b.env.Now))
	}
	if got, want := describe(loaded), describe(b.State); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}
