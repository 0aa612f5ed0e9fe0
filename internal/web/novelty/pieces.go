package novelty

// This file cuts text and URLs into pieces, and tells words from numbers and from noise. It knows no language.

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// The classes of bytes.
const (
	lower = 1 << iota
	upper
	digit
	wide   // a part of a character beyond ASCII
	joiner // it may lie inside a token, a path or a date
	point  // it joins digits, as in 3.5 and 12:30

	letter = lower | upper | wide
)

var classes = func() (table [256]uint8) {
	for c := range table {
		switch {
		case 'a' <= c && c <= 'z':
			table[c] = lower
		case 'A' <= c && c <= 'Z':
			table[c] = upper
		case '0' <= c && c <= '9':
			table[c] = digit
		case c >= 0x80:
			table[c] = wide
		case c == '-', c == '_', c == '/', c == '+':
			table[c] = joiner
		case c == '.', c == ',', c == ':':
			table[c] = point
		}
	}
	return table
}()

// pieceAt returns where the piece that begins at start ends, and the classes of its bytes.
func pieceAt(text []byte, start int) (end int, has uint8) {
	for end = start; end < len(text); end++ {
		class := classes[text[end]]
		if class == 0 || class == point && !joinsDigits(text, end) {
			break
		}
		has |= class
	}
	return end, has
}

const ones, tops = 0x0101010101010101, 0x8080808080808080

// between returns the top bits of those among eight bytes that lie in a range of ASCII.
func between(eight, first, last uint64) uint64 {
	low := eight &^ tops
	return (low + ones*(0x80-first)) &^ (low + ones*(0x7f-last)) &^ eight & tops
}

// wordAt takes the byte at start and the small letters that follow it, and returns their hashWord and their end.
// It takes the first eight at once, since no processor can foresee where a word ends.
func wordAt(text []byte, start int) (hash uint64, end int) {
	if hash, end = foldByte(0, text[start]), start+1; start+8 <= cap(text) {
		x := binary.BigEndian.Uint64(text[start : start+8])
		n := min(bits.LeadingZeros64(^(between(x, 'a', 'z')|x)&(tops>>8))/8, len(text)-start)
		x = (x | ones*0x20) >> (uint(64-8*n) & 63)
		x = x&0x00ff00ff00ff00ff ^ x&0xff00ff00ff00ff00>>1
		x = x&0x0000ffff0000ffff ^ x&0xffff0000ffff0000>>2
		if hash, end = x&0xffffffff^x>>32<<28, start+n; n < 8 {
			return hash, end
		}
	}
	for ; end < len(text) && classes[text[end]]&(lower|wide) != 0; end++ {
		hash = foldByte(hash, text[end])
	}
	return hash, end
}

func joinsDigits(text []byte, at int) bool {
	return at > 0 && at+1 < len(text) && classes[text[at-1]]&classes[text[at+1]] == digit
}

// nextRun returns the first run of bytes of the given classes, and what follows it.
func nextRun(text []byte, of uint8) (run, rest []byte) {
	start := 0
	for start < len(text) && classes[text[start]]&of == 0 {
		start++
	}
	end := start
	for end < len(text) && classes[text[end]]&of != 0 {
		end++
	}
	return text[start:end], text[end:]
}

const (
	minTokenBytes = 8
	minHexBytes   = 6
	// Few words have so many letters, and few numbers that mean something have more digits than an ISBN.
	maxWordLetters, maxDigits = 15, 13
)

