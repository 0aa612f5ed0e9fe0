package public

// A key lowers only the letters of ASCII, and leaves the escapes of all others apart. This file makes a block cover those too.

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// withFolded returns some normalised URLs, and the folded forms of those that have letters beyond ASCII.
// The unfolded forms stay, because the start of a URL in an old encoding may not fold as the whole URL does.
func withFolded(urls ...string) []string {
	for _, url := range urls {
		if strings.Contains(url, "%") && wideByte.MatchString(url) {
			urls = append(urls, fold(url))
		}
	}
	return urls
}

var (
	// wideByte matches the escape of a byte beyond ASCII, however often it was escaped.
	wideByte = regexp.MustCompile(`%(25)*[89a-fA-F][0-9a-fA-F]`)
	// In Turkish, the capitals of "i" and "ı" are "İ" and "I".
	oneI = strings.NewReplacer("ı", "i", "i\u0307", "i")
)

// fold unescapes only bytes beyond ASCII, so that no "/" or "?" comes or goes. Accents stay, in one of their two encodings.
func fold(url string) string {
	var text []rune
	for plain := wideByte.ReplaceAllStringFunc(url, index.UnescapeFully); plain != ""; {
		c, size := utf8.DecodeRuneInString(plain)
		if size == 1 { // A byte that is not UTF-8 is taken for Latin-1. Most old encodings have their capitals in the same places.
			c = rune(plain[0])
		}
		text, plain = append(text, c), plain[size:]
	}
	return index.Printable(norm.NFC.String(oneI.Replace(cases.Fold().String(norm.NFD.String(string(text))))), "")
}
