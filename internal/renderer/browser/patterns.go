package browser

// This file tells a list's next batch from another call to the same program. Only the batch goes without a decoy or a tripwire.

import (
	"cmp"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	// cursorValues is how many different words a place must have had, to count as a cursor's.
	cursorValues = 3
	// maxPatternWords bounds the words of all patterns of a render, and maxRefused the refused calls of one shape that are remembered.
	maxPatternWords, maxRefused = 20_000, 8
)

var (
	separators = regexp.MustCompile(`[?&=,:;"'{}\[\]\s]+`)
	isNumber   = regexp.MustCompile(`^[\d.+-]*$`).MatchString
	// A header such as Next-Action or SOAPAction says which program a POST is for.
	actionLine = regexp.MustCompile(`(?im)^[\w-]*action: .*`)
)

// A pattern is what some calls that have proved to be content had in them.
//
// A word is a piece of a call's URL or body that is no number. Its place is the piece before it, such as a parameter's name.
// A call fits if each of its words was in one of those calls, or if the word's place is a cursor's.
// So after action=list&page=2, action=list&page=3 fits, and action=count&page=3 does not.
type pattern struct {
	words  map[string]bool
	values map[string][]string // by place, the latest words that were new there, up to cursorValues
}

// wordsOf yields a call's words, each after its place.
func wordsOf(call Miss) func(yield func(place, word string) bool) {
	unescape := func(text string) string {
		plain, _ := url.PathUnescape(text) // A text with a stray percent sign stays as it is.
		return cmp.Or(plain, text)
	}
	program, query, _ := strings.Cut(call.URL, "?")
	text := strings.Join([]string{strings.ReplaceAll(program, "/", " "), unescape(query), unescape(call.Details.Get(crawl.Body)), actionLine.FindString(call.Details.Get(crawl.ScriptHeaders))}, " ")
	return func(yield func(place, word string) bool) {
		place := ""
		for _, piece := range separators.Split(text, -1) {
			if !isNumber(piece) && !yield(place, piece) {
				return
			}
			place = names.ReplaceAllString(piece, "*")
		}
	}
}

func (p pattern) allows(place, word string) bool {
	return p.words[word] || len(p.values[place]) == cursorValues
}

func (p pattern) fits(call Miss) bool {
	for place, word := range wordsOf(call) {
		if !p.allows(place, word) {
			return false
		}
	}
	return true
}

// patterns are a render's, each under the name of a kind of call. They are guarded by requests.mu.
type patterns[Kind comparable] struct {
	byKind map[Kind]pattern
	words  int
}

func (ps *patterns[Kind]) learn(kind Kind, call Miss) {
	for place, word := range wordsOf(call) {
		if p := ps.byKind[kind]; p.words[word] || slices.Contains(p.values[place], word) {
			continue
		} else if p.allows(place, word) {
			p.values[place] = append(slices.Clip(p.values[place][1:]), word)
			continue
		} else if ps.words == maxPatternWords {
			continue
		}
		if ps.byKind == nil {
			ps.byKind = map[Kind]pattern{}
		}
		if ps.byKind[kind].words == nil {
			ps.byKind[kind] = pattern{map[string]bool{}, map[string][]string{}}
		}
		ps.byKind[kind].words[word] = true
		ps.byKind[kind].values[place] = append(ps.byKind[kind].values[place], word)
		ps.words++
	}
}
