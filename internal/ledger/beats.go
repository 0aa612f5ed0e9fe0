package ledger

// This file is the coordinators' side of a short lease: see worker/session/beat.go.
//
// A lease may end after timing.ShortTTL if, when the leader began to ask, most coordinators had heard no beat of it
// for that long. Any beat that most have answered was heard by one of those, so the worker's permit had run out
// at that moment. Only a renewal can bring it back, and the end of the lease depends on there being none.

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// beats is when this process last heard each lease beat.
type beats struct {
	mu     sync.Mutex
	forgot time.Time // any lease may have beaten until then, as in an earlier process
	last   map[string]time.Time
}

// Beat notes that a lease's worker lives. It fails if other coordinators might end the lease without asking this one.
func (l *Ledger) Beat(lease string) error {
	l.beats.note(time.Now(), lease)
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

func (b *beats) note(now time.Time, lease string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.last[lease] = now
	if now.Sub(b.forgot) > 4*timing.LeaseTTL {
		b.forgot = now.Add(-timing.LeaseTTL)
		maps.DeleteFunc(b.last, func(_ string, at time.Time) bool { return at.Before(b.forgot) })
	}
}

// Quiet returns for how long this coordinator is sure to have heard no beat of each lease.
func (l *Ledger) Quiet(leases []string) []time.Duration {
	b := &l.beats
	b.mu.Lock()
	defer b.mu.Unlock()
	quiet := make([]time.Duration, len(leases))
	for i, lease := range leases {
		quiet[i] = min(time.Since(b.forgot), time.Since(b.last[lease]))
	}
	return quiet
}

// An AskQuiet calls Quiet at one coordinator. It returns nil if that fails.
type AskQuiet func(ctx context.Context, leases []string) []time.Duration

// unbeating returns those of some leases whose permits no beat can have kept from running out.
func (l *Ledger) unbeating(ctx context.Context, leases []string) map[string]bool {
	if len(leases) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.BeatEvery)
	defer cancel()
	asked, replies := time.Now(), make(chan []time.Duration, len(l.coordinators))
	for _, ask := range l.coordinators {
		go func() { replies <- ask(ctx, leases) }()
	}
	votes, unbeating := make([]int, len(leases)), map[string]bool{}
	for n := 0; n < len(l.coordinators) && len(unbeating) < len(leases); n++ {
		for i, quiet := range <-replies {
			if quiet-time.Since(asked) < timing.ShortTTL {
				continue
			}
			if votes[i]++; 2*votes[i] > len(l.coordinators) || failpoint.On("expiry-without-quorum") {
				unbeating[leases[i]] = true
			}
		}
	}
	return unbeating
}
