package ledger

// No machine can tell that its own clock is ahead for good. So runs are made, and old things deleted, only by a time that most coordinators' clocks have reached.

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const clockVoteInterval = time.Second

// An AskClock reads another coordinator's clock. It returns the zero time if that fails.
type AskClock func(context.Context) time.Time

// A clockVote is a time that most clocks had reached. It goes on by the monotonic clock until the next.
type clockVote struct{ reached, heard time.Time }

// An agreedClock knows how far this coordinator may trust its own clock. It compares that with the time that has
// really passed, and with the other coordinators' clocks. It is safe for concurrent use.
type agreedClock struct {
	own          steadyClock
	others       []AskClock
	isOverridden func() bool               // see Config
	vote         atomic.Pointer[clockVote] // nil before the first
}

func (c *agreedClock) followOthers(ctx context.Context, log *slog.Logger) {
	var reminder wait.Reminder
	for more := len(c.others) > 0; more; more = wait.Sleep(ctx, clockVoteInterval) {
		asking, cancel := context.WithTimeout(ctx, clockVoteInterval)
		readings := make([]time.Time, len(c.others))
		var calls sync.WaitGroup
		for i, ask := range c.others {
			calls.Go(func() { readings[i] = ask(asking) })
		}
		calls.Wait()
		cancel()
		readings = append(readings, time.Now().Round(0))
		slices.SortFunc(readings, time.Time.Compare)
		if reached := readings[(len(readings)-1)/2]; !reached.IsZero() {
			c.vote.Store(&clockVote{reached, time.Now()})
		}
		if lead := c.lead(); lead > time.Minute && reminder.Due() {
			log.Warn("this machine's clock is ahead of the other coordinators', so schedules go by theirs", "by", lead.Round(time.Minute))
		}
	}
}

// lead returns how far this clock is ahead of most, beyond clockStep.
func (c *agreedClock) lead() time.Duration {
	vote := c.vote.Load()
	if vote == nil {
		return 0
	}
	return max(0, time.Since(vote.reached)-time.Since(vote.heard)-clockStep)
}

// isInDoubt is true while this clock has jumped ahead, and until it has been compared with the others.
func (c *agreedClock) isInDoubt() bool {
	return c.own.isAhead() || len(c.others) > 0 && c.vote.Load() == nil && (c.isOverridden == nil || !c.isOverridden())
}

// AgreedTime is this coordinator's time, unless that is ahead of most others'.
func (l *Ledger) AgreedTime() time.Time { return time.Now().Add(-l.clock.lead()) }

// Ago returns the latest time that most clocks call so long ago, and since which the cluster has seen so much pass.
func (l *Ledger) Ago(age time.Duration) time.Time {
	return View(l, func(s *rules.State) time.Time { return s.Clock.Ago(l.AgreedTime(), age) })
}

// NoteTime must be called every few minutes, or the time does not count for Ago.
func (term *Term) NoteTime(ctx context.Context) error {
	return term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Clock.NoteTime(t, term.Ledger.AgreedTime()) })
}
