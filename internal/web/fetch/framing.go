package fetch

import (
	"io"
	"math"
	"strings"
)

// untilClose is the length of a body that ends with its connection.
const untilClose = math.MaxInt64

// A framing tells a body's payload from the bytes around it. It takes its
// input in pieces of any size and keeps none of it, so one machine serves both
// to find the end of a response and, later, to read the payload out of it.
type framing struct {
	chunked bool
	state   framingState
	left    int64 // in the body or the chunk; while its size is being read, that size so far
}

type framingState byte

const (
	inPayload   framingState = iota
	atSize                   // before the first digit of a chunk's size
	inSize                   // after it
	inExtension              // the rest of the size's line
	afterChunk               // the line end that follows a chunk's data
	atTrailer                // the start of a line after the last chunk
	inTrailer
	complete
	broken
)

func exactly(length int64) framing {
	if length == 0 {
		return framing{state: complete}
	}
	return framing{state: inPayload, left: length}
}

// next skips framing in wire, and returns the payload after it and what follows that.
func (f *framing) next(wire []byte) (payload, rest []byte) {
	for len(wire) > 0 && f.state != inPayload && f.state < complete {
		f.state, wire = f.step(wire[0]), wire[1:]
	}
	if f.state != inPayload {
		return nil, wire
	}
	n := min(f.left, int64(len(wire)))
	f.left -= n
	if f.left == 0 {
		f.state = complete
		if f.chunked {
			f.state = afterChunk
		}
	}
	return wire[:n], wire[n:]
}

// step returns the state after one byte of chunk framing. Like browsers, it
// takes a bare line feed for a line end.
func (f *framing) step(c byte) framingState {
	switch f.state {
	case atSize, inSize:
		if digit := strings.IndexByte("0123456789abcdef", c|0x20); digit >= 0 && c >= '0' && f.left < 1<<58 {
			f.left = f.left<<4 | int64(digit)
			return inSize
		}
		if f.state == atSize || strings.IndexByte("\r\n; \t", c) < 0 {
			return broken
		}
		fallthrough
	case inExtension:
		if c != '\n' {
			return inExtension
		}
		if f.left == 0 {
			return atTrailer
		}
		return inPayload
	case afterChunk:
		return f.atLineEnd(c, atSize, broken)
	case atTrailer:
		return f.atLineEnd(c, complete, inTrailer)
	}
	if c == '\n' {
		return atTrailer
	}
	return inTrailer
}

func (f *framing) atLineEnd(c byte, then, otherwise framingState) framingState {
	switch c {
	case '\r':
		return f.state
	case '\n':
		return then
	}
	return otherwise
}

// A dechunker reads the payload out of a chunked body, as far as that is sound.
type dechunker struct {
	framing
	wire io.Reader
}

func (d *dechunker) Read(p []byte) (n int, err error) {
	for n == 0 && err == nil && len(p) > 0 {
		if d.state >= complete {
			return 0, io.EOF
		}
		var read int
		read, err = d.wire.Read(p)
		for wire := p[:read]; len(wire) > 0 && d.state < complete; {
			var payload []byte
			payload, wire = d.next(wire)
			n += copy(p[n:], payload)
		}
	}
	return n, err
}