// isToken reports whether a piece looks random.
func isToken(piece []byte, has uint8) bool {
	if len(piece) < minHexBytes || has&wide != 0 {
		return false
	}
	if has&(upper|digit) == 0 && len(piece) <= maxWordLetters {
		return false
	}
	turns := 0 // between letters and digits, or to a capital inside a word
	for at := 0; at < len(piece); at++ {
		var in, last, highest uint8
		start := at
		for ; at < len(piece) && classes[piece[at]]&(letter|digit) != 0; at++ {
			class := classes[piece[at]]
			if class != last {
				turns++
			}
			in, last, highest = in|class, class, max(highest, piece[at]|0x20)
		}
		run := piece[start:at]
		if turns -= min(len(run), 1); len(run) > 1 && classes[run[0]] == upper && classes[run[1]] == lower {
			turns--
		}
		isHex, mixed := len(run) >= minHexBytes && highest <= 'f', in&digit != 0 && in != digit
		if len(run) > maxWordLetters || in == digit && len(run) > maxDigits || isHex && mixed && (turns > 1 || in&upper == 0) {
			return true
		}
	}
	return len(piece) >= minTokenBytes && turns >= 3 && turns*6 >= len(piece)
}

// isChecksum reports whether a token is spelt as a SHA-1 or a SHA-256 is. An MD5 looks like most ids of sessions
// and requests, and so counts only on a page that speaks of one.
func isChecksum(token []byte) bool {
	return (len(token) == 40 || len(token) == 64) && isAllHex(token)
}

func mayBeMD5(token []byte) bool { return len(token) == 32 && isAllHex(token) }

func isAllHex(token []byte) bool { return len(bytes.Trim(token, "0123456789abcdefABCDEF")) == 0 }

// isCode reports whether a piece that is no token is a number, or is spelt like no word.
func isCode(piece []byte, has uint8) bool {
	if has&digit != 0 {
		return true
	}
	if len(piece) < minTokenBytes || has&letter != lower|upper {
		return false
	}
	for i := 1; i < len(piece); i++ {
		if classes[piece[i]] == upper && classes[piece[i-1]] != joiner {
			return true
		}
	}
	return false
}

// isClock reports whether a piece is a time of day, a Unix time of these decades, or a fraction finer than people write.
func isClock(piece []byte) bool {
	whole, fraction, _ := bytes.Cut(piece, []byte("."))
	if decimals, _ := nextRun(fraction, digit); len(decimals) > 4 || bytes.IndexByte(piece, ':') >= 0 {
		return true
	}
	digits, _ := nextRun(whole, digit)
	return (len(digits) == 10 || len(digits) == 13) && "16" <= string(digits[:2]) && string(digits[:2]) <= "21"
}

func valueOf(digits []byte) (n uint64) {
	for _, c := range digits {
		n = 10*n + uint64(c-'0')
	}
	return n
}

// maxSmall is the highest number of a day, a week or a month.
const maxSmall = 53

// isYear covers more years than a calendar's allowance reaches from today, and fewer than a catalogue's ids can cross on it.
func isYear(n uint64) bool { return 1502 <= n && n < 2600 }

// isDate reports whether digits can be a year, a date without marks, or the Unix time at which a day begins somewhere.
func isDate(digits []byte) bool {
	isMonth := func(n uint64) bool { return 1 <= n && n <= 12 }
	switch n := valueOf(digits); len(digits) {
	case 4:
		return isYear(n)
	case 6:
		return isYear(n/100) && isMonth(n%100)
	case 8:
		yearFirst := isYear(n/1e4) && isMonth(n/100%100) && n%100 <= 31
		return yearFirst || isYear(n%1e4) && n/1e6 <= 31 && n/1e4%100 <= 31 && isMonth(min(n/1e6, n/1e4%100))
	case 9, 10:
		return n%900 == 0
	case 12, 13:
		return n%900_000 == 0
	}
	return false
}

// mix joins two hashes, in order.
func mix(a, b uint64) uint64 {
	h := (a*0x9e3779b97f4a7c15 + b + 1) * 0xbf58476d1ce4e5b9
	return h ^ h>>31
}

// hashWord ignores the case of ASCII letters.
func hashWord(word []byte) uint64 {
	var h uint64
	for _, c := range word {
		h = foldByte(h, c)
	}
	return h
}

func foldByte(h uint64, c byte) uint64 { return (h<<7 | h>>57) ^ uint64(c|0x20) }
