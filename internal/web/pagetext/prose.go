package pagetext

import (
	"bytes"
	"strings"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// maxLeadLetters is the length of a few words.
const maxLeadLetters = 24

// Prose returns a page's text without spaces, and the beginning of its longest piece. It leaves out links, and the elements for menus and
// margins, so that neither a large template nor a box of links decides how much a page says. Some languages have no spaces between words.
func Prose(page []byte) (text, lead string) {
	var all strings.Builder
	longest := ""
	tokens := html.NewTokenizer(bytes.NewReader(page))
	margins, inLink := 0, false
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		if kind == html.TextToken && margins == 0 && !inLink {
			piece := strings.Map(withoutSpace, string(tokens.Text()))
			if all.WriteString(piece); len(piece) > len(longest) {
				longest = piece
			}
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
	letters := []rune(longest)
	return all.String(), string(letters[:min(len(letters)/2, maxLeadLetters)]) // A teaser's last words may be cut.
}

func withoutSpace(r rune) rune {
	if unicode.IsSpace(r) {
		return -1
	}
	return r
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
