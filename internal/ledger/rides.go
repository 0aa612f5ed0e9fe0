package ledger

// This file is the ledger's side of a ride: see package wire/jury.

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/jury"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// unvouched returns those of some leases whose permits no jury can have kept from stopping, from a moment until the call.
func (l *Ledger) unvouched(ctx context.Context, moment time.Time, leases []string) []string {
	if failpoint.On("unasked-jury") {
		return leases
	}
	for _, members := range View(l, (*rules.Workers).Juries) {
		var jurors []AskQuiet
		for _, address := range members {
			jurors = append(jurors, l.juror(address))
		}
		leases = lapsed(ctx, moment, leases, jurors, jury.ToEnd(len(jurors)))
	}
	return leases
}

// StoppedByRestart returns leases whose permits had run out when the earlier epochs ended, if the coordinators' disks were swapped then.
// Their workers give up all hosts at their next renewal.
func (l *Ledger) StoppedByRestart(ctx context.Context) []string {
	leases := View(l, (*rules.Workers).LapsedUnlessRiding)
	if failpoint.On("inventory-outlasts-rides") {
		return leases
	}
	return l.unvouched(ctx, View(l, (*rules.Workers).Reloaded), leases)
}

// AwaitRides returns once no worker begins requests on a jury's word without having heard of a change.
// The change must have been written by then, and timing.ObeyedWithin must have passed since.
func (l *Ledger) AwaitRides(ctx context.Context, written time.Time) error {
	for time.Since(written) < timing.RideFor && len(l.unvouched(ctx, time.Now(), []string{jury.Anybody})) == 0 {
		if !wait.Sleep(ctx, rules.PulseInterval) {
			return ErrUnavailable
		}
	}
	return nil
}
