package cookies

// This file tells whether a stranger's answer has what an earlier one had, of which only a gist travels with the request.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"hash/crc32"
	"iter"
	"regexp"
	"slices"

	"golang.org/x/net/html"
)

const (
	// A gist has the beginnings of a page's longest sentences, since a teaser may end within one.
	gistSentences, beginningBytes = 24, 24
	// An offer of a subscription has short sentences. Those without the usual words have at most
	// so many bytes together, and more on a page which plainly says that the free articles are used up.
	offerBytes, plainOfferBytes = 200, 600
)

var (
	sentenceEnd   = regexp.MustCompile(`[.!?] |。`)
	speaksOfOffer = regexp.MustCompile(`subscri|abonn|suscri|abbona|unlimited`).Match
)

// A gist is what a page says, apart from its links and from what it says of a limit. The zero value is that of no page.
type gist struct {
	Markup    int            // bytes, or 0 if the page is plainly withheld
	Text      int            // bytes
	Title     uint32         // its hash, or 0 if it may be that of an offer
	Sentences map[uint32]int // their bytes, by the hashes of their beginnings
	Embeds    uint32         // the hash of their addresses
	Spare     int            // how many of those bytes may be an offer's
}

// GistOf returns a page's gist, encoded.
func GistOf(page []byte) string {
	title, sentences := sentencesOf(page)
	g := gist{Markup: len(page), Title: title, Embeds: embedsOf(page), Sentences: map[uint32]int{}}
	slices.SortStableFunc(sentences, func(a, b sentence) int { return cmp.Compare(b.bytes, a.bytes) })
	for i, s := range sentences {
		if g.Text += s.bytes; i < gistSentences {
			g.Sentences[s.beginning] += s.bytes
		}
	}
	if g.Spare = min(offerBytes, g.Text/2); IsUsedUp(page) {
		g.Markup, g.Title, g.Spare = 0, 0, plainOfferBytes
	}
	encoded, _ := json.Marshal(g) // It has only numbers.
	return string(encoded)
}

// HasGist reports whether a page is the one whose gist is given, or more of it.
func HasGist(page []byte, encoded string) bool {
	var g gist
	if json.Unmarshal([]byte(encoded), &g) != nil {
		return false
	}
	title, sentences := sentencesOf(page)
	for _, s := range sentences {
		g.Text -= s.bytes
		delete(g.Sentences, s.beginning)
	}
	for _, missing := range g.Sentences {
		g.Spare -= missing
	}
	hasAll := g.Text < 0 || g.Text == 0 && (g.Markup == 0 || g.Embeds == embedsOf(page) || !speaksOfLimit(bytes.ToLower(page)))
	return len(page) >= g.Markup && hasAll && g.Spare >= 0 && (g.Title == 0 || g.Title == title)
}

var source = regexp.MustCompile(`(?i)\bsrc\s*=\s*[^\s>]+`)

func embedsOf(page []byte) uint32 {
	return crc32.ChecksumIEEE(bytes.Join(source.FindAll(page, -1), nil))
}

type sentence struct {
	beginning uint32
	bytes     int
}

func sentencesOf(page []byte) (title uint32, all []sentence) {
	for element, text := range texts(page) {
		for _, words := range sentenceEnd.Split(string(bytes.ToLower(text)), -1) {
			s := bytes.TrimRight([]byte(words), ".!?… ")
			switch {
			case len(s) == 0, len(s) <= offerBytes && (speaksOfLimit(s) || usedUp.Match(s) || speaksOfOffer(s)):
			case element == "title":
				title = cmp.Or(title, crc32.ChecksumIEEE(text))
			default:
				all = append(all, sentence{crc32.ChecksumIEEE(s[:min(len(s), beginningBytes)]), len(s)})
			}
		}
	}
	return title, all
}

// texts yields what a page shows outside its links, with single spaces, each after the name of the tag that it follows.
func texts(page []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		element, hidden := "", false
		for tokens := html.NewTokenizer(bytes.NewReader(page)); ; {
			switch kind := tokens.Next(); kind {
			case html.ErrorToken:
				return
			case html.StartTagToken, html.EndTagToken:
				name, _ := tokens.TagName()
				if element = string(name); slices.Contains([]string{"a", "script", "noscript", "style"}, element) {
					hidden = kind == html.StartTagToken
				} else if kind == html.EndTagToken {
					element = ""
				}
			case html.TextToken:
				if text := bytes.Join(bytes.Fields(tokens.Text()), []byte(" ")); !hidden && len(text) > 0 && !yield(element, text) {
					return
				}
			}
		}
	}
}
