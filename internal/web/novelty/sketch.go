package novelty

import (
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"
)

// A Sketch is what the measure keeps of one response, in the form in which it crosses the network. It takes at most 13 KiB.
type Sketch []byte

// The flags of a sketch.
const (
	isFile      = 1 << iota // it is known only by its digest
	isShell                 // scripts build all that it shows
	isChallenge             // it is a bot filter's
	isUnread                // see lanes.go
)

// A sketch is a Sketch taken apart.
type sketch struct {
	flags     uint32
	textBytes uint32
	template  uint32 // the same for pages that have the same words, apart from those of their URLs
	identity  uint32 // the same for pages that differ only in clocks and tokens
	source    uint32 // likewise, but also if they lie in different folders
	echoed    uint32 // a bit for each number of its URL that it shows, by its place

	// marks has a hash for each block of text. Those with the bit isPart stand for parts of the block before
	// them, which is then new only if one of its parts is.
	marks hashes
	// figures has two for each block with other numbers: the block's own, and that of its numbers with their class in the low bits.
	figures hashes
	// pictures has two for each embed: that of its kind, and that of its name.
	pictures hashes
	// previews has one for the URL of each embed that the page does not show: see pictures.go.
	previews hashes
}

const isPart = 1

// The classes of a block's numbers.
const (
	smallFigure    = iota // they may be days, weeks or months
	dateFigure            // some are years, and the rest are small
	longFigure            // some are long enough to be random
	ordinaryFigure        // prices, measures, shelf marks

	figureClass = 3
)

// hashes have 32 bits each.
type hashes []byte

func (h hashes) len() int                { return len(h) / 4 }
func (h hashes) at(i int) uint32         { return binary.LittleEndian.Uint32(h[4*i:]) }
func (h hashes) with(hash uint32) hashes { return binary.LittleEndian.AppendUint32(h, hash) }

func (h hashes) pairs() iter.Seq2[uint32, uint32] {
	return func(yield func(uint32, uint32) bool) {
		for i := 0; i+1 < h.len() && yield(h.at(i), h.at(i+1)); i += 2 {
		}
	}
}

func (s *sketch) fields() ([6]*uint32, [4]*hashes) {
	return [...]*uint32{&s.flags, &s.textBytes, &s.template, &s.identity, &s.source, &s.echoed}, [...]*hashes{&s.marks, &s.figures, &s.pictures, &s.previews}
}

func (s *sketch) encode() Sketch {
	numbers, lists := s.fields()
	data := make(hashes, 0, 4*(len(numbers)+len(lists))+len(s.marks)+len(s.figures)+len(s.pictures)+len(s.previews))
	for _, n := range numbers {
		data = data.with(*n)
	}
	for _, list := range lists {
		data = append(data.with(uint32(list.len())), *list...)
	}
	return Sketch(data)
}

// decode reports false if the data is no sketch. The lists share its memory.
func (s *sketch) decode(data Sketch) bool {
	numbers, lists := s.fields()
	rest := hashes(data)
	if rest.len() < len(numbers) {
		return false
	}
	for _, n := range numbers {
		*n, rest = rest.at(0), rest[4:]
	}
	for _, list := range lists {
		if rest.len() == 0 || int64(rest.at(0)) >= int64(rest.len()) {
			return false
		}
		end := 4 + 4*int(rest.at(0))
		*list, rest = rest[4:end], rest[end:]
	}
	return true
}

// OfFile returns the sketch of a response that has no text to read.
func OfFile(payloadDigest string) Sketch {
	return (&sketch{flags: isFile, identity: uint32(xxh3.HashString(payloadDigest))}).encode()
}

// IsChallenge reports whether the page is one by which a bot filter tests its visitors.
func (s Sketch) IsChallenge() bool { return hashes(s).len() > 0 && hashes(s).at(0)&isChallenge != 0 }
