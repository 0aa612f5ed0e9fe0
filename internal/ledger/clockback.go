package ledger

// A leader whose clock is ahead makes a schedule's run early, and puts the next one as far ahead as its clock. This file brings that one back.

import (
	"context"
	"math"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// clockSlack is by how much coordinators' clocks may differ without any of them counting as wrong.
const clockSlack = 5 * time.Minute

// keepRunsNear looks at all schedules early in the term, since the last leader's clock may have been wrong, and whenever this one's is set back.
func (term *Term) keepRunsNear(ctx context.Context) {
	for due, last := true, time.Now(); wait.Sleep(ctx, time.Minute); last = time.Now() {
		if due || time.Now().UnixNano() < last.UnixNano() {
			due = term.bringRunsBack(ctx) != nil
		}
	}
}

func (term *Term) bringRunsBack(ctx context.Context) error {
	now, next := time.Now(), map[string]time.Time{}
	var far []Schedule
	for _, s := range Ask(term.Ledger, (*rules.Schedules).List, Query{Limit: math.MaxInt32 - 1}) {
		if soon := now.Add(clockSlack); !s.Record.Paused && s.Runs.LastDue != 0 && s.Runs.Due > soon.UnixNano() && s.Runs.Due > term.nextRun(s, soon).UnixNano() {
			far, next[s.ID] = append(far, s), term.nextRun(s, time.Unix(0, max(now.UnixNano(), s.Runs.LastDue))) // No run is made twice.
		}
	}
	return updateEach(ctx, term, far, rules.HeadsPerTxn, func(state *rules.State, t *rules.Tx, s Schedule) { state.Schedules.BringRunBack(t, s, next[s.ID]) })
}
