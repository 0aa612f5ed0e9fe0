package backup

// This file copies an open epoch's changes to the store. Its invariant is that the store
// has a snapshot, and changes that lead from it to at least the backed-up revision.

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// recordInterval is the least time between two objects, and so about how old shown counts are.
	recordInterval = 100 * time.Millisecond
	// gatherTime is how long the first change after a pause waits for others, since a worker's commits come in a burst.
	gatherTime = 40 * time.Millisecond
	// awaitedInterval replaces both while a user waits, for the answer to a change or for a crawl to finish.
	awaitedInterval = 20 * time.Millisecond
	// takeoverAfter is how long the other coordinators leave changes to the one that recorded last.
	takeoverAfter = 500 * time.Millisecond
	// ledgerTimeout ends a write that was sent to a raft leader which has just died.
	ledgerTimeout = time.Second
	// compactInterval is how often the recorder sees whether a snapshot is due.
	compactInterval = 7500 * time.Millisecond
	// verifyInterval is how often it also reads all that a restore would need.
	verifyInterval = 5 * time.Minute
	// firmInterval is how old the last snapshot may get, since garbage waits for the next two.
	firmInterval = 5 * time.Minute / 2
	// requestBytes is how many bytes take about as long to read as one more object does.
	requestBytes = 16 << 10
	// marksPerTxn bounds the marks that one announcement drops.
	marksPerTxn = 16
	// keptEpochs is for how many further numbers the store remembers that an epoch is closed.
	keptEpochs = 40
)

// A recorder is one coordinator's part in recording, for as long as one watch lasts.
type recorder struct {
	kv        kv.KV
	objects   objects
	began     int64       // it has seen every change after this revision
	name      string      // random; its marks' keys begin with it
	wake      wait.Signal // its turn may have come nearer
	triedAt   time.Time   // belongs to the goroutine that records
	compacted int64       // own as of the last compaction; belongs to the goroutine that compacts
	verified  time.Time   // likewise

	mu      sync.Mutex
	record  record
	own     int64               // the revision of the last record that it wrote
	seen    int64               // the last revision that the watch has delivered
	awaited int64               // the revision of the last change that a user waits for
	stale   int64               // objects from before this revision have secrets that were encrypted anew
	firm    int64               // as in the record, which lacks it until the next announcement
	firmAt  time.Time           // when that last grew
	pending map[string]kv.Entry // changes that are not backed up, which are at most the ledger's keys
	marks   map[string]int64    // the revision of each mark in the ledger, by key
	cuts    map[string]*cut     // that wait for their marks, by key
	since   time.Time           // when the record last changed, or pending ceased to be empty
	woken   time.Time           // the latter
}

func newRecorder(data kv.KV, objects objects, current record, marks map[string]int64, revision int64) *recorder {
	return &recorder{
		kv: data, objects: objects, began: revision, wake: wait.NewSignal(),
		record: current, seen: revision, pending: map[string]kv.Entry{}, since: time.Now(), verified: time.Now(),
		firm: current.GetFirm(), firmAt: time.Now(),
		name: rules.UploadPrefix + rand.Text(), marks: maps.Clone(marks), cuts: map[string]*cut{},
	}
}

// note takes whole revisions from the watch.
func (r *recorder) note(entries []kv.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	wasIdle, wasAwaited := len(r.pending) == 0, r.awaited
	for _, e := range entries {
		r.seen = e.Revision
		r.followMarksLocked(e)
		if rules.Durable(e.Key) {
			r.pending[e.Key] = e
		}
		if rules.Awaited(e.Key) {
			r.awaited = e.Revision
		} else if e.Key == rules.ReencryptedKey {
			r.stale = e.Revision
		}
	}
	next, err := findRecord(entries)
	advanced := next.revision > 0 && err == nil // on an error the ledger stops, and this watch with it
	if advanced {
		r.record = next
		r.noteFirmLocked(next.Firm)
		maps.DeleteFunc(r.pending, func(_ string, e kv.Entry) bool { return e.Revision <= next.Witnessed })
	}
	if wasIdle && len(r.pending) > 0 {
		r.woken = time.Now()
	}
	restarts := advanced || wasIdle && len(r.pending) > 0
	if restarts {
		r.since = time.Now()
	}
	if restarts || r.awaited != wasAwaited {
		r.wake.Raise()
	}
}

func (r *recorder) noteFirmLocked(revision int64) {
	if revision > r.firm {
		r.firm, r.firmAt = revision, time.Now()
	}
}

// turn returns when this coordinator should record next, or zero if it has nothing to record.
func (r *recorder) turn() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.own > r.record.revision: // its own write has yet to come back
		return time.Time{}
	case len(r.pending) == 0 && r.record.Witnessed >= r.began:
		return time.Time{}
	case r.own == r.record.revision && r.awaited > r.record.Witnessed:
		return r.triedAt.Add(awaitedInterval)
	case r.own == r.record.revision || r.record.Witnessed == 0:
		return later(r.triedAt.Add(recordInterval), r.woken.Add(gatherTime))
	}
	return later(r.triedAt.Add(recordInterval), r.since.Add(takeoverAfter))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// awaitTurn reports false if ctx ends first.
func (r *recorder) awaitTurn(ctx context.Context) bool {
	for ctx.Err() == nil {
		turn := r.turn()
		if !turn.IsZero() && !time.Now().Before(turn) {
			r.triedAt = time.Now()
			return true
		}
		r.wake.Await(ctx, turn)
	}
	return false
}

// prepareChanges returns an object with all that is not backed up.
func (r *recorder) prepareChanges(ctx context.Context) (upload, error) {
	c := r.beginCut("-changes")
	defer r.dropCut(c)
	if c.follows.Witnessed < r.began { // it cannot know which keys were deleted before its watch began
		return r.cutSnapshot(ctx, c)
	}
	return r.cutChanges(ctx, c)
}

