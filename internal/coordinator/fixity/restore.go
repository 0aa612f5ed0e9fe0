package fixity

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
)

// Damage that the replica cannot mend is tried again after restoreRest.
const restoreRest = 10 * time.Minute

const matchedIndexBytes = 4 << 20

// restore attends to the objects in which readers have met damage, or a check has while the replica was away.
func (r *replicator) restore(ctx context.Context) error {
	r.mu.Lock()
	maps.DeleteFunc(r.tried, func(_ string, at time.Time) bool { return time.Since(at) > restoreRest })
	r.mu.Unlock()
	for _, id := range ledger.Ask(r.Ledger, (*rules.Checks).SomeDamaged, crawlsAtOnce) {
		if names := r.untried(id); len(names) > 0 {
			r.restorers.start(ctx, id, func() error { return r.restoreSome(ctx, id, names) })
		}
	}
	return nil
}

func (r *replicator) untried(id string) (names []string) {
	places := ledger.Ask(r.Ledger, (*rules.Checks).Damage, id)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, place := range places {
		if r.tried[place.Object].IsZero() && strings.HasPrefix(place.Object, archive.Folder(id)) {
			names = append(names, place.Object)
		}
	}
	return names
}

// restoreSome has the whole crawl verified afterwards, since damage seldom comes alone, and a warning names only a few objects.
func (r *replicator) restoreSome(ctx context.Context, id string, names []string) error {
	b := r.newBatch(ctx)
	b.only = func(object string) bool { return slices.Contains(names, object) }
	c, err := r.catalog.Needed(ctx, "", id)
	if err == nil {
		err = r.walk(b.ctx, c, after(""), func(it item) error {
			if !slices.ContainsFunc(names, it.MayHave) {
				return nil
			}
			return b.add(c, it)
		})
	}
	if err = b.end(ctx, err); err == nil && b.found.Restored > 0 {
		err = r.Ledger.Update(ctx, ledger.OwnWork, func(s *rules.State, t *rules.Tx) error { return s.Checks.AskToVerify(t, id, c.Record.Tenant) })
	}
	if err = errors.Join(err, r.replica.answers(ctx)); err != nil {
		return err
	} else if b.refused.Load() { // There may be room at any moment, and until then the replica has the only copy.
		return errors.Join(store.ErrFull, r.matchDeleted(ctx, id))
	}
	left := r.untried(id)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range names {
		if slices.Contains(left, name) {
			r.tried[name] = time.Now()
		}
	}
	return nil
}

// matchDeleted finds the references to a deleted crawl, so that it need not wait for room in the store before it can go.
func (r *replicator) matchDeleted(ctx context.Context, id string) error {
	read := ledger.Ask(r.Ledger, (*rules.Collections).DueMatch, id)
	if read == nil || !ledger.Ask(r.Ledger, (*rules.Catalog).IsKept, id) {
		return nil
	}
	_, err := r.catalog.Match(ctx, id, read, archive.NewIndex(withCopy{r.Store, r.leash}, matchedIndexBytes))
	return err
}

// withCopy is a store that reads the objects which it lacks from another.
type withCopy struct {
	store.Store
	secondCopy store.Store
}

func (s withCopy) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, name, offset, length)
	if errors.Is(err, store.ErrNotFound) {
		return s.secondCopy.Get(ctx, name, offset, length)
	}
	return body, err
}
