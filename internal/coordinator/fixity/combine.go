package fixity

// One checksum covers many pages, so both copies of a piece can be damaged while every page has a sound one.
// Then each stretch in which they differ is right in one of them, and the checksum tells in which.

import (
	"context"
	"math/bits"
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
)

// maxDifferences bounds the tries, and so keeps the chance that a wrong one passes below one in four million.
const maxDifferences = 10

type difference struct{ start, end int }

// combinedPiece returns nil if the two copies do not make a sound one.
func combinedPiece(ctx context.Context, p archive.Piece, one, other *side) []byte {
	ours, err := one.get(ctx, p.Ref)
	theirs, unread := other.get(ctx, p.Ref)
	if err != nil || unread != nil {
		return nil
	}
	all := differences(ours, theirs)
	for try := uint(1); try < 1<<len(all); try++ { // in the order of a Gray code
		d := all[bits.TrailingZeros(try)]
		for i := d.start; i < d.end; i++ {
			ours[i], theirs[i] = theirs[i], ours[i]
		}
		if p.IsSound(ours) {
			return ours
		}
	}
	return nil
}

// differences joins the nearest ones while there are too many.
func differences(a, b []byte) (all []difference) {
	for i := range a {
		if n := len(all); a[i] != b[i] && n > 0 && all[n-1].end == i {
			all[n-1].end++
		} else if a[i] != b[i] {
			all = append(all, difference{i, i + 1})
		}
		if len(all) > maxDifferences {
			nearest := 1
			for j := 2; j < len(all); j++ {
				if all[j].start-all[j-1].end < all[nearest].start-all[nearest-1].end {
					nearest = j
				}
			}
			all[nearest-1].end = all[nearest].end
			all = slices.Delete(all, nearest, nearest+1)
		}
	}
	return all
}
