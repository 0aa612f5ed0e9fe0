package rules_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (b *book) trySchedule(s rules.Submission) (id string, err error) {
	b.ids++
	s.ID = fmt.Sprintf("schedule%04d", b.ids)
	b.do(func(state *rules.State, t *rules.Tx) {
		id, err = state.Schedules.Create(t, s, &wire.ScheduleRecord{Dedup: true}, b.env.Now)
	})
	return id, err
}

// schedule makes one that deduplicates, and is due now.
func (b *book) schedule(tenant string) string {
	id, err := b.trySchedule(rules.Submission{Tenant: tenant, Spec: crawl.DefaultSpec()})
	b.check(err)
	return id
}

func unpaced(string) bool { return true }

// dueRuns lets time pass, and returns the decision on the runs that are then due. The next are an hour later.
func (b *book) dueRuns(after time.Duration) func(*rules.State, *rules.Tx) {
	b.env.Now = b.env.Now.Add(after)
	due := b.Schedules.Due(b.env.Now, unpaced)
	return func(state *rules.State, t *rules.Tx) {
		state.Admit(t, func(a *rules.Admission) {
			for _, s := range due {
				b.ids++
				a.Run(s, fmt.Sprintf("crawl%04d", b.ids), b.env.Now.Add(time.Hour))
			}
		})
	}
}

// wantRun lets time pass, checks what became of a schedule's run, and returns its latest crawl.
func (b *book) wantRun(id string, after time.Duration, outcome, detail string) string {
	b.Helper()
	b.do(b.dueRuns(after))
	s, err := b.Schedules.Get(id)
	b.check(err)
	if s.Runs.Outcome != outcome || !strings.Contains(s.Runs.Detail, detail) {
		b.Fatalf("the run is %v, want %s: %s", s.Runs, outcome, detail)
	}
	return s.Runs.Crawl
}

func (b *book) finish(id string, seedSaved bool) {
	c := b.crawl(id)
	commit := &wire.Commit{
		Crawl: id, Token: c.Head.Token, Version: c.Version, Generation: 1, Ending: wire.Ending_FINISH,
		Position: &wire.Position{Sequence: 1, Saved: 1, NoSeedSaved: !seedSaved},
	}
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Workers.Commit(t, c.Head.Holder, []*wire.Commit{commit}, make([]*wire.CommitResult, 1), true)
	})
}

func TestARunThatIsDecidedTwiceIsMadeOnce(t *testing.T) {
	b := newBookOfTenants(t, 1000, nil)
	id := b.schedule("library")
	run := b.dueRuns(time.Second)
	late := b.plan(run)
	b.do(run)
	b.finish(b.wantRun(id, 0, "made", ""), true)
	if b.write(late) || len(b.plan(run).Then) > 0 {
		t.Error("the run was made again")
	}
}

func TestARunIsSkippedWhileTheLastHasNotEndedAndWaitsWhileItIsRefused(t *testing.T) {
	b := newBookOfTenants(t, 10, map[string]*wire.TenantLimits{"library": {MaxRunning: new(int64(1)), MaxQueued: new(int64(0))}})
	id := b.schedule("library")
	first := b.wantRun(id, time.Second, "made", "")
	b.wantRun(id, 2*time.Hour, "skipped", "still running")
	b.finish(first, true)

	other := b.submit("library")
	b.wantRun(id, 2*time.Hour, "refused", "queue")
	b.finish(other, true)
	b.wantRun(id, 0, "refused", "queue")
	b.do(func(s *rules.State, t *rules.Tx) { // Bounds that came after the schedule refuse nothing.
		b.check(s.Accounts.SetLimits(t, "library", func(*wire.TenantLimits) *wire.TenantLimits { return &wire.TenantLimits{MinDelayMs: new(int64(5000))} }))
	})
	b.finish(b.wantRun(id, time.Minute, "made", ""), true)

	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Accounts.SetToken(t, "library", nil)) })
	b.wantRun(id, 2*time.Hour, "skipped", "revoked")
}

func TestEachRunIsDeduplicatedAgainstTheLastGoodOne(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	id := b.schedule("library")
	run := func(base string) string {
		t.Helper()
		made := b.wantRun(id, 2*time.Hour, "made", "")
		if got := b.crawl(made).Spec.DedupAgainst; got != base {
			t.Fatalf("the base of %s is %q, want %q", made, got, base)
		}
		return made
	}
	first := run("")
	b.finish(first, true)
	b.do(func(s *rules.State, t *rules.Tx) { s.Catalog.Retire(t, []string{first}) })
	b.finish(run(first), false)
	cancelled := run(first)
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, cancelled)) })
	second := run(first)
	b.finish(second, true)
	third := run(second)
	b.finish(third, true)
	b.do(func(s *rules.State, t *rules.Tx) {
		b.check(s.Catalog.Delete(t, b.crawl(third), b.Catalog.LastRetirement()))
	})
	run(second)
}

