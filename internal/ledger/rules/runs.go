package rules

// This file makes the runs of schedules. One transaction both makes a run's crawl and moves its schedule on to the next
// run, so no change of leader can keep one of the two without the other. But a restore can lose both after users and
// sites have seen the crawl. So its id is chosen first, and it is made only once the store has that. It then comes back as the same crawl.

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// What can become of a run.
const (
	runMade    = "made"
	runSkipped = "skipped"
	runRefused = "refused"
)

const (
	// nameLife bounds by how much a run's id is older than the run, since ids sort by time.
	nameLife = time.Minute
	// maxNamed bounds the runs that wait for the store.
	maxNamed = 16 * AdmissionBatch
)

// A runStage is how far the run has got that is due.
type runStage int

const (
	runUnnamed runStage = iota
	runNamed            // but the store lacks that
	runReady
)

func (s *Schedules) stageOf(schedule Schedule, now time.Time) runStage {
	switch runs := schedule.Runs; {
	case runs.Name == "":
		return runUnnamed
	case !s.backup.Has(s.keys.stamps[keyRuns+schedule.ID].revision):
		return runNamed
	case runs.NamedIn == s.backup.epoch() && runs.Name < CrawlIDPrefix(now.Add(-nameLife)): // Nobody can have seen it.
		return runUnnamed
	}
	return runReady
}

// Due returns those whose runs one admission should name or make. Tenants take turns, so
// that one with many delays no other. Each run of a tenant with limits must be let through by allow.
func (s *Schedules) Due(now time.Time, allow func(tenant string) bool) (due []Schedule) {
	later, bytes, counts := timeKey(now.UnixNano(), ""), 0, map[runStage]int{}
	for turn, more := 0, true; more; turn++ {
		more = false
		for tenant, queue := range s.queue { // in a new order each time
			if turn >= len(queue) || queue[turn] >= later || bytes >= kv.BatchBytes {
				continue
			}
			schedule := s.byID[idInKey(queue[turn])]
			switch stage := s.stageOf(schedule, now); {
			case !s.crawls.StopIsShown(schedule.Runs.Crawl): // Run would leave it due.
				more = true
			case stage == runNamed || stage == runReady && counts[stage] >= AdmissionBatch:
				more = true
				counts[runNamed]++
			case stage == runReady || counts[stage] < AdmissionBatch && counts[runNamed] < maxNamed && (s.accounts.tenants[tenant] == nil || allow(tenant)):
				due, bytes, more = append(due, schedule), bytes+len(schedule.Record.Spec), true
				counts[stage]++
			}
		}
	}
	return due
}

// Run takes the next step with the run of a schedule that was due, unless that has been done. If it has no name yet, it gets
// the given id. A run stays due if it is refused, or while the last has stopped but is still
// shown as running. Any other is followed by one at next.
func (a *Admission) Run(due Schedule, id string, next time.Time) {
	s := a.schedules.schedule(a.t, due.ID)
	if s.Runs == nil || s.Record.Paused || s.Next() != due.Next() || s.Runs.Name != due.Runs.Name || !a.crawls.StopIsShown(s.Runs.Crawl) {
		return
	} else if a.sites.isLeftover(s) {
		a.schedules.Delete(a.t, s.ID)
		return
	}
	runs := &wire.ScheduleRuns{
		Due: next.UnixNano(), LastDue: s.Runs.Due, Outcome: runSkipped,
		Crawl: s.Runs.Crawl, Base: s.Runs.Base, BaseSaved: s.Runs.BaseSaved, Ended: s.Runs.Ended, Good: s.Runs.Good,
	}
	if last := a.crawls.byID[runs.Crawl]; last != nil && !last.state().Ended() { // Its end writes the key of the runs.
		if a.sites.split(a.t, s, last, next) {
			return
		}
		runs.Detail = "the last run was still " + string(last.state())
	} else if isRevoked(a.accounts.tenant(a.t, s.Record.Tenant)) {
		runs.Detail = "the tenant's token was revoked"
	} else if made, err := a.makeRun(s, id); err != nil {
		runs.Outcome, runs.Detail = runRefused, err.Error()
		runs.Due, runs.Retry = s.Runs.Due, a.t.env.Now.Add(time.Minute).Truncate(time.Minute).UnixNano()
	} else if made != "" {
		runs.Outcome, runs.Crawl = runMade, made
	} else {
		runs = proto.CloneOf(s.Runs)
		runs.Name, runs.NamedIn = id, a.backup.epoch()
	}
	a.t.put(keyRuns+s.ID, runs)
}

// makeRun returns the id of the crawl that it has made. It returns "" if the run would be admitted, but must first be named.
func (a *Admission) makeRun(s Schedule, id string) (made string, err error) {
	switch {
	case a.schedules.stageOf(s, a.t.env.Now) == runReady:
		return s.Runs.Name, a.submitDue(s, s.Runs.Name)
	case a.backup.Has(a.keys.revision + 1): // There is no backup to wait for.
		return id, a.submitDue(s, id)
	}
	return "", a.dryRun(func(a *Admission) error { return a.submitDue(s, id) })
}

func (a *Admission) submitDue(s Schedule, id string) error {
	run := Submission{ID: id, CreatedBy: s.Record.CreatedBy, due: s.Runs.Due}
	if id == s.Runs.Name && s.Runs.NamedIn != a.backup.epoch() { // It may have had holders.
		run.token = firstToken(a.backup.epoch())
	}
	return a.submitRun(s, run)
}

// submitRun makes the crawl within the tenant's present bounds.
func (a *Admission) submitRun(s Schedule, run Submission) error {
	spec, err := a.sites.complete(s).Spec()
	if err != nil {
		return err
	}
	run.Tenant, run.SeedList, run.schedule = s.Record.Tenant, s.Record.SeedList, s.ID
	run.Spec = withinBounds(spec, a.account(run.Tenant).limits)
	_, err = a.Submit(run)
	return err
}

// RunNow makes one more run of a schedule, even of a paused one, and leaves its times as they are. Of run, it takes
// the ID, CreatedBy and Request. It returns an id as Submit does. The user waits for the store, so the run needs no name.
func (a *Admission) RunNow(schedule string, run Submission) (string, error) {
	if a.crawls.crawl(a.t, run.ID) != nil {
		return run.ID, nil // an earlier try has landed
	} else if earlier := a.requests.earlierRequest(a.t, run.Request); earlier != "" {
		return earlier, nil
	}
	s := a.schedules.schedule(a.t, schedule)
	if s.Runs == nil || a.sites.isLeftover(s) {
		return "", ErrNoSchedule
	} else if last := a.crawls.byID[s.Runs.Crawl]; last != nil && !last.state().Ended() || !a.crawls.StopIsShown(s.Runs.Crawl) {
		return "", fmt.Errorf("%w: the schedule's last run, %s, has not ended; wait for it, or cancel it", ErrConflict, s.Runs.Crawl)
	} else if s.Runs.Name != "" { // After a restore, users may have seen that run, so it must not be skipped.
		return "", fmt.Errorf("%w: a run of the schedule is being made just now", ErrConflict)
	}
	run.due = a.t.env.Now.UnixNano()
	if err := a.submitRun(s, run); err != nil {
		return "", err
	}
	runs := proto.CloneOf(s.Runs)
	runs.Crawl, runs.LastDue, runs.Outcome, runs.Detail = run.ID, run.due, runMade, ""
	a.t.put(keyRuns+s.ID, runs)
	return run.ID, nil
}
