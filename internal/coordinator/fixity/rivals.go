package fixity

// A cluster that has been restored from a copy of the store has the same identity, and may have been given the same replica.
// So the leader repeats a mark of its store there now and then, and deletes no files while it finds a recent one that its store lacks.

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	servesPrefix = "serves/"
	// A mark counts for rivalLife, which is well within the time for which the store keeps it.
	markInterval, rivalLife = 30 * time.Second, 5 * time.Minute
)

var errRival = errors.New("no file is deleted from the replica, since a cluster on another copy of the store has used it in the last five minutes")

func oldestThatCounts() string { return servesPrefix + store.FirstMark(time.Now().Add(-rivalLife)) }

// showUse leaves the next mark, and deletes those that no longer count.
func (r *replicator) showUse(ctx context.Context) error {
	defer wait.Sleep(ctx, markInterval)
	mark, err := r.marks.Fresh(ctx)
	if err == nil {
		err = store.Write(ctx, r.replica, servesPrefix+mark, nil)
	}
	names, unlisted := r.replica.names(ctx, servesPrefix)
	for _, name := range names {
		if name < oldestThatCounts() {
			err = errors.Join(err, r.replica.Delete(ctx, name))
		}
	}
	return errors.Join(err, unlisted)
}

// checkNoRival must come before a crawl's files are deleted from the replica.
func (r *replicator) checkNoRival(ctx context.Context) error {
	began := time.Now()
	if at := r.aloneAt.Load(); at != nil && began.Sub(*at) < probeInterval {
		return nil
	}
	for object, err := range r.replica.List(ctx, servesPrefix, oldestThatCounts()) {
		if err == nil {
			_, err = store.Read(ctx, r.Store, strings.TrimPrefix(object.Name, servesPrefix))
		}
		if errors.Is(err, store.ErrNotFound) {
			return errRival
		} else if err != nil {
			return err
		}
	}
	r.aloneAt.Store(&began)
	return nil
}
