package links

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode"
)

// defaultCharset is what browsers assume of a page that names no encoding.
const defaultCharset = "windows-1252"

// A charset is a document's character encoding. In nearly all encodings markup
// is plain ASCII, so a document is scanned as it is, and only those values are
// decoded that hold other bytes.
type charset struct {
	settled bool
	named   bool   // by the document, and not guessed
	name    string // empty for UTF-8, and for a mere guess
	// source is what values are decoded from, and query what the queries of URLs
	// are encoded in. Nil means UTF-8.
	source, query encoding.Encoding
	body          []byte // to guess from, if nothing settles it
}

// open applies a byte order mark or the Content-Type, and returns the text to scan.
func (c *charset) open(body []byte, contentType string) []byte {
	label := cmp.Or(parameter(lastType(contentType), "charset"), parameter(contentType, "charset"))
	for _, mark := range [...]struct{ bytes, label string }{
		{"\xef\xbb\xbf", "utf-8"}, {"\xfe\xff", "utf-16be"}, {"\xff\xfe", "utf-16le"},
	} {
		if rest, ok := bytes.CutPrefix(body, []byte(mark.bytes)); ok {
			body, label = rest, mark.label
			break
		}
	}
	*c = charset{body: body}
	switch named := lookup(label); {
	case named == nil:
	case isUTF16(named):
		c.settle(named)
		return decode(named, body)
	default:
		c.settle(named)
	}
	return c.unshift(body)
}

// isShifted reports whether the text has characters that are made of bytes such as '<', and so cannot be scanned as it is.
func (c *charset) isShifted() bool { return c.source == japanese.ISO2022JP }

// unshift decodes the whole text, if it is shifted.
func (c *charset) unshift(text []byte) []byte {
	if c.isShifted() {
		text, c.source = decode(c.source, text), nil
	}
	return text
}

// declare applies what the document says of itself, unless that is settled.
func (c *charset) declare(label string) {
	if c.settled {
		return
	}
	if named := lookup(label); named != nil {
		c.settle(named)
	}
}

func (c *charset) settle(named encoding.Encoding) {
	// A declaration that could be read as ASCII is not in UTF-16, whatever it says.
	if c.settled, c.named = true, true; named != unicode.UTF8 && !isUTF16(named) {
		c.source, c.query = named, named
		c.name, _ = htmlindex.Name(named)
	}
}

func (c *charset) encodeQueriesIn(label string) {
	if named := lookup(label); named != nil && named != unicode.UTF8 && !isUTF16(named) {
		c.query = named
	}
}

// guess settles the encoding of a document that declares none.
func (c *charset) guess() {
	if !c.settled && !isUTF8(c.body) {
		c.source, c.query = charmap.Windows1252, charmap.Windows1252
	}
	c.settled = true
}

// toUTF8 decodes a part of the scanned text.
func (c *charset) toUTF8(text []byte) []byte {
	if isASCII(text) {
		return text
	}
	if c.guess(); c.source != nil {
		return decode(c.source, text)
	}
	if !utf8.Valid(text) {
		return decode(unicode.UTF8, text)
	}
	return text
}

// encodeQuery puts a reference's query back into the document's encoding, as
// browsers do. The path stays in UTF-8.
func (c *charset) encodeQuery(ref []byte) []byte {
	if c.settled && c.query == nil || isASCII(ref) {
		return ref
	}
	ref, _, _ = bytes.Cut(ref, []byte("#"))
	start := bytes.IndexByte(ref, '?')
	if c.guess(); c.query == nil || start < 0 {
		return ref
	}
	// NUL stands in for '&' while characters that the encoding lacks become
	// "&#N;", so that those can be told from the query's own and escaped.
	query := bytes.ReplaceAll(ref[start:], []byte("&"), []byte{0})
	query, err := encoding.HTMLEscapeUnsupported(c.query.NewEncoder()).Bytes(query)
	if err != nil {
		return ref
	}
	encoded := bytes.Clone(ref[:start])
	for {
		plain, lacking, found := bytes.Cut(query, []byte("&#"))
		encoded = append(encoded, bytes.ReplaceAll(plain, []byte{0}, []byte("&"))...)
		if !found {
			return encoded
		}
		var number []byte
		number, query, _ = bytes.Cut(lacking, []byte(";"))
		encoded = append(append(append(encoded, "%26%23"...), number...), "%3B"...)
	}
}

