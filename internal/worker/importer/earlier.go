package importer

// This file knows the files of a list's earlier imports by their content, so that it can be imported again.

import (
	"context"
	"hash/maphash"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A holding is how much of a file the earlier imports have.
type holding struct {
	whole    bool
	cursor   *wire.ImportCursor // of one that was cancelled before the file's end
	captures int64
}

// holdings are found by digests of the files' checksums.
type holdings struct {
	seeds [2]maphash.Seed
	files map[[2]uint64]*holding
}

// keysOf goes by the checksums that a list has given, and by our own once the file is stored.
func (h holdings) keysOf(file *wire.ImportFile) (keys [][2]uint64) {
	add := func(text string) {
		keys = append(keys, [2]uint64{maphash.String(h.seeds[0], text), maphash.String(h.seeds[1], text)})
	}
	if file.Sha256 != nil {
		add(string(file.Sha256))
	}
	for name, sum := range file.Checksums {
		add(name + ":" + sum)
	}
	return keys
}

// of returns the zero value for a file that is new.
func (h holdings) of(file *wire.ImportFile) (most holding) {
	for _, key := range h.keysOf(file) {
		if held := h.files[key]; held != nil && held.exceeds(most) {
			most = *held
		}
	}
	return most
}

func (h holding) exceeds(other holding) bool {
	return !other.whole && (h.whole || h.captures > other.captures)
}

func (h holdings) add(file *wire.ImportFile, held *holding) {
	if held.exceeds(h.of(file)) {
		for _, key := range h.keysOf(file) {
			h.files[key] = held
		}
	}
}

// readHoldings passes over an import that has been deleted or is damaged, whose files are then fetched again.
func (j *job) readHoldings(ctx context.Context, imports []string) (holdings, error) {
	h := holdings{[2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, map[[2]uint64]*holding{}}
	whole := &holding{whole: true}
	for _, id := range imports {
		m, err := j.Archives(id)(ctx)
		for err == nil && m.Head.GetHolder() != "" && wait.Sleep(ctx, time.Second) { // It has just been cancelled, and may yet commit.
			m, err = j.Archives(id)(ctx)
		}
		state := m.Head.GetPosition().GetImport()
		if err == nil {
			err = imported.EachStored(ctx, j.Store, state, func(file *wire.ImportFile, done bool) {
				if done {
					h.add(file, whole)
				} else {
					h.add(file, &holding{cursor: file.Cursor, captures: file.Captures})
				}
			})
		}
		if err != nil && status.Code(err) != codes.NotFound && status.Code(err) != codes.DataLoss && !pack.IsDamage(err) {
			return h, err
		}
	}
	return h, ctx.Err()
}
