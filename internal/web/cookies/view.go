package cookies

// Nothing in a response says what a site keeps under a visitor's id. But two visitors can ask for one page, the witness, and
// whatever only the first is shown comes from its id. They take turns, so that clocks and random offers do not count.

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"

	"golang.org/x/net/html"
)

// A Verdict is what a Comparison has found. The values are stored.
type Verdict string

// The verdicts.
const (
	Alike     Verdict = "alike"  // the second visitor is shown all that the first is
	Unsure    Verdict = "unsure" // it lacks some parts
	Unseen    Verdict = "unseen" // the witness is forbidden, or has given no page
	OtherPage Verdict = "other"  // it gets another status, type or title
)

// IsOpen reports whether a verdict leaves it open if the two visitors get the same page.
func (v Verdict) IsOpen() bool { return v == Unsure || v == Unseen }

const (
	maxMarks = 512
	isHead   = 1 // the bit of the mark that stands for a status, a type and a title
	// A difference is real once it has outlasted a further view by each visitor.
	steadyViews = 2
	maxViews    = 10
)

// A View has a mark for each text, link and embed of a response, in rising order.
type View []uint32

// token matches what is each visitor's own, such as an id in a link.
var token = regexp.MustCompile(`[0-9A-Za-z]{16,}`)

// ViewOf takes the type of the content, without its parameters.
func ViewOf(status int, kind string, content []byte) (view View) {
	add := func(part []byte) { view = append(view, crc32.ChecksumIEEE(token.ReplaceAll(part, nil))&^isHead) }
	var title []byte
	if kind == "text/html" || kind == "application/xhtml+xml" {
		title = eachPart(content, add)
	} else {
		view = View{crc32.ChecksumIEEE(content) &^ isHead}
	}
	head := slices.Concat([]byte(strconv.Itoa(status)+kind), token.ReplaceAll(title, nil))
	view = append(view, crc32.ChecksumIEEE(head)|isHead)
	slices.Sort(view)
	return slices.Compact(view)
}

func eachPart(page []byte, use func([]byte)) (title []byte) {
	element := ""
	for tokens := html.NewTokenizer(bytes.NewReader(page)); ; {
		switch tokens.Next() {
		case html.ErrorToken:
			return title
		case html.EndTagToken:
			element = ""
		case html.StartTagToken, html.SelfClosingTagToken:
			name, more := tokens.TagName()
			for element = string(name); more; {
				var key, value []byte
				if key, value, more = tokens.TagAttr(); slices.Contains([]string{"href", "src", "data-src", "lang"}, string(key)) {
					use(value)
				}
			}
		case html.TextToken:
			if text := bytes.TrimSpace(tokens.Text()); element == "title" && title == nil {
				title = bytes.Clone(text)
			} else if len(text) > 0 && element != "script" && element != "style" {
				use(text)
			}
		}
	}
}

// A Comparison is under way between two visitors. It travels with a request, as two counts and
// the marks that only the first has been shown, each time. The empty one has not begun.
type Comparison string

// IsFirstsTurn reports which visitor is to ask for the witness next.
func (c Comparison) IsFirstsTurn() bool { return c == "" || c[0]%2 == 0 }

// After takes the view of the visitor whose turn it was. The verdict is empty until there is one.
func (c Comparison) After(view View) (Comparison, Verdict) {
	if len(c) < 2 {
		marks := []byte{1, 0}
		for i, mark := range view {
			if i < maxMarks || mark&isHead != 0 {
				marks = binary.LittleEndian.AppendUint32(marks, mark)
			}
		}
		return Comparison(marks), ""
	}
	views, steady, verdict := c[0]+1, c[1]+1, Unsure
	var left []byte
	for rest := []byte(c[2:]); len(rest) >= 4; rest = rest[4:] {
		mark := binary.LittleEndian.Uint32(rest)
		if _, isShown := slices.BinarySearch(view, mark); isShown != c.IsFirstsTurn() {
			steady = 0
		} else if left = append(left, rest[:4]...); mark&isHead != 0 {
			verdict = OtherPage
		}
	}
	switch {
	case len(left) == 0:
		return "", Alike
	case steady >= steadyViews, views >= maxViews:
		return "", verdict
	}
	return Comparison(append([]byte{views, steady}, left...)), ""
}
