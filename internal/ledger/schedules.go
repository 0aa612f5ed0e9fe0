package ledger

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/calendar"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// runInterval is the time from one batch of runs to the next. It bounds what schedules write,
// and spreads out those that are due together, so that fewer of them meet a full queue.
const runInterval = 100 * time.Millisecond

// A tenant may try runsPerSecond, and save up runBurst of them, which is one for each schedule that it can have.
const runsPerSecond, runBurst = 25, 20_000

// CreateSchedule takes a record with a cron line, its zone and the choice of deduplication, and
// the time of the first run. Otherwise it is like SubmitListed.
func (l *Ledger) CreateSchedule(ctx context.Context, call *Call, tenant string, spec crawl.Spec, list, key string, record *wire.ScheduleRecord, first time.Time) (Schedule, error) {
	s := rules.Submission{ID: newID(), Tenant: tenant, Spec: l.cipher.EncryptSpec(spec), SeedList: list, Request: requestDigest("schedule/"+tenant, key)}
	var id string
	err := l.Update(ctx, call, func(state *rules.State, t *rules.Tx) (err error) {
		id, err = state.Schedules.Create(t, s, record, first)
		return err
	})
	if err != nil {
		return Schedule{}, err
	}
	return Ask2(l, (*rules.Schedules).Get, id)
}

// ScheduleOfKey is CrawlOfKey for CreateSchedule.
func (l *Ledger) ScheduleOfKey(call *Call, tenant, key string) string {
	return l.CrawlOfKey(call, "schedule/"+tenant, key)
}

// RunOfKey is CrawlOfKey for RunSchedule.
func (l *Ledger) RunOfKey(call *Call, schedule, key string) string {
	return l.CrawlOfKey(call, "schedule-run/"+schedule, key)
}

// RunSchedule is rules.Admission.RunNow, and returns the id of the run. It takes the name of the token that asks.
func (l *Ledger) RunSchedule(ctx context.Context, call *Call, tenant, id, by, key string) (made string, _ error) {
	run := rules.Submission{ID: newID(), CreatedBy: by, Request: requestDigest("schedule-run/"+id, key)}
	err := l.apply(ctx, Latest, call, &applicant{subject: id, tenant: tenant, decide: func(a *rules.Admission) (err error) {
		made, err = a.RunNow(id, run)
		return err
	}})
	if err != nil {
		return "", err
	}
	return made, nil
}

func scheduleChange(id, key string) string { return requestDigest("schedule-change/"+id, key) }

// EditSchedule is rules.Schedules.Edit. It may call edit more than once, with the spec's secrets decrypted.
func (l *Ledger) EditSchedule(ctx context.Context, call *Call, id, key string, edit rules.ScheduleEdit) (Schedule, error) {
	err := l.Update(ctx, call, func(state *rules.State, t *rules.Tx) error {
		return state.Schedules.Edit(t, id, scheduleChange(id, key), func(record *wire.ScheduleRecord, spec crawl.Spec) (*rules.Submission, time.Time, error) {
			s, first, err := edit(record, l.cipher.DecryptSpec(spec))
			if s != nil {
				s.Spec = l.cipher.EncryptSpec(s.Spec)
			}
			return s, first, err
		})
	})
	if err != nil {
		return Schedule{}, err
	}
	return Ask2(l, (*rules.Schedules).Get, id)
}

// PruningSchedules returns those whose runs are deleted at some age, and none while the clock is in doubt.
func (l *Ledger) PruningSchedules() []Schedule {
	if l.clock.isInDoubt() {
		return nil
	}
	return View(l, (*rules.Schedules).Pruning)
}

// makeRuns makes the runs that are due. Each is followed by the first that is still to
// come, so those that were missed in an outage are made up for by one.
func (term *Term) makeRuns(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop()
	watcher.Go(func() { term.keepRunsNear(ctx) })
	paces := &wait.Paces{PerSecond: runsPerSecond, Burst: runBurst}
	allow := func(tenant string) bool { return paces.Of(tenant).Allow() }
	for began := time.Now(); wait.Sleep(ctx, time.Until(began.Add(runInterval))); {
		if began = time.Now(); term.Ledger.clock.isInDoubt() {
			continue
		}
		now := term.Ledger.AgreedTime()
		due := View(term.Ledger, func(s *rules.State) []Schedule { return s.Schedules.Due(now, allow) })
		if len(due) == 0 {
			continue
		}
		next := make(map[string]time.Time, len(due))
		for _, s := range due {
			next[s.ID] = term.nextRun(s, now)
		}
		err := updateSome(ctx, term, due, func(state *rules.State, t *rules.Tx, rest []Schedule) (n int) {
			state.Admit(t, func(a *rules.Admission) { n = untilFull(t, rest, func(s Schedule) { a.Run(s, newID(), next[s.ID]) }) })
			return n
		})
		if errors.Is(err, ErrDeposed) {
			return err
		}
	}
	return ctx.Err()
}

// nextRun copes with a line that another machine accepted, and this one cannot follow.
func (term *Term) nextRun(s Schedule, after time.Time) time.Time {
	times, err := calendar.Parse(s.Record.Cron, s.Record.Timezone)
	if err == nil {
		if next := times.Next(after); !next.IsZero() {
			return next
		}
	}
	term.Ledger.log.Error("cannot tell when a schedule is next due, so it is run again in a day", "schedule", s.ID, "error", err)
	return after.AddDate(0, 0, 1)
}