// lookup returns the encoding with this label, or nil.
func lookup(label string) encoding.Encoding {
	if label == "" {
		return nil
	}
	if strings.EqualFold(label, "utf-8") {
		return unicode.UTF8
	}
	if named, err := htmlindex.Get(label); err == nil && named != encoding.Replacement {
		return named
	}
	return nil
}

func isUTF16(e encoding.Encoding) bool {
	if e == unicode.UTF8 {
		return false
	}
	name, _ := htmlindex.Name(e)
	return strings.HasPrefix(name, "utf-16")
}

// decode cannot fail: decoders replace what they do not understand. It stops at MaxBytes.
func decode(from encoding.Encoding, text []byte) []byte {
	decoded := make([]byte, min(3*len(text)+utf8.UTFMax, MaxBytes))
	n, _, _ := from.NewDecoder().Transform(decoded, text, true)
	return decoded[:n]
}

// looksLikeShiftJIS is for a style sheet that names no encoding, and whose page named none either. A wrong guess
// costs most with this one, in which a character can end in a backslash. Its usual first bytes are rare in all the others.
func looksLikeShiftJIS(text []byte) (likely bool) {
	if isUTF8(text) {
		return false
	}
	for i := 0; i < len(text)-1; i++ {
		switch first, second := text[i], text[i+1]; {
		case first < 0x80, 0xa1 <= first && first <= 0xdf: // a character by itself
		case first == 0x80, first == 0xa0, first > 0xfc, second < 0x40, second == 0x7f, second > 0xfc:
			return false
		default:
			likely = likely || first < 0xa0 && (second >= 0x80 || second == '\\')
			i++
		}
	}
	return likely
}

func isASCII(text []byte) bool {
	for len(text) >= 8 && binary.LittleEndian.Uint64(text)&0x8080808080808080 == 0 {
		text = text[8:]
	}
	for _, c := range text {
		if c >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// isUTF8 overlooks the last few bytes, where truncation may have split a character.
func isUTF8(text []byte) bool {
	for range utf8.UTFMax - 1 {
		if last, size := utf8.DecodeLastRune(text); last == utf8.RuneError && size == 1 {
			text = text[:len(text)-1]
		}
	}
	return utf8.Valid(text)
}

// parameter returns the value of name in text such as `text/html; charset="koi8-r"`.
func parameter(text, name string) string {
	_, rest, _ := strings.Cut(strings.ToLower(text), name)
	value, ok := strings.CutPrefix(strings.TrimSpace(rest), "=")
	if !ok {
		return ""
	}
	value = strings.TrimLeft(value, " \t\"'")
	if end := strings.IndexAny(value, " \t\"';,"); end >= 0 {
		return value[:end]
	}
	return value
}

// xmlEncoding returns the label in an XML declaration.
func xmlEncoding(text []byte) string {
	if !bytes.HasPrefix(text, []byte("<?xml")) {
		return ""
	}
	declaration, _, _ := bytes.Cut(text[:min(len(text), 256)], []byte("?>"))
	return parameter(string(declaration), "encoding")
}

// charsetRule returns the label in a style sheet's @charset rule.
func charsetRule(css []byte) string {
	rest, ok := bytes.CutPrefix(css[:min(len(css), 256)], []byte(`@charset "`))
	if !ok {
		return ""
	}
	label, _, _ := bytes.Cut(rest, []byte(`"`))
	return string(label)
}
