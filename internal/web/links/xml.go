package links

// This file has XML that is no page: sitemaps and feeds, and what XSLT makes a page of.
//
// Anybody may extend a sitemap or a feed, under any prefix. So all that is plainly a URL counts, in whatever element,
// unless that is known to hold only a name. All are links, since a browser loads none of them, and a list may
// name the pictures of a whole site of which the crawl wants a part.

import (
	"bytes"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

const cdataStart, cdataEnd = "<![CDATA[", "]]>"

// maxBases is how many elements with xml:base may lie within each other.
const maxBases = 16

// feed is what a scanner knows of a feed or a sitemap.
type feed struct {
	open    bool // the root element is that of one
	lastTag int  // where the latest start tag begins

	based, basedAtLastTag *basedElement // the innermost that is open
}

// A basedElement has xml:base.
type basedElement struct {
	name  string
	outer *basedElement
	depth int
}

func localName(name []byte) []byte { return name[bytes.LastIndexByte(name, ':')+1:] }

// rootFormat returns what a document is whose first start tag is this.
func rootFormat(said format, name, tag []byte) format {
	declares := func(namespace string) bool { return bytes.Contains(tag, []byte(namespace)) }
	switch name = localName(name); {
	case hasWord(name, "urlset", "sitemapindex", "rss"), // A program that makes these often forgets to say that they are no HTML.
		equalFold(name, "feed") && (said == formatFeed || declares("/Atom") || declares("/atom/")),
		equalFold(name, "rdf") && (said == formatFeed || declares("/rss/")),
		equalFold(name, "entry") && declares("/Atom"):
		return formatFeed
	case said != formatFeed:
		return said
	case hasWord(name, "stylesheet", "transform"):
		return formatXSLT
	case declares("http://www.w3.org/1999/xhtml"), declares("http://www.w3.org/2000/svg"):
		return formatXHTML
	}
	return formatOther
}

// styleInstruction reads the pseudo-attributes of xml-stylesheet.
func (s *htmlScanner) styleInstruction(at int) int {
	var t tag
	end, _ := s.attributes(at, &t)
	s.add(t.href, embedURL)
	if t.href.present() && mentions(t.kind.cut(maxTitleBytes).in(s.text), "xsl xml") {
		s.transform += outline(t.href.in(s.text))
	}
	return end
}

// isTransformed reports whether a browser shows what XSLT makes of the document. A list needs none for its links.
func (s *htmlScanner) isTransformed() bool { return s.transform != 0 && !s.feed.open }

// transformElement notes the further sheets of an XSLT sheet, and the embeds that the sheet writes out as they stand.
// What the sheet computes is left to a browser. It returns where to go on.
func (s *htmlScanner) transformElement(name []byte, t *tag, end int) int {
	written := func(at span) {
		if !bytes.Contains(at.in(s.text), []byte("{")) {
			s.add(at, writtenURL)
		}
	}
	switch {
	case hasWord(localName(name), "include", "import"):
		s.add(t.href, embedURL)
	case hasWord(name, "img", "script"):
		written(t.src)
	case equalFold(name, "link") && relationHop(t.rel.in(s.text), t.kind.in(s.text), t.href.in(s.text)) == crawl.HopEmbed:
		written(t.href)
	case equalFold(name, "style") && !t.selfClosing:
		text, whole := s.elementText(end)
		if !whole {
			return len(s.text)
		}
		s.add(text, writtenStyle)
		return int(text.end)
	}
	s.add(t.style, writtenStyle)
	return end
}

// followWritten reports what an XSLT sheet writes out. That is relative to the document which the sheet transforms.
func (f *Finder) followWritten(r ref) {
	if f.doc.Embedder == "" || !f.proceed(len(f.doc.Embedder)+len(f.base)) {
		return
	}
	f.resolver.SetBase(f.doc.Embedder)
	defer f.resolver.SetBase(f.base)
	if r.syntax == writtenStyle {
		f.findInCSS(f.xmlText(r.span), f.reportEmbed)
	} else {
		f.reportEmbed(f.attribute(f.reference(r.span)))
	}
}

// feedElement notes the refs of a start tag in a feed or a sitemap, and returns where to go on.
func (s *htmlScanner) feedElement(name []byte, t *tag, end int) int {
	if t.xmlBase.present() {
		s.openBase(name, t.xmlBase)
	}
	var buffer nameBuffer
	syntax := feedText
	switch string(buffer.lower(localName(name))) {
	case "id", "generator", "docs", "comment", "ping", "server", "hub": // names, and where programs send things
		syntax = nothing
	case "guid":
		if equalFold(t.isPermaLink.in(s.text), "false") {
			syntax = nothing
		}
	case "link":
		if hasWord(t.rel.in(s.text), "self", "hub", "edit", "edit-media", "service", "service.post", "service.edit", "search", "payment") {
			t.href = span{}
		}
		fallthrough
	case "loc", "content_loc", "thumbnail_loc", "player_loc", "gallery_loc", "url", "uri", "icon", "logo", "enclosure":
		s.add(t.resource, linkURL)
		syntax = feedURL
	}
	if syntax != nothing {
		link := linkURL
		if namesMedia(name, t.rel.in(s.text)) {
			link = mediaURL
		}
		for _, at := range [...]span{t.href, t.xlinkHref, t.url, t.src, t.poster, t.data} {
			s.add(at, link)
		}
		s.add(t.srcset, linkSet)
	}
	if t.selfClosing {
		s.closeBase(name, end-1)
		return end
	}
	text, whole := s.elementText(end)
	switch content := text.in(s.text); {
	case !whole, len(content) == 0: // If it was cut short, so perhaps was the URL.
	case syntax == feedURL:
		if namesMedia(name, nil) {
			syntax = mediaText
		}
		s.add(text, syntax)
		return int(text.end)
	case syntax == feedText && (isURLList(content) || bytes.ContainsAny(content, "<&")):
		s.add(text, feedText)
	}
	return end
}

// namesMedia is true of enclosures, and of the extensions' elements, such as image:loc or media:content. It is false of links to pages and lists.
func namesMedia(name, rel []byte) bool {
	local := localName(name)
	return equalFold(local, "enclosure") || hasWord(rel, "enclosure") || len(local) < len(name) && !equalFold(local, "link")
}

// IsMedia reports whether the link that Find is yielding is one that a sitemap or a feed gives as a picture, a sound or a film.
func (f *Finder) IsMedia() bool { return f.media }

// elementText returns what lies before the next tag, and whether one follows.
func (s *htmlScanner) elementText(at int) (text span, whole bool) {
	start := s.skipSpace(at)
	for at = s.after(start, "<"); at < len(s.text); at = s.after(at, "<") {
		switch rest := s.text[at-1:]; {
		case bytes.HasPrefix(rest, []byte(cdataStart)):
			at = s.after(at, cdataEnd)
		case bytes.HasPrefix(rest, []byte("<!--")):
			at = s.after(at, "-->")
		default:
			return span{int32(start), int32(at - 1)}, true
		}
	}
	return span{}, false
}

func (s *htmlScanner) openBase(name []byte, base span) {
	element := &basedElement{name: string(name[:min(len(name), maxTitleBytes)]), outer: s.feed.based}
	if element.outer != nil {
		element.depth = element.outer.depth + 1
	}
	if element.depth == maxBases {
		s.cutShort = true
		return
	}
	s.feed.based = element
	s.add(base, baseStart)
}

func (s *htmlScanner) closeBase(name []byte, at int) {
	if element := s.feed.based; element != nil && element.name == string(name) {
		s.feed.based = element.outer
		s.add(span{int32(at), int32(at)}, baseEnd)
	}
}

func (f *Finder) startBase(href []byte) {
	f.outerBases = append(f.outerBases, f.base)
	f.setBase(href)
	f.proceed(len(f.base))
}

func (f *Finder) endBase() {
	last := len(f.outerBases) - 1
	f.base, f.outerBases = f.outerBases[last], f.outerBases[:last]
	f.resolver.SetBase(f.base)
}

// xmlText returns the text that elementText has found, as a parser of XML sees it. It is valid until the next call, or one of attribute.
func (f *Finder) xmlText(at span) []byte {
	rest := f.charset.toUTF8(at.in(f.scanner.text))
	for f.value = f.value[:0]; len(rest) > 0; {
		var part []byte
		part, rest, _ = bytes.Cut(rest, []byte("<"))
		f.value = appendUnescaped(f.value, part)
		if literal, ok := bytes.CutPrefix(rest, []byte(cdataStart[1:])); ok {
			part, rest, _ = bytes.Cut(literal, []byte(cdataEnd))
			f.value = append(f.value, part...)
		} else {
			_, rest, _ = bytes.Cut(rest, []byte("-->"))
		}
	}
	return bytes.TrimSpace(f.value)
}

// findInFeedText searches the value of a feed's element or key that may be a URL, or HTML, or neither.
func (f *Finder) findInFeedText(text []byte) {
	if bytes.IndexByte(text, '<') >= 0 {
		f.findInEnclosed(text, func(hop crawl.Hop) crawl.Hop {
			f.media = hop == crawl.HopEmbed
			return crawl.HopLink
		})
		f.media = false
	} else if isURLList(text) && !slices.ContainsFunc(text, isSpace) {
		f.report(text, crawl.HopLink)
	}
}
