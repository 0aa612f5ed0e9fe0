package store

// Coordinators cannot bootstrap without writing to the ledger's copy, and without them nobody can delete a
// crawl. So a folder keeps room for that copy in a file, which holds against other programs and quotas too.
// The copy takes that room once the disk is full, and nothing else is stored until the file is back.

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/harborlight/fairshare/internal/sys/aside"
)

const (
	reserveFile                      = tempDir + "/reserve"
	minReserveBytes, maxReserveBytes = 4 << 20, 1 << 30
	// At its largest the copy has two snapshots, changes of the size of a third, and a twin of each.
	reservedSnapshots = 6
)

// mayUseReserve is true of the ledger's copy, and of marks, which are empty and which workers need after each bootstrap.
func mayUseReserve(name string) bool {
	return strings.HasPrefix(name, LedgerPrefix) || strings.HasPrefix(name, MarkPrefix)
}

// putWithReserve stores an object that may use the reserve.
func (f *folder) putWithReserve(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	err := f.put(ctx, name, data, size)
	if errors.Is(err, ErrFull) {
		os.Remove(f.path(reserveFile)) // unless another call just has
		return f.put(ctx, name, data, size)
	}
	if err == nil {
		_ = f.keepReserve(ctx, size) // It fails only for want of room that this call did not need.
	}
	return err
}

// reservedBytes returns zero while there is no reserve.
func (f *folder) reservedBytes() int64 {
	info, err := os.Stat(f.path(reserveFile))
	if err != nil {
		return 0
	}
	return aside.Of(info)
}

// keepReserve makes the reserve if there is none, or if it is too small for a snapshot of this size.
// A folder that no cluster has claimed needs none.
func (f *folder) keepReserve(ctx context.Context, snapshot int64) error {
	if f.owner.Load() == nil || f.reservedBytes() > reservedSnapshots*snapshot {
		return nil
	}
	f.reserving.Lock()
	defer f.reserving.Unlock()
	for object, err := range f.List(ctx, LedgerPrefix, "") {
		if err != nil {
			return err
		}
		snapshot = max(snapshot, object.Size)
	}
	size := int64(minReserveBytes)
	for size <= reservedSnapshots*snapshot && size < maxReserveBytes {
		size *= 2
	}
	free, total, known := f.room(f.root)
	if known {
		size = min(size, total/10)
	}
	if f.reservedBytes() >= size {
		return nil
	}
	if known && free < size { // To try would take the room from the copy for a moment.
		return folderError("keep room for", LedgerPrefix, syscall.ENOSPC)
	}
	return f.put(ctx, reserveFile, noise{}, size)
}

// mustSpare reports whether an object must leave room for smaller ones: see sparingWriter.
func mustSpare(name string, size int64) bool {
	return size > copyBytes && name != reserveFile && !strings.HasPrefix(name, LedgerPrefix)
}

// noise is content that only takes room, and that no file system can compress.
type noise struct{}

func (noise) ReadAt(p []byte, _ int64) (int, error) { return rand.Read(p) }
