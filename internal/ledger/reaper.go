package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wait"
)

const (
	// pulseInterval is how often the reaper looks, and so how late it may be.
	pulseInterval = 100 * time.Millisecond
	// blindness is a gap between pulses after which silence proves nothing: the
	// workers could not write either, or this process was frozen.
	blindness = time.Second
	// grace is added to fresh clocks, for workers to find a coordinator again.
	grace = time.Second
	// rescueGrace is all that a newcomer waits for that: one renewal's interval. To move
	// it needlessly costs a page or two.
	rescueGrace = 500 * time.Millisecond
	// leasesPerTxn bounds one transaction of the reaper.
	leasesPerTxn = 256
	// After maxRescues a newcomer may be what kills its holders, and is judged with their other crawls.
	maxRescues = 3
	// endedMemory is how long the end of a lease is remembered.
	endedMemory = 6 * time.Hour
)

// reap expires silent leases.
//
// It is safe because a lease's clock starts when this mirror sees its renewal,
// which is after the worker sent it, and because the deletion depends on that
// renewal being the last. It avoids mass evictions because it counts silence
// only while its own pulse, a write in the lane of renewals, gets through.
func (term *Term) reap(ctx context.Context) error {
	var lastPulse, sighted time.Time
	for wait.Sleep(ctx, time.Until(lastPulse.Add(pulseInterval))) {
		err := term.update(ctx, term.ledger.renewals, func(t *tx) { t.touch(keyPulse) })
		if err == nil {
			now := time.Now()
			if now.Sub(lastPulse) > blindness {
				sighted = now
			}
			lastPulse = now
			err = term.sweep(ctx, sighted, now)
		}
		if errors.Is(err, ErrDeposed) {
			return err
		} else if err != nil {
			wait.Sleep(ctx, pulseInterval)
		}
	}
	return ctx.Err()
}

// sweep acts on the silence up to pulse. It does not read the clock again, so a
// freeze or an outage in its middle is not held against anyone. The pulses have
// been getting through since sighted.
func (term *Term) sweep(ctx context.Context, sighted, pulse time.Time) error {
	l := term.ledger
	silentFor := func(lease *leaseState) time.Duration { return min(pulse.Sub(lease.heard), pulse.Sub(sighted)-grace) }
	var names []string
	err := term.update(ctx, l.control, func(t *tx) {
		names = nil
		for id, lease := range t.leases {
			if silentFor(lease) >= LeaseTTL && len(names) < leasesPerTxn {
				t.depend(keyRenewal + id)
				t.endLease(id)
				names = append(names, lease.Lease.Name)
			}
		}
	})
	if err != nil {
		return err
	}
	if len(names) > 0 {
		l.expired.Add(int64(len(names)))
		l.config.Log.Warn("leases expired", "workers", names)
	}
	if pulse.Sub(sighted) < rescueGrace {
		return nil
	}
	return term.update(ctx, l.control, func(t *tx) {
		for _, lease := range t.leases {
			if pulse.Sub(lease.heard) >= silence && !t.rescueNewcomers(lease) {
				return
			}
		}
	})
}

// rescueNewcomers moves partitions that have never committed off a silent worker.
// They have nothing to lose, and should not wait a TTL for their start. It
// reports whether the transaction can take more.
func (t *tx) rescueNewcomers(from *leaseState) bool {
	for id, c := range t.held(from.Lease.Id) {
		if c.state() != crawl.Running || c.head.Position.GetSequence() > 0 || c.head.Token > maxRescues {
			continue
		}
		if len(t.txn.Then) == headsPerTxn {
			return false
		}
		to := t.place(c.head, t.lively)
		if to == nil {
			return false
		}
		head := copyHead(t.crawl(id).head)
		handOver(head, to)
		t.put(keyHead+id, head)
	}
	return true
}

// forgetEnded deletes the marks of leases that ended long ago.
func (term *Term) forgetEnded(ctx context.Context) error {
	for wait.Sleep(ctx, 10*time.Second) {
		err := term.update(ctx, term.ledger.control, func(t *tx) {
			for id, at := range t.ended {
				if t.now.Sub(at) > endedMemory && len(t.txn.Then) < leasesPerTxn {
					t.delete(keyEnded + id)
				}
			}
		})
		if errors.Is(err, ErrDeposed) {
			return err
		}
	}
	return ctx.Err()
}
