package pagetext

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/andybalholm/cascadia"
	"golang.org/x/net/html"

	"github.com/harborlight/fairshare/internal/web/links"
)

const (
	maxSelectorBytes = 500
	// matchingTime is for one page, with its tree. Only a hostile page needs it, such as a million siblings for :nth-child.
	matchingTime = time.Second

	// descendant and child are how cascadia writes those combinators.
	descendant, child = "   ", " > "
)

// unbounded finds what can search much of the page for each element, or has a selector of several elements within parentheses.
var unbounded = regexp.MustCompile(` ~ |:(has|contains|matches)|\([^)]*(   | > )`)

// A Part is the elements of a page that a CSS selector matches. Finding them builds the page's tree, which is slower than reading all of the page.
//
// Cascadia takes exponential time for a selector such as "x div div div". So a selector is cut at its spaces into *steps*, and one walk
// down the tree takes each step at the first element that allows it.
type Part struct{ selectors [][]step }

type step struct {
	cascadia.Sel
	parents int // that it names
}

// ParsePart returns an error that is meant for the user.
func ParsePart(selector string) (*Part, error) {
	if len(selector) > maxSelectorBytes {
		return nil, fmt.Errorf("the CSS selector has %d bytes, and may have %d", len(selector), maxSelectorBytes)
	}
	group, err := cascadia.ParseGroup(selector)
	p := &Part{make([][]step, len(group))}
	for i, one := range group {
		if unbounded.MatchString(one.String()) {
			return nil, fmt.Errorf("%q could take too long. Do without ~, :has, :contains and :matches, and name only one element within :not", selector)
		}
		for text := range strings.SplitSeq(one.String(), descendant) {
			sel, stepErr := cascadia.Parse(text)
			if stepErr != nil {
				err = stepErr
			}
			p.selectors[i] = append(p.selectors[i], step{sel, strings.Count(text, child)})
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%q is not a CSS selector such as main or #news: %w", selector, err)
	}
	return p, nil
}

// progress says how many steps of a selector the ancestors of an element have taken, and how deep the last of those ancestors lies.
type progress struct{ steps, depth int }

// textIn begins a line for each element. It finds none in a page that has no tree, or takes too long.
func (p *Part) textIn(page []byte) (text string, found bool) {
	until := time.Now().Add(matchingTime)
	root, err := treeOf(page, until)
	if err != nil {
		return "", false
	}
	var markup bytes.Buffer
	if !p.collect(&markup, root, 0, make([]progress, len(p.selectors)), until) {
		return "", false
	}
	_, text = links.Text(markup.Bytes(), "text/html; charset=utf-8")
	return text, markup.Len() > 0
}

// collect reports false if it has run out of time.
func (p *Part) collect(markup *bytes.Buffer, n *html.Node, depth int, above []progress, until time.Time) bool {
	for i, steps := range p.selectors {
		if next := steps[above[i].steps]; n.Type != html.ElementNode || depth-next.parents <= above[i].depth || !next.Match(n) {
			continue
		}
		if above[i].steps == len(steps)-1 {
			_ = html.Render(markup, n) // It fails only for trees that no parser makes.
			markup.WriteString("<br>")
			return time.Now().Before(until)
		}
		above = slices.Clone(above)
		above[i] = progress{above[i].steps + 1, depth}
	}
	for inner := range n.ChildNodes() {
		if !p.collect(markup, inner, depth+1, above, until) {
			return false
		}
	}
	return time.Now().Before(until)
}
