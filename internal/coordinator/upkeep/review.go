package upkeep

// After an upgrade, or a change of the cluster's secret, all secrets are encrypted with the present key.

import (
	"context"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// A review is how far one term has got with that.
type review struct {
	ledgerDone atomic.Bool  // Until then no crawl retires.
	locked     atomic.Int64 // secrets that no key opens
	after      string       // the last retired crawl that has been seen
	done       bool
}

func (r *retirer) encryptLedger(ctx context.Context) error {
	if r.review.ledgerDone.Load() {
		return nil
	}
	locked, err := r.cfg.Term.Reencrypt(ctx, r.cfg.Ledger.Cipher())
	r.review.locked.Store(int64(locked))
	r.review.ledgerDone.Store(err == nil)
	return err
}

// encryptCatalog takes the next few retired crawls that have secrets, and reports whether there are more.
func (r *retirer) encryptCatalog(ctx context.Context) (more bool, _ error) {
	review, changing := &r.review, r.cfg.Ledger.Cipher().OldSecret != ""
	if review.done || changing && ledger.View(r.cfg.Ledger, (*rules.Catalog).Root).GetOld() == wire.OldRecords_OLD_MOVING {
		return false, nil
	}
	if changing {
		next, locked, err := r.editor.Reencrypt(ctx, review.after)
		review.after = next
		if review.locked.Add(int64(locked)); err != nil || next != "" {
			return err == nil, err
		}
		if err := r.editor.AwaitBackup(ctx); err != nil {
			return false, err
		}
	}
	review.done = true
	if locked := review.locked.Load(); locked > 0 {
		r.cfg.Log.Warn("neither FAIRSHARE_TOKEN nor FAIRSHARE_OLD_TOKEN opens some secrets, so their crawls are paused and their webhooks' events wait", "secrets", locked)
	} else if changing {
		r.cfg.Log.Info("no crawl, no schedule and no webhook needs FAIRSHARE_OLD_TOKEN any longer")
	}
	return false, nil
}
