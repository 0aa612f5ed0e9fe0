package fixity

// A cluster that has been restored from a copy of the store has the same identity, and may have been given the same replica.
// Only the copy that holds the replica's baton (store.Baton) uses it. For any other, the replica is away.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// Up to format 11, a leader repeated a mark of its store in the replica instead, which counted for oldMarkLife.
const oldMarks, oldMarkLife = "serves/" + store.MarkPrefix, 5 * time.Minute

// An ownedReplica is a replica that is changed only within store.BatonInterval of finding that this cluster owns it.
// The baton that a new leader finds may be in a fresh copy of the store too. So its first change waits until a rival would have renewed that.
type ownedReplica struct {
	store.Store
	baton *store.Baton

	mu      sync.Mutex
	checked time.Time // when the last check that passed began
	from    time.Time // no change before this; zero until a check has passed
}

func newOwnedReplica(home, replica store.Store) *ownedReplica {
	return &ownedReplica{Store: replica, baton: &store.Baton{Home: home, Shared: replica, Use: store.AsReplica}}
}

// check fails with store.ErrNotOwner if the replica is another copy's.
func (o *ownedReplica) check(ctx context.Context) error {
	began := time.Now()
	hold, err := o.baton.Check(ctx)
	if err == nil && hold.Renewed.IsZero() && !hold.Permitted {
		err = o.checkOldMarks(ctx)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.checked = began; err != nil {
		o.checked = time.Time{}
	} else if o.from.IsZero() {
		o.from = began.Add(hold.RivalsTurn())
	}
	return err
}

// checkOldMarks is for a replica without a baton, whose owner may be running an earlier release.
func (o *ownedReplica) checkOldMarks(ctx context.Context) error {
	for object, err := range o.List(ctx, oldMarks, "serves/"+store.FirstMark(time.Now().Add(-oldMarkLife))) {
		if err == nil {
			_, err = store.Read(ctx, o.baton.Home, strings.TrimPrefix(object.Name, "serves/"))
		}
		if errors.Is(err, store.ErrNotFound) {
			return fmt.Errorf("--replica: %w", store.ErrNotOwner)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// await returns nil once the replica may be changed.
func (o *ownedReplica) await(ctx context.Context) error {
	o.mu.Lock()
	checked, from := o.checked, o.from
	o.mu.Unlock()
	if !from.IsZero() && !checked.Before(from) && time.Since(checked) < store.BatonInterval {
		return nil
	} else if !wait.Sleep(ctx, time.Until(from)) {
		return ctx.Err()
	} else if err := o.check(ctx); err != nil || !from.IsZero() {
		return err
	}
	return o.await(ctx)
}

// List gets through the keys that years of replaced records and deleted crawls leave in a bucket with versions.
func (o *ownedReplica) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return o.Store.List(store.AmongVersions(ctx), prefix, after)
}

func (o *ownedReplica) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if err := o.await(ctx); err != nil {
		return err
	}
	return o.Store.Put(ctx, name, data, size)
}

func (o *ownedReplica) Delete(ctx context.Context, name string) error {
	if err := o.await(ctx); err != nil {
		return err
	}
	return o.Store.Delete(ctx, name)
}

// renew replaces the baton, and then rests until the next is due.
func (o *ownedReplica) renew(ctx context.Context) error {
	defer wait.Sleep(ctx, store.BatonInterval-lookInterval)
	if err := o.await(ctx); err != nil {
		return err
	}
	return o.baton.Renew(ctx)
}
