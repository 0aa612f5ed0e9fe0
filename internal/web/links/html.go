package links

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
)

// A span is a part of the document. None starts at zero, so the zero span means "absent".
type span struct{ start, end int32 }

func (s span) present() bool         { return s.start != 0 }
func (s span) in(text []byte) []byte { return text[s.start:s.end] }
func (s span) cut(bytes int32) span  { return span{s.start, min(s.end, s.start+bytes)} }

// A ref is text that holds URLs.
type ref struct {
	span
	syntax syntax
}

// maxRefs take 768 KiB.
const maxRefs = 64 << 10

type syntax byte

const (
	nothing syntax = iota
	linkURL
	translationURL
	embedURL
	frameURL       // an embedURL that a frame shows
	likelyEmbedURL // by a convention that not every site keeps to
	previewURL     // likewise, and the page does not show it: see isPreview
	mediaURL       // a linkURL that a sitemap or a feed gives as a picture, a sound or a film
	mediaText      // a feedURL that is such
	sourceSet
	imageOrSet // it can be read as either
	refresh
	fallbackRefresh // only for browsers without scripts or frames
	handler         // of an event
	menuHandler     // of a select element, whose options follow
	option
	settings // of a plug-in
	styleAttribute
	styleElement
	foreignStyleElement // of SVG or XHTML, in which character references count
	scriptElement
	importMap
	frameDocument // a srcdoc
	appletTag     // all of its attributes
	writtenURL    // an embed that an XSLT sheet writes out
	writtenStyle  // CSS likewise

	// In feeds and sitemaps:
	feedURL  // an element's text, with any CDATA sections
	feedText // likewise, but it may also be HTML, or only words
	linkSet  // a srcset
	baseStart
	baseEnd
)

// littleText is the most characters that a page may show and still count as blank. "Loading, please wait" has fewer.
const littleText = 64

// An htmlScanner finds refs by the rules of the HTML tokenizer. It differs from
// a browser in reading the fallbacks (noscript, noframes, noembed) as markup,
// since an archive may be replayed with or without what they stand in for.
type htmlScanner struct {
	text    []byte
	format  format
	foreign int // how many svg and math elements are open

	tag tag // the latest start tag

	templates  int // likewise
	inFallback bool

	follow func(ref)  // if set, it takes the refs as they are found
	reader TextReader // if set, it is given the text

	shownText *shownText // if set, it collects what a reader sees

	refs    []ref  // or else the first maxRefs are kept
	base    span   // of the first base element that has an href
	charset string // as first declared
	title   span   // the text of the first title element

	feed      feed
	frames    frames
	transform uint64 // the outline of the name of its XSLT sheet
	cutShort  bool

	nofollow    bool
	hasRoot     bool
	hasSheet    bool
	inNoscript  bool
	hasHandler  bool // a script in an attribute
	posts       bool // It has a form that may be a pager or a notice, which only a browser can tell.
	hasScript   bool
	hasContent  bool
	hasMount    bool       // an empty div with an id, which is where a script puts a map or an application
	scripts     uint64     // see Summary.Scripts
	heldScripts uint64     // likewise, of those whose types browsers do not run
	cues        []uint64   // the outlines of their names, once each
	named       []span     // the values of the first maxRefs class and id attributes, and the names of elements
	elements    [64]uint64 // the beginnings of names that are among those
	custom      []span     // the attributes of the first elements that scripts define
	data        []datum    // the first data attributes
	givers      []giver    // see given.go
	shown       int        // characters that a browser shows before any script has run, counted up to littleText
}

// reset makes the scanner as new, but keeps the memory of its lists.
func (s *htmlScanner) reset() {
	*s = htmlScanner{refs: s.refs[:0], cues: s.cues[:0], named: s.named[:0], data: s.data[:0], givers: s.givers[:0], custom: s.custom[:0]}
}

func (s *htmlScanner) isXML() bool {
	return s.format == formatXHTML || s.format == formatFeed || s.format == formatXSLT
}

func (s *htmlScanner) needsBrowser() bool {
	return s.isTransformed() || s.hasScript && s.shown < littleText && (!s.hasContent || s.hasMount) && !s.isXML()
}

// show counts text that lies between tags.
func (s *htmlScanner) show(text []byte) {
	s.read(text)
	if s.shownText != nil {
		s.shownText.take(text)
	}
	if s.shown >= littleText {
		return
	}
	before := s.shown
	for i := 0; i < len(text) && s.shown < littleText && !s.inNoscript; i++ {
		if !isSpace(text[i]) {
			s.shown++
		}
	}
	if !s.inFallback {
		s.frames.shown += s.shown - before
	}
}

// showContent notes a link, a film or a frame.
func (s *htmlScanner) showContent() { s.hasContent = s.hasContent || !s.inNoscript }

