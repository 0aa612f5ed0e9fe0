package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// fillWithRuns makes so many schedules, and their first runs.
func (b *book) fillWithRuns(n int) (runs []string) {
	for range n {
		runs = append(runs, b.wantRun(b.schedule("library"), time.Second, "made", ""))
	}
	return runs
}

func (b *book) countIn(state crawl.State, ids []string) (n int) {
	for _, id := range ids {
		if b.crawl(id).Record.State == string(state) {
			n++
		}
	}
	return n
}

func TestRunsKeepNoPersonsCrawlQueued(t *testing.T) {
	for _, room := range []struct{ cluster, tenant int }{{1000, 100}, {100, 1000}, {100, 100}} {
		b := newBookOfTenants(t, room.cluster, map[string]*wire.TenantLimits{"library": {MaxRunning: new(int64(room.tenant)), MaxQueued: new(int64(100))}})
		runs, urgent := b.fillWithRuns(200), []string{}
		for range 21 { // in batches, of which the last finds no run to displace
			b.do(func(s *rules.State, t *rules.Tx) {
				s.Admit(t, func(a *rules.Admission) {
					for range 5 {
						id, err := a.Submit(rules.Submission{ID: fmt.Sprintf("urgent%03d", len(urgent)), Tenant: "library", Spec: crawl.DefaultSpec()})
						b.check(err)
						urgent = append(urgent, id)
					}
				})
			})
			if n := b.countIn(crawl.Running, urgent); n != min(len(urgent), 100) || b.countIn(crawl.Running, runs) != 100-n {
				t.Fatalf("with room for %v, %d of %d crawls run, and %d runs", room, n, len(urgent), b.countIn(crawl.Running, runs))
			}
		}
		for i, id := range urgent[100:] {
			if position := b.crawl(id).QueuePosition; position != i+1 {
				t.Errorf("%s is at %d in the queue", id, position)
			}
		}
		for _, id := range urgent {
			b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, id)) })
			b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, (*rules.Admission).StartQueued) })
		}
		if b.countIn(crawl.Running, runs) != 100 || b.countIn(crawl.Queued, runs) != 100 {
			t.Errorf("afterwards %d runs are running", b.countIn(crawl.Running, runs))
		}
	}
}

func TestOvertakingItsRunsGainsATenantNoPlaceOnAnother(t *testing.T) {
	b := newBookOfTenants(t, 1, nil)
	b.submit("museum")
	runs := b.fillWithRuns(3)
	b.env.Now = b.env.Now.Add(time.Second)
	other, another := b.submit("museum"), b.submit("museum")
	for i, id := range []string{b.submit("library"), other, b.submit("library"), another, runs[2], runs[0], runs[1]} {
		if position := b.crawl(id).QueuePosition; position != i+1 {
			t.Errorf("%s is at %d in the queue, want %d", id, position, i+1)
		}
	}
}

func TestAPausedScheduleMakesNoRunAndNoneIsMadeUpFor(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	id := b.schedule("library")
	pause := func(paused bool) {
		b.do(func(s *rules.State, t *rules.Tx) {
			b.check(s.Schedules.Edit(t, id, "", func(record *wire.ScheduleRecord, _ crawl.Spec) (*rules.Submission, time.Time, error) {
				record.Paused = paused
				return nil, b.env.Now.Add(time.Hour), nil
			}))
		})
	}
	run := b.dueRuns(time.Second)
	racing := b.plan(run)
	if pause(true); b.write(racing) || len(b.plan(run).Then) > 0 {
		t.Error("a run that was decided before the pause was made after it")
	}
	b.wantRun(id, 5*time.Hour, "", "")
	pause(false)
	b.wantRun(id, time.Minute, "", "")
	b.wantRun(id, time.Hour, "made", "")
}

func TestARunThatSavedAlmostNothingIsNoBaseUnlessTheSiteStaysSmall(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	id := b.schedule("library")
	run := func(saved int64) rules.Crawl {
		c := b.crawl(b.wantRun(id, 2*time.Hour, "made", ""))
		commit := &wire.Commit{Crawl: c.ID, Token: c.Head.Token, Version: c.Version, Generation: 1, Ending: wire.Ending_FINISH, Position: &wire.Position{Sequence: 1, Saved: saved}}
		b.do(func(s *rules.State, t *rules.Tx) {
			s.Workers.Commit(t, c.Head.Holder, []*wire.Commit{commit}, make([]*wire.CommitResult, 1), true)
		})
		return c
	}
	whole := run(1000)
	for i := range 100 {
		if base := run(10).Spec.DedupAgainst; i < 10 && base != whole.ID || i > 90 && base == whole.ID {
			t.Fatalf("after %d small runs the base is %s", i, base)
		}
	}
}

func TestACrawlThatGivesWayToAnotherTenantWaitsBeforeItsOwnTenantsRuns(t *testing.T) {
	b := newBookOfTenants(t, rules.SafeRunning+1, map[string]*wire.TenantLimits{"library": {}, "museum": {}})
	var newest string
	for range rules.SafeRunning + 1 {
		newest = b.submit("library")
	}
	runs, other := b.fillWithRuns(3), b.submit("museum")
	b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, (*rules.Admission).StartQueued) })
	b.wantState(other, crawl.Running, "")
	b.wantState(newest, crawl.Queued, "")
	for _, run := range runs {
		if first, later := b.crawl(newest).QueuePosition, b.crawl(run).QueuePosition; first > later {
			t.Errorf("a person's crawl is at %d in the queue, and a run at %d", first, later)
		}
	}
}

func TestManyTenantsRunsKeepNoOtherTenantOutOfAFullCluster(t *testing.T) {
	b := newBookOfTenants(t, 12, map[string]*wire.TenantLimits{"a": {}, "b": {}, "c": {}, "museum": {}})
	var runs, own []string
	for i := range 60 {
		runs = append(runs, b.wantRun(b.schedule(string(rune('a'+i%3))), time.Second, "made", ""))
	}
	for range 10 {
		own = append(own, b.submit("museum"))
	}
	for i := 0; len(b.Queue.Next()) > 0; i++ {
		if b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, (*rules.Admission).StartQueued) }); i == 20 {
			t.Fatal("the queue does not come to rest")
		}
	}
	if n, others := b.countIn(crawl.Running, own), b.countIn(crawl.Running, runs); n != 3 || others != 9 {
		t.Errorf("%d of its crawls run, and %d runs of three other tenants", n, others)
	}
}

func TestManyTenantsRunsKeepNoOtherTenantsRunOutOfAFullCluster(t *testing.T) {
	b := newBookOfTenants(t, 12, map[string]*wire.TenantLimits{"a": {}, "b": {}, "c": {}, "museum": {}})
	for i := range 12 {
		b.wantRun(b.schedule(string(rune('a'+i%3))), time.Second, "made", "")
	}
	var own []string
	for range 5 {
		own = append(own, b.wantRun(b.schedule("museum"), time.Second, "made", ""))
	}
	for i := 0; len(b.Queue.Next()) > 0; i++ {
		if b.do(func(s *rules.State, t *rules.Tx) { s.Admit(t, (*rules.Admission).StartQueued) }); i == 20 {
			t.Fatal("the queue does not come to rest")
		}
	}
	if n := b.countIn(crawl.Running, own); n != 2 {
		t.Errorf("%d of its runs run, beside three tenants that ran four each", n)
	}
}
