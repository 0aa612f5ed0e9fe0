package pagetext

import (
	"bytes"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// ProseLetters counts the characters of a page's text, without spaces. It leaves out links, and the elements for menus and
// margins, so that neither a large template nor a box of links decides how much a page says. Some languages have no spaces between words.
func ProseLetters(page []byte) (letters int64) {
	tokens := html.NewTokenizer(bytes.NewReader(page))
	margins, inLink := 0, false
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		if kind == html.TextToken && margins == 0 && !inLink {
			letters += countLetters(tokens.Text())
		} else if kind == html.StartTagToken || kind == html.EndTagToken {
			name, _ := tokens.TagName()
			switch opens := kind == html.StartTagToken; atom.Lookup(name) {
			case atom.A:
				inLink = opens && hasHref(tokens)
			case atom.Nav, atom.Header, atom.Footer, atom.Aside, atom.Select, atom.Script, atom.Style, atom.Template, atom.Title:
				if opens {
					margins++
				} else if margins > 0 {
					margins--
				}
			}
		}
	}
	return letters
}

func countLetters(text []byte) (letters int64) {
	for _, r := range string(text) {
		if !unicode.IsSpace(r) {
			letters++
		}
	}
	return letters
}

func hasHref(tokens *html.Tokenizer) bool {
	for more := true; more; {
		var name []byte
		if name, _, more = tokens.TagAttr(); string(name) == "href" {
			return true
		}
	}
	return false
}