// hasPassed reports whether the watch has delivered a later record.
func (r *recorder) hasPassed(earlier record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.record.revision > earlier.revision
}

// announce tells the ledger that the store has an object, and drops the marks that this makes needless.
// It depends on the object's mark, since only the heads at listed marks are remembered.
func (r *recorder) announce(ctx context.Context, u upload) error {
	r.mu.Lock()
	next := &wire.BackupRecord{Epoch: u.epoch.number, Group: u.epoch.group, Open: true, Witnessed: u.to, Firm: r.firm}
	marks := maps.Clone(r.marks)
	r.mu.Unlock()
	value, err := proto.Marshal(next)
	if err != nil {
		return err
	}
	stands := []kv.Condition{u.follows.unchanged(), {Key: u.markKey, Revision: u.to}}
	txns := []kv.Txn{{If: stands, Then: []kv.Write{{Key: rules.BackupKey, Value: value}}}}
	for key, revision := range marks {
		if revision < u.to && len(txns) <= marksPerTxn {
			unchanged := kv.Condition{Key: key, Revision: revision}
			txns = append(txns, kv.Txn{If: append(slices.Clone(stands), unchanged), Then: []kv.Write{{Key: key, Delete: true}}})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	written, err := apply(ctx, r.kv, txns...)
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.own = written
	}
	return err
}

// store returns nil only if every later epoch is sure to find the object.
func (r *recorder) store(ctx context.Context, u upload) error {
	if err := r.objects.put(ctx, u.object, u.body); err != nil {
		return err
	}
	return r.objects.checkOpen(ctx, u.epoch)
}

// storeSnapshot is for compacting. Nobody announces that snapshot.
func (r *recorder) storeSnapshot(ctx context.Context) (object, error) {
	c := r.beginCut("-snapshot")
	defer r.dropCut(c)
	u, err := r.cutSnapshot(ctx, c)
	if err != nil {
		return object{}, err
	}
	return u.object, r.store(ctx, u)
}

// check returns nil if a listing has both copies of all that leads to the backed-up revision, with the last snapshot and without.
// Now and then it reads them too.
func (r *recorder) check(ctx context.Context, current record, all []object) error {
	own := dataOf(current.epoch(), all)
	needed, err := chainTo(own, current.Witnessed)
	secondCopy, lacking := chainTo(withoutLastSnapshot(own), current.Witnessed)
	secondCopy = slices.DeleteFunc(secondCopy, func(o object) bool { return slices.Contains(needed, o) })
	needed, err = append(needed, secondCopy...), cmp.Or(err, lacking)
	needed = slices.DeleteFunc(needed, func(o object) bool { return o.kind == kindChanges && o.to > current.Witnessed }) // Those may be on their way.
	if i := slices.IndexFunc(needed, func(o object) bool { return o.copies < 2 }); i >= 0 {
		return fmt.Errorf("a copy of %s is missing: %w", needed[i].name(), pack.ErrDamaged)
	}
	if err != nil || time.Since(r.verified) < verifyInterval {
		return err
	}
	if err = r.objects.verify(ctx, needed...); err == nil {
		r.verified = time.Now()
	}
	return err
}

// compact replaces the objects by a snapshot and its second copy (secondcopy.go), once the changes after the last
// snapshot cost more to read than that does. That bounds the store's space, the time of a restore, and the bytes
// written, each to a small multiple of what is needed. It also does so if any is damaged or missing, or the snapshot is old.
func (r *recorder) compact(ctx context.Context) error {
	r.mu.Lock()
	current, own := r.record, r.own
	stale, isRecent := r.stale, time.Since(r.firmAt) < firmInterval
	r.mu.Unlock()
	if own == r.compacted { // it is left to whoever has added objects
		return nil
	}
	r.compacted = own
	all, err := r.objects.list(ctx)
	if err != nil {
		return err
	}
	var total, snapshot int64
	for _, o := range slices.DeleteFunc(slices.Clone(all), func(o object) bool { return !o.hasData() }) {
		total += o.size + requestBytes
		if o.kind == kindSnapshot {
			snapshot = o.size + requestBytes
			total = snapshot
		}
	}
	isStale := func(o object) bool { return o.hasData() && (o.to < stale || o.epoch.number < current.Epoch) }
	if total <= 2*snapshot && isRecent && !slices.ContainsFunc(all, isStale) {
		if err := r.check(ctx, current, all); !isLost(err) {
			return err
		}
	}
	stored, err := r.storeSnapshot(ctx)
	if err == nil { // Nothing is deleted for a snapshot that cannot be read.
		err = r.objects.verify(ctx, stored)
	}
	if err != nil {
		r.compacted = 0
		return err
	}
	r.verified = time.Now()
	known := append(slices.Clone(all), stored)
	isUnfit := func(o object) bool { return isStale(o) || o.isAbandoned(known) }
	secondCopy, firm, err := r.objects.makeSecondCopy(ctx, slices.DeleteFunc(dataOf(current.epoch(), all), isUnfit), current.Witnessed)
	if err != nil {
		r.compacted = 0 // This snapshot can be the next one's second copy.
	} else {
		r.mu.Lock()
		r.noteFirmLocked(firm)
		r.mu.Unlock()
	}
	return r.objects.deleteIf(ctx, all, func(o object) bool {
		if o.epoch == current.epoch() {
			return o.hasData() && o.to < stored.to && !secondCopy[o.name()]
		}
		return o.epoch.number < current.Epoch && (o.kind != kindClosed || o.epoch.number < current.Epoch-keptEpochs)
	})
}
