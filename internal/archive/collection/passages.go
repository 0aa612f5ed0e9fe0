package collection

// Editions are compared by their sentences here. What is found in one part of a page holds however much changes beside it.

import (
	"encoding/json"
	"hash/maphash"
	"iter"
	"strings"
	"unicode"

	"golang.org/x/net/html"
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

// passagesOf returns the stretches of text between the links of a page or the items of a feed, and those of the strings in JSON.
func passagesOf(body string) (passages []string) {
	data := []string{body}
	if !json.Valid([]byte(body)) {
		passages, data = splitAtLinks(body)
	}
	for _, text := range data {
		tokens := json.NewDecoder(strings.NewReader(text))
		tokens.UseNumber()
		for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
			if markup, _ := token.(string); strings.Contains(markup, "<") {
				inner, _ := splitAtLinks(markup)
				passages = append(passages, inner...)
			} else if markup != "" {
				passages = append(passages, markup)
			}
		}
	}
	return passages
}

// splitAtLinks passes over a link that has text on both sides, as those within an article have.
func splitAtLinks(markup string) (passages, scripts []string) {
	var passage strings.Builder
	cut := func() {
		if passage.Len() > 0 {
			passages = append(passages, passage.String())
			passage.Reset()
		}
	}
	const words = "#words"
	previous := "" // a tag, or words
	for tokens := html.NewTokenizer(strings.NewReader(markup)); ; {
		switch kind := tokens.Next(); kind {
		case html.ErrorToken:
			cut()
			return passages, scripts
		case html.TextToken:
			if text := strings.TrimSpace(string(tokens.Text())); previous == "script" {
				scripts = append(scripts, text)
			} else if text != "" && previous != "style" {
				passage.WriteString(text + "\n")
				previous = words
			}
		case html.StartTagToken, html.EndTagToken:
			name, _ := tokens.TagName()
			tag := string(name)
			if kind == html.EndTagToken {
				tag = "/" + tag
			}
			if tag == "a" && previous != words || previous == "/a" || tag == "item" || tag == "entry" || tag == "loc" {
				cut()
			}
			previous = tag
		}
	}
}
