// Package links finds the URLs that an HTML page or a style sheet refers to.
//
// It follows the HTML and CSS tokenizers' rules for where markup begins and
// ends, but builds no tokens: one pass over the bytes notes where the
// interesting attribute values lie. They are decoded and resolved afterwards,
// when the page's base URL and character encoding are known, either of which
// may be declared after the first link. Nothing is allocated for a link that
// is ASCII.
package links

import (
	"bytes"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/weburl"
)

// MaxBytes is how much of a document is searched.
const MaxBytes = 16 << 20

// maxBaseBytes bounds what each relative link costs. URLs half as long are
// already traps, so cutting a base short changes little but that cost.
const maxBaseBytes = 2 * crawl.MaxURLBytes

// A Document is a response's body, without its content encoding.
type Document struct {
	URL         string // normalised
	ContentType string
	Body        []byte
}

type format int

const (
	formatOther format = iota
	formatUnstated
	formatHTML
	formatXML // XHTML and SVG, in which any element can close itself
	formatCSS
)

func formatOf(contentType string) format {
	if end := strings.IndexAny(contentType, ";,"); end >= 0 {
		contentType = contentType[:end]
	}
	switch strings.ToLower(strings.TrimSpace(contentType)) {
	case "text/html":
		return formatHTML
	case "application/xhtml+xml", "image/svg+xml":
		return formatXML
	case "text/css":
		return formatCSS
	case "", "unknown/unknown", "application/unknown", "*/*":
		return formatUnstated
	}
	return formatOther
}

// Searchable reports whether a document of this type can have links.
func Searchable(contentType string) bool { return formatOf(contentType) != formatOther }

// A Finder searches one document at a time, and keeps its memory for the next.
// The zero value is ready to use.
type Finder struct {
	scanner  htmlScanner
	resolver weburl.Resolver
	charset  charset
	yield    func(url []byte, hop crawl.Hop)

	value, cssValue []byte // a value without its character references; without its CSS escapes
}

// Find calls yield with each http or https URL in doc, normalised, in document
// order and with repeats. The URL is valid only during the call.
func (f *Finder) Find(doc Document, yield func(url []byte, hop crawl.Hop)) {
	format := formatOf(doc.ContentType)
	if format == formatOther {
		return
	}
	f.yield = yield
	defer f.forget()
	body := f.charset.open(doc.Body[:min(len(doc.Body), MaxBytes)], doc.ContentType)
	f.resolver.SetBase(doc.URL)
	switch {
	case format == formatCSS:
		f.charset.declare(charsetRule(body))
		body = f.charset.toUTF8(body)
		f.charset = charset{settled: true} // A sheet's queries are in UTF-8, whatever it is in.
		f.findInCSS(body)
	case format != formatUnstated || bytes.HasPrefix(trimSpace(body), []byte("<")):
		f.findInHTML(body, format == formatXML)
	}
}

// forget lets go of the document, and of memory that only a huge one needs.
func (f *Finder) forget() {
	if len(f.scanner.text) > 1<<20 || cap(f.cssValue) > 1<<20 {
		*f = Finder{}
	}
	f.scanner = htmlScanner{refs: f.scanner.refs[:0]}
	f.charset, f.yield = charset{}, nil
}

func (f *Finder) findInHTML(body []byte, xml bool) {
	s := &f.scanner
	s.scan(body, xml)
	f.charset.declare(s.charset)
	if s.base.present() {
		f.setBase(f.attribute(s.base))
	}
	if len(s.refs) == maxRefs { // A second scan costs less than the memory for them all.
		*s = htmlScanner{follow: f.follow}
		s.scan(body, xml)
	}
	for _, r := range s.refs {
		f.follow(r)
	}
}

// follow reports the URLs in r. The base and the charset, which may come after it, must be known.
func (f *Finder) follow(r ref) {
	switch r.syntax {
	case linkURL:
		f.report(f.attribute(r.span), crawl.HopLink)
	case embedURL:
		f.reportEmbed(f.attribute(r.span))
	case sourceSet:
		for url := range sourceSetURLs(f.attribute(r.span)) {
			f.reportEmbed(url)
		}
	case refresh:
		if url := refreshURL(f.attribute(r.span)); len(url) > 0 {
			f.report(url, crawl.HopLink)
		}
	case styleAttribute:
		f.findInCSS(f.attribute(r.span))
	case styleElement:
		f.findInCSS(f.charset.toUTF8(r.in(f.scanner.text)))
	}
}

// attribute returns a value as a browser sees it. It is valid until the next call.
func (f *Finder) attribute(at span) []byte {
	value := f.charset.toUTF8(at.in(f.scanner.text))
	if bytes.IndexByte(value, '&') < 0 {
		return value
	}
	f.value = appendUnescaped(f.value[:0], value)
	return f.value
}

// setBase ignores a base that is not an http or https URL.
func (f *Finder) setBase(href []byte) {
	if url, ok := f.resolver.Resolve(f.charset.encodeQuery(href)); ok {
		f.resolver.SetBase(string(url[:min(len(url), maxBaseBytes)]))
	}
}

func (f *Finder) report(ref []byte, hop crawl.Hop) {
	if url, ok := f.resolver.Resolve(f.charset.encodeQuery(ref)); ok {
		f.yield(url, hop)
	}
}

// reportEmbed leaves out what a browser would not fetch: nothing, or a part of the document itself.
func (f *Finder) reportEmbed(ref []byte) {
	if ref = trimSpace(ref); len(ref) > 0 && ref[0] != '#' {
		f.report(ref, crawl.HopEmbed)
	}
}

func isSpace(c byte) bool  { return c == ' ' || c == '\n' || c == '\t' || c == '\r' || c == '\f' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }
func isDigit(c byte) bool  { return '0' <= c && c <= '9' }

// trimSpace drops the white space at the start of text.
func trimSpace(text []byte) []byte {
	for len(text) > 0 && isSpace(text[0]) {
		text = text[1:]
	}
	return text
}

// hasPrefixFold reports whether text begins with a lower-case prefix, in any case.
func hasPrefixFold(text []byte, prefix string) bool {
	if len(text) < len(prefix) {
		return false
	}
	for i := range len(prefix) {
		if c := text[i]; c != prefix[i] && (!isLetter(c) || c|0x20 != prefix[i]) {
			return false
		}
	}
	return true
}

func equalFold(text []byte, lower string) bool {
	return len(text) == len(lower) && hasPrefixFold(text, lower)
}
