package index

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

const (
	maxMIMEBytes = 100
	// maxOddMIME bounds the bytes of a quoted type. RFC 6838 allows 255, and this keeps a row about as large as a long URL can make it.
	maxOddMIME = 16 << 10
)

// SetType takes the value of a response's first Content-Type. Without one it must not be called.
func (e *Entry) SetType(contentType string) {
	kind := contentType
	if end := strings.IndexAny(kind, "; \t"); end >= 0 {
		kind = kind[:end]
	}
	e.MIME = Printable(kind[:min(len(kind), maxMIMEBytes)], "")
	if e.MIME == "" || e.MIME != kind {
		e.OddMIME = quoteAsPython(indexersType(contentType))
	}
}

// indexersType returns the type as cdxj-indexer reads it: in UTF-8 or else Latin-1, and with Python's idea of a space.
func indexersType(contentType string) (kind []rune) {
	inUTF8 := utf8.ValidString(contentType)
	for rest := contentType; rest != "" && len(kind) < maxOddMIME; {
		r, size := rune(rest[0]), 1
		if inUTF8 {
			r, size = utf8.DecodeRuneInString(rest)
		}
		rest = rest[size:]
		switch space := unicode.IsSpace(r) || 0x1c <= r && r <= 0x1f; {
		case r == ';', space && len(kind) > 0:
			return kind
		case !space:
			kind = append(kind, r)
		}
	}
	return kind
}

// quoteAsPython returns a JSON string in ASCII. The text has no spaces.
func quoteAsPython(text []rune) string {
	quoted := []byte{'"'}
	for _, unit := range utf16.Encode(text) {
		if len(quoted) > maxOddMIME {
			break
		}
		switch {
		case unit == '"', unit == '\\':
			quoted = append(quoted, '\\', byte(unit))
		case unit == '\b':
			quoted = append(quoted, `\b`...)
		case unit < ' ', unit > '~':
			quoted = fmt.Appendf(quoted, `\u%04x`, unit)
		default:
			quoted = append(quoted, byte(unit))
		}
	}
	return string(append(quoted, '"'))
}
