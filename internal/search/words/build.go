package words

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/wordbreak"
)

// The parameters of BM25. The usual length, in words, is fixed, so that a weight needs to know no other document.
const (
	saturation, lengthShare = 1.2, 0.75
	usualLength             = 600
	titleWeight             = 5
)

// listBytes is about what a word takes in a Builder apart from its entries, and then in its two rows.
const listBytes = 320

// A Builder collects the words of documents in memory. Its caller bounds that by Bytes, and begins another table.
// The zero value is ready to use, by one goroutine.
type Builder struct {
	breaker wordbreak.Breaker
	lists   map[string]*draft
	docs    int
	bytes   int64
	touched []*draft // by the document in hand
}

// A draft is both lists of a word.
type draft struct {
	word            string
	weights, places []byte
	lastDoc         int

	// In the document in hand:
	gaps                       []byte
	lastPlace, inTitle, inText int32
}

// Add takes the next document. The first has the number zero.
func (b *Builder) Add(title, text string) {
	if b.lists == nil {
		b.lists = map[string]*draft{}
	}
	var place int32
	for w := range b.breaker.Words(title) {
		b.note(w.Folded, place).inTitle++
		place++
	}
	place++ // No phrase runs from the title into the text.
	start := place
	for w := range b.breaker.Words(text) {
		b.note(w.Folded, place).inText++
		place++
	}
	length := 1 - lengthShare + lengthShare*float64(place-start)/usualLength
	for _, d := range b.touched {
		count := float64(d.inText)/length + titleWeight*float64(d.inTitle)
		weight := byte(math.Ceil(maxWeight * count / (count + saturation)))
		b.bytes -= int64(cap(d.weights) + cap(d.places))
		d.weights = appendWeight(d.weights, b.docs-d.lastDoc, weight)
		d.places = appendPlaces(d.places, b.docs-d.lastDoc, d.gaps)
		b.bytes += int64(cap(d.weights) + cap(d.places))
		d.lastDoc, d.gaps, d.lastPlace, d.inTitle, d.inText = b.docs, d.gaps[:0], 0, 0, 0
	}
	b.touched, b.docs = b.touched[:0], b.docs+1
}

func (b *Builder) note(word []byte, place int32) *draft {
	d := b.lists[string(word)]
	if d == nil {
		d = &draft{word: string(word)}
		b.lists[d.word] = d
		b.bytes += listBytes + 3*int64(len(word))
	}
	if len(d.gaps) == 0 {
		b.touched = append(b.touched, d)
	}
	d.gaps, d.lastPlace = binary.AppendUvarint(d.gaps, uint64(place-d.lastPlace)), place
	return d
}

// Bytes is about how much memory the Builder holds. That is near the size of ordinary texts, but up to 60 times that of a text whose words all differ.
func (b *Builder) Bytes() int64 { return b.bytes }

// Rows returns the last sources for index.Writer.Write, and empties the Builder. It does all the work before it returns.
func (b *Builder) Rows() []index.Rows {
	drafts := make([]*draft, 0, len(b.lists))
	for _, d := range b.lists {
		drafts = append(drafts, d)
	}
	*b = Builder{}
	slices.SortFunc(drafts, func(x, y *draft) int { return strings.Compare(x.word, y.word) })
	weights, places := packer{kind: weightRows}, packer{kind: placeRows}
	for i, d := range drafts {
		for e := entriesOf(weightRows, string(d.weights)); e.next(); {
			weights.add(d.word, e.doc, &e)
		}
		for e := entriesOf(placeRows, string(d.places)); e.next(); {
			places.add(d.word, e.doc, &e)
		}
		drafts[i] = nil
	}
	weights.endRow()
	places.endRow()
	return []index.Rows{index.From(weights.rows, weightRows), index.From(places.rows, placeRows)}
}
