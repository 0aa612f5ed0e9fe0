// Package pagetext finds the words that a reader sees in a saved page, for search engines. It runs no script, and reads no style sheet.
package pagetext

import (
	"bytes"
	"io"
	"strings"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
)

// A page is read up to maxPageBytes, and its text is cut at about maxTextBytes.
const maxPageBytes, maxTextBytes = 4 << 20, 1 << 20

// Of returns the text of an HTTP response, as far as that can be read, with a line for each paragraph. Only HTML and plain text have any.
func Of(response io.Reader) string {
	wire, _ := io.ReadAll(io.LimitReader(response, maxPageBytes))
	_, header, content := fetch.ParseSaved(wire, maxPageBytes)
	page, isMarkup := links.Decode(content, strings.Join(header.Values("Content-Type"), ","))
	var t text
	if isMarkup {
		t.addMarkup(page)
		return t.String()
	}
	for line := range bytes.Lines(page) {
		t.add(line)
		t.gap = '\n'
	}
	return t.String()
}

// A text has one space or one newline between its words.
type text struct {
	strings.Builder
	gap byte // that is due before the next word, or zero
}

func (t *text) space() {
	if t.gap == 0 {
		t.gap = ' '
	}
}

func (t *text) add(words []byte) {
	const softHyphen = '\u00ad'
	for _, r := range string(words) {
		switch {
		case t.Len() >= maxTextBytes:
			return
		case unicode.IsSpace(r) || unicode.IsControl(r):
			t.space()
		case r != softHyphen:
			if t.gap != 0 && t.Len() > 0 {
				t.WriteByte(t.gap)
			}
			t.gap = 0
			t.WriteRune(r)
		}
	}
}

func (t *text) addMarkup(page []byte) {
	tokens := html.NewTokenizer(bytes.NewReader(page))
	unshown, templates := false, 0
	for t.Len() < maxTextBytes {
		kind := tokens.Next()
		switch kind {
		case html.ErrorToken:
			return
		case html.TextToken:
			if !unshown && templates == 0 {
				t.add(tokens.Text())
			}
			continue
		case html.CommentToken, html.DoctypeToken:
			continue
		}
		name, _ := tokens.TagName()
		tag := atom.Lookup(name)
		if kind == html.SelfClosingTagToken || tag == atom.Noscript { // as in XHTML and SVG; as without scripts
			tokens.NextIsNotRawText()
		}
		unshown = kind == html.StartTagToken && isUnshown(tag)
		switch {
		case tag == atom.Template && kind == html.StartTagToken && (templates > 0 || !bytes.Contains(tokens.Raw(), []byte("shadowrootmode"))):
			templates++
		case tag == atom.Template:
			templates = max(0, templates-1)
		case isBlock(tag):
			t.gap = '\n'
		case !isInline(tag):
			t.space()
		}
	}
}

// isUnshown is for the elements whose content is one token.
func isUnshown(tag atom.Atom) bool {
	switch tag {
	case atom.Script, atom.Style, atom.Title, atom.Iframe, atom.Noembed, atom.Noframes:
		return true
	}
	return false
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
