package index

// Up to format 14, a key of blockBytes or more filled an inner block by itself. So n such keys made a tall tree,
// of n levels and n*n/2 blocks. A block's level is stored in one byte, and levels 256, 512, ... have the 0 of a leaf.

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

// isUnmarkedLeaf tells a leaf of those formats from an inner block. All values of that are places.
// A leaf would be mistaken only if all of its values looked like that, and no entry, total or text does.
func isUnmarkedLeaf(b *block) bool {
	isOwn := func(row Row) bool { return decodePlace(row.Value).encode() != row.Value }
	return b.level == 0 && (len(b.rows) == 0 || slices.ContainsFunc(b.rows, isOwn))
}

// Height returns how many levels of a table lie above its leaves.
func (r Reader) Height(ctx context.Context, root *wire.Ref) (int, error) {
	s := &walk{table: Name(root.Object)}
	for height, ref := 0, root; ; height++ {
		b, err := r.cached(ctx, ref, false)
		if err != nil || b.isLeaf {
			return height, err
		}
		ref = s.child(b.rows[0])
	}
}
