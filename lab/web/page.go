package web

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// prose holds runs of markup and text. Pages are assembled from them by copying,
// which keeps the server far cheaper than any crawler that it feeds.
type prose [4096][]byte

const meanProseBytes = 500

func newProse() *prose {
	r := rand.New(rand.NewPCG(1, 2))
	const letters = "eeeeettttaaaooooiiinnnssshhrrrddllcumwfgypbvk"
	words := make([]string, 3000)
	for i := range words {
		w := make([]byte, 2+r.IntN(4)+min(i/40, 3))
		for j := range w {
			w[j] = letters[r.IntN(len(letters))]
		}
		words[i] = string(w)
	}
	zipf := rand.NewZipf(r, 1.15, 2, uint64(len(words)-1))
	p := new(prose)
	for i := range p {
		b := fmt.Appendf(nil, `</li></ul></div>
<div class="card card--%s" data-id="%d" data-component="teaser" role="article">
  <div class="card__meta layout-row"><span class="icon icon--clock" aria-hidden="true"></span></div>`+
			`<h3 class="card__title">%s %s</h3><span class="byline">%s</span><p class="card__text">`,
			words[r.IntN(12)], r.IntN(1e6), words[zipf.Uint64()], words[zipf.Uint64()], words[r.IntN(200)])
		for n := len(b) + 150 + r.IntN(100); len(b) < n; {
			b = append(append(b, words[zipf.Uint64()]...), ' ')
		}
		p[i] = append(b, `</p><ul class="card__links"><li>`...)
	}
	return p
}

// appendPage writes page r with the given links spread through its text.
func (p *prose) appendPage(b []byte, g *Graph, r Ref, links []Ref) []byte {
	start, random := len(b), stream(g.salt+uint64(r))
	b = append(b, "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\"><title>Story "...)
	b = append(strconv.AppendInt(b, r.Number(), 10), "</title></head><body><div><ul><li>"...)
	for i, link := range links {
		for len(b)-start+meanProseBytes/2 < g.pageBytes()*(i+1)/len(links) {
			b = append(b, p[random.below(int64(len(p)))]...)
		}
		if g.bodyFor(link) != "" { // Only the script can ask for it.
			continue
		}
		switch link.Class() {
		case Image:
			isLinked := every(g.Images, r.Number()) && link == NewRef(Image, r.Host(), r.Number())
			if isLinked {
				b = append(appendHref(append(b, `<a href="`...), g, r, link, rootRelative), `">`...)
			}
			if b = append(appendHref(append(b, `<img alt="" src="`...), g, r, link, rootRelative), `">`...); isLinked {
				b = append(b, "</a>"...)
			}
		case Style:
			b = append(appendHref(append(b, `<link rel="stylesheet" href="`...), g, r, link, rootRelative), `">`...)
		default:
			b = append(appendHref(append(b, `<a class="more" href="`...), g, r, link, i), `">Read more</a>`...)
		}
	}
	if g.Scripts != 0 {
		b = append(b, `<script>for (const card of document.querySelectorAll(".card")) card.classList.add("ready")</script>`...)
	}
	b = append(b, "</li></ul></div></body></html>\n"...)
	if every(g.Built, r.Number()) {
		b = appendBuilt(b[:start], g, r, string(b[start:]))
	}
	return b
}

// rootRelative is a turn at which appendHref leaves out the origin, if it can.
const rootRelative = 2

// appendHref takes turns among absolute, root-relative and relative references.
func appendHref(b []byte, g *Graph, from, to Ref, turn int) []byte {
	isStory := func(r Ref) bool { return r.Class() == Page && r.Number() > 0 }
	switch {
	case turn%3 == 0 || from.Host() != to.Host():
		return appendPath(g.appendOrigin(b, to.Host()), to)
	case turn%3 == 1 && isStory(from) && isStory(to):
		var buf [64]byte
		folder, _ := Page.affixes()
		return append(b, appendPath(buf[:0], to)[len(folder):]...)
	}
	return appendPath(b, to)
}

// appendNoise appends n bytes, rounded up to eight, that do not compress.
func appendNoise(b []byte, seed uint64, n int) []byte {
	for random := stream(seed); n > 0; n -= 8 {
		b = binary.LittleEndian.AppendUint64(b, random.next())
	}
	return b
}

func appendStyle(b []byte, g *Graph, r Ref) []byte {
	for _, font := range g.Children(nil, r) {
		b = fmt.Appendf(b, "@font-face { font-family: Lab; src: url(%s); }\n", g.URL(font))
	}
	return b
}

func appendRobots(b []byte, s Site) []byte {
	b = append(b, "User-agent: otherbot\nDisallow: /\n\nUser-agent: *\nDisallow: /private/\n"...)
	if s.CrawlDelayS > 0 {
		b = fmt.Appendf(b, "Crawl-delay: %d\n", s.CrawlDelayS)
	}
	for i := 0; len(b) < s.RobotsKB*1000; i++ {
		b = fmt.Appendf(b, "Disallow: /*%x*none\n", i)
	}
	return b
}

// ReceiptHeader is the response header that holds a Receipt.
const ReceiptHeader = "Lab-Receipt"

// A Receipt identifies one response.
type Receipt struct {
	Serial uint32 // of the request, in the log
	Digest uint64 // XXH3 of the body as sent
}

func (r Receipt) append(b []byte) []byte {
	b = strconv.AppendUint(append(b, ReceiptHeader+": "...), uint64(r.Serial), 16)
	return append(strconv.AppendUint(append(b, '.'), r.Digest, 16), "\r\n"...)
}

// ParseReceipt reads the value of a ReceiptHeader.
func ParseReceipt(value string) (r Receipt, ok bool) {
	first, second, _ := strings.Cut(value, ".")
	serial, err1 := strconv.ParseUint(first, 16, 32)
	digest, err2 := strconv.ParseUint(second, 16, 64)
	return Receipt{uint32(serial), digest}, err1 == nil && err2 == nil
}

// NewDigest returns the hash that a Receipt uses.
func NewDigest() *xxh3.Hasher { return xxh3.New() }
