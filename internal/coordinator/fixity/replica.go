package fixity

// The replica has the objects of sealed files under their own names, and a receipt for each item that has arrived (receipts.go).
//
// The leader sees the files of the crawls in the ledger. When one retires, or is thinned or deleted, the same
// transaction leaves a debt there. So the work follows the changes, and the whole catalog is gone through only once in each epoch.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	probeInterval = 10 * time.Second
	// After hangPatience without an answer to a probe, all calls to the replica are given up.
	hangPatience = time.Minute
	// lagPatience is how long the replica may be behind before the ledger says so.
	lagPatience = 3 * time.Second
	debtsAtOnce = 4096
)

// A Replica is a second store.
type Replica struct {
	Store store.Store
	Name  string // tells it from one that the cluster had before
}

// A replicator keeps the replica, for one term.
type replicator struct {
	*keeper
	copiers, restorers *crew
	leash              *leash
	probed             time.Time
	owned              *ownedReplica
	hiddenVersions     sync.Once
	lockRests          rests
	copiedVersion      atomic.Int64 // of the catalog. What was there when the term began is left to compareRecords

	mu        sync.Mutex
	copied    map[string]rules.Copyables // of the crawls in the ledger
	waiting   map[string]time.Time       // since when, by crawl
	tried     map[string]time.Time       // to restore, by object
	resting   map[string]time.Time       // until when, by crawl that could not be read
	inherited time.Time                  // since when the last term was behind, until this one has seen what is owed

	copiedBacklogs map[string]bool // like copiedVersion. It is replaced, and never changed
}

func (k *keeper) startReplicating(ctx context.Context) {
	r := &replicator{
		keeper: k, leash: newLeash(k.Replica.Store), copiers: k.newCrew("bring the replica up to date"), restorers: k.newCrew("restore a damaged object"),
		copied: map[string]rules.Copyables{}, resting: map[string]time.Time{}, waiting: map[string]time.Time{}, tried: map[string]time.Time{},
	}
	if record, _ := ledger.View2(k.Ledger, (*rules.Checks).Replica); record.GetBehindSince() != 0 {
		r.inherited = time.Unix(0, record.BehindSince)
	}
	r.lockRests = rests{least: locksInterval, times: 100}
	r.copiedVersion.Store(r.catalogVersion())
	_, r.copiedBacklogs = r.uncopiedBacklogs()
	r.owned = newOwnedReplica(k.Store, r.leash)
	k.replica = newSide(r.owned, func(ctx context.Context) error { return r.answers(ctx, r.leash) })
	k.running.Go(func() {
		_ = contain.Do(func() error { return r.connect(ctx) }) // at once, so that the term's first check can restore
		k.repeat(ctx, "reach the replica", r.connect)
	})
	for name, step := range map[string]func(context.Context) error{
		"copy to the replica": r.follow, "fill the replica": r.fill, "restore damaged objects": r.restore,
		"copy ended crawls' records": r.copyNewRecords, "compare ended crawls' records": r.comparing(allRecords, r.compareRecords),
		"check ended crawls' records": r.checkRecords, "renew the replica's baton": r.owned.renew,
		"copy backlogs": r.copyNewBacklogs, "compare backlogs": r.comparing(allBacklogs, r.compareBacklogs),
		"erase copies whose locks have ended": r.eraseUnlocked, "erase deleted tenants' unknown crawls": r.eraseUnknown,
	} {
		k.repeat(ctx, name, func(ctx context.Context) error {
			if k.second() == nil {
				return nil
			}
			return step(ctx)
		})
	}
	k.repeat(ctx, "note how far the replica is behind", r.noteLag)
}

// identity is not the store's own, so that neither passes for the other.
func (o Options) identity() (string, error) {
	cluster, err := o.Cluster()
	return cluster + "-replica", err
}

