package backup

// Coordinators that reach neither the store nor their successors cannot be told that they have been replaced. So a coordinator
// may answer users only for Lease after the store last said that its epoch is open, and a restore waits for as long.
// Their workers may begin requests only while some coordinator of the group has such a lease.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// Lease is how long a coordinator answers users without the store.
	Lease = 2 * time.Minute
	// leaseMargin covers clocks that run at different rates, and calls that began just before the lease ended.
	leaseMargin = 10 * time.Second
	// inheritTimeout is how long a coordinator that starts waits for a lease before it joins without one.
	inheritTimeout = time.Second
)

var errLapsed = fmt.Errorf("%w: this coordinator has not reached the store for two minutes", kv.ErrUnavailable)

var errUntold = errors.New("they do not answer; if they are stopped, run `fairshare ledger restore HOST:PORT --old-stopped`")

// A lease is the time until which a coordinator may answer users. It never gets shorter.
type lease struct {
	mu    sync.RWMutex
	until time.Time
}

func (l *lease) extend(until time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.until = later(l.until, until)
}

func (l *lease) left() time.Duration {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return max(time.Until(l.until), 0)
}

// CheckContact fails if this coordinator's lease has ended. One that has yet to load the ledger has nothing to answer from.
func (w *Backup) CheckContact() error {
	if w.loaded.Load() && w.lease.left() == 0 {
		return errLapsed
	}
	return nil
}

// MayBeReplaced reports whether no coordinator of the group is known to have a lease, so that successors may be at work.
func (w *Backup) MayBeReplaced() bool { return w.CheckContact() != nil && w.othersLease.left() == 0 }

// keepAskingForLeases lets a coordinator that alone has lost the store keep its workers fetching.
func (w *Backup) keepAskingForLeases(ctx context.Context) error {
	return wait.Every(ctx, checkInterval, func() error {
		if max(w.lease.left(), w.othersLease.left()) > Lease/2 {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		var calls sync.WaitGroup
		asked := time.Now()
		for _, address := range w.cfg.Coordinators {
			calls.Go(func() { w.othersLease.extend(asked.Add(w.cfg.AskLease(ctx, address, w.group.Load()))) })
		}
		calls.Wait()
		return nil
	})
}

// LeaseLeft returns what another coordinator of a raft group may take over of this one's lease.
func (w *Backup) LeaseLeft(group uint64) time.Duration {
	if group != w.group.Load() || w.CheckInCharge() != nil {
		return 0
	}
	return w.lease.left()
}

// inheritLease gets a lease from the store or from another coordinator, so that a restart in an outage neither begins one nor ends one.
func (w *Backup) inheritLease(ctx context.Context) {
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, inheritTimeout)
	defer cancel()
	asked := time.Now()
	take := func(left time.Duration) {
		if w.lease.extend(asked.Add(left)); left > 0 {
			cancel()
		}
	}
	calls.Go(func() {
		if closed, err := w.objects.has(ctx, object{epoch: w.record.epoch(), kind: kindClosed}); err == nil && !closed {
			take(Lease)
		}
	})
	for _, address := range w.cfg.Coordinators {
		calls.Go(func() { take(w.cfg.AskLease(ctx, address, w.group.Load())) })
	}
	calls.Wait()
}

// outwait returns once the coordinators that a restore replaces have taken their notice, or their lease has ended.
// That counts from the first try, since the store has told them ever since.
func (w *Backup) outwait(ctx context.Context, former *notice) {
	if w.formerLeaseEnd.IsZero() {
		w.formerLeaseEnd = former.deadline.Add(Lease + leaseMargin)
	}
	for last := former; last.mayAnswer.Load() && !w.cfg.Bootstrapping().FormerStopped && time.Now().Before(w.formerLeaseEnd) && ctx.Err() == nil; {
		w.warn(ctx, "ledger: the restore waits until "+w.formerLeaseEnd.Format(time.TimeOnly)+", when the former coordinators can no longer serve users", errUntold)
		last = &notice{objects: former.objects, tell: former.tell, untold: former.untold}
		for _, closed := range former.closed {
			last.give(ctx, closed)
		}
		last.calls.Wait()
	}
}
