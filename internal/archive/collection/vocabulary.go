package collection

import (
	"hash/maphash"
	"strings"
	"unicode"
)

var wordSeed = maphash.MakeSeed()

// vocabulary has, for the hash of each word, a bit for each of three editions that has it.
type vocabulary map[uint64]int

func (w vocabulary) add(edition int, text string) {
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return !isInWord(r) }) {
		w[maphash.String(wordSeed, word)] |= 1 << edition
	}
}

// isInWord takes a byte that is not UTF-8 for a letter of some encoding that the page does not name.
func isInWord(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsDigit(r) || r == unicode.ReplacementChar
}

// goBack reports whether the last edition is much nearer to the first than to the second.
func (w vocabulary) goBack() bool {
	var fromFirst, fromSecond int
	for _, bits := range w {
		fromFirst += (bits ^ bits>>2) & 1
		fromSecond += (bits>>1 ^ bits>>2) & 1
	}
	return fromSecond > 2*fromFirst
}
