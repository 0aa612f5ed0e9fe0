package links

import (
	"bytes"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding/charmap"
)

const maxEntityBytes = len("&CounterClockwiseContourIntegral;")

// appendUnescaped appends an attribute's value with its character references
// replaced. The rules for text would break URLs: they find a © in "?a=1&copy=2".
func appendUnescaped(to, value []byte) []byte {
	for {
		i := bytes.IndexByte(value, '&')
		if i < 0 {
			return append(to, value...)
		}
		to, value = append(to, value[:i]...), value[i:]
		var used int
		if bytes.HasPrefix(value, []byte("&#")) {
			to, used = appendNumeric(to, value)
		} else {
			to, used = appendNamed(to, value)
		}
		value = value[used:]
	}
}

// appendNamed appends what the '&' that text begins with stands for, and returns how much of text that was.
func appendNamed(to, text []byte) (_ []byte, used int) {
	end := 1
	for end < len(text) && (isLetter(text[end]) || isDigit(text[end])) {
		end++
	}
	if end < len(text) && text[end] == ';' {
		end++
	} else if end < len(text) && text[end] == '=' {
		return append(to, '&'), 1
	}
	if string(text[:end]) == "&amp;" {
		return append(to, '&'), end
	}
	if end < len("&lt") || end > maxEntityBytes {
		return append(to, '&'), 1
	}
	// If only a prefix of the name is an entity, its remainder makes the result longer than this.
	longest := 1
	if text[end-1] == ';' {
		longest = 2
	}
	if plain := html.UnescapeString(string(text[:end])); utf8.RuneCountInString(plain) <= longest {
		return append(to, plain...), end
	}
	return append(to, '&'), 1
}

// appendNumeric is appendNamed for text that begins with "&#".
func appendNumeric(to, text []byte) (_ []byte, used int) {
	start, radix := len("&#"), rune(10)
	if hasPrefixFold(text, "&#x") {
		start, radix = len("&#x"), 16
	}
	code, digits := parseCodePoint(text[start:], radix)
	if digits == 0 {
		return append(to, '&'), 1
	}
	if used = start + digits; used < len(text) && text[used] == ';' {
		used++
	}
	if 0x80 <= code && code <= 0x9f { // Authors who write these mean Windows-1252.
		if meant := charmap.Windows1252.DecodeByte(byte(code)); meant != utf8.RuneError {
			code = meant
		}
	}
	return utf8.AppendRune(to, code), used
}

// parseCodePoint reads the digits that text begins with. Zero, and what is too
// large, become the replacement character, in HTML and in CSS alike.
func parseCodePoint(text []byte, radix rune) (code rune, digits int) {
	for _, c := range text {
		digit := radix
		if isDigit(c) {
			digit = rune(c - '0')
		} else if isLetter(c) {
			digit = rune(c|0x20-'a') + 10
		}
		if digit >= radix {
			break
		}
		code, digits = min(code*radix+digit, utf8.MaxRune+1), digits+1
	}
	if code == 0 || code > utf8.MaxRune {
		code = utf8.RuneError
	}
	return code, digits
}