// ReplicaInUse returns nil if nothing has been copied to a replica. It fails if that does not answer, or is another copy's.
func (o Options) ReplicaInUse(ctx context.Context, l *ledger.Ledger, home store.Store) (store.Store, error) {
	if record, _ := ledger.View2(l, (*rules.Checks).Replica); o.Replica == nil || record.GetStore() != o.Replica.Name || !record.Claimed {
		return nil, nil
	}
	if err := o.answers(ctx, o.Replica.Store); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, hangPatience)
	defer cancel()
	owned := newOwnedReplica(home, o.Replica.Store)
	return owned, owned.check(ctx)
}

func (o Options) answers(ctx context.Context, replica store.Store) error {
	ctx, cancel := context.WithTimeout(ctx, hangPatience)
	defer cancel()
	identity, err := o.identity()
	if err != nil {
		return err
	}
	return store.CheckClaim(ctx, replica, identity)
}

// probe is the one call that waits for as long as the replica hangs, since each such call may keep a thread.
func (r *replicator) probe(ctx context.Context) error {
	overdue := time.AfterFunc(hangPatience, func() {
		r.replicaIsUp.Store(false)
		r.leash.setHanging(true)
		r.complain(ctx, "reach the replica", errHangs)
	})
	err := r.answers(ctx, r.Replica.Store)
	if !overdue.Stop() {
		return errHangs
	} else if err == nil {
		r.leash.setHanging(false)
	}
	return err
}

// connect claims a replica that is new. From then on one without the claim is away, like a folder that is not mounted.
func (r *replicator) connect(ctx context.Context) error {
	if r.second() != nil && time.Since(r.probed) < probeInterval {
		return nil
	}
	record, revision := ledger.View2(r.Ledger, (*rules.Checks).Replica)
	if record.GetStore() != r.Replica.Name {
		return r.Term.Update(ctx, func(s *rules.State, t *rules.Tx) {
			s.Checks.SetReplica(t, &wire.Replica{Store: r.Replica.Name}, revision)
		})
	}
	r.await("")
	identity, err := r.identity()
	if err == nil && !record.Claimed {
		if err = store.Claim(ctx, r.Replica.Store, identity); err == nil {
			err = r.edit(ctx, func(record *wire.Replica) { record.Claimed = true })
		}
	}
	if err == nil {
		if r.probed.IsZero() {
			store.Bind(r.Replica.Store, identity, r.Log.With("store", "replica"))
		}
		if r.probed, err = time.Now(), r.probe(ctx); errors.Is(err, store.ErrForeign) {
			err = fmt.Errorf("%w; if it is lost, name another folder or prefix with --replica", err)
		}
	}
	if err == nil {
		err = r.owned.check(ctx)
	}
	if r.replicaIsUp.Store(err == nil); err == nil {
		r.arrived("")
	}
	return err
}

func (r *replicator) edit(ctx context.Context, change func(*wire.Replica)) error {
	was, revision := ledger.View2(r.Ledger, (*rules.Checks).Replica)
	if was == nil {
		return nil
	}
	record := proto.CloneOf(was)
	if change(record); proto.Equal(record, was) {
		return nil
	}
	return r.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetReplica(t, record, revision) })
}

// await notes that the replica is behind with a crawl, or with all if the id is empty, until arrived is called.
func (r *replicator) await(id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting[id].IsZero() {
		r.waiting[id] = cmp.Or(r.inherited, time.Now())
	}
}

func (r *replicator) arrived(id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.waiting, id)
}

// rest puts off a crawl the longer, the longer it has been owed, so that lost objects do not keep the copiers from the others.
func (r *replicator) rest(id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.resting[id] = time.Now().Add(min(time.Since(r.waiting[id])/8, restoreRest))
}

// noteLag looks for new records and backlogs itself, so the lag counts from their change, whatever their copiers are doing.
func (r *replicator) noteLag(ctx context.Context) error {
	if r.catalogVersion() > r.copiedVersion.Load() {
		r.await(newRecords)
	}
	if lists, _ := r.uncopiedBacklogs(); len(lists) > 0 {
		r.await(newBacklogs)
	}
	r.mu.Lock()
	since := slices.MinFunc(slices.AppendSeq([]time.Time{cmp.Or(r.inherited, time.Now())}, maps.Values(r.waiting)), time.Time.Compare)
	r.mu.Unlock()
	return r.edit(ctx, func(record *wire.Replica) {
		if time.Since(since) < lagPatience {
			record.BehindSince = 0
		} else if since.Sub(time.Unix(0, record.BehindSince)) > lagPatience {
			record.BehindSince = since.UnixNano()
		}
	})
}

