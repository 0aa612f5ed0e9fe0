package archive

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

// Tables returns a reader of any tables, which shares the index's cache.
func (x *Index) Tables() index.Reader { return x.tables }

// RowsBefore yields the rows of the kind ByOffset or ByURL that lie before a key, the last first.
func (v *View) RowsBefore(ctx context.Context, until string) index.Rows {
	kind := until[:1]
	if kind == index.ByOffset {
		return index.WithoutBuilt(v.byOffsetBefore(ctx, until))
	}
	var sources []index.Rows
	for _, p := range v.stretches {
		if p.batch != nil {
			sources = append(sources, index.Reversed(v.rowsOf(ctx, p, kind), until))
		} else {
			sources = append(sources, v.tableRowsBefore(ctx, p.file, until, p.file))
		}
	}
	return index.WithoutBuilt(index.MergeBackward(sources...))
}

func (v *View) byOffsetBefore(ctx context.Context, until string) index.Rows {
	wanted := func(f *wire.SealedFile) bool { return index.NumberKey(index.ByOffset, v.base+f.Start) < until }
	return v.inTurn(ctx, slices.Backward(v.stretches), func(p stretch) (sources []index.Rows, _ error) {
		if p.batch != nil {
			return []index.Rows{index.Reversed(p.batch.Rows(index.ByOffset, p.end), until)}, nil
		}
		files, err := Files(ctx, v.index.store, []*wire.SealedFile{p.file}, wanted)
		for _, file := range slices.Backward(files) {
			sources = append(sources, v.tableRowsBefore(ctx, file, until, p.file))
		}
		return sources, err
	})
}
