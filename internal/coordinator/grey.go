package coordinator

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A lease proves only that a worker's calls reach the ledger. The leader finds the
// workers that keep theirs and still cannot work. It blames one only while most
// others are well, and not for the time before they recovered, as one of them has
// to be the last: in an outage, moving partitions would throw away what they have
// fetched and mend nothing.
const (
	// storePatience is how long a worker's calls to the store, or its disk, may fail before
	// it loses its partitions. Ceph stalls for less when it loses a machine.
	storePatience = 10 * time.Second
	// maxStorePatience replaces it, at the most, for a while after the store was seen to be swamped.
	maxStorePatience = time.Minute
	// touchPatience is how long a worker may be out of touch with the leader, either
	// way, before it loses its lease. Until then the gate can take no host back from
	// it, and a new gate grants nobody the hosts that were in use.
	touchPatience = 5 * time.Second

	probeName = "probe"
)

func (w *reporter) storeFailing() time.Duration {
	return time.Duration(w.usage.GetStoreFailingMs()) * time.Millisecond
}

func (w *reporter) diskFailing() time.Duration {
	return time.Duration(w.usage.GetDiskFailingMs()) * time.Millisecond
}

// cannotKeep is for how long the worker has had no place for what it fetches, in the store or on its disk.
func (w *reporter) cannotKeep() time.Duration { return max(w.storeFailing(), w.diskFailing()) }

// A stall is a long wait for the store that ended by itself.
type stall struct{ began, ended time.Time }

// hear takes in a report.
func (w *reporter) hear(usage *wire.Usage) {
	was, heard := w.storeFailing(), w.heard
	w.usage, w.heard = usage, time.Now()
	if was >= storePatience/2 && w.storeFailing() < was {
		w.stall = stall{heard.Add(-was), heard}
	}
}

// patience is how long a worker may wait for the store just now. A swamped store keeps
// a few waiting at any moment, which looks like a cut, but then serves them and keeps
// others. Moving their partitions would only add reads. So it is told by the stalls of
// different workers at different times, which one cut or one outage does not cause.
func (s *shares) patience() time.Duration {
	var lastBegan, firstEnded time.Time
	var longest time.Duration
	for _, w := range s.workers {
		if time.Since(w.stall.ended) > maxStorePatience {
			continue
		}
		if w.stall.began.After(lastBegan) {
			lastBegan = w.stall.began
		}
		firstEnded = wait.Earliest(firstEnded, w.stall.ended)
		longest = max(longest, w.stall.ended.Sub(w.stall.began))
	}
	if !lastBegan.After(firstEnded) {
		return storePatience
	}
	return min(2*longest, maxStorePatience)
}

func (w *reporter) storeInDoubt() bool { return w.storeFailing() >= storePatience/4 }

func (w *reporter) outOfTouch() time.Duration {
	return time.Since(w.heard) + time.Duration(w.usage.GetUnansweredMs())*time.Millisecond
}

// mostAreWell reports whether, leaving out one that is not, most workers are well.
func (s *shares) mostAreWell(well func(*reporter) bool) bool {
	n := 0
	for _, w := range s.workers {
		if well(w) {
			n++
		}
	}
	return len(s.workers) > 1 && 2*n > len(s.workers)-1
}

type verdict struct {
	lease  *wire.Lease
	barred bool
}

// verdicts returns the workers whose bar should change.
func (s *shares) verdicts() (verdicts []verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	alone := s.mostAreWell(func(w *reporter) bool { return w.usage != nil && w.cannotKeep() < storePatience/4 })
	patience := s.patience()
	for _, w := range s.workers {
		if !alone {
			w.storeExcused = time.Now()
		}
		failing := w.cannotKeep() >= storePatience
		if !w.record.Barred {
			failing = (w.storeFailing() >= patience || w.diskFailing() >= storePatience) && time.Since(w.storeExcused) >= storePatience
		}
		if barred := alone && failing; w.usage != nil && barred != w.record.Barred {
			verdicts = append(verdicts, verdict{w.record.Lease, barred})
		}
	}
	return verdicts
}

// strangers returns the workers that should be dismissed.
func (s *shares) strangers() (leases []*wire.Lease) {
	s.mu.Lock()
	defer s.mu.Unlock()
	alone := s.mostAreWell(func(w *reporter) bool { return w.usage != nil && w.outOfTouch() < touchPatience/2 })
	for _, w := range s.workers {
		if !alone {
			w.touchExcused = time.Now()
		}
		if !w.record.Dismissed && min(w.outOfTouch(), time.Since(w.touchExcused)) >= touchPatience {
			leases = append(leases, w.record.Lease)
		}
	}
	return leases
}

func (s *shares) storeInDoubt() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.workers {
		if w.storeInDoubt() {
			return true
		}
	}
	return false
}

func (s *shares) excuseStoreFailures() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.workers {
		w.storeExcused = time.Now()
	}
}

// probeStore tries the store whenever a worker cannot reach it. The others are no
// proof that it works, since they may have had nothing to store.
func (l *leader) probeStore(ctx context.Context, s store.Store) error {
	if l.shares.storeInDoubt() && !works(ctx, s) {
		l.shares.excuseStoreFailures()
	}
	return nil
}

func works(ctx context.Context, s store.Store) bool {
	ctx, cancel := context.WithTimeout(ctx, storePatience/4)
	defer cancel()
	if s.Put(ctx, probeName, strings.NewReader("?"), 1) != nil {
		return false
	}
	body, err := s.Get(ctx, probeName, 0, 1)
	return err == nil && body.Close() == nil
}

// judgeWorkers writes the verdicts. Without a ledger, they are made again at the next turn.
func (l *leader) judgeWorkers(ctx context.Context) error {
	if err := errors.Join(l.updateBars(ctx), l.dismissStrangers(ctx)); !errors.Is(err, ledger.ErrUnavailable) {
		return err
	}
	return nil
}

func (l *leader) updateBars(ctx context.Context) error {
	for _, v := range l.shares.verdicts() {
		switch err := l.term.Bar(ctx, v.lease.Id, v.barred); {
		case err != nil:
			return err
		case v.barred:
			l.log.Warn("taking the partitions of a worker that cannot reach the store, or write to its disk", "worker", v.lease.Name)
		default:
			l.log.Info("a worker may hold partitions again", "worker", v.lease.Name)
		}
	}
	return nil
}

func (l *leader) dismissStrangers(ctx context.Context) error {
	for _, lease := range l.shares.strangers() {
		if err := l.term.Dismiss(ctx, lease.Id); err != nil {
			return err
		}
		l.log.Warn("ending the lease of a worker that is out of touch with the leader", "worker", lease.Name)
	}
	return nil
}
