package signin

// A cookie such as branch=central may be a setting, by which a script goes, or a password. Its page tells which:
// a script that goes by a word has it written somewhere, and a word that it has anyway is not worth hiding from it.

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/harborlight/fairshare/internal/crawl"
)

// isLocale is true of en-GB, pt_BR, es-419 and zh-Hant-TW, which scripts hand to the browser.
var isLocale = regexp.MustCompile(`^[a-z]{2}([_-][A-Z][a-z]{3})?([_-]([A-Za-z]{2}|419))?$`).MatchString

func (s *Session) isForPages(c crawl.SessionCookie) bool {
	return !c.HTTPOnly && (s.needOf(c) <= shared || s.trust.IsHome("https://"+strings.TrimPrefix(c.Domain, ".")+"/"))
}

func hasPlainValue(c crawl.SessionCookie) bool {
	isHidden := len(c.Value) >= minWordBytes && !isFlagOrTime(c.Value) && !isAnswer(c.Value)
	return isHidden && isTerm(c.Value) && !isNumber(c.Value) && !namesSecret(c.Name) && !namesCode(c.Name) && !signsIn.MatchString(c.Name)
}

// HasPlainWords reports whether ForPages has any use for texts.
func (s *Session) HasPlainWords() bool { return len(s.plainWords()) > 0 }

func (s *Session) plainWords() (words []string) {
	if s == nil {
		return nil
	}
	for _, c := range s.given.Cookies {
		if s.isForPages(c) && hasPlainValue(c) {
			words = append(words, c.Value)
		}
	}
	slices.Sort(words)
	return words
}

// writtenIn returns those of the plain words that stand alone in some text.
func (s *Session) writtenIn(texts [][]byte) map[string]bool {
	words, written := s.plainWords(), map[string]bool{}
	parts := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '_' && r != '-' }
	for _, text := range texts {
		for w := range bytes.FieldsFuncSeq(text, parts) {
			if i, found := slices.BinarySearch(words, string(w)); found {
				written[words[i]] = true
			}
		}
	}
	return written
}
