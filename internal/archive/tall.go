package archive

// Up to format 14, long keys made tall tables (index/tall.go). Those are read whole now, and a file's is made again since it is slow.
// But those formats misread the tallest ones, so what they have merged from them lacks rows.

import (
	"context"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
)

// WereMisread reports whether an earlier release would misread the table of any of some files or volumes, or of their parts.
// One that is damaged or cold does not count.
func (x *Index) WereMisread(ctx context.Context, files []*wire.SealedFile) (bool, error) {
	var found atomic.Bool
	reads, ctx := contain.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for _, file := range files {
		reads.Go(func() (err error) {
			var misread bool
			if file.Index != nil {
				misread, err = x.tables.WasMisread(ctx, file.Index)
			}
			if file.Parts != nil && err == nil && !misread {
				misread, err = x.hasMisreadParts(ctx, file)
			}
			found.CompareAndSwap(false, misread)
			return unlessUnreadable(err)
		})
	}
	err := reads.Wait()
	return found.Load(), err
}

func unlessUnreadable(err error) error {
	if isDamage(err) || store.IsWithheld(err) {
		return nil
	}
	return err
}

type misreadKey string

func (x *Index) hasMisreadParts(ctx context.Context, volume *wire.SealedFile) (bool, error) {
	if misread, known := x.cache.Get(misreadKey(volume.Object)).(bool); known {
		return misread, nil
	}
	parts, err := readParts(ctx, x.store, volume)
	if err != nil {
		return false, unlessUnreadable(err)
	}
	misread, err := x.WereMisread(ctx, parts)
	if err == nil {
		x.cache.Put(misreadKey(volume.Object), misread, 0)
	}
	return misread, err
}

// hasWholeTable reports whether a volume's table can stand for its parts.
func (x *Index) hasWholeTable(ctx context.Context, volume *wire.SealedFile) (bool, error) {
	if !x.hasTable(volume) || x.tables.IsKnownAsTall(volume.Index) {
		return false, nil
	} else if volume.ReadWhole {
		return true, nil
	}
	misread, err := x.hasMisreadParts(ctx, volume)
	return !misread, err
}

// unlessTall returns a file with a new table, if its own has turned out to be tall. If that cannot be made, the tall one will do.
// It is asked for each read, since a view may be kept for long.
func (v *View) unlessTall(ctx context.Context, file *wire.SealedFile) *wire.SealedFile {
	isFile := file.Object != "" && file.Parts == nil // and no listing or volume
	if isFile && v.index.tables.IsKnownAsTall(file.Index) {
		if root, err := v.lateTable(ctx, file); root != nil && err == nil {
			return withTable(file, root)
		}
	}
	return file
}

// rowsOfTall returns the entries of a file from its tall table. Its rows by offset have short keys, so that is quicker than reading the records.
func (x *Index) rowsOfTall(ctx context.Context, file *wire.SealedFile, base int64) (*index.Batch, error) {
	batch := index.NewBatch(base + file.Start)
	for row, err := range index.Each(x.tables.Rows(ctx, file.Index, index.ByOffset)) {
		if err != nil {
			return nil, err
		}
		batch.AddRow(row)
	}
	return batch, nil
}