func (s *htmlScanner) scan(text []byte, format format) {
	s.text, s.format = text, format
	if s.isXML() {
		s.foreign = len(text) // More than can be closed.
		s.charset = xmlEncoding(text)
	}
	s.scanFrom(0)
}

func (s *htmlScanner) scanFrom(at int) {
	for text := s.text; at < len(text); {
		if text[at] != '<' {
			end := indexFrom(text, at, '<')
			if s.show(text[at:end]); end == len(text) {
				return
			}
			at = end
		}
		at = s.markup(at + 1)
	}
}

// indexFrom returns where the next c lies, or the end of the text. Most texts and values
// are so short that looking at eight bytes, twice, costs less than calling the library.
func indexFrom(text []byte, at int, c byte) int {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	if at+16 <= len(text) {
		next := text[at : at+16]
		first, second := binary.LittleEndian.Uint64(next)^ones*uint64(c), binary.LittleEndian.Uint64(next[8:])^ones*uint64(c)
		first, second = (first-ones)&^first&tops, (second-ones)&^second&tops
		if first|second != 0 {
			zeros := bits.TrailingZeros64(first)
			return at + (zeros+zeros/64*bits.TrailingZeros64(second))/8
		}
		at += 16
	}
	if skip := bytes.IndexByte(text[at:], c); skip >= 0 {
		return at + skip
	}
	return len(text)
}

// markup reads what follows a '<', and returns where text resumes. So do the
// methods that it calls.
func (s *htmlScanner) markup(at int) int {
	rest := s.text[at:]
	switch {
	case len(rest) == 0:
		return at
	case isLetter(rest[0]):
		return s.startTag(at)
	case rest[0] == '/' && len(rest) > 1 && isLetter(rest[1]):
		return s.endTag(at + 1)
	case bytes.HasPrefix(rest, []byte("!--")):
		return s.comment(at + len("!--"))
	case s.foreign > 0 && bytes.HasPrefix(rest, []byte("![CDATA[")):
		end := s.after(at, "]]>")
		s.read(s.text[at:end])
		s.shownText.add(bytes.TrimSuffix(s.text[at+len("![CDATA["):end], []byte("]]>")))
		return end
	case s.isXML() && !s.hasRoot && isTagName(rest, "?xml-stylesheet"):
		return s.styleInstruction(at + len("?xml-stylesheet"))
	case rest[0] == '!' || rest[0] == '?' || rest[0] == '/':
		return s.after(at, ">")
	}
	s.shownText.add(s.text[at-1 : at])
	return at
}

func (s *htmlScanner) after(at int, end string) int {
	if i := bytes.Index(s.text[at:], []byte(end)); i >= 0 {
		return at + i + len(end)
	}
	return len(s.text)
}

func (s *htmlScanner) comment(start int) int {
	for at := s.after(start, ">"); at < len(s.text); at = s.after(at, ">") {
		// The opening dashes can close it too, as in "<!-->", but not with a '!'.
		if bytes.HasSuffix(s.text[:at], []byte("-->")) || bytes.HasSuffix(s.text[start:at], []byte("--!>")) {
			return at
		}
	}
	return len(s.text)
}

func (s *htmlScanner) endTag(at int) int {
	end := s.nameEnd(at)
	s.closeBase(s.text[at:end], at)
	if s.shownText != nil {
		s.shownText.close(s.text[at:end])
	}
	if name := s.text[at:end]; s.foreign > 0 && (equalFold(name, "svg") || equalFold(name, "math")) {
		s.foreign--
	} else if s.inNoscript && equalFold(name, "noscript") {
		s.inNoscript = false
	} else if s.templates > 0 && equalFold(name, "template") {
		s.templates--
	}
	if end < len(s.text) && s.text[end] == '>' {
		return end + 1
	}
	var ignored tag
	end, _ = s.attributes(end, &ignored)
	return end
}

