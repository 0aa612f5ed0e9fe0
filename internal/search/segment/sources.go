package segment

import (
	"context"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// EachSources calls see, in order, for each version to whose text scripts have added. Its sources are those of all its captures.
func (r Reader) EachSources(ctx context.Context, see func(version int, sources built.Sources)) error {
	for row, err := range index.Each(r.rows(ctx, sourceRows)) {
		if err != nil {
			return err
		}
		see(int(index.Number(row.Key)), built.Sources(row.Value))
	}
	return nil
}

// sources converts a row of sources. That of a copy is kept too, since the same text may have come from other URLs.
func (in *input) sources(row index.Row) (index.Row, bool) {
	version := in.versions[index.Number(row.Key)]
	return index.Row{Key: index.NumberKey(sourceRows, int64(version)), Value: row.Value}, version != dropped
}

// unitedSources makes one row of all that have the same key.
func unitedSources(rows index.Rows) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		var last index.Row
		for row, err := range index.Each(rows) {
			switch {
			case err != nil:
				yield(nil, err)
				return
			case row.Key == last.Key:
				last.Value = string(built.Sources(last.Value).With(built.Sources(strings.Clone(row.Value))))
			case last.Key != "" && !yield([]index.Row{last}, nil):
				return
			default:
				last = index.Row{Key: row.Key, Value: strings.Clone(row.Value)}
			}
		}
		if last.Key != "" {
			yield([]index.Row{last}, nil)
		}
	}
}
