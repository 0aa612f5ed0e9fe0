package upkeep

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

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
	// deletionLife is how long the ledger remembers a deletion. The crawl's objects
	// are removed at once, and again after recheckAfter and at the end, for uploads that were on their way. Later ones are strays (strays.go).
	deletionLife = time.Hour

	// recheckAfter is how long after a crawl's retirement or thinning its files are looked at again,
	// if an upload that nobody waits for may have been on its way.
	recheckAfter = 30 * time.Second

	// extentsAtRetiring is how many of a crawl's extents are looked at then.
	extentsAtRetiring = 5000

	// longWork is how long old records and secrets may keep other changes of the catalog waiting.
	longWork, catalogTimeout = 10 * time.Second, 10 * time.Minute
)

// A retirer takes ended and deleted crawls out of the ledger, for one term. Its loops may run at the
// same time, but each on one goroutine only.
type retirer struct {
	cfg       Config
	jobs      *jobs
	editor    *catalog.Editor
	editing   *semaphore.Weighted
	review    review
	began     time.Time
	rechecks  map[string]time.Time // when to look in a crawl's folder for files that have landed late; goes with the editor
	probation ledger.Probation     // of the rechecks
	purged    map[string]purged    // deleted crawls whose objects this term has removed; belongs to purge
	deleted   ledger.Probation     // of deleted crawls; belongs to purge
	erasures  erasures             // likewise
	returns   *returnCheck

	marksRetired time.Time // when none was left that was due; goes with the editor
}

// purged says when this term first removed a deleted crawl's objects, and when it last began to.
type purged struct{ first, last time.Time }

func (p purged) isDue(now time.Time) bool {
	again := p.first.Add(recheckAfter)
	return p.first.IsZero() || p.last.Before(again) && !now.Before(again)
}

func newRetirer(cfg Config, jobs *jobs) *retirer {
	editor := &catalog.Editor{
		Catalog: catalog.Catalog{Ledger: cfg.Ledger, Cache: catalog.Unheard(), Store: cfg.Store},
		Term:    cfg.Term, Shape: *cmp.Or(cfg.Shape, new(catalog.DefaultShape())), Grace: cfg.Grace, CheckStore: cfg.CheckStore, Replica: cfg.Replica,
	}
	return &retirer{
		erasures: erasures{Catalog: editor.Catalog, notes: map[string]bool{}},
		returns:  &returnCheck{Catalog: editor.Catalog, term: cfg.Term},
		cfg:      cfg, jobs: jobs, editor: editor, editing: semaphore.NewWeighted(1), began: time.Now(), rechecks: map[string]time.Time{}, purged: map[string]purged{},
	}
}

// keepCatalog makes the changes of the catalog that are due.
func (r *retirer) keepCatalog(ctx context.Context) error {
	if !r.review.ledgerDone.Load() {
		return nil
	}
	return r.inTurn(ctx, func() error {
		failure := r.changeCatalog(ctx)
		mended, err := r.editor.Mend(ctx, failure)
		if mended {
			r.cfg.Log.Warn("both copies of a part of the catalog's index were lost, and it has been made again")
		}
		return errors.Join(failure, err)
	})
}

// fallBack holds the editor only for its change, since the replica may hang.
func (r *retirer) fallBack(ctx context.Context) error {
	earlier, err := r.editor.EarlierRecords(ctx)
	if len(earlier) == 0 || err != nil || !r.review.ledgerDone.Load() {
		return err
	}
	return r.inTurn(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
		defer cancel()
		ids, err := r.editor.FallBack(ctx, earlier)
		if len(ids) == 0 || err != nil {
			return err
		}
		r.cfg.Log.Warn("records were lost before the replica had them, and have been restored from earlier ones; metadata that was last changed before format 11 may be out of date", "crawls", ids)
		return r.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.CountRepairs(t, &wire.Findings{Restored: 1}) })
	})
}

// inTurn lends edit the editor.
func (r *retirer) inTurn(ctx context.Context, edit func() error) error {
	if err := r.editing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.editing.Release(1)
	return edit()
}

// changeCatalog lets no change that fails hold up another.
func (r *retirer) changeCatalog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	errs := []error{r.editor.Tidy(ctx), r.editor.ApplyDeletions(ctx), r.editor.ApplyLabels(ctx)}
	for _, step := range []func(context.Context) (bool, error){r.editor.MoveOld, r.editor.ListImported, r.encryptCatalog, r.retireMarks} {
		for began, more := time.Now(), true; more && time.Since(began) < longWork; {
			var err error
			more, err = step(ctx)
			errs = append(errs, err)
		}
	}
	return errors.Join(append(errs, r.editor.Recount(ctx), r.retire(ctx), r.cfg.Term.DropFiles(ctx), r.removeLateFiles(ctx))...)
}

