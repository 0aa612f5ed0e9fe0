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

const (
	// tallLevel is more than any table of short keys has.
	tallLevel = 32
	// misreadHeight is the lowest that was misread. Such a table has over 30,000 blocks, of at least ten bytes.
	misreadHeight, leastMisreadBytes = 256, 300_000
)

type tallKey string

// noteHeight remembers a table in which a block of a high level has been met.
func (r Reader) noteHeight(table string, b *block) {
	if b.level >= tallLevel {
		r.cache.Put(tallKey(table), true, 0)
	}
}

// IsKnownAsTall reports whether a table has lately been read, and was tall. A scan of that takes very long.
func (r Reader) IsKnownAsTall(root *wire.Ref) bool {
	return r.cache.Get(tallKey(Name(root.GetObject()))) != nil
}

// WasMisread reports whether those formats took some of a table's inner blocks for leaves.
func (r Reader) WasMisread(ctx context.Context, root *wire.Ref) (bool, error) {
	if len(Objects(root)) == 1 && root.Offset < leastMisreadBytes {
		return false, nil
	}
	height, err := r.Height(ctx, root)
	return height >= misreadHeight, err
}

// Height returns how many levels of a table lie above its leaves.
func (r Reader) Height(ctx context.Context, root *wire.Ref) (int, error) {
	s := &walk{table: Name(root.Object)}
	for height, ref := 0, root; ; height++ {
		b, err := r.cached(ctx, ref, false)
		if err != nil || b.isLeaf {
			return height, err
		}
		r.noteHeight(s.table, b)
		ref = s.child(b.rows[0])
	}
}
