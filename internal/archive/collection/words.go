package collection

// This file finds all that a page, a feed or some data says, wherever in it that stands.

import (
	"encoding/json"
	"hash/maphash"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
)

// maxNesting is enough for markup in the data of a script in a feed's item.
const maxNesting = 4

// A word is known by its hash. A run of words has only spaces between them.
type word struct {
	hash      uint64
	beginsRun bool
	isFigure  bool
	inCode    bool // where one that stands alone is a name or a token
}

type wording []word

func wordsOf(body string) (w wording) {
	if json.Valid([]byte(body)) {
		w.readCode(body, 0)
	} else {
		w.readMarkup(strings.ReplaceAll(body, "<![CDATA[", ""), 0)
	}
	return w
}

func (w *wording) readMarkup(markup string, depth int) {
	if depth > maxNesting || !strings.Contains(markup, "<") {
		w.read(html.UnescapeString(markup), false)
		return
	}
	var open string
	for tokens := html.NewTokenizer(strings.NewReader(markup)); ; {
		switch kind := tokens.Next(); {
		case kind == html.ErrorToken:
			w.read(string(tokens.Raw()), false)
			return
		case kind == html.StartTagToken, kind == html.SelfClosingTagToken:
			open = w.readTag(tokens, depth)
		case kind == html.EndTagToken:
			open = ""
		case kind == html.CommentToken, slices.Contains([]string{"script", "guid", "id", "pubdate", "lastbuilddate"}, open):
			w.readCode(string(tokens.Text()), depth+1)
		case open != "style":
			w.readMarkup(string(tokens.Text()), depth+1)
		}
	}
}

// readTag takes names without values for text, since a plain "<" may have been mistaken for a tag.
func (w *wording) readTag(tokens *html.Tokenizer, depth int) string {
	name, more := tokens.TagName()
	var bare, key, value []byte
	for more {
		if key, value, more = tokens.TagAttr(); len(value) == 0 {
			bare = append(append(bare, key...), ' ')
		} else if !slices.Contains([]string{"class", "style", "srcset", "sizes", "d"}, string(key)) {
			w.readCode(string(value), depth+1)
		}
	}
	w.readCode(string(bare), depth+1)
	return string(name)
}

var escape = regexp.MustCompile(`\\(u[[:xdigit:]]{4}|[nrt])|%[[:xdigit:]]{2}`)

func unescape(text string) string {
	if plain, err := strconv.Unquote(`"` + strings.Replace(text, "%", `\x`, 1) + `"`); err == nil {
		return plain
	}
	return " "
}

var token = regexp.MustCompile(`^[\w./:?&=+#~-]+$`)

func (w *wording) readCode(code string, depth int) {
	if token.MatchString(code) {
		w.addToken(code)
		return
	} else if depth > maxNesting || !strings.Contains(code, `"`) || !json.Valid([]byte(code)) {
		w.read(escape.ReplaceAllStringFunc(code, unescape), true)
		return
	}
	tokens := json.NewDecoder(strings.NewReader(code))
	tokens.UseNumber()
	for value, err := tokens.Token(); err == nil; value, err = tokens.Token() {
		if number, ok := value.(json.Number); ok {
			w.addToken(number.String())
		} else if text, _ := value.(string); strings.Contains(text, "<") {
			w.readMarkup(text, depth+1)
		} else {
			w.readCode(html.UnescapeString(text), depth+1)
		}
	}
}

// threeLetters tells a word from a figure such as 3h or 5th.
var threeLetters = regexp.MustCompile(`\pL{3}`)

func (w *wording) addToken(text string) {
	*w = append(*w, word{hash: hashOf(text), beginsRun: true, inCode: true})
}

// read takes a URL or a row of symbols for a token, and each letter for a word in scripts that have no spaces.
func (w *wording) read(text string, inCode bool) {
	beginsRun := true
	for text != "" {
		r, n := utf8.DecodeRuneInString(text)
		switch {
		case strings.HasPrefix(text, "http://"), strings.HasPrefix(text, "https://"):
			n, beginsRun = lengthWhile(text, func(r rune) bool { return ' ' < r && r < unicode.MaxASCII && !strings.ContainsRune("\"'`<", r) }), true
			w.addToken(text[:n])
		case isInWord(r):
			if !isUnspaced(r) {
				n = lengthWhile(text, func(r rune) bool { return isInWord(r) && !isUnspaced(r) })
			}
			*w, beginsRun = append(*w, word{hashOf(text[:n]), beginsRun, unicode.IsDigit(r) && !threeLetters.MatchString(text[:n]), inCode}), false
		case isSymbol(r):
			n, beginsRun = lengthWhile(text, isSymbol), true
			w.addToken(text[:n])
		case !unicode.IsSpace(r):
			beginsRun = true
		}
		text = text[n:]
	}
}

func hashOf(word string) uint64 {
	if utf8.ValidString(word) {
		word = strings.ToLower(word)
	}
	return maphash.String(wordSeed, word)
}

func lengthWhile(text string, holds func(rune) bool) int {
	return len(text) - len(strings.TrimLeftFunc(text, holds))
}

// isSymbol is true of ticks, stars and the like.
func isSymbol(r rune) bool { return unicode.Is(unicode.So, r) && r != utf8.RuneError }

func isUnspaced(r rune) bool {
	return r > unicode.MaxLatin1 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan)
}

func (w wording) firstRun() (words int) {
	for words = 1; words < len(w) && !w[words].beginsRun; words++ {
	}
	return words
}

// runs leaves out the words that stand alone in code.
func (w wording) runs(yield func(wording) bool) {
	for len(w) > 0 {
		n := w.firstRun()
		if (n > 1 || !w[0].inCode) && !yield(w[:n]) {
			return
		}
		w = w[n:]
	}
}
