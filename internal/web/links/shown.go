package links

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// MaxTextBytes is about where a document's text is cut.
const MaxTextBytes = 1 << 20

// Text returns the title of a page or a plain text, and what a reader sees of it without scripts and style sheets.
// The text is valid UTF-8, with a line for each paragraph and one space between words. Other documents have none.
func Text(body []byte, contentType string) (title, text string) {
	page, isMarkup := Decode(body, contentType)
	shown := &shownText{text: make([]byte, 0, min(len(page)/2, MaxTextBytes))}
	if !isMarkup {
		for line := range bytes.Lines(page) {
			shown.add(line)
			shown.gap = '\n'
		}
		return "", string(shown.text)
	}
	if formatOf("", contentType) == formatXHTML {
		return shown.scan(page, formatXHTML)
	}
	return shown.scan(page, formatHTML)
}

// OwnWords returns a page's title and text on one line, without the labels of its links, and without what it tells browsers that run no scripts.
func OwnWords(page []byte) string {
	page, _ = Decode(page, "text/html")
	title, text := (&shownText{onlyOwn: true}).scan(page, formatHTML)
	return strings.TrimSpace(title + " " + strings.ReplaceAll(text, "\n", " "))
}

// scan takes markup in UTF-8.
func (t *shownText) scan(page []byte, format format) (title, text string) {
	f := Finder{scanner: htmlScanner{follow: func(ref) {}, shownText: t}, charset: charset{settled: true}}
	f.scanner.scan(page, format)
	return f.title(), string(t.text)
}

// A shownText collects a page's text for the scanner. Its add and take do nothing if it is nil.
type shownText struct {
	text      []byte
	gap       byte // that is due before the next word, or zero
	inTitle   bool // until the next tag
	unshown   bool // within an element that it omits
	onlyOwn   bool // see OwnWords
	templates int  // that are open, apart from those that a browser shows
}

// take is for text that may have character references.
func (t *shownText) take(text []byte) {
	if t != nil && bytes.IndexByte(text, '&') >= 0 {
		text = []byte(html.UnescapeString(string(text)))
	}
	t.add(text)
}

func (t *shownText) add(text []byte) {
	if t == nil || t.inTitle || t.unshown || t.templates > 0 {
		return
	}
	const softHyphen = '\u00ad'
	for at := 0; at < len(text) && len(t.text) < MaxTextBytes; {
		r, size := utf8.DecodeRune(text[at:])
		switch {
		case r <= ' ' || r >= 0x7f && (unicode.IsSpace(r) || unicode.IsControl(r)):
			t.space()
		case r != softHyphen:
			if t.gap != 0 && len(t.text) > 0 {
				t.text = append(t.text, t.gap)
			}
			t.text, t.gap = utf8.AppendRune(t.text, r), 0
			start := at + size
			for at+size < len(text) && text[at+size]-'!' <= '~'-'!' && len(t.text)+at+size-start < MaxTextBytes {
				size++
			}
			t.text = append(t.text, text[start:at+size]...)
		}
		at += size
	}
}

func (t *shownText) space() {
	if t.gap == 0 {
		t.gap = ' '
	}
}

// open takes a start tag. The name is in lower case.
func (t *shownText) open(name, attributes []byte, isEmpty bool) {
	element := t.part(name)
	switch t.inTitle = element == atom.Title && !isEmpty; {
	case isEmpty:
	case element == atom.Template && (t.templates > 0 || !bytes.Contains(attributes, []byte("shadowrootmode"))):
		t.templates++
	case t.omits(element):
		t.unshown = true
	}
}

// close takes the name of an end tag.
func (t *shownText) close(name []byte) {
	var buffer nameBuffer
	element := t.part(buffer.lower(name))
	switch t.inTitle = false; {
	case element == atom.Template:
		t.templates = max(0, t.templates-1)
	case t.omits(element):
		t.unshown = false
	}
}

func (t *shownText) omits(element atom.Atom) bool {
	return element == atom.Noframes || element == atom.Noembed || t.onlyOwn && (element == atom.A || element == atom.Noscript)
}

// part notes how a tag parts the words around it.
func (t *shownText) part(name []byte) atom.Atom {
	element := atom.Lookup(name)
	if isBlock(element) {
		t.gap = '\n'
	} else if !isInline(element) {
		t.space()
	}
	return element
}

// isInline is for the elements that may begin within a word.
func isInline(tag atom.Atom) bool {
	switch tag {
	case atom.A, atom.Abbr, atom.B, atom.Bdi, atom.Bdo, atom.Big, atom.Cite, atom.Code, atom.Data, atom.Del, atom.Dfn, atom.Em, atom.Font, atom.I, atom.Ins, atom.Kbd,
		atom.Mark, atom.Nobr, atom.Q, atom.S, atom.Samp, atom.Small, atom.Span, atom.Strike, atom.Strong, atom.Sub, atom.Sup, atom.Time, atom.Tt, atom.U, atom.Var, atom.Wbr:
		return true
	}
	return false
}

func isBlock(tag atom.Atom) bool {
	switch tag {
	case atom.Address, atom.Article, atom.Aside, atom.Blockquote, atom.Br, atom.Caption, atom.Dd, atom.Details, atom.Div, atom.Dt, atom.Figcaption, atom.Footer, atom.Form,
		atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6, atom.Header, atom.Hr, atom.Li, atom.Main, atom.Nav, atom.P, atom.Pre, atom.Section, atom.Summary, atom.Table, atom.Tr:
		return true
	}
	return false
}
