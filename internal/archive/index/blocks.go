package index

import (
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// EachBlock calls see with the place of each of a table's blocks, apart from those beneath a damaged one. It reads no leaf but a root.
func EachBlock(root *wire.Ref, read func(*wire.Ref) ([]byte, error), see func(*wire.Ref)) error {
	s := &walk{Reader: NewReader(nil, nil), table: Name(root.Object)}
	defer s.decompressor.Close()
	see(root)
	for inner := []*wire.Ref{root}; len(inner) > 0; inner = inner[1:] {
		data, err := read(inner[0])
		if pack.IsDamage(err) || err == nil && data[0] == 0 {
			continue
		} else if err != nil {
			return err
		}
		b, err := s.decodeBlock(data)
		if err != nil {
			return err
		}
		for _, row := range b.rows {
			child := s.child(row)
			if see(child); b.level > 1 {
				inner = append(inner, child)
			}
		}
	}
	return nil
}