// retire moves the records of ended crawls to the store. A record is in the catalog before
// the ledger forgets it, so whoever looks in the ledger first never misses one.
func (r *retirer) retire(ctx context.Context) error {
	due, err := ledger.Read(ctx, r.cfg.Ledger, ledger.Latest, func(s *rules.State) ([]*wire.RetiredCrawl, error) {
		return s.Catalog.Retirable(time.Now(), rules.Retention{Age: r.cfg.KeepEnded, Crawls: r.cfg.MaxEnded}, catalog.Batch), nil
	})
	if err != nil {
		return err
	}
	byID := map[string]*wire.RetiredCrawl{}
	for _, c := range due {
		byID[c.Head.PartitionID().Crawl()] = c
	}
	tidied, failure := forEach(ctx, r.cfg, r.editor.AwaitBackup, byID, func(ctx context.Context, id string, c *wire.RetiredCrawl) error {
		return r.deleteOrphans(ctx, id, c.Files)
	})
	if len(tidied) == 0 {
		return failure
	}
	if err := r.editor.Add(ctx, due); err != nil {
		return err
	}
	slices.Sort(tidied)
	ids := make([]string, len(due))
	for i, c := range due {
		// Listing is the store's most expensive call, so most crawls are spared a second one.
		// What became of the jobs of earlier terms is not known.
		ids[i] = c.Head.PartitionID().Crawl()
		if _, done := slices.BinarySearch(tidied, ids[i]); !done || r.jobs.failedLately(ids[i]) || c.Record.Created <= r.began.UnixNano() {
			r.rechecks[ids[i]] = time.Now().Add(recheckAfter)
		}
	}
	return errors.Join(failure, r.cfg.Term.Retire(ctx, ids))
}

// thin replaces the files of kept crawls. A deposed leader may be making other copies of them.
func (r *retirer) thin(ctx context.Context, all []catalog.Thinning) error {
	return r.inTurn(ctx, func() error {
		for _, t := range all {
			r.probation.Restart(t.Crawl.ID)
			r.rechecks[t.Crawl.ID] = time.Now().Add(r.cfg.Grace + recheckAfter) // Readers may still use the files that are replaced.
		}
		return r.editor.Thin(ctx, all)
	})
}

// removeLateFiles deletes the files that landed after their crawl was retired or thinned.
func (r *retirer) removeLateFiles(ctx context.Context) (failure error) {
	due := maps.Clone(r.rechecks)
	passed := r.probation.Passed(r.cfg.Ledger, slices.Collect(maps.Keys(due)))
	maps.DeleteFunc(due, func(id string, at time.Time) bool { return time.Now().Before(at) || !passed[id] })
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(due)), 64) {
		files, unread := r.editor.StoredFiles(ctx, ids)
		done, err := forEach(ctx, r.cfg, r.editor.AwaitBackup, files, r.deleteOrphans)
		for _, id := range ids {
			if _, stored := files[id]; slices.Contains(done, id) || !stored && (unread == nil || isDamage(unread)) {
				delete(r.rechecks, id)
			}
		}
		if failure = cmp.Or(failure, unread, err); err != nil && len(done) == 0 {
			break
		}
	}
	return failure
}

// purge removes the files of deleted crawls. That needs no room in the store, and so does not wait for the catalog.
func (r *retirer) purge(ctx context.Context) error {
	now, deletions := time.Now(), ledger.View(r.cfg.Ledger, (*rules.Catalog).Deletions)
	expired := map[string]bool{} // before the objects are removed, so that none can land in between
	for id, d := range deletions {
		expired[id] = now.Sub(time.Unix(0, d.At)) > deletionLife && d.Removed
	}
	maps.DeleteFunc(r.purged, func(id string, _ purged) bool { return deletions[id] == nil })
	due := maps.Clone(deletions)
	firm := r.deleted.Passed(r.cfg.Ledger, slices.Collect(maps.Keys(due)))
	// No user has asked for these deletions, so their files stay for as long as a restore could bring the runs back.
	maps.DeleteFunc(due, func(id string, d *wire.Deletion) bool { return d.Pruned && !firm[id] })
	maps.DeleteFunc(due, func(id string, _ *wire.Deletion) bool { return !expired[id] && !r.purged[id].isDue(now) })
	prepare := func(ctx context.Context) error { return r.prepareErasing(ctx, due, firm) }
	done, err := forEach(ctx, r.cfg, prepare, due, func(ctx context.Context, id string, d *wire.Deletion) error {
		err := r.deleteFolder(ctx, id)
		if err == nil && expired[id] {
			err = store.Write(ctx, r.cfg.Store, catalog.Tombstone{ID: id, At: time.Unix(0, d.At)}.Name(), nil)
		}
		return err
	})
	var forget []string
	for _, id := range done {
		r.purged[id] = purged{cmp.Or(r.purged[id].first, time.Now()), now}
		if expired[id] {
			forget = append(forget, id)
		}
	}
	if err = errors.Join(err, r.cfg.Term.ForgetDeletions(ctx, forget)); !r.returns.isDone() {
		return err
	}
	return errors.Join(err, r.erasures.deleteOld(ctx))
}

