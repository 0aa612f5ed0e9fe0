package collection

import (
	"hash/maphash"
	"strings"
	"unicode"

	"golang.org/x/net/html"
)

var wordSeed = maphash.MakeSeed()

// wordings has, for the hash of each word, a bit for each of three editions that has it.
type wordings map[uint64]int

func (w wordings) add(edition int, text string) {
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return !isInWord(r) }) {
		w[maphash.String(wordSeed, word)] |= 1 << edition
	}
}

// isInWord takes a byte that is not UTF-8 for a letter of some encoding that the page does not name.
func isInWord(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsDigit(r) || r == unicode.ReplacementChar
}

// goBack reports whether the last edition is much nearer to the first than to the second.
func (w wordings) goBack() bool {
	var fromFirst, fromSecond int
	for _, bits := range w {
		fromFirst += (bits ^ bits>>2) & 1
		fromSecond += (bits>>1 ^ bits>>2) & 1
	}
	return fromSecond > 2*fromFirst
}

// withoutTeasers returns the text of a page outside its links, menus, side columns, footers and code.
func withoutTeasers(page string) string {
	var text strings.Builder
	open := map[string]bool{}
	for tokens := html.NewTokenizer(strings.NewReader(page)); ; {
		switch kind := tokens.Next(); kind {
		case html.ErrorToken:
			return text.String()
		case html.TextToken:
			if len(open) == 0 {
				text.Write(tokens.Text())
				text.WriteByte(' ')
			}
		case html.StartTagToken, html.EndTagToken:
			switch name, _ := tokens.TagName(); string(name) {
			case "a", "nav", "aside", "footer", "script", "style":
				if open[string(name)] = true; kind == html.EndTagToken {
					delete(open, string(name))
				}
			}
		}
	}
}