// follow copies what the crawls in the ledger have sealed, and pays debts.
func (r *replicator) follow(ctx context.Context) error {
	sealed, debts := ledger.View(r.Ledger, (*rules.Checks).Copyables), ledger.Ask(r.Ledger, (*rules.Checks).SomeDebts, debtsAtOnce)
	r.mu.Lock()
	maps.DeleteFunc(r.copied, func(id string, _ rules.Copyables) bool { return sealed[id].Equal(rules.Copyables{}) })
	maps.DeleteFunc(r.resting, func(_ string, until time.Time) bool { return time.Now().After(until) })
	maps.DeleteFunc(sealed, func(id string, own rules.Copyables) bool { return own.Equal(r.copied[id]) })
	for id := range debts {
		sealed[id] = rules.Copyables{}
		delete(r.copied, id)
	}
	maps.DeleteFunc(r.waiting, func(id string, _ time.Time) bool {
		_, due := sealed[id]
		return catalog.IsID(id) && !due && len(debts) < debtsAtOnce
	})
	r.mu.Unlock()
	for id := range sealed {
		r.await(id)
	}
	r.mu.Lock()
	r.inherited = time.Time{}
	maps.DeleteFunc(sealed, func(id string, _ rules.Copyables) bool { return !r.resting[id].IsZero() && !debts[id].Deleted })
	r.mu.Unlock()
	for id := range sealed {
		r.copiers.start(ctx, id, func() error {
			debt, owed := debts[id]
			if debt.Unchecked {
				return r.distrust(ctx, id)
			}
			err := r.update(ctx, id, debt.Deleted, time.Now().Add(turnTime))
			if err == nil && owed {
				err = r.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { t.Drop(debt.Key) })
			}
			if errors.Is(err, errPause) {
				return nil
			} else if err == nil {
				r.arrived(id)
			} else if errors.Is(err, errOwed) {
				r.rest(id)
			}
			return err
		})
	}
	return nil
}

// update makes the replica have what a crawl has now. A crawl whose record is lost stays, since that may be all that is left of it.
func (r *replicator) update(ctx context.Context, id string, deleted bool, end time.Time) error {
	began := time.Now()
	r.mu.Lock()
	known := r.copied[id].Files
	r.mu.Unlock()
	c, err := r.catalog.Needed(ctx, "", id)
	switch gone := errors.Is(err, ledger.ErrNoCrawl); {
	case gone && deleted:
		return r.prune(ctx, id)
	case gone:
		return nil
	case catalog.IsRecordDamaged(err):
		return fmt.Errorf("%w: %w", errOwed, err)
	case err != nil:
		return err
	}
	err = r.copy(ctx, c, known, began, end)
	if ledger.Ask(r.Ledger, (*rules.Catalog).IsDeleted, id) { // A pruning beside the filling may have missed its receipts.
		err = errors.Join(err, r.owePruning(ctx, id, r.replica))
	}
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.copied[id] = rules.CopyablesOf(c.Head, c.Files)
	r.mu.Unlock()
	if (ledger.Ask(r.Ledger, (*rules.Catalog).IsKept, id) || c.Kept != nil) && !ledger.Ask(r.Ledger, (*rules.Crawls).Has, id) && len(ledger.Ask(r.Ledger, (*rules.Checks).Damage, id)) == 0 { // Its old files may have what the new ones have lost.
		return r.prune(ctx, id)
	}
	return nil
}

