// Package query reads what a user types into a search box.
//
// For example, `flood* "river bank" OR levee -insurance` finds the pages that have a word which begins with flood, and either the
// phrase or levee, and not insurance.
//
// Whether a query is valid never depends on what is in an index, so an error says nothing about hidden pages.
package query

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/search/wordbreak"
)

// The limits of a query. A phrase is one term of several words.
const (
	MaxBytes = 1000
	MaxTerms = 16
	MaxWords = 64
	// MinPrefix is in characters.
	MinPrefix = 2
)

// A Query matches a page that has at least one term of each group in All, and no term of None. All is never empty.
type Query struct {
	All  [][]Term
	None []Term
}

// A Term is folded words that follow each other. What is typed as one, such as e-mail or 東京, may be several.
type Term struct {
	Words []string
	// IsPrefix says that the only word stands for all that begin with it.
	IsPrefix bool
}

var errLoneOr = errors.New(`OR needs a word or a phrase on each side, neither with a minus, as in: flood OR "high water"`)

// Parse returns an error that is meant for the user.
func Parse(text string) (*Query, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("the query has %d bytes, and may have %d", len(text), MaxBytes)
	} else if !utf8.ValidString(text) {
		return nil, errors.New("the query is not valid UTF-8")
	}
	var q Query
	var terms, words int
	var mayJoin, joins bool // the last term may stand before an OR; it does
	for rest := strings.TrimSpace(text); rest != ""; rest = strings.TrimSpace(rest) {
		if strings.HasPrefix(rest, "OR") && wordEnd(rest) == len("OR") {
			if !mayJoin {
				return nil, errLoneOr
			}
			mayJoin, joins, rest = false, true, rest[len("OR"):]
			continue
		}
		unsigned, isExcluded := strings.CutPrefix(rest, "-")
		term, after, err := cutTerm(unsigned)
		switch rest = after; {
		case err != nil:
			return nil, err
		case len(term.Words) == 0: // punctuation, such as a dash between two words
			continue
		case isExcluded && joins:
			return nil, errLoneOr
		case isExcluded:
			q.None = append(q.None, term)
		case joins:
			q.All[len(q.All)-1] = append(q.All[len(q.All)-1], term)
		default:
			q.All = append(q.All, []Term{term})
		}
		mayJoin, joins, terms, words = !isExcluded, false, terms+1, words+len(term.Words)
	}
	switch {
	case joins:
		return nil, errLoneOr
	case len(q.All) == 0:
		return nil, errors.New("the query needs a word to look for, without a minus before it")
	case terms > MaxTerms:
		return nil, fmt.Errorf("the query has %d words and phrases, and may have %d. Words within quotation marks count as one phrase", terms, MaxTerms)
	case words > MaxWords:
		return nil, fmt.Errorf("the query has %d words, and may have %d. Each Chinese, Japanese, Korean or Thai character counts as a word", words, MaxWords)
	}
	return &q, nil
}

// isQuote knows the marks that phones and word processors put in place of straight ones.
func isQuote(r rune) bool { return strings.ContainsRune(`"“”„＂`, r) }

func wordEnd(text string) int {
	if end := strings.IndexFunc(text, func(r rune) bool { return unicode.IsSpace(r) || isQuote(r) }); end >= 0 {
		return end
	}
	return len(text)
}

func cutTerm(text string) (term Term, rest string, err error) {
	typed, rest := text[:wordEnd(text)], text[wordEnd(text):]
	if r, size := utf8.DecodeRuneInString(text); isQuote(r) {
		length := strings.IndexFunc(text[size:], isQuote)
		if length < 0 {
			return term, "", errors.New(`a phrase lacks its closing quotation mark, as in: "high water"`)
		}
		_, closing := utf8.DecodeRuneInString(text[size+length:])
		return Term{Words: wordbreak.Split(text[size : size+length])}, text[size+length+closing:], nil
	}
	stem := strings.TrimRight(typed, "*")
	switch term.Words = wordbreak.Split(stem); {
	case !strings.Contains(typed, "*"):
	case len(term.Words) > 0 && !strings.Contains(stem, "*") && wordbreak.StandsAlone(term.Words[len(term.Words)-1]): // It matches within words anyway.
	case len(term.Words) != 1 || strings.Contains(stem, "*") || utf8.RuneCountInString(term.Words[0]) < MinPrefix:
		return term, "", fmt.Errorf("%q: a star can only end a single word of at least %d letters, as in: flood*", typed, MinPrefix)
	default:
		term.IsPrefix = true
	}
	return term, rest, nil
}
