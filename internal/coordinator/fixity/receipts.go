package fixity

// A receipt says that every object of an item has arrived in the replica, and for a list, all that this leads to.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// receiptText tells a receipt from the empty ones of format 8, which say only that a copy was tried.
const receiptText = "arrived\n"

var errOwed = errors.New("the replica lacks what cannot be read from the store")

func receiptOf(object string) string { return "copied/" + strings.TrimPrefix(object, archive.Prefix) }

// lacksReceipt deletes one that proves nothing.
func (k *keeper) lacksReceipt(ctx context.Context, it item) (bool, error) {
	text, err := store.Read(ctx, k.replica, receiptOf(it.Name()))
	if errors.Is(err, store.ErrNotFound) {
		return true, nil
	} else if store.ColdObject(err) != "" {
		return false, nil
	} else if err != nil || string(text) == receiptText {
		return false, err
	}
	return true, k.replica.Delete(ctx, receiptOf(it.Name()))
}

func (k *keeper) revokeReceipts(ctx context.Context, id string) error {
	names, err := k.replica.names(ctx, receiptOf(archive.Folder(id)))
	return errors.Join(err, k.replica.deleteAll(ctx, names))
}

// distrust turns the debt of a check into a plain one. Copying reads all that has no receipt.
func (k *keeper) distrust(ctx context.Context, id string) error {
	if err := k.revokeReceipts(ctx, id); err != nil {
		return err
	} else if err := k.replica.answers(ctx); err != nil { // A folder that is not mounted lists none.
		return err
	}
	return k.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetUnchecked(t, id, false) })
}

// copy goes on until about a time with the items that have no receipt, and are not known to be there. It copies all
// that can be read before it fails with errOwed. The crawl was read after began.
func (k *keeper) copy(ctx context.Context, c ledger.Crawl, known []*wire.SealedFile, began, end time.Time) error {
	lacks := func(it item) (bool, error) {
		if slices.ContainsFunc(known, func(f *wire.SealedFile) bool { return archive.Item{f}.Name() == it.Name() }) {
			return false, nil
		}
		return k.lacksReceipt(ctx, it)
	}
	if len(c.Files) > 0 || c.Head.GetPosition().GetImport() != nil {
		if err := k.noteOwner(ctx, c); err != nil {
			return err
		}
	}
	begun, missed := false, 0
	err := walkWith(counting(&missed, k.reader(ctx)), c, lacks, func(it item) error {
		if begun && time.Now().After(end) {
			return errPause
		}
		b := k.newBatch(ctx)
		b.began, b.copies = began, true
		if err := b.end(ctx, b.add(c, it)); err != nil {
			return err
		}
		if isList := it.Bytes() == 0; b.unread > 0 || b.found.Replicated+b.found.ColdReplicated < b.found.Objects || isList && missed > 0 {
			missed++
			return nil
		}
		begun = true // Only now, or a turn might never get past an item that fails.
		return store.Write(ctx, k.replica, receiptOf(it.Name()), []byte(receiptText))
	})
	if err == nil && missed > 0 {
		return fmt.Errorf("crawl %s: %w", c.ID, errOwed)
	}
	return err
}
