package tree

import (
	"context"

	"github.com/harborlight/fairshare/internal/store/pack"
)

// Stored returns a node's rows, and its bytes as a sound copy has them. It goes past the cache, and returns nothing if neither copy is sound.
func (n Nodes) Stored(ctx context.Context, name string) ([]*Row, []byte, error) {
	for _, object := range []string{name, name + Twin} {
		if rows, _, stored, err := n.readCopy(ctx, object); !pack.IsDamage(err) {
			return rows, stored, err
		}
	}
	return nil, nil, nil
}
