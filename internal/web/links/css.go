package links

import (
	"bytes"
	"unicode/utf8"
)

// findInCSS reports each url() and @import outside comments and strings.
func (f *Finder) findInCSS(css []byte) {
	importing := false // the last token was @import
	namespace := false // within @namespace, whose URL is only a name
	for at := 0; at < len(css); {
		rest, wasImporting := css[at:], importing
		importing = false
		switch c := rest[0]; {
		case isSpace(c):
			importing = wasImporting
			at++
		case c == '/' && bytes.HasPrefix(rest, []byte("/*")):
			importing = wasImporting
			_, rest, _ = bytes.Cut(rest[2:], []byte("*/"))
			at = len(css) - len(rest)
		case c == '"' || c == '\'':
			length, ok := f.readCSSString(rest)
			if at += length; ok && wasImporting {
				f.reportEmbed(f.cssValue)
			}
		case hasPrefixFold(rest, "url("):
			length, ok := f.readCSSURL(rest)
			if at += length; ok && !namespace {
				f.reportEmbed(f.cssValue)
			}
		case c == '@':
			word := rest[:1+cssWordLength(rest[1:])]
			importing, namespace = equalFold(word, "@import"), equalFold(word, "@namespace")
			at += len(word)
		default:
			namespace = namespace && c != ';'
			at += max(1, cssWordLength(rest))
		}
	}
}

func cssWordLength(text []byte) (n int) {
	for ; n < len(text); n++ {
		if c := text[n]; c == '\\' && n+1 < len(text) {
			n++
		} else if !isLetter(c) && !isDigit(c) && c != '-' && c != '_' && c < utf8.RuneSelf {
			break
		}
	}
	return n
}

// readCSSString puts the string that text begins with into f.cssValue. It
// reports false if a line break spoils it.
func (f *Finder) readCSSString(text []byte) (length int, ok bool) {
	f.cssValue = f.cssValue[:0]
	for at := 1; at < len(text); {
		switch c := text[at]; c {
		case text[0]:
			return at + 1, true
		case '\n', '\r', '\f':
			return at, false
		case '\\':
			at += 1 + f.readCSSEscape(text[at+1:])
		default:
			f.cssValue = append(f.cssValue, c)
			at++
		}
	}
	return len(text), true
}

// readCSSURL is readCSSString for text that begins with "url(".
func (f *Finder) readCSSURL(text []byte) (length int, ok bool) {
	at := len(text) - len(trimSpace(text[len("url("):]))
	if at < len(text) && (text[at] == '"' || text[at] == '\'') {
		length, ok = f.readCSSString(text[at:])
		return at + length, ok
	}
	f.cssValue, ok = f.cssValue[:0], true
	for ended := false; at < len(text); {
		c := text[at]
		at++
		switch {
		case c == ')':
			return at, ok
		case isSpace(c):
			ended = true
		case c == '\\':
			at += f.readCSSEscape(text[at:])
			ok = ok && !ended
		case ended || c == '"' || c == '\'' || c == '(':
			ok = false
		default:
			f.cssValue = append(f.cssValue, c)
		}
	}
	return at, false // The sheet was cut short, and so perhaps was the URL.
}

// readCSSEscape adds what follows a backslash to f.cssValue, and returns its length.
func (f *Finder) readCSSEscape(text []byte) int {
	code, length := parseCodePoint(text[:min(len(text), 6)], 16)
	if length > 0 {
		f.cssValue = utf8.AppendRune(f.cssValue, code)
	}
	switch rest := text[length:]; {
	case len(rest) == 0:
		return length
	case bytes.HasPrefix(rest, []byte("\r\n")):
		return length + 2
	case length > 0 && !isSpace(rest[0]):
		return length
	case length == 0 && rest[0] != '\n' && rest[0] != '\r' && rest[0] != '\f':
		f.cssValue = append(f.cssValue, rest[0])
	}
	return length + 1
}
