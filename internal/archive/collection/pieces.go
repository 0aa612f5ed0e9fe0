package collection

// This file cuts a page, a feed or some data into pieces. It leaves out only nonces, forms' tokens, and the time at which the document says that it was made.

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// maxNesting is enough for markup in the data of a script in a feed's item.
const maxNesting = 4

// A role says where a piece must be found again, if it goes with a teaser.
type role uint8

const (
	content role = iota // in the teaser's article
	layout              // there, or in the next edition
	pointer             // nowhere: it is the article's thumbnail, or its id or date in a feed
)

// A piece is a text, a tag's name, an attribute, a script, a comment, a line of plain text or a token of JSON.
type piece struct {
	key   string // It is empty for a text.
	value string
	role  role
}

// No attribute has one of these keys.
const tagKey, endKey, codeKey = "/tag", "/end", "/code"

type pieces []piece

func piecesOf(body string) (p pieces) {
	switch {
	case json.Valid([]byte(body)):
		p.readJSON(body, 0)
	case strings.Contains(body, "<"):
		p.readMarkup(strings.ReplaceAll(body, "<![CDATA[", ""), 0)
	default:
		for line := range strings.Lines(body) {
			p = append(p, piece{value: line})
		}
	}
	return p
}

func (p *pieces) readJSON(data string, depth int) {
	tokens := json.NewDecoder(strings.NewReader(data))
	tokens.UseNumber()
	for start := int64(0); ; start = tokens.InputOffset() {
		token, err := tokens.Token()
		if err != nil {
			return
		}
		raw := strings.TrimLeft(data[start:tokens.InputOffset()], ",: \t\r\n")
		text, isText := token.(string)
		if _, isBracket := token.(json.Delim); isBracket || strings.HasPrefix(strings.TrimLeft(data[tokens.InputOffset():], " \t\r\n"), ":") {
			*p = append(*p, piece{tagKey, raw, layout})
		} else if isText && !strings.Contains(text, replaced) {
			p.readText(text, depth)
		} else {
			*p = append(*p, piece{key: codeKey, value: raw})
		}
	}
}

// replaced is what a decoder makes of bytes that it cannot read.
const replaced = "\uFFFD"

func (p *pieces) readText(text string, depth int) {
	if depth < maxNesting && strings.Contains(text, "<") {
		p.readMarkup(text, depth+1)
	} else {
		*p = append(*p, piece{value: text})
	}
}

// A markupReader knows where in a document it is.
type markupReader struct {
	*pieces
	open                   string // the element that began last, if none has ended since
	inFeed, inItem, inLink bool
	looks                  []int // the attributes that lay out elements which have nothing in them so far, and may be icons
}

func (p *pieces) readMarkup(markup string, depth int) {
	r := markupReader{pieces: p}
	for tokens := html.NewTokenizer(strings.NewReader(markup)); ; {
		kind := tokens.Next()
		switch raw := string(tokens.Raw()); {
		case kind == html.StartTagToken, kind == html.SelfClosingTagToken:
			r.begin(tokens.Token())
		case kind == html.EndTagToken:
			r.end(tokens.Token().Data, raw)
		case ownTime.MatchString(raw):
		case kind == html.TextToken && r.open == "script" && depth < maxNesting && json.Valid([]byte(raw)):
			r.readJSON(raw, depth+1)
		case kind == html.TextToken && r.open != "script" && r.open != "style":
			r.text(string(tokens.Text()), depth)
		case raw != "":
			*p = append(*p, piece{key: codeKey, value: raw})
		}
		if kind == html.ErrorToken {
			return
		}
	}
}

// ofDate matches what stands before a time of day.
const ofDate = `([\d\s,./:+TZ-]|at|on|[ap]m|utc|gmt|(mon|tues?|wed|wednes|thu|thurs|fri|sat|satur|sun)(day)?|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*)*`

var (
	layoutAttribute = regexp.MustCompile(`^(class|style|id|role|rel|target|type|width|height|sizes|loading|decoding|itemprop|tabindex|aria-hidden|ispermalink)$`)
	formToken       = regexp.MustCompile(`(?i)[cx]srf|(^|[_-]|wp)nonce$|^(_|authenticity_|__RequestVerification)token$`)
	ownTime         = regexp.MustCompile(`(?i)^(<!--)?\s*(page )?(last )?(updated|generated|rendered|as of)` + ofDate + `\d:\d\d?(:\d\d(\.\d+)?)? ?([ap]m)? ?(Z|UTC|GMT|[+-]\d\d:?\d\d)?\.?\s*(-->)?$`)
)

func (r *markupReader) begin(tag html.Token) {
	if r.open == "td" && (tag.Data == "td" || tag.Data == "tr") { // A cell needs no end tag.
		r.looks = nil
	}
	r.open = tag.Data
	r.inFeed = r.inFeed || slices.Contains([]string{"rss", "feed", "urlset", "sitemapindex"}, tag.Data)
	r.inItem = r.inItem || tag.Data == "item" || tag.Data == "entry"
	r.inLink = r.inLink || tag.Data == "a" && slices.ContainsFunc(tag.Attr, func(a html.Attribute) bool { return a.Key == "href" })
	*r.pieces = append(*r.pieces, piece{tagKey, tag.Data, layout})
	holdsToken := slices.ContainsFunc(tag.Attr, func(a html.Attribute) bool { return a.Key == "name" && formToken.MatchString(a.Val) })
	refers := false
	for _, a := range tag.Attr {
		next := piece{key: a.Key, value: a.Val}
		switch {
		case a.Key == "nonce" && slices.Contains([]string{"script", "style", "link"}, tag.Data),
			holdsToken && (tag.Data == "input" && a.Key == "value" || tag.Data == "meta" && a.Key == "content"):
			continue
		case r.inLink && (a.Key == "src" || a.Key == "srcset") && !strings.Contains(a.Val, "data:"):
			next.role = pointer
		case layoutAttribute.MatchString(a.Key):
			r.looks = append(r.looks, len(*r.pieces))
		}
		*r.pieces, refers = append(*r.pieces, next), refers || a.Key == "src" || a.Key == "href"
	}
	if refers {
		r.fill()
	}
}

// fill notes that the elements which have just begun are no icons.
func (r *markupReader) fill() {
	for _, i := range r.looks {
		(*r.pieces)[i].role = layout
	}
	r.looks = nil
}

func (r *markupReader) end(name, raw string) {
	r.open, r.looks = "", nil
	r.inItem = r.inItem && name != "item" && name != "entry"
	r.inLink = r.inLink && name != "a"
	*r.pieces = append(*r.pieces, piece{endKey, raw, layout})
}

func (r *markupReader) text(text string, depth int) {
	if strings.TrimSpace(text) != "" {
		r.fill()
		defer func() { r.inLink = false }() // Only its first text is a link's label, since it may hold a table, or never end.
	}
	isDate := r.inFeed && slices.Contains([]string{"pubdate", "lastbuilddate", "published", "updated", "lastmod"}, r.open)
	switch {
	case isDate && !r.inItem:
	case isDate, r.inFeed && r.inItem && (r.open == "guid" || r.open == "id"):
		*r.pieces = append(*r.pieces, piece{value: text, role: pointer})
	case r.inLink, strings.Trim(text, "]>| \t\r\n") == "":
		*r.pieces = append(*r.pieces, piece{value: text, role: layout})
	default:
		r.readText(text, depth)
	}
}
