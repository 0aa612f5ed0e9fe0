package fixity

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// These stand for the collections' backlogs among the crawls with which the replica is behind: those of this term's changes, and all.
const newBacklogs, allBacklogs = "new backlogs", "all backlogs"

// uncopiedBacklogs returns the present lists that this term has yet to copy, and the names of all.
func (r *replicator) uncopiedBacklogs() (lists []*wire.Ref, all map[string]bool) {
	r.mu.Lock()
	copied := r.copiedBacklogs
	r.mu.Unlock()
	all = map[string]bool{}
	for _, ref := range ledger.View(r.Ledger, (*rules.Collections).BacklogLists) {
		if all[ref.Object] = true; !copied[ref.Object] {
			lists = append(lists, ref)
		}
	}
	return lists, all
}

// copyNewBacklogs follows each change of a backlog.
func (r *replicator) copyNewBacklogs(ctx context.Context) (failures error) {
	lists, copied := r.uncopiedBacklogs()
	for _, ref := range lists {
		if _, err := backlogs.Mirror(ctx, r.Store, r.replica, ref); err != nil {
			failures, copied[ref.Object] = errors.Join(failures, err), false
		}
	}
	r.mu.Lock()
	r.copiedBacklogs = copied
	r.mu.Unlock()
	if failures != nil {
		wait.Sleep(ctx, failureRest)
		return failures
	}
	r.arrived(newBacklogs)
	return nil
}

// compareBacklogs compares the names of all lists with those in the replica. The leader restores one when it finds it lost.
// It lists the replica before it reads the ledger. So a list that it does not find there has been replaced for good.
func (r *replicator) compareBacklogs(ctx context.Context) error {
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
