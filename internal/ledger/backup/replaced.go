package backup

// The coordinators whose epoch is closed may still run, and must stop answering before their successors begin.
// They find out in two ways. They keep asking the store, and their successors call them, at the addresses in
// their claim. A call only makes them wait for the store's word, since it may come from a copy of the cluster.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// checkInterval is how often each coordinator asks the store whether its epoch has been closed.
	checkInterval = 500 * time.Millisecond
	// noticeTime is how soon it knows, if the store answers within half a second.
	noticeTime = checkInterval + 500*time.Millisecond
	// anyOneSuffices follows the addresses in the claim of an overridden group, which lives on although most have left it.
	anyOneSuffices = ""
)

var errInDoubt = fmt.Errorf("%w: other coordinators may have taken over the store", kv.ErrUnavailable)

// Doubt takes the call of coordinators that have closed a raft group's epoch. If this one
// is of that group it reports true, and answers nothing until the store says that its epoch is open.
func (w *Backup) Doubt(group uint64) (concerned bool) {
	if concerned = group == w.group.Load(); concerned {
		w.doubts.Add(1)
	}
	return concerned
}

// CheckInCharge fails if this coordinator has been told that it is replaced, unless the store has denied that since.
func (w *Backup) CheckInCharge() error {
	if w.doubts.Load() > 0 {
		return errInDoubt
	}
	return nil
}

// Revision implements kv.KV. Every read of the ledger begins with it.
func (w *Backup) Revision(ctx context.Context) (int64, error) {
	if err := w.CheckInCharge(); err != nil {
		return 0, err
	}
	return w.KV.Revision(ctx)
}

// Apply implements kv.KV.
func (w *Backup) Apply(ctx context.Context, batch []kv.Txn) ([]bool, int64, error) {
	if err := w.CheckInCharge(); err != nil {
		return nil, 0, err
	}
	return w.KV.Apply(ctx, batch)
}

// keepChecking fails with kv.ErrSuperseded once another set has closed the epoch.
func (w *Backup) keepChecking(ctx context.Context, s objects, own epoch) error {
	var reminder wait.Reminder
	return wait.Every(ctx, checkInterval, func() error {
		doubts, asked := w.doubts.Load(), time.Now()
		closed, err := s.has(ctx, object{epoch: own, kind: kindClosed})
		switch {
		case closed:
			return w.yield(ctx)
		case err == nil:
			w.doubts.Add(-doubts)
			w.lease.extend(asked.Add(Lease))
		case errors.Is(err, store.ErrForeign) && reminder.Due():
			w.cfg.Log.Warn(wrongStore, "error", err)
		}
		return nil
	})
}

// yield follows the news that the epoch is closed. It returns nil if the attached group is
// gone, as this very set may then have closed it, by bootstrapping again.
func (w *Backup) yield(ctx context.Context) error {
	w.doubts.Add(1)
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	if _, err := w.KV.Revision(ctx); err != nil {
		return nil
	}
	return kv.ErrSuperseded
}

// A notice tells the coordinators of closed epochs that they have been replaced.
type notice struct {
	objects objects
	tell    func(ctx context.Context, address string, group uint64) (concerned bool, err error)
	untold  *sync.Map // gets each predecessor that does not answer

	closed   []epoch
	calls    sync.WaitGroup
	deadline time.Time   // by when the store will have told them all
	mayRun   atomic.Bool // too few of them have said that they have left it
	// mayAnswer is set if one of those has not even taken the call, and so may serve users until its lease ends.
	mayAnswer atomic.Bool
}

// give begins to call the coordinators of an epoch that has just been closed.
func (n *notice) give(ctx context.Context, closed epoch) {
	n.deadline, n.closed = time.Now().Add(noticeTime), append(n.closed, closed)
	ctx, cancel := context.WithDeadline(ctx, n.deadline)
	n.calls.Go(func() {
		defer cancel()
		claim, err := n.objects.get(ctx, object{epoch: closed, kind: kindClaim})
		if len(claim.GetCoordinators()) == 0 { // Only the store can tell them.
			if !errors.Is(err, store.ErrNotFound) { // Only a later epoch deletes a claim, and that has given them notice.
				n.mayRun.Store(true)
				n.mayAnswer.Store(true)
			}
			<-ctx.Done()
		}
		var calls sync.WaitGroup
		var left atomic.Int32
		addresses, enough := claim.GetCoordinators(), len(claim.GetCoordinators())/2+1
		if i := slices.Index(addresses, anyOneSuffices); i >= 0 {
			addresses, enough = addresses[:i], i
		}
		quorumEnded := func() bool { return int(left.Load()) >= enough }
		for _, address := range addresses {
			calls.Go(func() {
				if n.hasLeft(ctx, address, closed.group) && left.Add(1) > 0 && quorumEnded() {
					cancel() // The rest can neither answer nor renew a lease without those.
				}
			})
		}
		calls.Wait()
		if len(addresses) > 0 && !quorumEnded() {
			n.mayRun.Store(true)
			if slices.ContainsFunc(addresses, func(address string) bool { return n.isUntold(address, closed.group) }) {
				n.mayAnswer.Store(true)
			}
		}
	})
}

// hasLeft reports whether a coordinator says that it is no longer of a group.
func (n *notice) hasLeft(ctx context.Context, address string, group uint64) bool {
	concerned, err := n.tell(ctx, address, group)
	for err != nil && wait.Sleep(ctx, repeatPause) {
		concerned, err = n.tell(ctx, address, group)
	}
	if err != nil {
		n.untold.Store(predecessor{address, group}, nil)
	} else {
		n.untold.Delete(predecessor{address, group})
	}
	return err == nil && !concerned
}

func (n *notice) isUntold(address string, group uint64) bool {
	_, untold := n.untold.Load(predecessor{address, group})
	return untold
}

// A predecessor is a coordinator of a closed epoch.
type predecessor struct {
	address string
	group   uint64
}

// keepTelling calls those that missed their notice until they answer, since the store may never reach them again.
func (w *Backup) keepTelling(ctx context.Context) error {
	return wait.Every(ctx, noticeTime, func() error {
		for key := range w.untold.Range {
			call, cancel := context.WithTimeout(ctx, noticeTime)
			if _, err := w.cfg.Tell(call, key.(predecessor).address, key.(predecessor).group); err == nil {
				w.untold.Delete(key)
			}
			cancel()
		}
		return nil
	})
}
