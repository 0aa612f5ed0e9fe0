// Package consent reads from a page's source whether the page seems to be only a notice that asks for consent.
//
// That is evidence and no proof, since only pressing the notice's button shows what lies behind it. A page that
// seems so is given to a browser. If no browser can press the button, the crawl warns. Nothing else depends on these words.
package consent

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/net/html"
)

// The words of notices, in lower case, with spaces between them.
const (
	PrivacyWords = `cookie cookies consent privacy datenschutz einwilligung zustimmung consentement confidentialité privacidad consentimiento privacidade
		consenso toestemming kakor evästeitä ciasteczka çerez çerezler куки クッキー 隐私 쿠키`
	AssentWords = `accept agree allow ok akzeptieren zustimmen einverstanden annehmen accepter accepte aceptar acepto aceitar aceito accetta accetto accepteren
		akkoord godkänn acceptera godta hyväksy akceptuję zgadzam souhlasím přijmout elfogadom kabul принять согласен прийняти αποδοχή موافق أوافق قبول setuju 同意 接受 동의`
)

// Beside its notice, a wall may have so many links, as to its imprint, and so many bytes of text, as its title.
const MaxOtherLinks, MaxOtherText = 2, 120

const (
	// A larger source is not read, so that a site cannot make its redirects costly.
	maxBytes = 128 << 10
	// boxLevels is how far above its button a notice's box may begin.
	boxLevels = 3
	// maxLabelBytes tells a button's label from a headline.
	maxLabelBytes = 60
)

// SpeaksOfPrivacy reports whether a text, a name or a URL has one of the PrivacyWords.
func SpeaksOfPrivacy(text string) bool {
	text = strings.ToLower(text)
	words := privacyWords()
	for ; len(text) >= 4; text = text[1:] {
		if words.mayBegin[slotOf(text)] && words.begins(text) {
			return true
		}
	}
	return false
}

// A wordList finds its words in one pass over a text. Every seed's page is searched, and in a national crawl most pages are seeds.
type wordList struct {
	all      []string
	mayBegin [1 << slotBits]bool // by slotOf
}

const slotBits = 14

func (l *wordList) begins(text string) bool {
	return slices.ContainsFunc(l.all, func(word string) bool { return strings.HasPrefix(text, word) })
}

// slotOf hashes the first four bytes. No word is shorter.
func slotOf(text string) uint32 {
	return (uint32(text[0]) | uint32(text[1])<<8 | uint32(text[2])<<16 | uint32(text[3])<<24) * 2654435761 >> (32 - slotBits)
}

var privacyWords = sync.OnceValue(func() *wordList {
	words := &wordList{all: strings.Fields(PrivacyWords)}
	for _, word := range words.all {
		words.mayBegin[slotOf(word)] = true
	}
	return words
})

func assents(label string) bool {
	if label = strings.ToLower(strings.TrimSpace(label)); len(label) > maxLabelBytes {
		return false
	}
	words := strings.FieldsFunc(label, func(r rune) bool { return !unicode.IsLetter(r) })
	for word := range strings.FieldsSeq(AssentWords) {
		if slices.Contains(words, word) || unicode.Is(unicode.Lo, []rune(word)[0]) && strings.Contains(label, word) { // Some scripts have no spaces.
			return true
		}
	}
	return false
}

// IsNotice reports whether a page has a button that agrees to a notice about privacy, and next to nothing beside that notice.
func IsNotice(page []byte) bool {
	if len(page) > maxBytes || !SpeaksOfPrivacy(string(page)) {
		return false
	}
	root, err := html.Parse(bytes.NewReader(page))
	if err != nil { // It is nested too deeply.
		return false
	}
	var button *html.Node
	for n := range root.Descendants() {
		if n.Type == html.TextNode && isControl(n.Parent) && assents(n.Data) {
			button = n.Parent
		} else if n.Type == html.ElementNode && n.Data == "input" && assents(attribute(n, "value")) && attribute(n, "type") != "hidden" {
			button = n
		} else {
			continue
		}
		break
	}
	if button == nil {
		return false
	}
	box := button
	for level := 0; level < boxLevels && box.Parent.Data != "body" && box.Parent.Parent != nil; level++ {
		box = box.Parent
	}
	var found tally
	found.add(root, box, false)
	return found.hasPrivacy && !found.asksPassword && found.otherLinks <= MaxOtherLinks && found.otherBytes <= MaxOtherText
}

// isControl reports whether an element is a link or a button, or lies directly in one.
func isControl(n *html.Node) bool {
	is := func(n *html.Node) bool {
		return n != nil && (n.Data == "a" || n.Data == "button" || attribute(n, "role") == "button" || attribute(n, "onclick") != "")
	}
	return is(n) || is(n.Parent)
}

func attribute(n *html.Node, name string) string {
	if i := slices.IndexFunc(n.Attr, func(a html.Attribute) bool { return a.Key == name }); i >= 0 {
		return n.Attr[i].Val
	}
	return ""
}

// A tally is what a page shows on privacy, and what it shows on other matters outside its notice's box.
type tally struct {
	hasPrivacy, asksPassword bool
	otherLinks, otherBytes   int
}

func (t *tally) add(n, box *html.Node, inBox bool) {
	inBox = inBox || n == box
	switch {
	case n.Type == html.TextNode && SpeaksOfPrivacy(n.Data):
		t.hasPrivacy = true
	case n.Type == html.TextNode && !inBox:
		t.otherBytes += len(strings.TrimSpace(n.Data))
	case n.Type != html.ElementNode:
	case slices.Contains([]string{"head", "script", "style", "noscript", "template"}, n.Data):
		return
	case n.Data == "input" && attribute(n, "type") == "password":
		t.asksPassword = true
	case n.Data == "a" && !inBox:
		t.otherLinks++
	}
	for child := range n.ChildNodes() {
		t.add(child, box, inBox)
	}
}
