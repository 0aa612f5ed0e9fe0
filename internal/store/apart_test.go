package store

import (
	"context"
	"io"
	"log/slog"
	"testing"
)

// unwritable fails a test that uploads to it.
type unwritable struct {
	Store
	t *testing.T
}

func (u unwritable) Put(_ context.Context, name string, _ io.ReaderAt, _ int64) error {
	u.t.Errorf("%s is uploaded to the main store", name)
	return ErrFull
}

// A full bucket can take seconds to refuse an upload, and users wait for the ledger's copy.
func TestAfterARestartTheLedgerStoreDoesNotWaitForAFullMainStore(t *testing.T) {
	home, own := claimedFolder(t), t.TempDir()
	for _, main := range []Store{openFolder(home.root), unwritable{openFolder(home.root), t}} {
		s := Apart(main, openFolder(own))
		Bind(s, "ours", slog.New(slog.DiscardHandler))
		if err := Write(t.Context(), s, LedgerPrefix+"a", []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
}