// prepareErasing is what must come before the files of some crawls go, of which a snapshot has the firm ones' deletions.
func (r *retirer) prepareErasing(ctx context.Context, due map[string]*wire.Deletion, firm map[string]bool) error {
	if err := r.awaitBackupUnlessFull(ctx); err != nil {
		return err
	}
	r.erasures.note(ctx, slices.DeleteFunc(slices.Collect(maps.Keys(due)), func(id string) bool { return firm[id] || !r.purged[id].first.IsZero() }))
	return nil
}

// deleteOrphans leaves most of a giant's extents to the search for strays, so that it can retire.
func (r *retirer) deleteOrphans(ctx context.Context, id string, files []*wire.SealedFile) error {
	var names []string
	for after, extents, more := "", 0, true; more; after = pack.ExtentPrefix(id) + "~" {
		more = false
		for object, err := range r.cfg.Store.List(ctx, archive.Folder(id), after) {
			if err != nil {
				return err
			}
			if names = append(names, object.Name); pack.IsExtent(object.Name) {
				if extents++; extents == extentsAtRetiring {
					more = true
					break
				}
			}
		}
	}
	orphans, err := archive.Orphans(ctx, r.cfg.Store, id, files, names)
	return errors.Join(err, deleteAll(ctx, r.cfg.Store, orphans))
}

func deleteAll(ctx context.Context, s store.Store, names []string) error {
	deletes, ctx := contain.WithContext(ctx)
	deletes.SetLimit(1 + min(len(names)/16, 15)) // Most crawls have few, and many crawls go at once.
	for _, name := range names {
		deletes.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return s.Delete(ctx, name)
		})
	}
	return deletes.Wait()
}

// awaitBackupUnlessFull is for crawls that users have deleted. A full store can back up
// nothing, and deleting crawls is how room is made in it.
func (r *retirer) awaitBackupUnlessFull(ctx context.Context) error {
	const name, size = "probe-room", 1 << 20
	patience, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	err := r.cfg.Term.AwaitBackup(patience)
	if !errors.Is(err, ledger.ErrUnavailable) {
		return err
	}
	probe := store.NewGroup(ctx)
	probe.Go(func(ctx context.Context) error {
		return errors.Join(store.Write(ctx, r.cfg.Store, name, make([]byte, size)), r.cfg.Store.Delete(ctx, name))
	})
	if errors.Is(probe.Wait(), store.ErrFull) {
		return nil
	}
	return err
}

func (r *retirer) deleteFolder(ctx context.Context, id string) error {
	var names []string
	deleteNames := func() error {
		return store.DeleteListed(ctx, r.cfg.Store, archive.Folder(id), names, func(ctx context.Context, names []string) error {
			return deleteAll(ctx, r.cfg.Store, names)
		})
	}
	for object, err := range r.cfg.Store.List(ctx, archive.Folder(id), "") {
		if names = append(names, object.Name); err == nil && len(names) == listedPerPass {
			err = deleteNames()
			names = nil
		}
		if err != nil {
			return err
		}
	}
	return deleteNames()
}

// expireKeys forgets old idempotency keys.
func (r *retirer) expireKeys(ctx context.Context) error {
	return r.cfg.Term.ExpireRequests(ctx, time.Now().Add(-r.cfg.KeepKeys))
}

// forEach works on crawls in the store, and returns those for which that succeeded.
// It begins once await says that the backup has the ledger's reasons for the work.
func forEach[T any](ctx context.Context, cfg Config, await func(context.Context) error, crawls map[string]T, work func(context.Context, string, T) error) (done []string, err error) {
	if len(crawls) == 0 {
		return nil, nil
	}
	if err := cfg.CheckStore(ctx); err != nil {
		return nil, err
	}
	if err := await(ctx); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	group := store.NewGroup(ctx)
	for id, value := range crawls {
		group.Go(func(ctx context.Context) error {
			if err := work(ctx, id, value); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			done = append(done, id)
			return nil
		})
	}
	err = group.Wait()
	return done, err
}
