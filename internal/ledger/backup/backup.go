// Package backup keeps a copy of the ledger in the store, so that the cluster
// survives whatever disks its coordinators return on.
//
// Raft cannot tell that most of its disks are old copies. A ledger that went on from
// them would show lower counts, and collect saved pages as garbage. So users are shown
// no progress, and nothing is deleted, until the store holds the ledger's revision
// that it rests on; and a ledger that is behind the store catches up before it is used.
//
// # Recording
//
// One coordinator stores the latest values of the keys that have changed, about ten times a second, and sooner if a user waits.
// It first writes a mark to the ledger, and stores all up to that. It then announces the mark's revision in rules.BackupKey,
// from which all coordinators learn it. Whichever wrote that key last carries on, and
// another takes over if it is stuck. Now and then it stores a snapshot, and deletes
// what that replaces. See record.go.
//
// # Epochs
//
// To bootstrap is to form a new raft group. Whenever the coordinators do, the new group opens
// an epoch: it closes all earlier epochs in the store, looks in the ledger for the mark of
// their last object, and restores the ledger if it lacks that. See claim.go, open.go and marks.go.
//
// The store has no conditional writes, and needs none. A recorder stores an object and
// then checks that its epoch is not closed. A new group closes that epoch and then lists
// its objects. So either the new group finds the object, or the recorder finds the epoch
// closed, and never reports the object as backed up.
// Coordinators that still run in a closed epoch stop before the new ones answer. See replaced.go.
//
// No epoch opens without these writes. So the copy has room of its own in the store
// (see store.LedgerPrefix), and if that is full too, the coordinators wait.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// Config is what a Backup needs.
type Config struct {
	KV    kv.KV
	Store store.Store
	// Baton is that of the ledger store, or nil if the copy lies in the main store.
	Baton *store.Baton
	// CheckStore returns nil if the store answers, and is this cluster's.
	CheckStore func(context.Context) error
	// Coordinators are the addresses at which successors can call this set's coordinators.
	Coordinators []string
	// Tell calls Doubt at the coordinator that has such an address.
	Tell func(ctx context.Context, address string, group uint64) (concerned bool, err error)
	// AskLease calls LeaseLeft there. It returns zero if there is no answer.
	AskLease func(ctx context.Context, address string, group uint64) time.Duration
	// Tried is called whenever this coordinator has opened its epoch, found it open, or failed to open it. It may be nil.
	Tried func()
	// Bootstrapping says how the attached group began. It may be nil.
	Bootstrapping func() Bootstrapping
	Log           *slog.Logger
}

// A Bootstrapping is the beginning of a raft group.
type Bootstrapping struct {
	QuorumEnded time.Time // by when this set's last group had lost its quorum for good; zero if that is not known
	Overridden  bool      // fewer than most of the coordinators make a quorum
	Doubtful    bool      // the ledger may lack its last writes, even if the store has none of them

	FormerStopped bool // the operator has said that the coordinators which a restore replaces are stopped
}

// A Backup is a kv.KV that has caught up with the store, and that copies its
// changes there while it is watched. One goroutine calls Attach, Snapshot and Watch, in that order.
type Backup struct {
	kv.KV
	cfg     Config
	objects objects

	group      atomic.Uint64
	attachedAt time.Time
	record     record           // as of the last Snapshot
	marks      map[string]int64 // likewise: the revision of each, by key
	reminder   wait.Reminder

	lease          lease
	othersLease    lease       // the latest that another coordinator of the group has told of
	loaded         atomic.Bool // Snapshot has returned the ledger
	formerLeaseEnd time.Time   // see outwait

	obstacle atomic.Pointer[error] // see Obstacle

	doubts       atomic.Int64              // reports that it has been replaced, which the store has not denied
	untold       sync.Map                  // see keepTelling
	storingSince atomic.Pointer[time.Time] // the first try to store changes that no success has followed
	full         atomic.Bool               // the last try was refused for lack of room, and nothing has been backed up since
	failed       atomic.Bool               // some try has, in the attached group
}

// StoreStalls reports whether this coordinator has for a while been trying in vain to store changes.
func (w *Backup) StoreStalls() bool {
	since := w.storingSince.Load()
	return since != nil && time.Since(*since) > takeoverAfter/2
}

