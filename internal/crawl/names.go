package crawl

import (
	"encoding/binary"
	"iter"
	"math"
)

// MaxNames bounds one set of Names.
const MaxNames = 1024

// Names are class names and ids, as hashes of two bytes. Two that collide only make a crawl render a few pages more.
// A data attribute takes three: PairMark, and the hashes of its name and of its value.
type Names []byte

// PairMark is the hash of no name.
const PairMark = math.MaxUint16

// With appends a hash.
func (n Names) With(hash uint16) Names { return binary.LittleEndian.AppendUint16(n, hash) }

// WithPair appends a data attribute.
func (n Names) WithPair(name, value uint16) Names { return n.With(PairMark).With(name).With(value) }

// All yields the hashes of the plain names.
func (n Names) All() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for n := n; len(n) >= 2; n = n[n.firstSize():] {
			if n.firstSize() == 2 && !yield(binary.LittleEndian.Uint16(n)) {
				return
			}
		}
	}
}

// Pairs yields the hashes of each data attribute's name and value.
func (n Names) Pairs() iter.Seq2[uint16, uint16] {
	return func(yield func(name, value uint16) bool) {
		for n := n; len(n) >= 2; n = n[n.firstSize():] {
			if n.firstSize() > 2 && !yield(binary.LittleEndian.Uint16(n[2:]), binary.LittleEndian.Uint16(n[4:])) {
				return
			}
		}
	}
}

func (n Names) firstSize() int {
	if len(n) >= 6 && binary.LittleEndian.Uint16(n) == PairMark {
		return 6
	}
	return 2
}
