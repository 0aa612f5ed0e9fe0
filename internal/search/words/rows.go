// Package words finds numbered documents by their words, in the sorted tables of package index.
//
// A Builder makes the rows for some documents, and Merge joins those of several tables. Read fetches what a query needs of some
// tables, and Postings.Matches ranks the documents that its caller may see. Snippet shows where a text matches.
//
// Each word has two lists, with an entry for each document that has the word. An entry of the first list has the word's *weight*
// in the document, which is a small number. An entry of the second has the word's *places*, which only phrases need. A list is cut into
// rows, whose keys end with their last documents, so a search can skip to any document. A row is complete in itself.
//
// A weight depends on nothing but its own document. So a merge copies weights, and a hidden document cannot change another's.
package words

import (
	"encoding/binary"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// The kinds of row. A table's other kinds must sort before them. A key goes on with the word, a zero, and the row's last document.
// A value is entries. Each begins with a varint, whose high bits say how far its document lies behind the one before, or behind zero.
const (
	weightRows = "V" // The low weightBits are the weight.
	placeRows  = "W" // The low lengthBits are a length in bytes, or zero if a varint with that follows. Then come the gaps between places.
)

const (
	weightBits, lengthBits = 6, 3
	maxWeight              = 1<<weightBits - 1
)

// rowBytes is about the longest that a row gets.
const rowBytes = 4 << 10

// keyEndBytes follow the word in a key.
const keyEndBytes = 5

func rowKey(kind, word string, doc int) string {
	var end [keyEndBytes]byte
	binary.BigEndian.PutUint32(end[1:], uint32(doc))
	return kind + word + string(end[:])
}

func wordIn(key string) string { return key[1 : len(key)-keyEndBytes] }

// cutNumber reads a varint of a row that has passed its checksum.
func cutNumber(data string) (n int, rest string) {
	if data[0] < 0x80 {
		return int(data[0]), data[1:]
	}
	for i := 0; ; i++ {
		if n |= int(data[i]&0x7f) << (7 * i); data[i] < 0x80 {
			return n, data[i+1:]
		}
	}
}

// entries reads a row's value.
type entries struct {
	rest      string
	hasPlaces bool

	doc    int
	weight byte
	gaps   string
}

func entriesOf(kind, value string) entries { return entries{rest: value, hasPlaces: kind == placeRows} }

func (e *entries) next() bool {
	if e.rest == "" {
		return false
	}
	head, rest := cutNumber(e.rest)
	if !e.hasPlaces {
		e.doc, e.weight, e.rest = e.doc+head>>weightBits, byte(head&maxWeight), rest
		return true
	}
	length := head & (1<<lengthBits - 1)
	if length == 0 {
		length, rest = cutNumber(rest)
	}
	e.doc, e.gaps, e.rest = e.doc+head>>lengthBits, rest[:length], rest[length:]
	return true
}

func appendWeight(to []byte, behind int, weight byte) []byte {
	return binary.AppendUvarint(to, uint64(behind)<<weightBits|uint64(weight))
}

func appendPlaces[T string | []byte](to []byte, behind int, gaps T) []byte {
	head, length := uint64(behind)<<lengthBits, uint64(len(gaps))
	if length < 1<<lengthBits {
		return append(binary.AppendUvarint(to, head|length), gaps...)
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(to, head), length), gaps...)
}

// A packer cuts lists into rows. It takes entries in the order of their words, and then of their documents.
type packer struct {
	kind string
	rows []index.Row // that are complete

	word  string
	last  int
	value []byte
}

// add copies the entry at which e is, under a document's number.
func (p *packer) add(word string, doc int, e *entries) {
	if len(p.value) >= rowBytes || word != p.word {
		p.endRow()
	}
	if e.hasPlaces {
		p.value = appendPlaces(p.value, doc-p.last, e.gaps)
	} else {
		p.value = appendWeight(p.value, doc-p.last, e.weight)
	}
	p.word, p.last = word, doc
}

func (p *packer) endRow() {
	if len(p.value) > 0 {
		p.rows = append(p.rows, index.Row{Key: rowKey(p.kind, p.word, p.last), Value: string(p.value)})
	}
	p.value, p.last = p.value[:0], 0
}
