package pagetext

// This file builds a page's tree within bounds of memory and time, which the rules of HTML do not have.

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"strings"
	"time"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// mostTags keeps a tree within about 100 MB.
const mostTags = 200_000

// A parser opens each unclosed formatting element again in every later paragraph, so 40 KB can make four million elements.
// It does not know these elements while their names have a suffix.
var formatting = regexp.MustCompile(`^(?i)</?(?:a|b|big|code|em|font|i|nobr|s|small|strike|strong|tt|u)[\s/>]`)

const suffix = "-unformatted"

var errTooCostly = errors.New("the page's tree costs too much")

// treeOf also fails for a page that is nested too deeply.
func treeOf(page []byte, until time.Time) (*html.Node, error) {
	if bytes.Count(page, []byte("<")) > mostTags {
		return nil, errTooCostly
	}
	root, err := html.ParseWithOptions(&tagReader{rest: page, until: until}, html.ParseOptionEnableScripting(false))
	if err != nil {
		return nil, err
	}
	for n := range root.Descendants() {
		if n.Type == html.TextNode { // such as that of a textarea
			n.Data = strings.ReplaceAll(n.Data, suffix, "")
		} else if name, isRenamed := strings.CutSuffix(n.Data, suffix); isRenamed {
			n.Data, n.DataAtom = name, atom.Lookup([]byte(name))
		}
	}
	return root, nil
}

// A tagReader hands a parser one tag at a time, since a single tag can take as long as all before it.
type tagReader struct {
	piece, rest []byte
	until       time.Time
}

func (r *tagReader) Read(to []byte) (int, error) {
	if time.Now().After(r.until) {
		return 0, errTooCostly
	}
	if len(r.piece) == 0 {
		if len(r.rest) == 0 {
			return 0, io.EOF
		}
		end := 1 + bytes.IndexByte(r.rest[1:], '<')
		if end == 0 {
			end = len(r.rest)
		}
		r.piece, r.rest = r.rest[:end], r.rest[end:]
		if name := len(formatting.Find(r.piece)) - 1; name > 0 {
			r.piece = append(append(r.piece[:name:name], suffix...), r.piece[name:]...)
		}
	}
	n := copy(to, r.piece)
	r.piece = r.piece[n:]
	return n, nil
}
