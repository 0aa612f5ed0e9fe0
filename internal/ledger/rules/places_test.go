package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// lead does a leader's work on the queue and on orphans for a time, while some leases are renewed.
func (b *book) lead(length time.Duration, leases ...string) {
	for range length / rules.PulseInterval {
		b.env.Now = b.env.Now.Add(rules.PulseInterval)
		b.do(func(s *rules.State, t *rules.Tx) { s.Workers.Pulse(t) })
		for _, lease := range leases {
			b.do(b.renewal(lease))
		}
		b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, (*rules.Admission).RequeueOrphans) })
		b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, (*rules.Admission).StartQueued) })
		b.releaseQueued(leases)
		b.adoptOrphans()
	}
}

func (b *book) releaseQueued(leases []string) {
	for _, lease := range leases {
		reply, _ := b.Workers.Assignments(&wire.WatchRequest{Lease: lease}, b.env.Now)
		for _, a := range reply.Changed {
			if release := []*wire.Commit{{Crawl: a.Crawl, Token: a.Head.Token, Ending: wire.Ending_RELEASE}}; !a.Run {
				b.do(func(s *rules.State, t *rules.Tx) {
					s.Workers.Commit(t, lease, release, make([]*wire.CommitResult, 1), false)
				})
			}
		}
	}
}

// wantSettled checks that each crawl has holders or a position, and that none goes to and fro.
func (b *book) wantSettled(ids []string, leases ...string) (running int) {
	b.Helper()
	versions := map[string]int64{}
	for _, id := range ids {
		versions[id] = b.crawl(id).Record.Version
	}
	b.lead(15*time.Second, leases...)
	for _, id := range ids {
		c := b.crawl(id)
		if c.Record.State == string(crawl.Running) {
			running++
		} else if c.QueuePosition == 0 {
			b.Errorf("%s is %s, and has no position", id, c.Record.State)
		}
		if c.Record.Version != versions[id] {
			b.Fatalf("%s keeps changing its state", id)
		}
	}
	if orphans := b.Workers.Orphans(); len(orphans) > 0 {
		b.Errorf("%d partitions have no holder", len(orphans))
	}
	return running
}

func TestOrphansThatNoWorkerHasRoomForGoToTheHeadOfTheQueue(t *testing.T) {
	for _, parts := range []int{0, 3, 6} {
		b := newBook(t, 0)
		b.State = rules.NewState(rules.Config{Parts: parts})
		for _, lease := range []string{"a", "b", "c"} {
			b.do(b.renewal(lease))
		}
		var ids []string
		for i := range 3*128/(1+parts) + 2 {
			ids = append(ids, b.submit(fmt.Sprint("tenant", i%4)))
		}
		b.adoptOrphans()
		for _, lease := range []string{"b", "c"} {
			b.do(func(s *rules.State, t *rules.Tx) { s.Workers.Leave(t, &wire.LeaveRequest{Lease: lease}) })
		}
		b.lead(15*time.Second, "a")
		running := b.wantSettled(ids, "a")
		if last := b.crawl(ids[len(ids)-1]); running != 256/(1+parts) || last.QueuePosition < len(ids)-running-1 {
			t.Errorf("with %d parts, %d of %d crawls run, and one that never ran is at %d", parts, running, len(ids), last.QueuePosition)
		}
		b.lead(2*time.Second, "a", "d", "e", "f")
		if running := b.wantSettled(ids, "a", "d", "e", "f"); running != len(ids) {
			t.Errorf("with %d parts, %d of %d crawls run once there is room", parts, running, len(ids))
		}
	}
}

func TestOneTenantsDividedCrawlsLeaveRoomForAnothers(t *testing.T) {
	b := newBook(t, 0)
	b.State = rules.NewState(rules.Config{Parts: 5})
	for _, name := range []string{"large", "small"} {
		b.do(func(s *rules.State, t *rules.Tx) {
			b.check(s.Accounts.CreateTenant(t, name, []byte(name), &wire.TenantLimits{}))
		})
	}
	b.lead(time.Second, "a", "b")
	var ids []string
	for range 100 {
		ids = append(ids, b.submit("large"))
	}
	b.lead(time.Second, "a", "b")
	small := b.submit("small")
	b.lead(time.Second, "a", "b")
	if b.wantSettled(append(ids, small), "a", "b"); b.crawl(small).Worker == "" {
		t.Errorf("the other tenant's crawl is %s, and has no worker", b.crawl(small).Record.State)
	}
}

func TestWholeCrawlsDoNotKeepADividedOneQueuedForEver(t *testing.T) {
	b := newBook(t, 0)
	b.State = rules.NewState(rules.Config{MaxRunning: 1000, Parts: 5})
	b.do(func(s *rules.State, t *rules.Tx) {
		_, err := s.Workers.Renew(t, &wire.RenewRequest{Lease: &wire.Lease{Id: "a", Name: "a", Slots: 8, MaxCrawls: 8}, First: true})
		b.check(err)
	})
	var whole []string
	submitWhole := func() {
		s := rules.Submission{ID: fmt.Sprint("whole", len(whole)), Tenant: "busy", Spec: crawl.DefaultSpec()}
		s.Spec.Limits.MaxSlots, whole = new(1), append(whole, s.ID)
		b.do(func(state *rules.State, t *rules.Tx) {
			state.Admit(t, func(a *rules.Admission) {
				_, err := a.Submit(s)
				b.check(err)
			})
		})
	}
	for range 12 {
		submitWhole()
	}
	divided := b.submit("patient")
	for i := range 50 {
		submitWhole()
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, whole[i])) })
		b.lead(rules.PulseInterval)
	}
	if c := b.crawl(divided); c.QueuePosition > 0 {
		t.Errorf("50 later crawls have passed it, and it is at %d", c.QueuePosition)
	}
}
