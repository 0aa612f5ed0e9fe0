// Package deflate compresses one short text as one gzip member (RFC 1951, RFC 1952).
//
// Compression is the largest part of what a page costs, and a general library pays
// for streams of any length. Here a text is whole, and shorter than 64 KiB. So it is
// one block, a position is a uint16 that needs no bounds check, and the tables fit
// in a core's nearest caches. See journal/a-deflate-for-short-records.md.
//
// There are three steps: match.go turns the text into tokens, huffman.go chooses
// their codes, and block.go writes them.
package deflate

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
)

// MaxBytes is the length of the longest text.
const MaxBytes = math.MaxUint16

// ErrTooLong is returned for a text of more than MaxBytes.
var ErrTooLong = errors.New("deflate: text too long")

// Up to fewTokens, as in a request record, fitted codes save a few dozen bytes and
// take longer than all the rest.
const fewTokens = 600

const gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"

// An Encoder gathers a text and compresses it. It is large, so reuse it; what it
// writes depends on the text alone. The zero value is ready to use.
type Encoder struct {
	text    window
	length  int
	matcher matcher
	fitted  codebook
	block   [maxBlockBytes]byte
}

// A window has room to read a word at any position.
type window [MaxBytes + 1 + 8]byte

func (w *window) word(at int) uint64 {
	i := int(uint16(at))
	return binary.LittleEndian.Uint64(w[i : i+8])
}

// Reset begins another text.
func (e *Encoder) Reset() { e.length = 0 }

// Write adds to the text.
func (e *Encoder) Write(p []byte) (int, error) {
	if len(p) > MaxBytes-e.length {
		return 0, ErrTooLong
	}
	e.length += copy(e.text[e.length:], p)
	return len(p), nil
}

// AppendMember appends the text to member, compressed if that makes it shorter.
func (e *Encoder) AppendMember(member []byte) []byte {
	text := e.text[:e.length]
	tokens := e.matcher.tokenize(&e.text, e.length)
	codes := fixedCodes()
	if len(tokens) > fewTokens {
		codes = &e.fitted
		codes.fit(tokens)
	}
	size := codes.write(&e.block, tokens)
	if size >= len(text) {
		return AppendStored(member, text)
	}
	return appendTrailer(append(append(member, gzipHeader...), e.block[:size]...), text)
}

// AppendStored appends a text of any length as a gzip member that is not compressed.
func AppendStored(member, text []byte) []byte {
	member = append(member, gzipHeader...)
	for rest, final := text, byte(0); final == 0; {
		n := min(len(rest), math.MaxUint16)
		if n == len(rest) {
			final = 1
		}
		member = append(member, final, byte(n), byte(n>>8), ^byte(n), ^byte(n>>8))
		member, rest = append(member, rest[:n]...), rest[n:]
	}
	return appendTrailer(member, text)
}

func appendTrailer(member, text []byte) []byte {
	member = binary.LittleEndian.AppendUint32(member, crc32.ChecksumIEEE(text))
	return binary.LittleEndian.AppendUint32(member, uint32(len(text)))
}
