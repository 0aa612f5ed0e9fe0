package faulttest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
)

// The simulated clock starts at midnight, so the first runs are due after a minute.

var librarian = httpapi.Caller{Tenant: "operator", Operator: true}

func noUsers(r *run) { r.users = nil }

// schedule makes a schedule of a crawl that saves one page.
func (r *run) schedule(cron string, n int) api.Schedule {
	s := r.web.sites[0]
	request := api.ScheduleRequest{Cron: cron, Dedup: true, Crawl: api.CrawlRequest{
		Seeds: []string{fmt.Sprintf("http://h%d.s%d.test/-0", s.hosts+n, s.index)}, Scope: api.ScopeRequest{Kind: new(crawl.ScopePage), Embeds: new(false)},
	}}
	made, err := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.Schedule, error) {
		defer b.Confirm(ctx)
		return b.Crawls.CreateSchedule(ctx, librarian, request, fmt.Sprint(n))
	})
	check(err)
	return made
}

// runsBySchedule waits until all crawls have ended, and returns them oldest first.
func (r *run) runsBySchedule() map[string][]api.Crawl {
	for deadline := r.now() + finishWithin; ; r.sleep(5 * second) {
		page, err := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.CrawlPage, error) {
			return b.Crawls.ListCrawls(ctx, librarian, api.CrawlQuery{Limit: 1000})
		})
		check(err)
		if r.now() < deadline && slices.ContainsFunc(page.Crawls, func(c api.Crawl) bool { return !c.State.Ended() }) {
			continue
		}
		r.web.mu.Lock()
		r.web.log = nil // The judge of requests knows only the crawls of users.
		r.web.mu.Unlock()
		runs := map[string][]api.Crawl{}
		for _, c := range slices.Backward(page.Crawls) {
			runs[c.Schedule] = append(runs[c.Schedule], c)
		}
		return runs
	}
}

// wantLastRunMade notices a second try of a run, which would most likely be skipped because of the first.
func (r *run) wantLastRunMade(id string) {
	s, err := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.Schedule, error) {
		return b.Crawls.Schedule(ctx, librarian, id)
	})
	if err != nil || s.LastRun == nil || s.LastRun.Outcome != "made" {
		r.breach("the last run of %s is %+v: %v", id, s.LastRun, err)
	}
}

// Three batches of runs are due at once. Just then the leader dies, or has a rival, or the ledger loses what the backup lacks.
// In a third of the seeds, the leader is often not told that its writes have landed.
func TestEachRunIsMadeOnceWhateverStrikesWhenItIsDue(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/2, noUsers, func(r *run, d *dice) {
		var schedules []api.Schedule
		for n := range 70 {
			schedules = append(schedules, r.schedule("1 0 * * *", n))
		}
		r.strikeWhenRunsAreDue(d)
		runs := r.runsBySchedule()
		for _, s := range schedules {
			if made := runs[s.ID]; len(made) != 1 || made[0].Progress.Saved != 1 || !made[0].ScheduledFor.Equal(*s.NextRunAt) {
				r.breach("schedule %s has these runs: %+v", s.ID, made)
			}
			r.wantLastRunMade(s.ID)
		}
	})
}

// strikeWhenRunsAreDue has the faults of that test, for runs that are due after a minute. It returns once the cluster has recovered.
func (r *run) strikeWhenRunsAreDue(d *dice) {
	own := d.split()
	r.sleep(40*second - r.now())
	r.beside(func() { r.storm(d, stormFaults()) }, func() {
		r.sleep(time.Minute - r.now() - second)
		r.during("the runs are due", func() {
			if r.seed%3 == 0 {
				defer r.impose(failBackup())()
				r.swapDisks(own, r.coordinators)
				return
			}
			if r.seed%3 == 1 {
				defer r.impose(condition{ledger: func(_ string, f *ledgertest.Faults) { f.LostRate, f.LateRate, f.LateBy = 0.4, 0.2, second }})()
				defer r.sleep(3 * second)
			}
			r.sleep(second + own.between(0, 300*ms))
			pick(own, splitLeadership, changeLeader, func(c *cluster, d *dice) { c.crash(d, c.leading()...) })(r.cluster, own)
		})
	})
	r.sleep(2 * recovery)
}

func TestRunsThatAreMissedInAnOutageAreMadeUpForByOne(t *testing.T) {
	t.Parallel()
	forSeeds(t, 1, noUsers, func(r *run, _ *dice) {
		id := r.schedule("1-5 0 * * *", 0).ID
		r.sleep(100*second - r.now())
		r.during("the ledger is away", func() { r.endure(160*second, cutLedger(everyone)) })
		r.sleep(recovery)
		r.wantLastRunMade(id)
		r.sleep(2 * time.Minute)
		var got []string
		runs := r.runsBySchedule()[id]
		for i, c := range runs {
			got = append(got, c.ScheduledFor.Format("15:04 at ")+c.CreatedAt.Format("15:04"))
			if i > 0 && c.DedupAgainst != runs[i-1].ID {
				r.breach("run %d is deduplicated against %q", i, c.DedupAgainst)
			}
		}
		if want := []string{"00:01 at 00:01", "00:02 at 00:04", "00:05 at 00:05"}; !slices.Equal(got, want) {
			r.breach("the runs are %v, want %v", got, want)
		}
	})
}
