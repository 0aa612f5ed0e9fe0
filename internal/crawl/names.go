package crawl

import (
	"encoding/binary"
	"iter"
	"math"
)

// MaxNames bounds one set of Names.
const MaxNames = 1024

// Names are class names and ids, as hashes of two bytes. Two that collide only make a crawl render a few pages more.
// A data attribute takes three: PairMark, and the hashes of its name and of its value. So does a value that the page gives its scripts, with GivenMark.
type Names []byte

// PairMark and GivenMark are the hashes of no name.
const PairMark, GivenMark = math.MaxUint16, math.MaxUint16 - 1

// With appends a hash.
func (n Names) With(hash uint16) Names { return binary.LittleEndian.AppendUint16(n, hash) }

// WithPair appends a data attribute.
func (n Names) WithPair(name, value uint16) Names { return n.With(PairMark).With(name).With(value) }

// WithGiven appends a value that the page gives its scripts.
func (n Names) WithGiven(name, value uint16) Names { return n.With(GivenMark).With(name).With(value) }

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
func (n Names) Pairs() iter.Seq2[uint16, uint16] { return n.marked(PairMark) }

// Given does the same for the values that the page gives its scripts.
func (n Names) Given() iter.Seq2[uint16, uint16] { return n.marked(GivenMark) }

func (n Names) marked(mark uint16) iter.Seq2[uint16, uint16] {
	return func(yield func(name, value uint16) bool) {
		for n := n; len(n) >= 2; n = n[n.firstSize():] {
			if n.firstSize() > 2 && binary.LittleEndian.Uint16(n) == mark && !yield(binary.LittleEndian.Uint16(n[2:]), binary.LittleEndian.Uint16(n[4:])) {
				return
			}
		}
	}
}

func (n Names) firstSize() int {
	if len(n) >= 6 && binary.LittleEndian.Uint16(n) >= GivenMark {
		return 6
	}
	return 2
}