// StoreIsFull reports whether the store refused this coordinator's last try to store changes for lack of room,
// and no coordinator has succeeded since.
func (w *Backup) StoreIsFull() bool { return w.full.Load() }

// StoreHasFailed reports whether any of this coordinator's tries to store changes has failed since the coordinators bootstrapped.
func (w *Backup) StoreHasFailed() bool { return w.failed.Load() }

// Obstacle returns why the last try to open the epoch has failed, or nil if none has since the ledger was last loaded.
func (w *Backup) Obstacle() error { return *cmp.Or(w.obstacle.Load(), new(error)) }

// New returns a Backup over cfg.KV.
func New(cfg Config) *Backup {
	if cfg.Bootstrapping == nil {
		cfg.Bootstrapping = func() Bootstrapping { return Bootstrapping{} }
	}
	if cfg.Tried == nil {
		cfg.Tried = func() {}
	}
	opening := repeats{lanes: 3, during: openerTimeout, hedges: true} // The whole cluster waits for it, and it starts over if a call fails.
	return &Backup{KV: cfg.KV, cfg: cfg, objects: objects{cfg.Store, cfg.Coordinators, opening}}
}

// record is the value of rules.BackupKey, and the revision that wrote it.
type record struct {
	*wire.BackupRecord // nil if the ledger has never been backed up
	revision           int64
}

func (r record) epoch() epoch { return epoch{r.GetEpoch(), r.GetGroup()} }

// unchanged is the condition that nobody has written the record since.
func (r record) unchanged() kv.Condition {
	return kv.Condition{Key: rules.BackupKey, Revision: r.revision}
}

func isRecord(e kv.Entry) bool { return e.Key == rules.BackupKey }

// findRecord returns the last record among entries, or the zero record.
func findRecord(entries []kv.Entry) (found record, err error) {
	for _, e := range entries {
		if e.Key == rules.BackupKey {
			found = record{new(wire.BackupRecord), e.Revision}
			err = proto.Unmarshal(e.Value, found.BackupRecord)
		}
	}
	return found, err
}

// isOwn reports whether a record is of the attached group's epoch.
func (w *Backup) isOwn(r record) bool { return r.BackupRecord != nil && r.Group == w.group.Load() }

// Attach implements kv.KV.
func (w *Backup) Attach(ctx context.Context) (uint64, error) {
	group, err := w.KV.Attach(ctx)
	if err == nil && w.group.Swap(group) != group {
		w.attachedAt, w.formerLeaseEnd = time.Now(), time.Time{}
		w.doubts.Store(0)
		w.failed.Store(false)
		if w.objects.coordinators = w.cfg.Coordinators; w.cfg.Bootstrapping().Overridden {
			w.objects.coordinators = append(slices.Clone(w.cfg.Coordinators), anyOneSuffices)
		}
	}
	return group, err
}

// Snapshot returns the ledger once the attached group has opened its epoch. The first
// coordinators to ask open it, which takes for as long as the store is away, wrong or full.
func (w *Backup) Snapshot(ctx context.Context) ([]kv.Entry, int64, error) {
	var closedAt time.Time // when the epoch was last seen before anyone began to open it
	for {
		entries, revision, err := w.KV.Snapshot(ctx)
		if err == nil {
			w.record, err = findRecord(entries)
		}
		if err != nil {
			return nil, 0, err
		}
		if w.isOwn(w.record) && w.record.GetOpen() {
			if !closedAt.IsZero() { // The opener has reached the store since.
				w.lease.extend(closedAt.Add(Lease))
			}
			if w.lease.left() == 0 {
				w.inheritLease(ctx)
			}
			w.marks = markRevisions(entries)
			w.loaded.Store(true)
			w.obstacle.Store(nil)
			w.cfg.Tried()
			return entries, revision, nil
		}
		if !w.isOwn(w.record) {
			closedAt = time.Now()
		}
		if w.isOwn(w.record) && w.othersAreWriting(ctx, revision) {
			continue
		}
		err = w.open(ctx, entries, revision)
		if err != nil && !errors.Is(err, errOvertaken) {
			w.obstacle.Store(new(fmt.Errorf("%s: %w", whyWaiting(err), err)))
			w.warn(ctx, whyWaiting(err), err)
			w.cfg.Tried()
			wait.Sleep(ctx, takeoverAfter)
		}
	}
}

