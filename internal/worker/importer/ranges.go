package importer

// This file reckons with parts of a file. Several imports may each have some, and any of them may be deleted.

import (
	"cmp"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

// ranges are in order, and do not touch. They are never changed, so they may be shared.
type ranges []*wire.ImportRange

// compareCursors takes nil for a file's start.
func compareCursors(a, b *wire.ImportCursor) int {
	return cmp.Or(cmp.Compare(a.GetPart(), b.GetPart()), cmp.Compare(a.GetOffset(), b.GetOffset()), cmp.Compare(a.GetRecords(), b.GetRecords()))
}

func reaches(r *wire.ImportRange, at *wire.ImportCursor) bool {
	return r.Through == nil || compareCursors(r.Through, at) >= 0
}

func (rs ranges) isWhole() bool { return len(rs) > 0 && rs[0].After == nil && rs[0].Through == nil }

// has reports whether the capture that ends at a cursor is in them.
func (rs ranges) has(end *wire.ImportCursor) bool {
	return slices.ContainsFunc(rs, func(r *wire.ImportRange) bool { return compareCursors(r.After, end) < 0 && reaches(r, end) })
}

func (rs ranges) with(others ranges) (all ranges) {
	if len(rs) == 0 {
		return others
	}
	for _, r := range slices.SortedFunc(slices.Values(slices.Concat(rs, others)), func(a, b *wire.ImportRange) int { return compareCursors(a.After, b.After) }) {
		if n := len(all) - 1; n < 0 || !reaches(all[n], r.After) {
			all = append(all, r)
		} else if r.Through == nil || !reaches(all[n], r.Through) {
			all[n] = &wire.ImportRange{After: all[n].After, Through: r.Through}
		}
	}
	return all
}

// indexedOf returns what an import has of a file itself: as far as it has got, without what it has passed over.
func indexedOf(file *wire.ImportFile, done bool) (own ranges) {
	var at *wire.ImportCursor
	keep := func(through *wire.ImportCursor) {
		if !done && compareCursors(through, file.Cursor) > 0 {
			through = file.Cursor
		}
		if compareCursors(at, through) < 0 {
			own = append(own, &wire.ImportRange{After: at, Through: through})
		}
	}
	for _, passed := range file.Passed {
		if keep(passed.After); passed.Through == nil {
			return own
		}
		at = passed.Through
	}
	if done {
		return append(own, &wire.ImportRange{After: at})
	}
	keep(file.Cursor)
	return own
}
