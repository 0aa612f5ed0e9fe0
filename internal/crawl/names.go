package crawl

import (
	"encoding/binary"
	"iter"
)

// MaxNames bounds one set of Names.
const MaxNames = 1024

// Names are class names and ids, as hashes of two bytes. Two that collide only make a crawl render a few pages more.
type Names []byte

// With appends a hash.
func (n Names) With(hash uint16) Names { return binary.LittleEndian.AppendUint16(n, hash) }

// All yields the hashes.
func (n Names) All() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for len(n) >= 2 && yield(binary.LittleEndian.Uint16(n)) {
			n = n[2:]
		}
	}
}
