package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/aside"
)

// onSmallDisk makes a folder fail once its files pass a size. A quota is like that, but the disk's figures do not show it.
func onSmallDisk(f *folder, capacity int64, quota bool) {
	used := func() (bytes int64) {
		filepath.Walk(f.root, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() {
				bytes += aside.Of(info)
			}
			return nil
		})
		return bytes
	}
	f.room = func(string) (int64, int64, bool) { return capacity - used(), 100 * capacity, !quota }
	f.sync = func(*os.File) error {
		if used() > capacity {
			return syscall.ENOSPC
		}
		return nil
	}
}

func claimedFolder(t *testing.T) *folder {
	f := mustOpenFolder(t, t.TempDir())
	if err := Claim(t.Context(), f, "ours"); err != nil {
		t.Fatal(err)
	}
	Bind(f, "ours", slog.New(slog.DiscardHandler))
	return f
}

func TestAFullFolderHasRoomForTheLedgerAndNothingElse(t *testing.T) {
	for _, quota := range []bool{false, true} {
		f := claimedFolder(t)
		onSmallDisk(f, 2*minReserveBytes, quota)
		put := func(name string, size int) error { return Write(t.Context(), f, name, make([]byte, size)) }
		pages := 0
		for put(fmt.Sprint("data/", pages), copyBytes) == nil {
			pages++
		}
		for i := range 3 {
			if err := put("data/more", 1); !errors.Is(err, ErrFull) {
				t.Errorf("quota: %v; a page gets %v", quota, err)
			}
			if err := put(fmt.Sprint(LedgerPrefix, i), 2*copyBytes); err != nil {
				t.Errorf("quota: %v; the ledger gets %v", quota, err)
			}
		}
		for i := range pages {
			f.Delete(t.Context(), fmt.Sprint("data/", i))
		}
		if err := put("data/more", 1); err != nil || f.reservedBytes() == 0 {
			t.Errorf("quota: %v; with room again a page gets %v, and %d bytes are reserved", quota, err, f.reservedBytes())
		}
	}
}

func TestTheReserveGrowsWithTheLedger(t *testing.T) {
	const snapshot = 1 << 20
	f := claimedFolder(t)
	onSmallDisk(f, 1<<30, false)
	if err := Write(t.Context(), f, LedgerPrefix+"a", make([]byte, snapshot)); err != nil || f.reservedBytes() < reservedSnapshots*snapshot {
		t.Errorf("%d bytes are reserved: %v", f.reservedBytes(), err)
	}
}

func TestOnlyTheFirstLedgerStoreIsClaimed(t *testing.T) {
	main, first, mistyped := claimedFolder(t), t.TempDir(), t.TempDir()
	put := func(main, own string) error {
		s := Apart(openFolder(main), openFolder(own))
		Bind(s, "ours", slog.New(slog.DiscardHandler))
		return Write(t.Context(), s, LedgerPrefix+"a", []byte("x"))
	}
	if err := errors.Join(put(main.root, first), put(main.root, first)); err != nil {
		t.Fatal(err)
	}
	if err := put(main.root, mistyped); !errors.Is(err, ErrForeign) || os.Remove(mistyped) != nil {
		t.Errorf("an empty folder passes for the ledger's, or is written to: %v", err)
	}
	if err := put(first, main.root); !errors.Is(err, ErrForeign) {
		t.Errorf("the two stores can be swapped: %v", err)
	}
	if err := errors.Join(main.Delete(t.Context(), ApartMarker), put(main.root, t.TempDir())); err != nil {
		t.Errorf("the operator cannot replace a lost one: %v", err)
	}
}
