// Package wordbreak says what a word is, for pages and for queries alike.
//
// For example, "L'Élection 東京" has the words l, election, 東 and 京.
//
// A word is a run of letters and digits, without its case and its accents. Punctuation always ends a word, so that a search for
// "election" finds that example. In Chinese, Japanese, Korean, Thai and their neighbours, spaces do not say where words end. There each
// character is a word, and a query's run of characters is a phrase. That needs no dictionary, and misses nothing.
package wordbreak

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/graphemes"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

const (
	// MaxBytes of a word count. Longer words that begin alike are the same word.
	MaxBytes = 64
	// maxRemembered bounds a Breaker's memory, to about 2 MB.
	maxRemembered = 16 << 10
)

var (
	unspaced = rangetable.Merge(unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Bopomofo, unicode.Yi,
		unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, rangetable.New('ー', 'ｰ', '〆'))
	// ignored are accents, the vowel points of Hebrew and Arabic, and what is invisible. The marks of other scripts are letters to their readers.
	ignored = rangetable.Merge(unicode.Variation_Selector, unicode.Join_Control, rangetable.New('\u00ad', '\u0640', '\u0670'),
		&unicode.RangeTable{R16: []unicode.Range16{{Lo: 0x300, Hi: 0x36f, Stride: 1}, {Lo: 0x591, Hi: 0x5bd, Stride: 1}, {Lo: 0x5c1, Hi: 0x5c2, Stride: 1}, {Lo: 0x64b, Hi: 0x652, Stride: 1}}})
	inWord = rangetable.Merge(unicode.Letter, unicode.Number, unicode.Mark, ignored)
	// plain is for the letters that Unicode does not take apart.
	plain = strings.NewReplacer("ø", "o", "ł", "l", "đ", "d", "ħ", "h", "ı", "i", "æ", "ae", "œ", "oe")
)

// A Word is one of a text's, with the offsets of the bytes that it stands for.
type Word struct {
	Folded     []byte // valid until the next word
	Start, End int
}

// A Breaker remembers how it has folded words. The zero value is ready to use, by one goroutine.
type Breaker struct {
	folded map[string]string
	buffer []byte
}

// StandsAlone reports whether a text begins with a character that is a word by itself.
func StandsAlone(text string) bool {
	r, _ := utf8.DecodeRuneInString(text)
	return r >= 0xe00 && unicode.Is(unspaced, r)
}

// Words yields those of a text.
func (b *Breaker) Words(text string) iter.Seq[Word] {
	return func(yield func(Word) bool) {
		for start := 0; start < len(text); {
			end, isASCII := b.next(text, start)
			if end == start {
				_, size := utf8.DecodeRuneInString(text[start:])
				start += size
				continue
			}
			if !isASCII {
				b.buffer = append(b.buffer[:0], b.fold(text[start:end])...)
			}
			if len(b.buffer) > 0 && !yield(Word{b.buffer[:min(len(b.buffer), MaxBytes)], start, end}) {
				return
			}
			start = end
		}
	}
}

// next returns the end of the word that begins at start, or start if none does. If the word is ASCII, the buffer has it folded.
func (b *Breaker) next(text string, start int) (end int, isASCII bool) {
	buffer := b.buffer[:0]
	for end, isASCII = start, true; end < len(text); {
		if c := text[end]; c < utf8.RuneSelf {
			if c|0x20-'a' >= 26 && c-'0' >= 10 {
				break
			}
			buffer, end = append(buffer, c|0x20), end+1
			continue
		}
		r, size := utf8.DecodeRuneInString(text[end:])
		if !unicode.Is(inWord, r) {
			break
		}
		if StandsAlone(text[end:]) {
			if end == start {
				characters := graphemes.FromString(text[start:])
				characters.Next()
				return start + len(characters.Value()), false
			}
			break
		}
		end, isASCII = end+size, false
	}
	b.buffer = buffer
	return end, isASCII
}

func (b *Breaker) fold(word string) string {
	word = word[:min(len(word), 4*MaxBytes)]
	folded, known := b.folded[word]
	if known {
		return folded
	}
	folded = norm.NFC.String(plain.Replace(strings.Map(func(r rune) rune {
		if unicode.Is(ignored, r) || !unicode.Is(inWord, r) {
			return -1
		}
		return r
	}, cases.Fold().String(norm.NFKD.String(word)))))
	if b.folded == nil || len(b.folded) == maxRemembered {
		b.folded = map[string]string{}
	}
	b.folded[strings.Clone(word)] = folded
	return folded
}

// Split returns the folded words of a short text.
func Split(text string) (words []string) {
	for w := range new(Breaker).Words(text) {
		words = append(words, string(w.Folded))
	}
	return words
}
