package ledger

// This file is the coordinators' side of a short lease: see worker/session/beat.go.
//
// A lease may end after timing.ShortTTL if, when the leader began to ask, most coordinators had heard no beat of it
// for that long. Any beat that most have answered was heard by one of those, so the worker's permit had run out
// at that moment. Only a renewal can bring it back, and the end of the lease depends on there being none.

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// Beat notes that a lease's worker lives. It fails if other coordinators might end the lease without asking this one.
func (l *Ledger) Beat(lease string) error {
	l.beats.Note(time.Now(), lease)
	if w := l.backup.Load(); w != nil {
		if err := (*w).CheckInCharge(); err != nil {
			return err
		}
	}
	if !l.mirror.IsAttached() {
		return ErrUnavailable
	}
	return nil
}

// Quiet returns for how long this coordinator is sure to have heard no beat of each lease.
func (l *Ledger) Quiet(leases []string) []time.Duration { return l.beats.Quiet(time.Now(), leases) }

// An AskQuiet calls Quiet at one coordinator, or its like at one juror. It returns nil if that fails.
type AskQuiet func(ctx context.Context, leases []string) []time.Duration

// unbeating returns those of some leases whose permits no beat can have kept from running out.
func (l *Ledger) unbeating(ctx context.Context, leases []string) []string {
	quorum := len(l.coordinators)/2 + 1
	if failpoint.On("expiry-without-quorum") {
		quorum = 1
	}
	return lapsed(ctx, time.Now(), leases, l.coordinators, quorum)
}

// lapsed returns those of some leases about which a quorum has been quiet since timing.ShortTTL before a moment.
func lapsed(ctx context.Context, moment time.Time, leases []string, voters []AskQuiet, quorum int) (found []string) {
	if len(leases) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.BeatEvery)
	defer cancel()
	replies := make(chan []time.Duration, len(voters))
	for _, ask := range voters {
		go func() { replies <- ask(ctx, leases) }()
	}
	votes := make([]int, len(leases))
	for n := 0; n < len(voters) && len(found) < len(leases); n++ {
		for i, quiet := range <-replies {
			if quiet-time.Since(moment) < timing.ShortTTL {
				continue
			}
			if votes[i]++; votes[i] == quorum {
				found = append(found, leases[i])
			}
		}
	}
	return found
}
