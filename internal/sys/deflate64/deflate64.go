// Package deflate64 unpacks Deflate64, in which Windows zips large files. No library for Go reads it.
//
// It is Deflate (RFC 1951) with three changes: the window has 64 KiB, the distance codes 30 and 31 are in use,
// and the length code 285 stands for 3 plus a number of 16 bits.
package deflate64

import (
	"bufio"
	"errors"
	"io"
	"math/bits"
	"slices"
)

// ErrCorrupt is for input that no compressor has made.
var ErrCorrupt = errors.New("its Deflate64 is damaged")

const (
	windowBytes = 64 << 10
	maxCodeBits = 15
	quickBits   = 9 // Codes up to this length are found by one lookup.
	endOfBlock  = 256
)

// A code is a canonical Huffman code.
type code struct {
	quick   [1 << quickBits]uint16 // by the next bits: a symbol times 16 plus its length, or zero
	counts  [maxCodeBits + 1]int   // of the symbols of each length
	symbols [288]uint16            // in the order of their codes
}

// set takes the length of each symbol's code, and reports false if there are more codes than bits to tell them apart.
func (c *code) set(lengths []byte) bool {
	*c = code{}
	for _, n := range lengths {
		c.counts[n]++
	}
	c.counts[0] = 0
	var next, place [maxCodeBits + 1]int
	for n := 1; n <= maxCodeBits; n++ {
		next[n], place[n] = (next[n-1]+c.counts[n-1])<<1, place[n-1]+c.counts[n-1]
		if next[n]+c.counts[n] > 1<<n {
			return false
		}
	}
	for symbol, n := range lengths {
		if n == 0 {
			continue
		}
		c.symbols[place[n]] = uint16(symbol)
		for i := int(bits.Reverse16(uint16(next[n])) >> (16 - n)); n <= quickBits && i < len(c.quick); i += 1 << n {
			c.quick[i] = uint16(symbol)<<4 | uint16(n)
		}
		next[n]++
		place[n]++
	}
	return true
}

type reader struct {
	in   *bufio.Reader
	held uint32 // the next bits, the first in the lowest place
	n    int    // how many those are
	err  error  // The first stays. Numbers that are read after it mean nothing.

	window  [windowBytes]byte
	written int64

	isLast, isCoded     bool // of the present block
	stored              int  // the bytes that are left of a block without compression
	length, distance    int  // what is left of the present match
	literals, distances code
}

// NewReader may read beyond the end of the stream.
func NewReader(packed *bufio.Reader) io.Reader { return &reader{in: packed} }

func (r *reader) Read(p []byte) (n int, _ error) {
	for n < len(p) && r.err == nil {
		var next int
		switch {
		case r.length > 0:
			next, r.length = int(r.window[uint16(r.written-int64(r.distance))]), r.length-1
		case r.stored > 0:
			next, r.stored = r.take(8), r.stored-1
		case r.isCoded:
			if next = r.symbol(&r.literals); next >= endOfBlock {
				r.beginMatch(next)
				continue
			}
		case r.isLast:
			r.err = io.EOF
		default:
			r.beginBlock()
			continue
		}
		if r.err == nil {
			p[n], r.window[uint16(r.written)] = byte(next), byte(next)
			n, r.written = n+1, r.written+1
		}
	}
	return n, r.err
}

func (r *reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// peek returns the next 16 bits, with zeros beyond the end of the input.
func (r *reader) peek() uint32 {
	for r.n < 16 {
		next, err := r.in.ReadByte()
		if err != nil {
			if err != io.EOF {
				r.fail(err)
			}
			break
		}
		r.held, r.n = r.held|uint32(next)<<r.n, r.n+8
	}
	return r.held
}

// take reads a number of up to 16 bits.
func (r *reader) take(n int) int {
	number := r.peek() & (1<<n - 1)
	if n > r.n {
		r.fail(io.ErrUnexpectedEOF)
		return 0
	}
	r.held, r.n = r.held>>n, r.n-n
	return int(number)
}

func (r *reader) symbol(c *code) int {
	if found := c.quick[r.peek()%(1<<quickBits)]; found != 0 {
		r.take(int(found % 16))
		return int(found / 16)
	}
	rank, before := 0, 0 // among the codes of this length, and how many codes are shorter
	for _, count := range c.counts[1:] {
		if rank = rank<<1 | r.take(1); rank < count {
			return int(c.symbols[before+rank])
		}
		rank, before = rank-count, before+count
	}
	r.fail(ErrCorrupt)
	return 0
}

func (r *reader) beginMatch(symbol int) {
	switch n := symbol - endOfBlock - 1; {
	case symbol == endOfBlock:
		r.isCoded = false
		return
	case n < 8:
		r.length = 3 + n
	case n < 28:
		r.length = 3 + (4+n%4)<<(n/4-1) + r.take(n/4-1)
	case n == 28:
		r.length = 3 + r.take(16)
	default:
		r.fail(ErrCorrupt)
	}
	if n := r.symbol(&r.distances); n < 4 {
		r.distance = 1 + n
	} else {
		r.distance = 1 + (2+n%2)<<(n/2-1) + r.take(n/2-1)
	}
	if int64(r.distance) > r.written {
		r.fail(ErrCorrupt)
	}
}

func (r *reader) beginBlock() {
	r.isLast = r.take(1) == 1
	switch r.take(2) {
	case 0:
		r.take(r.n % 8)
		if r.stored = r.take(16); r.stored != r.take(16)^0xffff {
			r.fail(ErrCorrupt)
		}
	case 1:
		each := func(length byte, symbols int) []byte { return slices.Repeat([]byte{length}, symbols) }
		r.setCodes(slices.Concat(each(8, 144), each(9, 112), each(7, 24), each(8, 8)), each(5, 32))
	case 2:
		r.readCodes()
	default:
		r.fail(ErrCorrupt)
	}
}

func (r *reader) setCodes(literals, distances []byte) {
	if r.isCoded = r.literals.set(literals) && r.distances.set(distances); !r.isCoded {
		r.fail(ErrCorrupt)
	}
}

// readCodes reads the codes that a block states, whose lengths are themselves in a code.
func (r *reader) readCodes() {
	literals, distances, stated := 257+r.take(5), 1+r.take(5), 4+r.take(4)
	var own [19]byte
	for _, symbol := range []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}[:stated] {
		own[symbol] = byte(r.take(3))
	}
	r.setCodes(own[:], nil)
	var lengths []byte
	for len(lengths) < literals+distances && r.err == nil {
		switch symbol := r.symbol(&r.literals); {
		case symbol < 16:
			lengths = append(lengths, byte(symbol))
		case symbol == 17:
			lengths = append(lengths, make([]byte, 3+r.take(3))...)
		case symbol == 18:
			lengths = append(lengths, make([]byte, 11+r.take(7))...)
		case len(lengths) > 0:
			lengths = append(lengths, slices.Repeat(lengths[len(lengths)-1:], 3+r.take(2))...)
		default:
			r.fail(ErrCorrupt)
		}
	}
	if len(lengths) != literals+distances {
		r.fail(ErrCorrupt)
		return
	}
	r.setCodes(lengths[:literals], lengths[literals:])
}
