package archive

import (
	"context"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// EachEmbed calls see with the entries of an archive that lie in the Embeds of a wire.Need. It reads only those parts of the index.
func (x *Index) EachEmbed(ctx context.Context, source Source, embeds []int64, see func(*index.Entry) error) error {
	m, err := source(ctx)
	if err != nil {
		return err
	}
	v, err := x.View(ctx, source, m.Size(), nil, nil)
	if err != nil {
		return err
	}
	for _, run := range decodeRuns(embeds) {
		for row, err := range index.Each(v.Rows(ctx, index.NumberKey(index.ByOffset, run.start))) {
			if err != nil {
				return err
			}
			e := index.Decode(row.Value)
			if e.End() > run.end {
				break
			} else if e.Offset < run.start || e.Failure != "" || !e.IsEmbed() {
				continue
			} else if err := see(&e); err != nil {
				return err
			}
		}
	}
	return nil
}