// prune deletes from the replica what a deleted crawl no longer has. It lists before it looks
// at the crawl: whatever it finds then has been a part of that, and what has ceased to be never is again.
func (r *replicator) prune(ctx context.Context, id string) error {
	receipts, err := r.replica.names(ctx, receiptOf(archive.Folder(id)))
	if err != nil {
		return err
	}
	objects, err := r.replica.names(ctx, archive.Folder(id))
	if err != nil {
		return err
	}
	isNeeded, err := r.stillNeeds(ctx, id)
	if isNeeded == nil {
		return err
	}
	// No receipt may outlast its objects, since a backup can bring the crawl back.
	receipts = slices.DeleteFunc(receipts, isNeeded)
	if err := r.replica.deleteAll(ctx, slices.DeleteFunc(slices.Clone(receipts), isOwnerNote)); err != nil {
		return err
	}
	if err := store.DeleteListed(ctx, r.replica, archive.Folder(id), slices.DeleteFunc(objects, isNeeded), r.replica.deleteAll); err != nil {
		return err
	}
	if err := r.replica.deleteAll(ctx, slices.DeleteFunc(receipts, func(name string) bool { return !isOwnerNote(name) })); err != nil {
		return err
	}
	return r.eraseVersions(ctx, id, isNeeded)
}

// stillNeeds returns a test for the objects that a crawl has now, once no restore can undo what it has lost. It returns nil if damage hides some.
func (r *replicator) stillNeeds(ctx context.Context, id string) (func(name string) bool, error) {
	var needed map[string]bool
	c, err := r.catalog.Needed(ctx, "", id)
	if err == nil {
		needed, err = r.namesOf(ctx, c, func(item) bool { return true })
	}
	if len(needed) > 0 {
		needed[ownerNote(c)] = true
	}
	if pack.IsDamage(err) { // It all goes with the crawl.
		return nil, nil
	} else if err == nil || errors.Is(err, ledger.ErrNoCrawl) {
		err = r.Term.AwaitBackup(ctx)
	}
	if err != nil {
		return nil, err
	}
	return func(name string) bool { return needed[name] }, nil
}

// leaveOwed lets the filling pass a crawl. The lag shows that before the filling can end.
func (r *replicator) leaveOwed(ctx context.Context, id string) error {
	if err := r.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.OweReplica(t, id) }); err != nil {
		return err
	}
	r.mu.Lock()
	if since := r.waiting[id]; since.IsZero() || time.Since(since) < lagPatience {
		r.waiting[id] = time.Now().Add(-lagPatience)
	}
	r.mu.Unlock()
	return r.noteLag(ctx)
}

// fill goes through the catalog, and through the deletions that the cluster remembers.
func (r *replicator) fill(ctx context.Context) error {
	for {
		was, _ := ledger.View2(r.Ledger, (*rules.Checks).Replica)
		if was == nil || was.Filled {
			return nil
		}
		page, err := r.catalog.Every(ctx, was.From, crawlsAtOnce)
		if err != nil {
			return err
		}
		deleted := map[string]bool{}
		for _, c := range page.Crawls {
			if !ledger.Ask(r.Ledger, (*rules.Crawls).Has, c.ID) {
				deleted[c.ID] = false
			}
		}
		for id := range ledger.View(r.Ledger, (*rules.Catalog).Deletions) { // before the tombstones, which take their place
			if was.From <= id && (id < page.Next || page.Next == "") {
				deleted[id] = true
			}
		}
		tombstones, err := catalog.Tombstones(ctx, r.Store, was.From, page.Next)
		for _, t := range tombstones {
			deleted[t.ID] = true
		}
		var crawls contain.Group
		crawls.SetLimit(crewSize)
		for id := range deleted {
			crawls.Go(func() error {
				err := r.update(ctx, id, deleted[id], time.Now().Add(freshFor/2))
				if errors.Is(err, errOwed) {
					return r.leaveOwed(ctx, id)
				}
				return err
			})
		}
		if err = errors.Join(err, crawls.Wait()); err == nil {
			isKnown := func(id string) bool { _, known := deleted[id]; return known }
			err = r.findUnknown(ctx, was.From, page.Next, isKnown)
		}
		if err == nil {
			err = r.edit(ctx, func(record *wire.Replica) {
				if record.Overflows == was.Overflows {
					record.From, record.Filled = page.Next, page.Next == ""
				}
			})
		}
		if err != nil && !errors.Is(err, errPause) {
			return err
		}
	}
}
