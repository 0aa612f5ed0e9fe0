package ledger

// No machine can tell that its own clock is ahead for good. So runs are made, and old things deleted, only by a time that most coordinators' clocks have reached.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const clockVoteInterval = time.Second

// An AskClock reads another coordinator's clock. It returns the zero time if that fails.
type AskClock func(context.Context) time.Time

// A clockVote is a time that most clocks had reached. It goes on by the monotonic clock until the next.
type clockVote struct{ reached, heard time.Time }

func (l *Ledger) followClocks(ctx context.Context) {
	var reminder wait.Reminder
	for more := len(l.clocks) > 0; more; more = wait.Sleep(ctx, clockVoteInterval) {
		asking, cancel := context.WithTimeout(ctx, clockVoteInterval)
		readings := make([]time.Time, len(l.clocks))
		var calls sync.WaitGroup
		for i, ask := range l.clocks {
			calls.Go(func() { readings[i] = ask(asking) })
		}
		calls.Wait()
		cancel()
		readings = append(readings, time.Now().Round(0))
		slices.SortFunc(readings, time.Time.Compare)
		if reached := readings[(len(readings)-1)/2]; !reached.IsZero() {
			l.clockVote.Store(&clockVote{reached, time.Now()})
		}
		if lead := l.clockLead(); lead > time.Minute && reminder.Due() {
			l.log.Warn("this machine's clock is ahead of the other coordinators', so schedules go by theirs", "by", lead.Round(time.Minute))
		}
	}
}

// clockLead returns how far this clock is ahead of most, beyond clockStep.
func (l *Ledger) clockLead() time.Duration {
	vote := l.clockVote.Load()
	if vote == nil {
		return 0
	}
	return max(0, time.Since(vote.reached)-time.Since(vote.heard)-clockStep)
}

// doubtsClock is true while this clock has jumped ahead, and until it has been compared with the others.
func (l *Ledger) doubtsClock() bool {
	return l.clock.isAhead() || len(l.clocks) > 0 && l.clockVote.Load() == nil && (l.isOverridden == nil || !l.isOverridden())
}

// AgreedTime is this coordinator's time, unless that is ahead of most others'.
func (l *Ledger) AgreedTime() time.Time { return time.Now().Add(-l.clockLead()) }

// Ago returns the latest time that most clocks call so long ago, and since which the cluster has seen so much pass.
func (l *Ledger) Ago(age time.Duration) time.Time {
	return View(l, func(s *rules.State) time.Time { return s.Clock.Ago(l.AgreedTime(), age) })
}

// NoteTime must be called every few minutes, or the time does not count for Ago.
func (term *Term) NoteTime(ctx context.Context) error {
	return term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Clock.NoteTime(t, term.Ledger.AgreedTime()) })
}
