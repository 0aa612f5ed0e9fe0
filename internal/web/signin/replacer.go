package signin

import (
	"maps"
	"slices"
	"sort"
	"strings"
)

// A replacer exchanges words for others, and prefers the longer of
// two that begin alike. It takes little more memory than the words, where a strings.Replacer takes twenty times that.
type replacer struct {
	text  string    // each word, and then its replacement
	words []span    // in their order
	also  *replacer // whose words count too, unless it is nil
}

type span struct{ start, end, replacementEnd int32 }

func newReplacer(words map[string]string) *replacer {
	r := &replacer{words: make([]span, 0, len(words))}
	var text []byte
	for _, old := range slices.Sorted(maps.Keys(words)) {
		r.words = append(r.words, span{int32(len(text)), int32(len(text) + len(old)), int32(len(text) + len(old) + len(words[old]))})
		text = append(append(text, old...), words[old]...)
	}
	r.text = string(text)
	return r
}

func (r *replacer) size() int { return len(r.text) + 12*len(r.words) }

// Replace returns the text with all its words exchanged.
func (r *replacer) Replace(text string) string {
	replaced := make([]byte, 0, len(text))
	for at := 0; at < len(text); {
		length, replacement := r.replacementAt(text[at:])
		if r.also != nil {
			if n, other := r.also.replacementAt(text[at:]); n > length {
				length, replacement = n, other
			}
		}
		at, replaced = at+length, append(replaced, replacement...)
	}
	return string(replaced)
}

// replacementAt returns the length and the replacement of the longest word with which the text begins, or else its first byte.
func (r *replacer) replacementAt(text string) (int, string) {
	first := text[:1]
	for words := r.words; text != ""; {
		words = words[:sort.Search(len(words), func(i int) bool { return r.text[words[i].start:words[i].end] > text })]
		if len(words) == 0 {
			break
		}
		last := words[len(words)-1]
		word := r.text[last.start:last.end]
		if strings.HasPrefix(text, word) {
			return len(word), r.text[last.end:last.replacementEnd]
		}
		// Any earlier word that fits is within what the two have in common.
		text = text[:sort.Search(min(len(word), len(text)), func(i int) bool { return word[:i+1] != text[:i+1] })]
	}
	return 1, first
}
