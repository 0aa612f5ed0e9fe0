package links

import "bytes"

// A TextReader is given a document's text in order, as it is written: neither its encoding nor its
// character references are undone. The bytes are valid only during the call.
type TextReader interface {
	// Text takes what lies between two tags.
	Text(text []byte)
	// Script takes the content of a script element, which may be data.
	Script(text []byte)
	// Drawing takes a part of a picture that lies in the page itself: a data URL, or the geometry of a shape in SVG.
	Drawing(part []byte)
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

// readDrawing takes a closed start tag, whose attributes begin at at.
func (s *htmlScanner) readDrawing(t *tag, at int) {
	if source := t.src.in(s.text); hasPrefixFold(source, "data:image/") {
		s.reader.Drawing(source)
	}
	for s.foreign > 0 && !s.isXML() && s.text[at] != '>' {
		if s.text[at] == '/' || isSpace(s.text[at]) {
			at++
			continue
		}
		name, value, next := s.attribute(at)
		switch at = next; string(name) { // Others may have ids, which some programs make up anew for each page.
		case "d", "points", "x", "y", "x1", "y1", "x2", "y2", "cx", "cy", "r", "rx", "ry", "width", "height", "transform":
			s.reader.Drawing(value.in(s.text))
		}
	}
}

// labelReach is how far behind its href a link's label is sought. An icon may lie between them.
const labelReach = 1 << 10

// IsPreview reports whether the embed that Find is yielding is one with which other sites show a link to the page.
func (f *Finder) IsPreview() bool { return f.preview }

// Label returns the first text inside the link that Find is yielding, or else the name of its icon, or nothing if that is no a element.
// It is valid until the call of yield returns.
func (f *Finder) Label() []byte {
	if !f.anchor.present() {
		return nil
	}
	for text := range f.texts {
		return text
	}
	return f.nameOfIcon()
}

// inside returns where the content of the link ends, as far as it is read.
func (f *Finder) inside() (end int) {
	end = min(len(f.scanner.text), int(f.anchor.end)+labelReach)
	rest := f.scanner.text[f.anchor.end:end]
	f.proceed(labelReach)
	for len(rest) > 0 && !isTagName(rest, "/a") && !isTagName(rest, "a") {
		_, rest, _ = bytes.Cut(rest, []byte(">"))
		_, rest, _ = bytes.Cut(rest, []byte("<"))
	}
	return end - len(rest)
}

// texts yields each piece of text inside the link. It is valid until the next.
func (f *Finder) texts(yield func([]byte) bool) {
	end := min(len(f.scanner.text), int(f.anchor.end)+labelReach)
	rest := f.scanner.text[f.anchor.end:end]
	f.proceed(labelReach)
	for len(rest) > 0 && !isTagName(rest, "/a") && !isTagName(rest, "a") {
		_, rest, _ = bytes.Cut(rest, []byte(">"))
		start := end - len(rest)
		var text []byte
		text, rest, _ = bytes.Cut(rest, []byte("<"))
		if len(trimSpace(text)) > 0 && !yield(bytes.TrimSpace(f.attribute(span{int32(start), int32(start + len(text))}))) {
			return
		}
	}
}

// nameOfIcon returns the name that the link or a picture in it has in place of a text, or nothing.
func (f *Finder) nameOfIcon() []byte {
	start := max(0, int(f.anchor.start)-labelReach)
	start += max(0, bytes.LastIndexByte(f.scanner.text[start:f.anchor.start], '<'))
	if from, to := findIconName(f.scanner.text[start:f.inside()]); to > 0 {
		return bytes.TrimLeft(f.attribute(span{int32(start + from), int32(start + to)}), `"'`)
	}
	return nil
}

// findIconName returns where the value of the first title, aria-label or alt lies, with its opening quote. Both are zero if none has one.
func findIconName(markup []byte) (from, to int) {
	for {
		equals := bytes.IndexByte(markup[from:], '=')
		if equals < 0 {
			return 0, 0
		}
		from += equals + 1
		if !endsInIconAttribute(markup[:from-1]) || from == len(markup) {
			continue
		}
		begin, ends := from, "\t\n\f\r \"'>"
		if quote := markup[from]; quote == '"' || quote == '\'' {
			begin, ends = from+1, string(quote)
		}
		if to = len(markup); bytes.ContainsAny(markup[begin:], ends) {
			to = begin + bytes.IndexAny(markup[begin:], ends)
		}
		if to > begin {
			return from, to
		}
	}
}

func endsInIconAttribute(markup []byte) bool {
	for _, name := range [...]string{"title", "aria-label", "alt"} {
		if at := len(markup) - len(name); at > 0 && isSpace(markup[at-1]) && hasPrefixFold(markup[at:], name) {
			return true
		}
	}
	return false
}
