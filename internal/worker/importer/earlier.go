package importer

// This file knows the files of a list's earlier imports by their content, so that it can be imported again.

import (
	"context"
	"hash/maphash"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// holdings are the parts of files that earlier imports have. They are found by digests of the files' checksums.
type holdings struct {
	seeds [2]maphash.Seed
	files map[[2]uint64]ranges

	signedIn bool // some of the imports is
}

func (h holdings) key(text string) [2]uint64 {
	return [2]uint64{maphash.String(h.seeds[0], text), maphash.String(h.seeds[1], text)}
}

// keysOf goes by the checksums that a list has given, and by our own once the file is stored.
func (h holdings) keysOf(file *wire.ImportFile) (keys [][2]uint64) {
	add := func(text string) { keys = append(keys, h.key(text)) }
	if file.Sha256 != nil {
		add(string(file.Sha256))
	}
	for name, sum := range file.Checksums {
		add(name + ":" + sum)
	}
	return keys
}

// of returns nothing for a file that is new.
func (h holdings) of(file *wire.ImportFile) (held ranges) {
	if whole, isCopy := archive.CutFrom(file.Name); isCopy && h.files[h.key(whole)].isWhole() { // Another cluster's keep_days has thinned it.
		return h.files[h.key(whole)]
	}
	for _, key := range h.keysOf(file) {
		held = held.with(h.files[key])
	}
	return held
}

func (h holdings) add(file *wire.ImportFile, held ranges) {
	held = h.of(file).with(held)
	name, isCopy := archive.CutFrom(file.Name)
	if !isCopy {
		name = file.Name
	}
	if held.isWhole() {
		h.files[h.key(name)] = held
	}
	for _, key := range h.keysOf(file) {
		h.files[key] = held
	}
}

// readHoldings passes over an import that has been deleted or is damaged, whose files are then fetched again.
func (j *job) readHoldings(ctx context.Context, imports []string) (holdings, error) {
	h := holdings{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, files: map[[2]uint64]ranges{}}
	for _, id := range imports {
		m, err := j.Archives(id)(ctx)
		for err == nil && m.Head.GetHolder() != "" && wait.Sleep(ctx, time.Second) { // It has just been cancelled, and may yet commit.
			m, err = j.Archives(id)(ctx)
		}
		state := m.Head.GetPosition().GetImport()
		if h.signedIn = h.signedIn || state.GetSignedIn(); err == nil {
			err = imported.EachStored(ctx, j.Store, state, func(file *wire.ImportFile, done bool) {
				if !wasOfUnknownKind(file) {
					h.add(file, indexedOf(file, done))
				}
			})
		}
		if err != nil && status.Code(err) != codes.NotFound && status.Code(err) != codes.DataLoss && !pack.IsDamage(err) {
			return h, err
		}
	}
	return h, ctx.Err()
}

// wasOfUnknownKind reports whether a release before format 12 got nothing from the file, which may be an ARC or a tar.
// Those releases gave such files these problems. This one does not, so it takes each file only once more.
func wasOfUnknownKind(file *wire.ImportFile) bool {
	return file.Captures == 0 && len(file.Passed) == 0 && !file.Redundant &&
		(strings.HasPrefix(file.Problem, "at byte 0") && strings.HasSuffix(file.Problem, ": no WARC record begins there") ||
			file.Problem == "it has no WARC record" || file.Problem == "it is no whole WACZ: it holds no WARC file")
}
