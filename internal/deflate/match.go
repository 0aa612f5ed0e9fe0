package deflate

import "math/bits"

const (
	maxMatch    = 258
	maxDistance = 32 << 10

	hashBits = 13
	// After so many bytes without a match, the text may be compressed already, and
	// only one position in eight is tried.
	patience = 256
)

// A matcher remembers where each hash was last seen. The long hash tells apart
// what only begins alike, as most markup does; the short one finds words.
type matcher struct {
	short, long [1 << hashBits]uint16
	tokens      [MaxBytes + 1]token
}

const golden = 0x9e3779b97f4a7c15

func shortHash(word uint64) uint64 { return word << 24 * golden >> (64 - hashBits) } // of five bytes
func longHash(word uint64) uint64  { return word * golden >> (64 - hashBits) }

func (m *matcher) note(text *window, at int) {
	word := text.word(at)
	m.short[shortHash(word)], m.long[longHash(word)] = uint16(at), uint16(at)
}

// tokenize takes the first match that it finds. It hashes no byte beyond the
// text's end, where the window holds what earlier texts left.
func (m *matcher) tokenize(text *window, end int) []token {
	clear(m.short[:])
	clear(m.long[:])
	count := 0
	for start := 0; start < end; {
		from, at := m.search(text, start, end, count)
		if at == end {
			return m.tokens[:count+end-start]
		}
		for at > start && from > 0 && text[uint16(from-1)] == text[uint16(at-1)] {
			from, at = from-1, at-1
		}
		length := text.common(from, at, min(maxMatch, end-at))
		count += at - start
		m.tokens[uint16(count)] = match(length, at-from)
		count++
		if start = at + length; start+8 <= end {
			m.note(text, at+1)
			m.note(text, start-2)
			m.note(text, start-1)
		}
	}
	return m.tokens[:count]
}

// search returns the first position from start on where four bytes or more repeat
// those at from, or else end. The bytes that it passes become the tokens after count.
func (m *matcher) search(text *window, start, end, count int) (from, at int) {
	offset := count - start
	for at = start; at+8 <= end; at++ {
		word := text.word(at)
		m.tokens[uint16(offset+at)] = literal(byte(word))
		if at-start > patience && at%64 >= 8 {
			continue
		}
		short, long := &m.short[shortHash(word)], &m.long[longHash(word)]
		from, longFrom := int(*short), int(*long)
		*short, *long = uint16(at), uint16(at)
		if text.word(longFrom) == word {
			from = longFrom
		}
		if uint32(text.word(from)) == uint32(word) && uint(at-from-1) < maxDistance {
			return from, at
		}
	}
	for ; at < end; at++ {
		m.tokens[uint16(offset+at)] = literal(text[uint16(at)])
	}
	return 0, end
}

// common counts the bytes that are alike from two positions on, up to limit.
func (w *window) common(from, at, limit int) int {
	for n := 0; n < limit; n += 8 {
		if differ := w.word(from+n) ^ w.word(at+n); differ != 0 {
			return min(n+bits.TrailingZeros64(differ)/8, limit)
		}
	}
	return limit
}
