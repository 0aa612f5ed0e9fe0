package deflate

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// The alphabets of RFC 1951, section 3.2.5.
const (
	endOfBlock      = 256
	literalSymbols  = 286 // bytes, endOfBlock, and lengths
	distanceSymbols = 30
	headerSymbols   = 19

	noDistance = 31 // a literal's
)

// A token is a literal or a match, in one form, so that writing it needs no branch.
// From the lowest: 9 bits of head (a byte, or 256 + length - 3), 5 bits for the
// symbol of the distance, and the distance's extra bits.
type token uint32

func literal(c byte) token { return token(c) | noDistance<<9 }

func match(length, distance int) token {
	d := uint(distance - 1)
	width := uint(bits.Len(d|2)-2) & 15
	return token(uint(256+length-3) | (2*width+d>>width)<<9 | d&(1<<width-1)<<14)
}

func (t token) head() token   { return t & 511 }
func (t token) far() token    { return t >> 9 & 31 }
func (t token) extra() uint64 { return uint64(t >> 14) }

// A codebook is a block's header, and the bits for each token.
type codebook struct {
	header      bitWriter
	headerBytes [512]byte
	heads       [512]code
	distances   [32]code // their widths count the extra bits too
	extraShifts [32]uint8
	end         code
}

// fixedCodes are those of section 3.2.6.
var fixedCodes = sync.OnceValue(func() *codebook {
	var literals [288]code
	var distances [distanceSymbols]code
	first := 0
	for _, run := range []struct{ end, width int }{{144, 8}, {256, 9}, {280, 7}, {288, 8}} {
		for ; first < run.end; first++ {
			literals[first].width = uint8(run.width)
		}
	}
	for i := range distances {
		distances[i].width = 5
	}
	number(literals[:])
	number(distances[:])
	b := &codebook{header: bitWriter{last: 0b011, pending: 3}} // the last block, with fixed codes
	b.spread(literals[:], distances[:])
	return b
})

func distanceWidth(symbol int) uint8 { return uint8(max(symbol/2-1, 0)) }

// lengthSymbol returns the symbol for a match of n+3 bytes, and its extra bits.
func lengthSymbol(n int) (symbol int, extra code) {
	if n+3 == maxMatch {
		return literalSymbols - 1, code{}
	}
	width := bits.Len(uint(n|4)) - 3
	return endOfBlock + 1 + 4*width + n>>width, code{uint32(n & (1<<width - 1)), uint8(width)}
}

// fit chooses the codes that suit tokens best.
func (b *codebook) fit(tokens []token) {
	var heads [512]uint16
	var far [32]uint16
	for _, t := range tokens {
		heads[t.head()]++
		far[t.far()]++
	}
	var counts [literalSymbols]uint16
	copy(counts[:], heads[:256])
	counts[endOfBlock] = 1
	for n, count := range heads[256:] {
		symbol, _ := lengthSymbol(n)
		counts[symbol] += count
	}
	var codes [literalSymbols + distanceSymbols]code
	literals, distances := codes[:literalSymbols], codes[literalSymbols:]
	huffman(literals, counts[:], 15)
	huffman(distances, far[:distanceSymbols], 15)
	b.describe(codes[:])
	b.spread(literals, distances)
}

// spread turns the codes of symbols into those of tokens.
func (b *codebook) spread(literals, distances []code) {
	copy(b.heads[:], literals[:256])
	for n := range 256 {
		symbol, extra := lengthSymbol(n)
		b.heads[256+n] = literals[symbol].then(extra)
	}
	for symbol, c := range distances {
		b.distances[symbol], b.extraShifts[symbol] = c.then(code{width: distanceWidth(symbol)}), c.width
	}
	b.end = literals[endOfBlock]
}

// describe writes the header of section 3.2.7. Of its ways to shorten runs, it
// uses only those for zeros.
func (b *codebook) describe(described []code) {
	type step struct {
		symbol uint8
		extra  code
	}
	steps := make([]step, 0, literalSymbols+distanceSymbols)
	var counts [headerSymbols]uint16
	for rest := described; len(rest) > 0; {
		zeros := 0
		for zeros < min(len(rest), 138) && rest[zeros].width == 0 {
			zeros++
		}
		s, covered := step{symbol: rest[0].width}, 1
		if zeros >= 11 {
			s, covered = step{18, code{uint32(zeros - 11), 7}}, zeros
		} else if zeros >= 3 {
			s, covered = step{17, code{uint32(zeros - 3), 3}}, zeros
		}
		steps, rest = append(steps, s), rest[covered:]
		counts[s.symbol]++
	}
	var codes [headerSymbols]code
	huffman(codes[:], counts[:], 7)

	out := b.headerBytes[:]
	w := bitWriter{last: 0b101, pending: 3} // the last block, with codes of its own
	w = w.put(out, literalSymbols-257|(distanceSymbols-1)<<5|(headerSymbols-4)<<10, 14)
	for _, symbol := range [...]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15} {
		w = w.put(out, uint64(codes[symbol].width), 3)
	}
	for _, s := range steps {
		c := codes[s.symbol].then(s.extra)
		w = w.put(out, uint64(c.bits), c.width)
	}
	b.header = w
}

// maxBlockBytes allows two bytes for each of the text's: a literal takes at most
// 15 bits, and a match, which stands for four bytes or more, 48.
const maxBlockBytes = 2*MaxBytes + 1024

// write returns how much of out the block has taken.
func (b *codebook) write(out *[maxBlockBytes]byte, tokens []token) int {
	w := b.header
	copy(out[:], b.headerBytes[:w.at])
	for _, t := range tokens {
		head, far := b.heads[t.head()], b.distances[t.far()]
		distance := uint64(far.bits) | t.extra()<<(b.extraShifts[t.far()]&63)
		w = w.put(out[:], uint64(head.bits)|distance<<(head.width&63), head.width+far.width)
	}
	w = w.put(out[:], uint64(b.end.bits), b.end.width)
	return int(w.at + (w.pending+7)/8)
}

// A bitWriter is a place in a stream of bits. It is a value, so that it stays in registers.
type bitWriter struct {
	at      uint   // whole bytes written
	last    uint64 // the bits after those
	pending uint   // and their number
}

// put stores a whole word, so out must have eight bytes to spare.
func (w bitWriter) put(out []byte, value uint64, width uint8) bitWriter {
	last, pending := w.last|value<<(w.pending&7), w.pending+uint(width)
	binary.LittleEndian.PutUint64(out[w.at:w.at+8], last)
	return bitWriter{w.at + pending/8, last >> (pending & 56), pending % 8}
}
