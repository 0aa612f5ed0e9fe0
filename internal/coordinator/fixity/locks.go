package fixity

// In a bucket with versions, deleting an object only hides it. So the leader also erases the old versions of what a crawl has lost.
// If Object Lock refuses that, the leader leaves a catalog.LockedCopy, and comes back when the lock has ended.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/store"
)

const (
	locksInterval = time.Minute
	// heldRest is how long a copy is left alone that is held without a date.
	heldRest = 24 * time.Hour
)

// eraseVersions is the last step of prune.
func (r *replicator) eraseVersions(ctx context.Context, id string, isNeeded func(name string) bool) error {
	if r.bucket() == nil {
		return nil
	} else if err := r.owned.await(ctx); err != nil {
		return err
	}
	var old []string
	for c, err := range catalog.LockedCopies(ctx, r.Store, id, "") {
		if err != nil {
			return err
		}
		old = append(old, c.Name())
	}
	locked, err := r.bucket().EraseDeleted(ctx, archive.Folder(id), isNeeded)
	if errors.Is(err, store.ErrVersionsHidden) && len(old) == 0 { // The permissions of a plain bucket need not allow it.
		r.hiddenVersions.Do(func() {
			r.Log.Warn("cannot tell whether the replica keeps old versions of deleted crawls", "error", err)
		})
		return nil
	} else if err != nil {
		return err
	}
	c := catalog.LockedCopy{Crawl: id, Locked: locked, Tried: time.Now()}
	if locked.Versions > 0 {
		r.Log.Info("the replica keeps locked copies of deleted files", "crawl", id, "bytes", locked.Bytes, "until", locked.Until)
		if err := store.Write(ctx, r.Store, c.Name(), nil); err != nil {
			return err
		}
	}
	return r.main.deleteAll(ctx, slices.DeleteFunc(old, func(name string) bool { return name == c.Name() }))
}

// eraseUnlocked tries again for each crawl whose locks have ended. It spares a crawl that a backup has brought back.
// It rests for a hundred times as long as its listing takes.
func (r *replicator) eraseUnlocked(ctx context.Context) (failures error) {
	began := time.Now()
	defer func() { r.lockRests.take(ctx, time.Since(began)) }()
	for c, err := range catalog.LockedCopies(ctx, r.Store, "", "") {
		if err != nil {
			return err
		} else if c.Until.IsZero() {
			c.Until = c.Tried.Add(heldRest)
		}
		if time.Since(c.Until) > time.Second { // Its name has only whole seconds.
			working := time.Now()
			isNeeded, err := r.stillNeeds(ctx, c.Crawl)
			if isNeeded != nil {
				err = r.eraseVersions(ctx, c.Crawl, isNeeded)
			}
			failures, began = cmp.Or(failures, err), began.Add(time.Since(working))
		}
	}
	return failures
}
