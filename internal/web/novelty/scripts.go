package novelty

// pieces.go takes every byte beyond ASCII for a letter. So the digits, spaces and punctuation of other scripts are first put into ASCII.

import (
	"bytes"
	"encoding/binary"
	"html"
	"math/bits"
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"
)

// asciiForms has a byte for each such character of Unicode's first plane, and zero for all others.
var asciiForms = sync.OnceValue(func() *[1 << 16]byte {
	forms, digits := new([1 << 16]byte), 0
	for r := rune(utf8.RuneSelf); int(r) < len(forms); r++ {
		if unicode.IsDigit(r) { // Unicode has them in runs from 0 to 9.
			forms[r], digits = '0'+byte(digits%10), digits+1
		} else if unicode.IsSpace(r) || unicode.IsPunct(r) {
			forms[r] = ' '
		}
	}
	forms['٫'], forms['٬'], forms['．'], forms['，'], forms['：'] = '.', ',', '.', ',', ':'
	return forms
})

// A longer number than a year stays a word. It is more often a price than a counter, and a word can only make a page look fresher.
const maxRespeltDigits = 4

// A longer block than this is prose, and no heading.
const maxRespeltBytes = 512

// A speller keeps its memory from one text to the next.
type speller struct{ spelt []byte }

// inASCII returns a text that is valid until the next call.
func (s *speller) inASCII(text []byte) []byte {
	at := skipPlain(text, 0)
	if at == len(text) {
		return text
	}
	forms, spelt, copied := asciiForms(), s.spelt[:0], 0
	for ; at < len(text); at = skipPlain(text, at) {
		form, size := formAt(forms, text[at:])
		if form == 0 {
			at += size
			continue
		}
		start, run := at, append(make([]byte, 0, 8), form)
		for at += size; classes[form] == digit && at < len(text); {
			if form, size = formAt(forms, text[at:]); classes[form] == digit {
				run, at = append(run, form), at+size
			}
		}
		if len(run) <= maxRespeltDigits {
			spelt, copied = append(append(spelt, text[copied:start]...), run...), at
		}
	}
	if copied == 0 {
		return text
	}
	s.spelt = append(spelt, text[copied:]...)
	return s.spelt
}

// skipPlain returns where the next byte lies that is beyond ASCII or may begin a character reference, or else the end.
func skipPlain(text []byte, at int) int {
	for ; at < len(text) && at+8 <= cap(text); at += 8 {
		eight := binary.LittleEndian.Uint64(text[at : at+8])
		if found := eight&tops | between(eight, '&', '&'); found != 0 {
			return min(at+bits.TrailingZeros64(found)/8, len(text))
		}
	}
	for at < len(text) && text[at] < utf8.RuneSelf && text[at] != '&' {
		at++
	}
	return min(at, len(text))
}

// formAt returns that of the character or the character reference with which a text begins, and the size of that.
func formAt(forms *[1 << 16]byte, text []byte) (form byte, size int) {
	r, size := utf8.DecodeRune(text)
	if r == '&' {
		if end := bytes.IndexByte(text[:min(len(text), len("&#x10FFFF;"))], ';') + 1; end > 0 {
			switch string(text[:end]) { // The library allocates, and these are most of all references.
			case "&amp;":
				return 0, size
			case "&lt;", "&gt;", "&quot;", "&#39;":
				return 0, end
			}
			if named, _ := utf8.DecodeRuneInString(html.UnescapeString(string(text[:end]))); named != '&' {
				r, size = named, end
			}
		}
	}
	if int(r) >= len(forms) {
		return 0, size
	}
	return forms[r], size
}

// eraOffsets turn a Gregorian year into those of Thailand, Taiwan and Japan, which have the same months.
var eraOffsets = [...]int64{543, -1911, -1988, -2018}

// placeOf returns that of a number among the address's, or -1. A page may show its URL's year in another era.
func (a *address) placeOf(n uint64) int {
	if i := slices.Index(a.numbers, n); i >= 0 || a.dates == 0 {
		return i
	}
	return slices.IndexFunc(a.numbers, func(year uint64) bool {
		return isYear(year) && slices.ContainsFunc(eraOffsets[:], func(offset int64) bool {
			inEra := int64(year) + offset
			return n > maxSmall && int64(n) == max(inEra, -inEra)
		})
	})
}
