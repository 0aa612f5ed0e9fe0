package collection

// No rule can tell a teaser from a short article, or a counter from a river's level. So an edition goes only if the next
// is the same, piece for piece, apart from teasers, and all that a dropped or added teaser says is found in its own article.

import (
	"index/suffixarray"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

type edition struct {
	url    string
	pieces pieces
	links  map[string]bool
}

func editionOf(url, body string, links []string) edition {
	e := edition{url, piecesOf(body), map[string]bool{}}
	for _, link := range links {
		e.links[link] = true
	}
	return e
}

// linkIn returns the URL to which a piece links, if it does.
func (e edition) linkIn(p piece) string {
	value := strings.TrimSpace(strings.TrimSuffix(p.value, "]]>"))
	if p.key == "href" || p.key == "" && (strings.HasPrefix(value, "http") || strings.HasPrefix(value, "/")) && !strings.ContainsFunc(value, unicode.IsSpace) {
		if url, err := weburl.Resolve(e.url, value); err == nil && e.links[url] {
			return url
		}
	}
	return ""
}

// cut takes off the pieces before the first link that another edition has too, and that link. There is none at the end.
func (e *edition) cut(other edition) (stretch pieces, link piece) {
	for i, p := range e.pieces {
		if other.links[e.linkIn(p)] {
			stretch, e.pieces = e.pieces[:i], e.pieces[i+1:]
			return stretch, p
		}
	}
	stretch, e.pieces = e.pieces, nil
	return stretch, piece{}
}

// A comparison is of an edition with another.
type comparison struct {
	own     edition
	inOther map[piece]bool
	article func(url string) (string, error) // It is empty unless the page is saved, and will stay.
}

func compare(own, other edition, article func(url string) (string, error)) comparison {
	c := comparison{own, map[piece]bool{}, article}
	for _, p := range other.pieces {
		c.inOther[p] = true
	}
	return c
}

// differOnlyInTeasers wants the links that last in the same order. Between two of those, one stretch of teasers may have given way to another.
func differOnlyInTeasers(own, next edition, article func(url string) (string, error)) (bool, error) {
	forward, backward := compare(own, next, article), compare(next, own, article)
	for len(own.pieces)+len(next.pieces) > 0 {
		dropped, ownLink := own.cut(next)
		added, nextLink := next.cut(own)
		dropped, added = trimShared(dropped, added)
		if ownLink != nextLink {
			return false, nil
		}
		if spare, err := forward.areTeasers(dropped); !spare {
			return false, err
		}
		if spare, err := backward.areTeasers(added); !spare { // That a notice was not there yet is worth keeping too.
			return false, err
		}
	}
	return true, nil
}

func trimShared(a, b pieces) (_, _ pieces) {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return a, b
}

// areTeasers reports whether each piece is found in the article of the link before it, or of the one after it.
func (c comparison) areTeasers(dropped pieces) (bool, error) {
	var url string
	var before *suffixarray.Index
	var unfound pieces
	for _, p := range dropped {
		link := c.own.linkIn(p)
		if link != "" && link != url {
			body, err := c.article(link)
			if err != nil {
				return false, err
			} else if body != "" {
				if url, before = link, indexWords(body); slices.ContainsFunc(unfound, func(p piece) bool { return !c.isFound(p, before) }) {
					return false, nil
				}
				unfound = nil
			}
		}
		if before == nil || link != url && !c.isFound(p, before) {
			unfound = append(unfound, p)
		}
	}
	return len(unfound) == 0, nil
}

// isFound does not count on what an article may have by chance: a lone word or figure, or a picture or value that the other edition has too.
func (c comparison) isFound(p piece, article *suffixarray.Index) bool {
	words := wordsOf(p.value)
	switch {
	case p.role == layout && (c.inOther[p] || strings.TrimSpace(p.value) == ""):
		return true
	case p.role != layout && p.key != "" && c.inOther[p], p.role == content && strings.Count(words, " ") < 2, words == "":
		return false
	}
	return p.role == pointer || len(article.Lookup([]byte(words+" "), 1)) > 0
}

// indexWords joins a page's texts across its markup, since an excerpt leaves that out.
func indexWords(body string) *suffixarray.Index {
	var text, code []byte
	for _, p := range piecesOf(body) {
		if p.key == "" {
			text = append(text, wordsOf(p.value)...)
		} else {
			code = append(append(code, " \x00"...), wordsOf(p.value)...)
		}
	}
	return suffixarray.New(slices.Concat(text, code, []byte(" ")))
}

// wordsOf puts a space before each word, and leaves out case and punctuation. A symbol is a word, and so is a letter in a script without spaces.
// A byte that is not UTF-8 is a letter of some encoding that the page does not name.
func wordsOf(text string) string {
	var words strings.Builder
	inWord := false
	for text = html.UnescapeString(text); text != ""; {
		r, n := utf8.DecodeRuneInString(text)
		joins := r == utf8.RuneError || unicode.In(r, unicode.L, unicode.N, unicode.M) && !isUnspaced(r)
		if joins || isUnspaced(r) || r > unicode.MaxASCII && unicode.IsSymbol(r) {
			if !joins || !inWord {
				words.WriteByte(' ')
			}
			if r == utf8.RuneError {
				words.WriteString(text[:n])
			} else {
				words.WriteRune(unicode.ToLower(r))
			}
		}
		inWord, text = joins, text[n:]
	}
	return words.String()
}

func isUnspaced(r rune) bool {
	return r > unicode.MaxLatin1 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan)
}
