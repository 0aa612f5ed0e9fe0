package signin

// A cookie such as branch=central may be a setting, by which a script goes, or a password. Its page tells which:
// a script that goes by a word has it written somewhere, and a word that it has anyway is not worth hiding from it.

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// isLocale is true of en-GB, pt_BR, es-419 and zh-Hant-TW, which scripts hand to the browser.
var isLocale = regexp.MustCompile(`^[a-z]{2}([_-][A-Z][a-z]{3})?([_-]([A-Za-z]{2}|419))?$`).MatchString

func (s *Session) isForPages(c crawl.SessionCookie) bool {
	return !c.HTTPOnly && (s.needOf(c) <= shared || s.trust.IsHome("https://"+strings.TrimPrefix(c.Domain, ".")+"/"))
}

func hasPlainValue(c crawl.SessionCookie) bool {
	isHidden := len(c.Value) >= minWordBytes && !isFlagOrTime(c.Value) && !isAnswer(c.Value)
	mayOpen := namesSecret(c.Name) || namesCode(c.Name) || signsIn.MatchString(c.Name) || speaksOfAccess(c.Name) || strings.Contains(strings.ToLower(c.Name), "pass")
	return isHidden && isTerm(c.Value) && !isNumber(c.Value) && !mayOpen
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

// literals matches a word that is a whole string, or a key.
var literals = regexp.MustCompile(`["'][\w-]{4,}["']|[{,]\s*\w{4,}:`)

// writtenIn returns those of the plain words that some text has as code, and not merely as prose.
func (s *Session) writtenIn(texts [][]byte) map[string]bool {
	words, written := s.plainWords(), map[string]bool{}
	for _, text := range texts {
		for _, literal := range literals.FindAll(text, -1) {
			w := bytes.TrimSpace(literal[1 : len(literal)-1])
			if i, found := slices.BinarySearch(words, string(w)); found {
				written[words[i]] = true
			}
		}
	}
	return written
}
