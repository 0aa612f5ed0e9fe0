package pagetext

import (
	"bytes"
	"fmt"

	"github.com/andybalholm/cascadia"
	"golang.org/x/net/html"

	"github.com/harborlight/fairshare/internal/web/links"
)

// maxSelectorBytes bounds a Part.
const maxSelectorBytes = 500

// A Part is the elements of a page that a CSS selector matches. Finding them builds the page's tree, which is slower than reading all of the page.
type Part struct{ selector cascadia.SelectorGroup }

// ParsePart returns an error that is meant for the user.
func ParsePart(selector string) (*Part, error) {
	if len(selector) > maxSelectorBytes {
		return nil, fmt.Errorf("the CSS selector has %d bytes, and may have %d", len(selector), maxSelectorBytes)
	}
	group, err := cascadia.ParseGroup(selector)
	if err != nil {
		return nil, fmt.Errorf("%q is not a CSS selector such as main or #news: %w", selector, err)
	}
	return &Part{group}, nil
}

// textIn begins a line for each element. It returns the whole text of a page that is nested too deeply to have a tree.
func (p *Part) textIn(page []byte, whole string) string {
	root, err := html.ParseWithOptions(bytes.NewReader(page), html.ParseOptionEnableScripting(false))
	if err != nil {
		return whole
	}
	var markup bytes.Buffer
	var visit func(*html.Node)
	visit = func(n *html.Node) {
		if n.Type == html.ElementNode && p.selector.Match(n) {
			_ = html.Render(&markup, n) // It fails only for trees that no parser makes.
			markup.WriteString("<br>")
			return
		}
		for child := range n.ChildNodes() {
			visit(child)
		}
	}
	visit(root)
	_, text := links.Text(markup.Bytes(), "text/html; charset=utf-8")
	return text
}