const wrongStore = "ledger: waiting for this cluster's store; check --store and --ledger-store, and that folders are mounted"

func whyWaiting(err error) string {
	switch {
	case errors.Is(err, store.ErrFull):
		return "ledger: the store is full, so the coordinators are waiting for room; add some, or start them all with --ledger-store"
	case errors.Is(err, store.ErrNotOwner):
		return "ledger: --store is a copy, so the coordinators leave the --ledger-store alone and wait"
	case errors.Is(err, store.ErrForeign):
		return wrongStore
	}
	return "ledger: waiting until it can be compared with the store"
}

// Watch records the changes that it delivers. It fails with kv.ErrSuperseded
// if the epoch has been closed although its raft group is still at work.
func (w *Backup) Watch(ctx context.Context, after int64, deliver func([]kv.Entry)) error {
	r := newRecorder(w.KV, objects{w.cfg.Store, w.objects.coordinators, repeats{lanes: 1, during: takeoverAfter / 2}}, w.record, w.marks, after)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return w.KV.Watch(ctx, after, func(entries []kv.Entry) {
			r.note(entries)
			if slices.ContainsFunc(entries, isRecord) { // Another coordinator may have found room.
				w.full.Store(false)
			}
			deliver(entries)
		})
	})
	tasks.Go(func() error {
		for r.awaitTurn(ctx) {
			err := w.recordOnce(ctx, r)
			if errors.Is(err, errClosed) && w.yield(ctx) != nil {
				return kv.ErrSuperseded
			}
			if err != nil && !errors.Is(err, errOvertaken) {
				w.warn(ctx, "ledger: its changes do not reach the store, so users see no progress", err)
				wait.Sleep(ctx, takeoverAfter/2)
			}
		}
		return ctx.Err()
	})
	tasks.Go(func() error {
		for pause := time.Second; wait.Sleep(ctx, pause); pause = compactInterval { // soon, so that restarts pile up nothing
			if err := r.compact(ctx); err != nil && ctx.Err() == nil {
				w.cfg.Log.Warn("ledger: cannot replace its old changes in the store by a snapshot", "error", err)
			}
		}
		return ctx.Err()
	})
	tasks.Go(func() error { return w.keepChecking(ctx, r.objects, w.record.epoch()) })
	tasks.Go(func() error { return w.keepTelling(ctx) })
	tasks.Go(func() error { return w.keepAskingForLeases(ctx) })
	return tasks.Wait()
}

// recordOnce stores what is not backed up, and announces it.
func (w *Backup) recordOnce(ctx context.Context, r *recorder) error {
	next, err := r.prepareChanges(ctx)
	if err != nil { // This says nothing of the store.
		return err
	}
	w.storingSince.CompareAndSwap(nil, new(time.Now()))
	err = r.store(ctx, next)
	w.full.Store(errors.Is(err, store.ErrFull))
	if r.hasPassed(next.follows) { // Another found room while the refusal was on its way.
		w.full.Store(false)
	}
	if err != nil {
		w.failed.Store(true)
		return err
	}
	w.storingSince.Store(nil)
	return r.announce(ctx, next)
}

func (w *Backup) warn(ctx context.Context, message string, err error) {
	if ctx.Err() == nil && w.reminder.Due() {
		w.cfg.Log.Warn(message, "error", err)
	}
}

// errOvertaken means that another coordinator of the same group was quicker.
var errOvertaken = errors.New("another coordinator has written to the ledger meanwhile")

// apply makes one transaction, and returns its revision. Any further ones go with it, and may fail.
func apply(ctx context.Context, data kv.KV, txns ...kv.Txn) (int64, error) {
	held, revision, err := data.Apply(ctx, txns)
	if err == nil && !held[0] {
		err = errOvertaken
	}
	return revision, err
}

// replace writes the next record in this one's place, and returns it.
func (r record) replace(ctx context.Context, data kv.KV, next *wire.BackupRecord) (record, error) {
	value, err := proto.Marshal(next)
	if err != nil {
		return record{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	revision, err := apply(ctx, data, kv.Txn{If: []kv.Condition{r.unchanged()}, Then: []kv.Write{{Key: rules.BackupKey, Value: value}}})
	return record{next, revision}, err
}
