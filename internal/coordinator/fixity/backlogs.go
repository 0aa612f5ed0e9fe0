package fixity

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// theBacklogs stands for them among the crawls with which the replica is behind.
const theBacklogs = "backlogs"

// mirrorBacklogs compares the names of the collections' backlogs with those in the replica. The leader restores one when it finds it lost.
func (r *replicator) mirrorBacklogs(ctx context.Context) error {
	began := time.Now()
	if err := r.copyBacklogs(ctx); err != nil {
		r.await(theBacklogs)
		wait.Sleep(ctx, failureRest)
		return err
	}
	r.arrived(theBacklogs)
	wait.Sleep(ctx, max(probeInterval, 20*time.Since(began)))
	return nil
}

// copyBacklogs lists the replica before it reads the ledger. So a list that it does not find there has been replaced for good.
func (r *replicator) copyBacklogs(ctx context.Context) error {
	names, err := r.replica.names(ctx, rules.CollectionsPrefix)
	if err != nil {
		return err
	}
	slices.Sort(names)
	current := map[string]bool{}
	for _, ref := range ledger.View(r.Ledger, (*rules.Collections).BacklogLists) {
		current[ref.Object] = true
		if _, has := slices.BinarySearch(names, ref.Object); !has {
			_, failure := backlogs.Mirror(ctx, r.Store, r.replica, ref)
			err = errors.Join(err, failure)
		}
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return current[name] }); len(names) == 0 {
		return err
	} else if failure := r.Term.AwaitBackup(ctx); failure != nil {
		return failure
	}
	return errors.Join(err, r.replica.deleteAll(ctx, names))
}
