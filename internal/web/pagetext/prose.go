package pagetext

import (
	"bytes"
	"strings"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// A lead is a few words. A page with more pieces than maxLeads has none.
const maxLeadLetters, maxLeads = 24, 256

// Prose returns a page's text without spaces, and its leads, one to a line: each piece's beginning, and each picture's address.
// It leaves out links, and the elements for menus and
// margins, so that neither a large template nor a box of links decides how much a page says. Some languages have no spaces between words.
func Prose(page []byte) (text, leads string) {
	var all strings.Builder
	var found []string
	tokens := html.NewTokenizer(bytes.NewReader(page))
	margins, inLink := 0, false
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		if kind == html.TextToken && margins == 0 && !inLink {
			piece := strings.Map(withoutSpace, string(tokens.Text()))
			if all.WriteString(piece); piece != "" {
				letters := []rune(piece)
				found = append(found, string(letters[:min((len(letters)+1)/2, maxLeadLetters)])) // A teaser's last words may be cut.
			}
		} else if kind == html.StartTagToken || kind == html.EndTagToken || kind == html.SelfClosingTagToken {
			name, _ := tokens.TagName()
			switch opens := kind == html.StartTagToken; atom.Lookup(name) {
			case atom.A:
				inLink = opens && attribute(tokens, "href") != ""
			case atom.Img:
				if src, _, _ := strings.Cut(attribute(tokens, "src"), "?"); margins == 0 && src != "" {
					found = append(found, strings.ToValidUTF8(src, ""))
				}
			case atom.Nav, atom.Header, atom.Footer, atom.Aside, atom.Select, atom.Script, atom.Style, atom.Template, atom.Title:
				if opens {
					margins++
				} else if margins > 0 && kind == html.EndTagToken {
					margins--
				}
			}
		}
	}
	if len(found) > maxLeads {
		found = nil
	}
	return all.String(), strings.Join(found, "\n")
}

func withoutSpace(r rune) rune {
	if unicode.IsSpace(r) {
		return -1
	}
	return r
}

func attribute(tokens *html.Tokenizer, wanted string) string {
	for more := true; more; {
		var name, value []byte
		if name, value, more = tokens.TagAttr(); string(name) == wanted {
			return string(value)
		}
	}
	return ""
}
