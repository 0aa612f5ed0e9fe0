package links

import (
	"bytes"
	"iter"
)

// A tag is those attributes of a start tag that can lead to a URL.
type tag struct {
	href, xlinkHref, src, srcset, poster, data, background, style span
	rel, kind, httpEquiv, content, charset                        span

	interesting bool // it has any of them
	selfClosing bool
}

// set records an attribute. Of two with one name, the first counts.
func (t *tag) set(name []byte, value span) {
	var buffer nameBuffer
	var field *span
	switch string(buffer.lower(name)) {
	case "href":
		field = &t.href
	case "xlink:href":
		field = &t.xlinkHref
	case "src":
		field = &t.src
	case "srcset":
		field = &t.srcset
	case "poster":
		field = &t.poster
	case "data":
		field = &t.data
	case "background":
		field = &t.background
	case "style":
		field = &t.style
	case "rel":
		field = &t.rel
	case "type":
		field = &t.kind
	case "http-equiv":
		field = &t.httpEquiv
	case "content":
		field = &t.content
	case "charset":
		field = &t.charset
	default:
		return
	}
	if !field.present() {
		*field, t.interesting = value, true
	}
}

// anyHref returns href, or else its older form in SVG.
func (t *tag) anyHref() span {
	if t.href.present() {
		return t.href
	}
	return t.xlinkHref
}

// element notes the refs of one start tag. This is the list of what a crawl follows.
func (s *htmlScanner) element(name []byte, t *tag) {
	switch string(name) {
	case "a", "area":
		s.add(t.anyHref(), linkURL)
	case "img", "source":
		s.add(t.src, embedURL)
		s.add(t.srcset, sourceSet)
	case "script", "image", "use":
		s.add(t.src, embedURL)
		if s.foreign > 0 {
			s.add(t.anyHref(), embedURL)
		}
	case "iframe", "frame", "embed", "audio", "track":
		s.add(t.src, embedURL)
	case "video":
		s.add(t.src, embedURL)
		s.add(t.poster, embedURL)
	case "object":
		s.add(t.data, embedURL)
	case "input":
		if equalFold(t.kind.in(s.text), "image") {
			s.add(t.src, embedURL)
		}
	case "body", "table", "tr", "td", "th":
		s.add(t.background, embedURL)
	case "link":
		if isEmbedRelation(t.rel.in(s.text), t.kind.in(s.text)) {
			s.add(t.href, embedURL)
		}
	case "base":
		if !s.base.present() {
			s.base = t.href
		}
	case "meta":
		s.meta(t)
	}
	s.add(t.style, styleAttribute)
}

func (s *htmlScanner) add(at span, syntax syntax) {
	switch {
	case !at.present():
	case s.follow != nil:
		s.follow(ref{at, syntax})
	case len(s.refs) < maxRefs:
		s.refs = append(s.refs, ref{at, syntax})
	}
}

func (s *htmlScanner) meta(t *tag) {
	switch equiv := t.httpEquiv.in(s.text); {
	case equalFold(equiv, "refresh"):
		s.add(t.content, refresh)
	case s.charset != "":
	case t.charset.present():
		s.charset = string(t.charset.in(s.text))
	case equalFold(equiv, "content-type"):
		s.charset = parameter(string(t.content.in(s.text)), "charset")
	}
}

// isEmbedRelation reports whether a link element names something that a browser
// loads with the page: a style sheet, an icon, or a search engine's description.
func isEmbedRelation(rel, mediaType []byte) bool {
	for word := range bytes.FieldsSeq(rel) {
		switch {
		case equalFold(word, "stylesheet"), equalFold(word, "icon"), equalFold(word, "mask-icon"),
			hasPrefixFold(word, "apple-touch-icon"),
			equalFold(word, "search") && equalFold(mediaType, "application/opensearchdescription+xml"):
			return true
		}
	}
	return false
}

// sourceSetURLs yields the URLs of a srcset. They may hold commas, but no spaces.
func sourceSetURLs(value []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for at := 0; at < len(value); {
			if isSpace(value[at]) || value[at] == ',' {
				at++
				continue
			}
			start := at
			for at < len(value) && !isSpace(value[at]) {
				at++
			}
			if !yield(bytes.TrimRight(value[start:at], ",")) {
				return
			}
			if value[at-1] != ',' {
				at = descriptorsEnd(value, at)
			}
		}
	}
}

func descriptorsEnd(value []byte, at int) int {
	for inParentheses := false; at < len(value) && (inParentheses || value[at] != ','); at++ {
		inParentheses = value[at] == '(' || inParentheses && value[at] != ')'
	}
	return at
}

// refreshURL returns the URL in a value such as "5; url='next.html'", if there is one.
func refreshURL(value []byte) []byte {
	value = trimSpace(value)
	rest := bytes.TrimLeft(value, "0123456789.")
	if len(rest) == len(value) || len(rest) == 0 || !isSpace(rest[0]) && rest[0] != ';' && rest[0] != ',' {
		return nil
	}
	if rest = trimSpace(rest); len(rest) > 0 && (rest[0] == ';' || rest[0] == ',') {
		rest = trimSpace(rest[1:])
	}
	if hasPrefixFold(rest, "url") {
		if url, ok := bytes.CutPrefix(trimSpace(rest[len("url"):]), []byte("=")); ok {
			rest = trimSpace(url)
		}
	}
	if len(rest) > 0 && (rest[0] == '"' || rest[0] == '\'') {
		rest, _, _ = bytes.Cut(rest[1:], rest[:1])
	}
	return rest
}
