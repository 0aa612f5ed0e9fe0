// Package tree keeps sorted rows in a store whose objects never change.
//
// A tree is a B-tree in which each node is an object, and a change writes new nodes up to the root. So
// whoever has a root sees one version, and a row that is deleted leaves the store with the nodes that
// are replaced. The row for a child sums up all that lies beneath it, so counting and filtering read few nodes.
//
// Rewriting a leaf for each new row would be costly. So a Forest has trees of growing sizes, and each row is in
// exactly one. New rows enter the smallest, and spill into the next when there are many for each of its leaves.
package tree

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Row is not changed once it has been given to this package, or returned by it.
type Row = wire.TreeRow

const (
	// Twin ends the name of each node's second copy.
	Twin = ".twin"
	// readsAtOnce bounds the children of one node that are read side by side.
	readsAtOnce = 32
	// bytesPerRow is what a decoded row takes beyond its encoding.
	bytesPerRow = 220
)

// Nodes reads nodes. It is safe for concurrent use.
type Nodes struct {
	Store store.Store
	Cache *Cache

	unstored *sync.Map // a Writer's: encoded nodes, by name
}

// A Cache keeps decoded nodes.
type Cache struct {
	*lru.Cache
	compressor   *zstd.Encoder
	decompressor *zstd.Decoder
}

// NewCache returns a Cache of about limitBytes.
func NewCache(limitBytes int64) *Cache {
	// These fail only for options that are not valid.
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2),
		zstd.WithWindowSize(128<<10), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	decompressor, _ := zstd.NewReader(nil)
	return &Cache{lru.New(limitBytes), compressor, decompressor}
}

type nodeKey string

// Read returns a node's rows. It fails with a *pack.Damage if neither copy is sound, as it does for a node that has been replaced.
func (n Nodes) Read(ctx context.Context, name string) ([]*Row, error) {
	if rows, ok := n.Cache.Get(nodeKey(name)).([]*Row); ok {
		return rows, nil
	}
	if n.unstored != nil {
		if data, ok := n.unstored.Load(name); ok {
			rows, _, err := n.decode(name, data.([]byte))
			return rows, err
		}
	}
	rows, size, _, err := n.readCopy(ctx, name)
	if pack.IsDamage(err) {
		rows, size, _, err = n.readCopy(ctx, name+Twin)
	}
	if pack.IsDamage(err) {
		return nil, &pack.Damage{Place: &wire.Ref{Object: name}, Cause: pack.ErrDamaged}
	} else if err == nil {
		n.Cache.Put(nodeKey(name), rows, int64(size+len(rows)*bytesPerRow))
	}
	return rows, err
}

// Lost is the damage of a node that is a part of a tree.
type Lost struct {
	Row *Row // that stands for it
	error
}

func (l *Lost) Unwrap() error { return l.error }

func (n Nodes) child(ctx context.Context, row *Row) ([]*Row, error) {
	rows, err := n.Read(ctx, row.Child)
	if pack.IsDamage(err) {
		err = &Lost{row, err}
	}
	return rows, err
}

func (n Nodes) readCopy(ctx context.Context, object string) (rows []*Row, size int, stored []byte, err error) {
	if stored, err = store.Read(ctx, n.Store, object); err == nil {
		rows, size, err = n.decode(strings.TrimSuffix(object, Twin), stored)
	}
	return rows, size, stored, err
}

func (n Nodes) decode(name string, stored []byte) (rows []*Row, size int, _ error) {
	var node wire.TreeNode
	if data, ok := pack.CutChecksum(stored); ok {
		data, err := n.Cache.decompressor.DecodeAll(data, nil)
		if err == nil && proto.Unmarshal(data, &node) == nil && node.Name == name && len(node.Rows) > 0 {
			return node.Rows, len(data), nil
		}
	}
	return nil, 0, fmt.Errorf("%s: %w", name, pack.ErrDamaged)
}

func (n Nodes) encode(name string, rows []*Row) ([]byte, error) {
	data, err := proto.Marshal(&wire.TreeNode{Name: name, Rows: rows})
	return pack.AppendChecksum(n.Cache.compressor.EncodeAll(data, nil)), err
}

// Check reads both copies of a node. It deletes them unless the node is needed, and otherwise
// replaces one that is damaged or missing. If neither is sound it leaves them alone.
func (n Nodes) Check(ctx context.Context, name string, needed func([]*Row) (bool, error)) error {
	var rows []*Row
	var sound []byte
	var bad string
	for _, object := range []string{name, name + Twin} {
		if found, _, stored, err := n.readCopy(ctx, object); err == nil {
			rows, sound = found, stored
		} else if bad = object; !pack.IsDamage(err) {
			return err
		}
	}
	if rows == nil {
		return nil
	}
	switch keep, err := needed(rows); {
	case err != nil:
		return err
	case !keep:
		return n.Delete(ctx, name)
	case bad != "":
		return store.Write(ctx, n.Store, bad, sound)
	}
	return nil
}

// Delete removes both copies of a node.
func (n Nodes) Delete(ctx context.Context, name string) error {
	n.Cache.Delete(nodeKey(name))
	return errors.Join(n.Store.Delete(ctx, name), n.Store.Delete(ctx, name+Twin))
}

// Each calls do with the numbers below n, side by side.
func Each(n int, do func(i int) error) error {
	if n == 1 {
		return do(0)
	}
	var calls contain.Group
	calls.SetLimit(readsAtOnce)
	for i := range n {
		calls.Go(func() error { return do(i) })
	}
	return calls.Wait()
}