func (s *htmlScanner) startTag(at int) int {
	t, nameEnd := &s.tag, s.nameEnd(at)
	t.reset()
	end, closed := s.attributes(nameEnd, t)
	if !closed {
		return end
	}
	var buffer nameBuffer
	name := buffer.lower(s.text[at:nameEnd])
	if !s.hasRoot {
		s.format = rootFormat(s.format, s.text[at:nameEnd], s.text[at:end])
		s.hasRoot, s.feed.open = true, s.format == formatFeed
	}
	if s.shownText != nil {
		s.shownText.open(localName(name), s.text[nameEnd:end], t.selfClosing && s.foreign > 0)
	}
	switch s.format {
	case formatOther:
		return len(s.text)
	case formatFeed:
		s.foreign = len(s.text)
		s.feed.lastTag, s.feed.basedAtLastTag = at-len("<"), s.feed.based
		return s.feedElement(s.text[at:nameEnd], t, end)
	case formatXSLT:
		return s.transformElement(s.text[at:nameEnd], t, end)
	case formatXHTML:
		if local := localName(name); len(local) < len(name) {
			s.element(local, t)
			return end
		}
	}
	t.all = span{int32(nameEnd), int32(end)}
	if isControl(s.text[at:nameEnd]) {
		s.cue(s.text[at:nameEnd])
		if bytes.IndexByte(s.text[at:nameEnd], '-') > 0 && len(s.custom) < maxGivers {
			s.custom = append(s.custom, t.all)
		}
	}
	s.noteElement(at, nameEnd)
	if t.interesting {
		s.element(name, t)
	}
	if t.firstLazy > 0 {
		s.lazyAttributes(t)
	}
	if s.reader != nil && (s.foreign > 0 || t.src.present()) {
		s.readDrawing(t, nameEnd)
	}
	if t.selfClosing && s.foreign > 0 {
		return end
	}
	if string(name) == "title" && !s.title.present() && (s.foreign == 0 || s.isXML()) {
		s.title = span{int32(end), int32(min(s.rawTextEnd(end, "title"), end+maxTitleBytes))}
	}
	switch string(name) {
	case "svg", "math":
		if !t.selfClosing {
			s.foreign++
		}
	case "div":
		if s.shown < littleText && hasPrefixFold(trimSpace(s.text[end:]), "</div") && bytes.Contains(s.text[at:end], []byte(" id=")) {
			s.hasMount = true
		}
	case "select":
		s.add(cmp.Or(t.onChange, span{int32(end), int32(end)}), menuHandler)
	case "template":
		s.templates++
	case "noscript", "noframes", "noembed":
		s.inNoscript = s.inNoscript || string(name) == "noscript"
		if s.foreign == 0 && !s.inFallback {
			return s.fallback(end, s.rawTextEnd(end, string(name)))
		}
	case "script":
		textEnd := s.scriptEnd(end)
		s.script(t, span{int32(end), int32(textEnd)})
		s.readScript(s.text[end:textEnd])
		return textEnd
	case "style":
		textEnd := s.rawTextEnd(end, "style")
		if text := (span{int32(end), int32(textEnd)}); s.foreign > 0 {
			s.add(text, foreignStyleElement)
		} else {
			s.add(text, styleElement)
		}
		return textEnd
	case "title", "textarea", "xmp", "iframe":
		if s.foreign == 0 {
			textEnd := s.rawTextEnd(end, string(name))
			s.read(s.text[end:textEnd])
			if string(name) != "iframe" {
				s.shownText.take(s.text[end:textEnd])
			}
			return textEnd
		}
	case "plaintext":
		s.read(s.text[end:])
		s.shownText.add(s.text[end:])
		return len(s.text)
	}
	return end
}

// fallback reads a fallback's content. To most browsers that is only text, so nothing in it reaches beyond its end.
func (s *htmlScanner) fallback(start, end int) int {
	text, templates := s.text, s.templates
	s.text, s.inFallback = text[:end], true
	s.scanFrom(start)
	s.text, s.inFallback, s.foreign, s.templates = text, false, 0, templates
	return end
}

func (s *htmlScanner) nameEnd(at int) int {
	text := s.text
	for at < len(text) && stops[text[at]]&stopsTagName == 0 {
		at++
	}
	return at
}

// attributes reads the rest of a tag into t. It reports false if the document ends first.
func (s *htmlScanner) attributes(at int, t *tag) (end int, closed bool) {
	text := s.text
	for at < len(text) {
		switch c := text[at]; {
		case c == '>':
			return at + 1, true
		case c == '/':
			at++
			t.selfClosing = at < len(text) && text[at] == '>'
			continue
		case isSpace(c):
			at++
			continue
		}
		start := at
		var name []byte
		var value span
		if at+8 <= len(text) && string(text[at:at+len(`class="`)]) == `class="` { // Half of all attributes begin so.
			name = text[at : at+len("class")]
			value, at = s.quoted(at + len("class="))
		} else {
			name, value, at = s.attribute(at)
		}
		if string(name) == "class" || equalFold(name, "id") || equalFold(name, "class") {
			if len(s.named) < maxRefs {
				s.named = append(s.named, value)
			}
			continue
		}
		isLazy := hasPrefixFold(name, "data-")
		if !isLazy {
			t.set(name, value)
			s.posts = s.posts || equalFold(name, "method") && equalFold(value.in(text), "post")
			isLazy = hasPrefixFold(name, "on")
			s.hasHandler = s.hasHandler || isLazy && hasWord(name, "onclick", "onchange", "oninput", "ontoggle", "onload")
		} else if len(s.data) < maxDataSeen {
			s.data = append(s.data, datum{span{int32(start), int32(start + len(name))}, value})
		}
		if isLazy || isDirective(name) {
			s.cue(name)
		}
		if !isLazy {
			continue
		}
		t.changes = t.changes || namesChange(name, value.in(text))
		if _, followed := lazySyntax(name, value.in(text), true); followed && t.firstLazy == 0 {
			t.firstLazy, t.interesting = start, true
		}
	}
	return len(text), false
}