func TestASchedulesBaseIsKeptForIt(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	other := b.schedule("library")
	base := b.wantRun(other, time.Second, "made", "")
	b.finish(base, true)
	doomed := b.crawl(base)
	spec := crawl.DefaultSpec()
	spec.DedupAgainst = base
	var refusal error
	deletion := func(s *rules.State, t *rules.Tx) { refusal = s.Catalog.Delete(t, doomed, b.Catalog.LastRetirement()) }

	racing := b.plan(deletion)
	id, err := b.trySchedule(rules.Submission{Tenant: "library", Spec: spec})
	b.check(err)
	if b.write(racing) {
		t.Fatal("a deletion that did not see the schedule was written")
	}
	b.do(deletion)
	b.check(refusal)
	b.do(func(s *rules.State, t *rules.Tx) { s.Catalog.EraseKept(t, []string{base}) })
	if !b.Catalog.IsKept(base) {
		t.Fatal("the schedule's base is gone")
	}
	if made := b.wantRun(id, 2*time.Hour, "made", ""); b.crawl(made).Spec.DedupAgainst != base {
		t.Error("its run has another base")
	}
	if _, err := b.trySchedule(rules.Submission{Tenant: "library", Spec: spec}); err == nil {
		t.Error("a new schedule could name the deleted crawl")
	}
}

func TestATenantWithManySchedulesDelaysNoOtherAndIsBounded(t *testing.T) {
	b := newBookOfTenants(t, 1000, map[string]*wire.TenantLimits{"many": nil})
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{strings.Repeat("x", 256<<10)}
	var err error
	for n := 0; err == nil && n < 200; n++ {
		_, err = b.trySchedule(rules.Submission{Tenant: "many", Spec: spec})
	}
	if !errors.Is(err, rules.ErrRefused) {
		t.Errorf("50 MiB of schedules: %v", err)
	}
	b.env.Now = b.env.Now.Add(time.Minute)
	b.wantRun(b.schedule("few"), time.Second, "made", "")
}

func TestAScheduleKeepsItsSeedList(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.SeedLists.Begin(t, "list", "library", b.env.Now)) })
	b.do(func(s *rules.State, t *rules.Tx) {
		b.check(s.SeedLists.Complete(t, "list", &wire.SeedListRecord{Tenant: "library", Expires: 1, Seeds: 5, First: "http://a.test/"}))
	})
	if _, err := b.trySchedule(rules.Submission{Tenant: "stranger", Spec: crawl.DefaultSpec(), SeedList: "list"}); err == nil {
		t.Error("another tenant could name the list")
	}
	id, err := b.trySchedule(rules.Submission{Tenant: "library", Spec: crawl.DefaultSpec(), SeedList: "list"})
	b.check(err)
	b.do(func(s *rules.State, t *rules.Tx) { s.SeedLists.Close(t, "list") })
	if len(b.SeedLists.Leftovers()) > 0 {
		t.Error("the list would be deleted")
	}
	made := b.wantRun(id, time.Second, "made", "")
	if n := b.crawl(made).SeedCount(); n != 5 {
		t.Errorf("the run has %d seeds", n)
	}
	b.do(func(s *rules.State, t *rules.Tx) { s.Schedules.Delete(t, id) })
	b.finish(made, true)
	if len(b.SeedLists.Leftovers()) != 1 || len(b.Schedules.Due(b.env.Now.AddDate(1, 0, 0), unpaced)) > 0 {
		t.Error("the list, or the schedule, would stay")
	}
}

func TestACollectionIsNotDeletedWhileAScheduleComesToNameIt(t *testing.T) {
	b, spec := newBookOfTenants(t, 10, nil), crawl.DefaultSpec()
	news := &wire.CollectionRecord{Id: "news", Tenant: "library", Name: "news"}
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Collections.Create(t, news, "")) })
	deletion := b.plan(func(s *rules.State, t *rules.Tx) { b.check(s.Collections.Delete(t, news)) })
	spec.Collection = news.Name
	_, err := b.trySchedule(rules.Submission{Tenant: "library", Spec: spec})
	if b.check(err); b.write(deletion) {
		t.Error("both have succeeded")
	}
}

func TestARunByHandIsARunLikeAnyOtherAndNeverOneOfTwo(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	id := b.schedule("library")
	byHand := func(run string) func(*rules.State, *rules.Tx) {
		return func(s *rules.State, t *rules.Tx) {
			s.Admit(t, func(a *rules.Admission) { _, _ = a.RunNow(id, rules.Submission{ID: run}) })
		}
	}
	rival, due := b.plan(byHand("rival")), b.plan(b.dueRuns(time.Second))
	b.do(byHand("byhand"))
	if b.write(rival) || b.write(due) || len(b.plan(byHand("later")).Then) > 0 {
		t.Fatal("the schedule has two runs at once")
	}
	b.wantRun(id, 0, "skipped", "still running")
	b.finish("byhand", true)
	if next := b.wantRun(id, 2*time.Hour, "made", ""); b.crawl(next).Spec.DedupAgainst != "byhand" {
		t.Error("the next run has another base")
	}
}
