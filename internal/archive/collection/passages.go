package collection

// Editions are compared by their sentences here. What is found in one part of a page holds however much changes beside it.

import (
	"encoding/json"
	"hash/maphash"
	"iter"
	"strings"
	"unicode"

	"golang.org/x/net/html"

	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	// maxTeaserWords is more than a front page says beside a link. WordPress cuts an excerpt at 55.
	maxTeaserWords = 70
	// minNoticeWords keeps labels and bylines, which come and go by chance, from passing for a notice.
	minNoticeWords = 4
)

// holdsArticle reports whether the second of three editions, given as their passages, is more than a step from the first to the last.
// It is if the last lacks more of one passage than a teaser has, or if only the others have some sentence, as they would a paywall's.
func holdsArticle(editions [3][]string) bool {
	const first, last = 1 << 0, 1 << 2
	holders := map[sentence]int{}
	for i, passages := range editions {
		for _, passage := range passages {
			for s := range sentences(passage) {
				if holders[s] |= 1 << i; holders[s] == first|last && s.words >= minNoticeWords {
					return true
				}
			}
		}
	}
	for _, passage := range editions[1] {
		lost := 0
		for s := range sentences(passage) {
			if holders[s]&last == 0 {
				lost += s.words
			}
		}
		if lost > maxTeaserWords {
			return true
		}
	}
	return false
}

type sentence struct {
	hash  uint64
	words int
}

func sentences(passage string) iter.Seq[sentence] {
	return func(yield func(sentence) bool) {
		for text := range strings.FieldsFuncSeq(passage, func(r rune) bool { return r == '\n' || unicode.Is(unicode.Sentence_Terminal, r) }) {
			if !yield(sentence{maphash.String(wordSeed, strings.TrimSpace(text)), countWords(text)}) {
				return
			}
		}
	}
}

// countWords takes two letters for a word in scripts that have no spaces.
func countWords(text string) (words int) {
	for range strings.FieldsSeq(text) {
		words++
	}
	unspaced := 0
	for _, r := range text {
		if r > unicode.MaxLatin1 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan) {
			unspaced++
		}
	}
	return words + unspaced/2
}

// passagesOf returns the stretches of text between the ways to other pages: a page's links, a feed's items, or the URLs in JSON.
func passagesOf(body string) []string {
	var s splitter
	data := []string{body}
	if !json.Valid([]byte(body)) {
		data = s.readMarkup(body)
	}
	for _, text := range data {
		s.cut()
		s.readData(text[max(strings.IndexAny(text, "{["), 0):]) // A script may assign it.
	}
	s.cut()
	return s.passages
}

type splitter struct {
	passages []string
	passage  strings.Builder
}

func (s *splitter) cut() {
	if s.passage.Len() > 0 {
		s.passages = append(s.passages, s.passage.String())
		s.passage.Reset()
	}
}

// readData passes over single words, which are keys and ids.
func (s *splitter) readData(data string) {
	tokens := json.NewDecoder(strings.NewReader(data))
	tokens.UseNumber()
	for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
		switch text, _ := token.(string); {
		case strings.Contains(text, "<"):
			s.readMarkup(text)
		case countWords(text) > 1:
			s.passage.WriteString(text + "\n")
		case strings.Contains(text, "/") && !crawl.IsNamedLikeAFile("http://host/"+text):
			s.cut()
		}
	}
}

// readMarkup passes over the links that articles have: those with text on both sides, and those without letters, as of footnotes and photographs.
func (s *splitter) readMarkup(markup string) (scripts []string) {
	const words = "#words"
	var previous string              // a tag, or words
	var standsAlone, hasLetters bool // the latest link
	for tokens := html.NewTokenizer(strings.NewReader(markup)); ; {
		switch kind := tokens.Next(); kind {
		case html.ErrorToken:
			return scripts
		case html.TextToken:
			if text := strings.TrimSpace(string(tokens.Text())); previous == "script" {
				scripts = append(scripts, text)
			} else if text != "" && previous != "style" {
				if hasLetters = strings.ContainsFunc(text, unicode.IsLetter); hasLetters && standsAlone {
					s.cut()
				}
				s.passage.WriteString(text + "\n")
				previous, standsAlone = words, standsAlone && !hasLetters
			}
		case html.StartTagToken, html.EndTagToken:
			name, _ := tokens.TagName()
			tag := string(name)
			if kind == html.EndTagToken {
				tag = "/" + tag
			}
			if previous == "/a" && hasLetters || tag == "item" || tag == "entry" || tag == "loc" {
				s.cut()
			}
			switch tag {
			case "a":
				standsAlone, hasLetters = previous != words, false
			case "/a":
				standsAlone = false
			}
			previous = tag
		}
	}
}
