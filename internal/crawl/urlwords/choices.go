package urlwords

// A link that switches a site's language may have any URL. But it must tell people what it does, and for that it names the language.

import (
	"bytes"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"
	"golang.org/x/text/language/display"
)

const maxChoiceBytes = 40

// choices has the names and the codes of languages, and the codes of currencies, in lower case.
var choices = sync.OnceValue(func() map[string]bool {
	all := map[string]bool{}
	for _, base := range display.Supported.BaseLanguages() {
		if code := base.String(); len(code) == len("en") { // Nearly any three letters are some language's code.
			all[code], all[strings.ToLower(display.Self.Name(base))], all[strings.ToLower(display.English.Languages().Name(base))] = true, true, true
		}
	}
	for units := currency.Query(); units.Next(); {
		all[strings.ToLower(units.Unit().String())] = true
	}
	for _, word := range []string{"", "id", "no", "all", "top", "try", "php"} { // These mostly mean something else.
		delete(all, word)
	}
	return all
})

// LabelChooses reports whether a label names only a language, a currency or a style, as do "English (UK)", "En español" and "Mobile site".
func LabelChooses(label []byte) (chooses bool) {
	if len(label) > maxChoiceBytes {
		return false
	}
	label, _, _ = bytes.Cut(label, []byte("("))
	chooses = bytes.ContainsAny(label, "$€£¥")
	for word := range bytes.FieldsFuncSeq(label, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M, unicode.N) }) {
		var room [maxChoiceBytes]byte
		lower := room[:0]
		for _, r := range string(word) {
			lower = utf8.AppendRune(lower, unicode.ToLower(r))
		}
		switch string(lower) {
		case "in", "auf", "em", "på", "version", "site", "switch", "view", "read", "mode", "theme", "high":
		case "mobile", "desktop", "dark", "light", "contrast":
			chooses = true
		default:
			if chooses = choices()[string(lower)]; !chooses {
				return false
			}
		}
	}
	return chooses
}
