package crawl

// RFC 3986, section 6.2.2, makes %c3%a9 the same as %C3%A9, and %7E the same as ~. A URL is
// fetched as its site wrote it, but neither a prefix nor a pattern goes by that spelling.

import (
	"bytes"
	"encoding/hex"
	"regexp"
	"strings"
)

const upperHex, lowerHex = "0123456789ABCDEF", "0123456789abcdef"

// respell writes a URL's escapes with some digits, and undoes those that are needless.
func respell(url []byte, digits string) []byte {
	if bytes.IndexByte(url, '%') < 0 {
		return url
	}
	spelt := make([]byte, 0, len(url))
	for i := 0; i < len(url); i++ {
		var decoded [1]byte
		if url[i] != '%' || i+2 >= len(url) {
			spelt = append(spelt, url[i])
		} else if _, err := hex.Decode(decoded[:], url[i+1:i+3]); err != nil {
			spelt = append(spelt, '%')
		} else if c := decoded[0]; isUnreserved(c) {
			spelt, i = append(spelt, c), i+2
		} else {
			spelt, i = append(spelt, '%', digits[c>>4], digits[c&15]), i+2
		}
	}
	return spelt
}

func isUnreserved(c byte) bool {
	return 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' || c == '-' || c == '.' || c == '_' || c == '~'
}

// A spelling is a way in which a user may have written a URL's escapes.
type spelling struct{ digits, tilde string }

// escapesTilde matches the patterns that name %7E. One for any escape, such as %, does not mean a tilde.
var escapesTilde = regexp.MustCompile(`(?i)%7[^0-9a-df]|%.*7[\[(?:]*e`).MatchString

// spellingsOf returns those in which a pattern is to see a URL, besides the URL's own.
func spellingsOf(pattern string) (spellings []spelling) {
	if strings.ContainsAny(pattern, "%~") {
		spellings = append(spellings, spelling{upperHex, "~"}, spelling{lowerHex, "~"})
	}
	if escapesTilde(pattern) {
		spellings = append(spellings, spelling{upperHex, "%7E"}, spelling{lowerHex, "%7e"})
	}
	return spellings
}

// of returns nil for a URL that is spelt so already.
func (s spelling) of(url []byte) []byte {
	other := respell(url, s.digits)
	if bytes.IndexByte(other, '~') >= 0 {
		other = bytes.ReplaceAll(other, []byte("~"), []byte(s.tilde))
	}
	if bytes.Equal(other, url) {
		return nil
	}
	return other
}
