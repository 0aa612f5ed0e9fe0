package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// This file has the calls that users make about their crawls, apart from admission.
// Where one takes an idempotency key, it does nothing if a change with that key has been made.

// Crawl returns a crawl of any tenant.
func (l *Ledger) Crawl(ctx context.Context, consistency Consistency, id string) (Crawl, error) {
	if err := l.Sync(ctx, consistency); err != nil {
		return Crawl{}, err
	}
	c, err := l.show(ctx, id)
	if errors.Is(err, ErrUnavailable) && consistency.unshown && l.StoreIsFull() {
		return Ask2(l, (*rules.Crawls).Unshown, id)
	}
	return c, err
}

// StoreIsFull reports whether the store refuses the ledger's changes for lack of room.
func (l *Ledger) StoreIsFull() bool {
	w := l.backup.Load()
	return w != nil && (*w).StoreIsFull()
}

// show describes a crawl after a barrier or a write, which has brought the mirror up to date.
func (l *Ledger) show(ctx context.Context, id string) (c Crawl, err error) {
	failed := l.awaitShown(ctx, func(s *rules.State) bool {
		c, err = s.Crawls.Get(id)
		return s.Crawls.Showable(id)
	})
	return c, cmp.Or(failed, err)
}

// showChanged is show for a change that ended with err. If that was refused because the crawl has finished,
// it waits until users are shown so, since they would be told two different things otherwise.
func (l *Ledger) showChanged(ctx context.Context, id string, err error) (Crawl, error) {
	if err == nil {
		return l.show(ctx, id)
	}
	shown := func(s *rules.State) bool { return s.Crawls.StopIsShown(id) }
	if errors.Is(err, ErrConflict) && (l.awaitShown(ctx, shown) != nil || !View(l, shown)) {
		err = fmt.Errorf("%w: the crawl is finishing", ErrUnavailable)
	}
	return Crawl{}, err
}

// Crawls returns the newest that match, and whether there are more.
func (l *Ledger) Crawls(ctx context.Context, consistency Consistency, query Query) (crawls []Crawl, more bool, err error) {
	if err := l.Sync(ctx, consistency); err != nil {
		return nil, false, err
	}
	failed := l.awaitShown(ctx, func(s *rules.State) (settled bool) {
		crawls, more, settled, err = s.Crawls.List(query)
		return settled
	})
	return crawls, more, cmp.Or(failed, err)
}

// CachedCrawl returns a crawl as this coordinator has it now, which may be out of date.
func (l *Ledger) CachedCrawl(id string) (Crawl, bool) {
	c, err := Ask2(l, (*rules.Crawls).Get, id)
	return c, err == nil
}

func (l *Ledger) updateCrawl(ctx context.Context, call *Call, id string, decide func(*rules.State, *rules.Tx) error) (Crawl, error) {
	return l.showChanged(ctx, id, l.Update(ctx, call, decide))
}

// Edit changes a crawl's spec, apart from its seeds. It may call edit more than
// once, under the mirror's lock, and fails with edit's error or a *BoundError.
func (l *Ledger) Edit(ctx context.Context, call *Call, id, key string, edit func(*crawl.Spec) error) (Crawl, error) {
	return l.updateCrawl(ctx, call, id, func(s *rules.State, t *rules.Tx) error { return s.Crawls.Edit(t, id, key, edit) })
}

// Suspend stops a crawl until it is resumed.
func (l *Ledger) Suspend(ctx context.Context, call *Call, id, key string) (Crawl, error) {
	return l.updateCrawl(ctx, call, id, func(s *rules.State, t *rules.Tx) error { return s.Crawls.Suspend(t, id, key) })
}

// Cancel ends a crawl, and keeps what it has saved.
func (l *Ledger) Cancel(ctx context.Context, call *Call, id string) (Crawl, error) {
	return l.updateCrawl(ctx, call, id, func(s *rules.State, t *rules.Tx) error { return s.Crawls.Cancel(t, id) })
}

// BeginCancel is Cancel, except that a large crawl only stops at first: see [rules.Crawls.BeginCancel].
func (l *Ledger) BeginCancel(ctx context.Context, call *Call, id string) (Crawl, error) {
	return l.updateCrawl(ctx, call, id, func(s *rules.State, t *rules.Tx) error { return s.Crawls.BeginCancel(t, id) })
}

// Delete forgets a crawl that has ended, and notes that its objects are to be removed. If the crawl
// has retired, checkStore must fail unless it is sure that no retired crawl follows it in its chain.
//
// A crawl whose finish is not shown yet counts as running, unless the store is full. That
// cannot take the finish until it has room, and deleting crawls is how it gets room.
func (l *Ledger) Delete(ctx context.Context, call *Call, c Crawl, checkStore func() error) error {
	return l.delete(ctx, call, c, checkStore, func(s *rules.State, t *rules.Tx, doomed rules.Crawl, asked int64) error {
		return s.Catalog.Delete(t, doomed, asked)
	})
}

// Prune is Delete for a run that is older than its schedule keeps them.
func (l *Ledger) Prune(ctx context.Context, call *Call, c Crawl, checkStore func() error) error {
	return l.delete(ctx, call, c, checkStore, func(s *rules.State, t *rules.Tx, run rules.Crawl, asked int64) error {
		return s.Catalog.Prune(t, run, asked)
	})
}

// askStore returns what a transaction needs to tell whether a retired crawl may need another.
func (l *Ledger) askStore(ctx context.Context, id string, checkStore func() error) (int64, error) {
	var retired bool
	asked, err := Read(ctx, l, Latest, func(s *rules.State) (int64, error) {
		_, err := s.Crawls.Get(id)
		retired = errors.Is(err, ErrRetired)
		return s.Catalog.LastRetirement(), nil
	})
	if err == nil && retired && checkStore() != nil {
		asked = -1
	}
	return asked, err
}

func (l *Ledger) delete(ctx context.Context, call *Call, c Crawl, checkStore func() error, decide func(*rules.State, *rules.Tx, Crawl, int64) error) error {
	if err := l.awaitShown(ctx, func(s *rules.State) bool { return s.Crawls.StopIsShown(c.ID) }); err != nil {
		return err
	}
	full := l.StoreIsFull()
	asked, err := l.askStore(ctx, c.ID, checkStore)
	if err != nil {
		return err
	}
	return l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		if !full && !s.Crawls.StopIsShown(c.ID) {
			return fmt.Errorf("%w: the crawl has not ended", ErrConflict)
		}
		return decide(s, t, c, asked)
	})
}

// IsGone reports whether a crawl is kept or deleted. It asks both at once, since a crawl goes from one to the other.
func (l *Ledger) IsGone(id string) bool {
	return View(l, func(s *rules.State) bool { return s.Catalog.IsKept(id) || s.Catalog.IsDeleted(id) })
}
