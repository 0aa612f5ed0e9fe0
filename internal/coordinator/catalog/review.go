package catalog

// This file lets the leader go through the records of all retired crawls, and encrypt their secrets anew.

import (
	"context"
	"errors"
	"iter"
	"strings"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const recordsPrefix = "ended/all/"

// RecordNames yields the names of the retired crawls' records, in order. It begins after one of them, or after "".
func RecordNames(ctx context.Context, s store.Store, after string) iter.Seq2[string, error] {
	return listBoth(ctx, s, recordsPrefix, max(after, recordsPrefix))
}

// ReadCopies returns the sound copies of such a record, of which there are up to two.
func ReadCopies(ctx context.Context, s store.Store, name string) (copies []ledger.Crawl, _ error) {
	key := strings.Replace(name[max(0, len(name)-idLength-1):], "/", "", 1)
	if !IsID(key) {
		return nil, nil
	}
	for _, name := range bothOf(name) {
		switch found, err := readCopy(ctx, s, name, invert(key)); {
		case err == nil:
			copies = append(copies, found)
		case !errors.Is(err, store.ErrNotFound) && !errors.Is(err, pack.ErrDamaged):
			return nil, err
		}
	}
	return copies, nil
}

// Reencrypt stores a crawl's record again, with its secrets under the cipher's present key.
// That gives a name a second content, against the store's rule, but either is right.
func Reencrypt(ctx context.Context, s store.Store, id string, cipher ledger.Cipher) error {
	c, err := ReadRecord(ctx, s, id)
	if errors.Is(err, ledger.ErrNoCrawl) {
		return nil
	} else if err != nil {
		return err
	}
	record := rules.WithSpec(c.Record, cipher.EncryptSpec(c.Spec))
	return PutRecord(ctx, s, id, &wire.RetiredCrawl{Record: record, Seeds: c.Spec.Seeds, Head: c.Head, Files: c.Files})
}
