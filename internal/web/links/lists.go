package links

// This file has the formats that are little more than lists of URLs: feeds,
// sitemaps, films' manifests, and the headers of a response.

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tdewolff/parse/v2/js"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/film"
	"github.com/harborlight/fairshare/internal/web/robots"
)

// feed is what a scanner knows of a feed or a sitemap.
type feed struct {
	open    bool   // the root element is that of one
	prefix  string // of that element's name, such as "ns0:". Other prefixes belong to extensions
	lastTag int    // where the latest start tag begins
}

// isListRoot reports whether only a sitemap or a feed has such an element, with whatever prefix.
func isListRoot(name []byte) bool {
	name = name[bytes.IndexByte(name, ':')+1:]
	return string(name) == "urlset" || string(name) == "sitemapindex" || string(name) == "rss"
}

// feedElement notes the refs of a start tag in a feed or a sitemap, and returns
// where to go on. Any other XML is left at its root element.
func (s *htmlScanner) feedElement(name []byte, t *tag, end int) int {
	if !s.feed.open {
		s.feed.prefix = string(name[:bytes.IndexByte(name, ':')+1])
	}
	switch strings.TrimPrefix(string(name), s.feed.prefix) {
	case "urlset", "sitemapindex", "rss", "feed", "rdf":
		s.feed.open = true
	case "enclosure":
		s.add(t.url, linkURL)
	case "link", "atom:link", "loc":
		if t.href.present() {
			if rel := t.rel.in(s.text); len(rel) == 0 || hasWord(rel, "alternate", "enclosure", "next", "prev-archive") {
				s.add(t.href, linkURL)
			}
		} else if !t.selfClosing {
			return s.urlText(end)
		}
	}
	if !s.feed.open {
		return len(s.text)
	}
	return end
}

// urlText notes the text of an element as a link, and returns where the text ends.
func (s *htmlScanner) urlText(at int) int {
	const cdata = "<![CDATA["
	start, closer, syntax := s.skipSpace(at), "<", linkURL
	if bytes.HasPrefix(s.text[start:], []byte(cdata)) {
		start, closer, syntax = start+len(cdata), "]]>", literalLinkURL
	}
	length := bytes.Index(s.text[start:], []byte(closer))
	if length < 0 {
		return len(s.text) // It was cut short, and so perhaps was the URL.
	}
	if length > 0 {
		s.add(span{int32(start), int32(start + length)}, syntax)
	}
	return start + length
}

// isJSONFeed also knows one whose keys are sorted, so that its version comes last.
func isJSONFeed(start []byte) bool {
	return bytes.HasPrefix(trimSpace(start), []byte("{")) && (bytes.Contains(start, []byte("jsonfeed.org")) || bytes.Contains(start, []byte(`"home_page_url"`)))
}

func (f *Finder) findInJSONFeed(json []byte) {
	f.summary.IsList = true
	for t := range f.tokens(json) {
		if key := t[2].text; t[1].kind == js.ColonToken && (string(key) == `"url"` || string(key) == `"next_url"`) && len(t[0].value()) > 0 {
			f.report(t[0].value(), crawl.HopLink)
		}
	}
}

// findInFilm reports the files of a film as embeds.
func (f *Finder) findInFilm(manifest []byte) {
	found := film.List(film.Manifest{
		URL: f.doc.URL, Body: manifest, Fetched: f.doc.Fetched, Variables: f.doc.Inherited, Proceed: f.proceed,
		Found: func(url []byte) { f.yield(url, crawl.HopEmbed) },
	})
	f.summary.Live, f.summary.Protected, f.summary.CutShort = found.Live, found.Protected, f.summary.CutShort || found.CutShort
	f.charset.name = found.Variables
}

func isURLList(text []byte) bool {
	text = trimSpace(text)
	return hasPrefixFold(text, "http://") || hasPrefixFold(text, "https://")
}

// findInURLList reads a sitemap in plain text.
func (f *Finder) findInURLList(list []byte) {
	for line := range bytes.FieldsFuncSeq(list, func(r rune) bool { return r == '\n' || r == '\r' }) {
		if !f.proceed(1) {
			return
		}
		if isURLList(line) {
			f.report(trimSpace(line), crawl.HopLink)
		}
	}
}

// findInHeaders reports the URLs of the Refresh and Link (RFC 8288) headers.
func (f *Finder) findInHeaders(doc Document) {
	f.resolver.SetBase(doc.URL) // A base element does not apply to them.
	f.charset = charset{settled: true}
	f.reportRefresh([]byte(doc.Refresh), true)
	for _, header := range doc.Link {
		for link := range strings.SplitSeq(header, "<") {
			url, parameters, _ := strings.Cut(link, ">")
			switch relationHop(linkParameter(parameters, "rel"), linkParameter(parameters, "type"), []byte(url)) {
			case crawl.HopEmbed:
				f.reportEmbed([]byte(url))
			case crawl.HopLink:
				f.report([]byte(url), crawl.HopLink)
			}
		}
	}
}

// linkParameter returns one of the parameters that follow a URL in a Link header. Package
// mime is too strict for them: it refuses those without a value, such as crossorigin.
func linkParameter(parameters, name string) []byte {
	for parameter := range strings.SplitSeq(parameters, ";") {
		if key, value, _ := strings.Cut(parameter, "="); strings.EqualFold(strings.TrimSpace(key), name) {
			return []byte(strings.Trim(value, "\" \t,"))
		}
	}
	return nil
}

// saysNofollow reads a robots meta tag or an X-Robots-Tag header, in which a crawler's name may precede the rules for it.
func saysNofollow(rules string) bool {
	forUs := true
	for rule := range strings.SplitSeq(strings.ToLower(rules), ",") {
		if name, rest, named := strings.Cut(rule, ":"); named {
			name = strings.TrimSpace(name)
			if strings.HasPrefix(name, "max-") || name == "unavailable_after" || strings.ContainsAny(name, " 0123456789") {
				continue // These rules have values, and a date has colons.
			}
			forUs, rule = name == robots.Token, rest
		}
		if forUs && slices.ContainsFunc(strings.Fields(rule), func(word string) bool { return word == "nofollow" || word == "none" }) {
			return true
		}
	}
	return false
}
