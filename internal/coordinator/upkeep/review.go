package upkeep

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
)

// A reviewer follows an upgrade, or a change of the cluster's secret. It has all secrets encrypted
// with the present key, and tells the ledger of the retries that older releases have retired.
type reviewer struct {
	cfg        Config
	done       bool
	after      string       // the last record that has been reviewed
	locked     atomic.Int64 // secrets that no key opens
	lacksRoom  atomic.Bool  // Some record is still stale, so there will be another pass.
	ledgerDone atomic.Bool
}

// reviewLedger must have succeeded before a crawl retires, so that no stale record lands behind the review of the store.
func (r *reviewer) reviewLedger(ctx context.Context) error {
	if r.ledgerDone.Load() {
		return nil
	}
	locked, err := r.cfg.Term.Reencrypt(ctx, r.cfg.Ledger.Cipher())
	r.locked.Store(int64(locked))
	r.ledgerDone.Store(err == nil)
	return err
}

// review does the rest. It carries on where its last call has failed.
func (r *reviewer) review(ctx context.Context) error {
	if r.done || !r.ledgerDone.Load() {
		return nil
	}
	cipher := r.cfg.Ledger.Cipher()
	if retries, headers := r.cfg.Ledger.Unreviewed(); retries || headers || cipher.OldSecret != "" {
		if err := r.reviewStore(ctx); err != nil {
			return err
		}
	}
	r.done = true
	if locked := r.locked.Load(); locked > 0 {
		r.cfg.Log.Warn("neither FAIRSHARE_TOKEN nor FAIRSHARE_OLD_TOKEN opens some secrets, so their crawls are paused and their webhooks' events wait", "secrets", locked)
	} else if cipher.OldSecret != "" {
		r.cfg.Log.Info("no crawl, no schedule and no webhook needs FAIRSHARE_OLD_TOKEN any longer")
	}
	return nil
}

func (r *reviewer) reviewStore(ctx context.Context) error {
	if err := r.cfg.CheckStore(ctx); err != nil {
		return err
	}
	var names []string
	for name, err := range catalog.RecordNames(ctx, r.cfg.Store, r.after) {
		if err == nil && len(names) == retireBatch {
			names, err = nil, r.reviewRecords(ctx, names)
		}
		if err != nil {
			return err
		}
		names = append(names, name)
	}
	if err := r.reviewRecords(ctx, names); err != nil {
		return err
	}
	// A full store must not hold this up, since deleted crawls make no room until their retries are known.
	if err := r.cfg.Term.NoteReviewed(ctx, !r.lacksRoom.Load()); err != nil {
		return err
	}
	if r.lacksRoom.Swap(false) {
		r.after = ""
		return store.ErrFull
	}
	return nil
}

func (r *reviewer) reviewRecords(ctx context.Context, names []string) error {
	group := store.NewGroup(ctx)
	for _, name := range names {
		group.Go(func(ctx context.Context) error { return r.reviewRecord(ctx, name) })
	}
	err := group.Wait()
	if err == nil && len(names) > 0 {
		r.after = names[len(names)-1]
	}
	return err
}

func (r *reviewer) reviewRecord(ctx context.Context, name string) error {
	copies, err := catalog.ReadCopies(ctx, r.cfg.Store, name)
	if len(copies) == 0 {
		return err
	}
	c, cipher := copies[0], r.cfg.Ledger.Cipher()
	if unknown, _ := r.cfg.Ledger.Unreviewed(); unknown && c.Spec.IsRetry() {
		if err := r.cfg.Term.NoteRetry(ctx, c); err != nil {
			return err
		}
	}
	if cipher.DecryptSpec(c.Spec).Encrypted != "" {
		r.locked.Add(1)
	}
	isStale := func(c ledger.Crawl) bool { return cipher.EncryptSpec(c.Spec).Encrypted != c.Spec.Encrypted }
	if !slices.ContainsFunc(copies, isStale) {
		return nil
	}
	err = r.cfg.Term.WhileRewriting(ctx, c.ID, func() error { return catalog.Reencrypt(ctx, r.cfg.Store, c.ID, cipher) })
	if errors.Is(err, store.ErrFull) {
		r.lacksRoom.Store(true)
		return nil
	}
	return err
}