// lazyAttributes notes the refs in the data attributes and the handlers of a start tag, which must be closed.
func (s *htmlScanner) lazyAttributes(t *tag) {
	for at := t.firstLazy; s.text[at] != '>'; {
		if s.text[at] == '/' || isSpace(s.text[at]) {
			at++
			continue
		}
		name, value, next := s.attribute(at)
		if syntax, followed := lazySyntax(name, value.in(s.text), t.isMedia); followed {
			s.add(value, syntax)
		}
		at = next
	}
}

// attribute reads the attribute whose name begins at start.
func (s *htmlScanner) attribute(start int) (name []byte, value span, next int) {
	text, at := s.text, start+1
	for at < len(text) && stops[text[at]]&stopsAttributeName == 0 {
		at++
	}
	name, value = text[start:at], span{int32(at), int32(at)}
	if at+1 < len(text) && text[at] == '=' && text[at+1] == '"' {
		value, at = s.quoted(at + 1)
	} else if at = s.skipSpace(at); at < len(text) && text[at] == '=' {
		value, at = s.value(s.skipSpace(at + 1))
	}
	return name, value, at
}

func (s *htmlScanner) skipSpace(at int) int {
	for at < len(s.text) && stops[s.text[at]]&space != 0 {
		at++
	}
	return at
}

func (s *htmlScanner) value(start int) (value span, next int) {
	text := s.text
	if start < len(text) && (text[start] == '"' || text[start] == '\'') {
		return s.quoted(start)
	}
	end := start
	for end < len(text) && stops[text[end]]&stopsValue == 0 {
		end++
	}
	return span{int32(start), int32(end)}, end
}

// quoted reads the value whose opening quote lies at start.
func (s *htmlScanner) quoted(start int) (value span, next int) {
	end := indexFrom(s.text, start+1, s.text[start])
	if end == len(s.text) {
		return span{}, end
	}
	return span{int32(start + 1), int32(end)}, end + 1
}

// rawTextEnd returns where the end tag of an element that holds only text begins.
func (s *htmlScanner) rawTextEnd(at int, name string) int {
	for at = s.after(at, "</"); at < len(s.text); at = s.after(at, "</") {
		if isTagName(s.text[at:], name) {
			return at - len("</")
		}
	}
	return len(s.text)
}

// scriptEnd is rawTextEnd for a script, in which "<!--" followed by "<script"
// hides the next end tag: old pages write scripts from scripts that way.
func (s *htmlScanner) scriptEnd(at int) int {
	escaped, hidden := false, false
	for {
		var skip int
		if escaped {
			skip = bytes.IndexAny(s.text[at:], "<>")
		} else {
			skip = bytes.IndexByte(s.text[at:], '<')
		}
		if skip < 0 {
			return len(s.text)
		}
		at += skip + 1
		switch rest := s.text[at:]; {
		case s.text[at-1] == '>':
			if bytes.HasSuffix(s.text[:at], []byte("-->")) {
				escaped, hidden = false, false
			}
		case bytes.HasPrefix(rest, []byte("/")) && isTagName(rest[1:], "script"):
			if !hidden {
				return at - 1
			}
			hidden = false
		case bytes.HasPrefix(rest, []byte("!--")):
			escaped = true
		case escaped && isTagName(rest, "script"):
			hidden = true
		}
	}
}

// isTagName reports whether text begins with the whole of a tag's name.
func isTagName(text []byte, name string) bool {
	return len(text) > len(name) && hasPrefixFold(text, name) && stops[text[len(name)]]&stopsTagName != 0
}

// The bits of stops.
const (
	space = 1 << iota
	stopsTagName
	stopsAttributeName
	stopsValue

	stopsAll = stopsTagName | stopsAttributeName | stopsValue
)

// stops says which parts of a tag each byte ends.
var stops = [256]byte{
	' ': space | stopsAll, '\t': space | stopsAll, '\n': space | stopsAll, '\r': space | stopsAll, '\f': space | stopsAll,
	'>': stopsAll,
	'/': stopsTagName | stopsAttributeName,
	'=': stopsAttributeName,
}

// A nameBuffer is long enough for any name that we look for.
type nameBuffer [len("data-background-image")]byte

// lower returns name in lower case, or nothing if it is too long to matter.
func (b *nameBuffer) lower(name []byte) []byte {
	if len(name) > len(b) {
		return nil
	}
	for i, c := range name {
		if c-'A' <= 'Z'-'A' {
			c |= 0x20
		}
		b[i] = c
	}
	return b[:len(name)]
}
