package links

import (
	"bytes"
	"regexp"
)

// A TextReader is given a document's text in order, as it is written: neither its encoding nor its
// character references are undone. The bytes are valid only during the call.
type TextReader interface {
	// Text takes what lies between two tags.
	Text(text []byte)
	// Script takes the content of a script element, which may be data.
	Script(text []byte)
}

func (s *htmlScanner) read(text []byte) {
	if s.reader != nil {
		s.reader.Text(text)
	}
}

func (s *htmlScanner) readScript(text []byte) {
	if s.reader != nil {
		s.reader.Script(text)
	}
}

// labelReach is how far behind its href a link's label is sought. An icon may lie between them.
const labelReach = 1 << 10

var iconName = regexp.MustCompile(`(?i)\s(?:title|aria-label|alt)=("[^"]+|'[^']+|[^\s"'>]+)`)

// Label returns the first text inside the link that Find is yielding, or else the name of its icon, or nothing if that is no a element.
// It is valid until the call of yield returns.
func (f *Finder) Label() []byte {
	if !f.anchor.present() {
		return nil
	}
	end := min(len(f.scanner.text), int(f.anchor.end)+labelReach)
	rest := f.scanner.text[f.anchor.end:end]
	for len(rest) > 0 && !isTagName(rest, "/a") {
		_, rest, _ = bytes.Cut(rest, []byte(">"))
		start := end - len(rest)
		var text []byte
		text, rest, _ = bytes.Cut(rest, []byte("<"))
		if len(trimSpace(text)) > 0 {
			return bytes.TrimSpace(f.attribute(span{int32(start), int32(start + len(text))}))
		}
	}
	start := max(0, int(f.anchor.start)-labelReach)
	start += max(0, bytes.LastIndexByte(f.scanner.text[start:f.anchor.start], '<'))
	if at := iconName.FindSubmatchIndex(f.scanner.text[start : end-len(rest)]); at != nil {
		return bytes.TrimLeft(f.attribute(span{int32(start + at[2]), int32(start + at[3])}), `"'`)
	}
	return nil
}
