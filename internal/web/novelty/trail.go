package novelty

import (
	"encoding/binary"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A grade says how much a page has that is new.
type grade uint32

const (
	fresh grade = iota
	numbered
	barren
)

// A trail is what a page hands down to its links. It travels with them through the frontier, so it is
// there however long they have waited, and whoever holds the crawl by then. A seed's is all zeros.
type trail struct {
	calm    uint32 // is 1 in a task whose response need not be read: see lanes.go
	grade   grade
	content uint32 // of a page in a chain: its words and what it lists

	// A chain is a run of pages of one shape, each found on the one before, such as those of a pager.
	steps  uint32 // from the chain's first page
	fewest uint32 // links to other shapes that any of its pages had
	listed uint32 // items that its pages have shown, up to surelyListed

	// These are zero for a fresh page.
	source uint32 // see sketch
	family uint32
	kind   uint32 // of the link that led to the page
	length uint32 // pages since the last that was fresh, or listed something
	run    uint32 // barren pages in a row, if it is one
	basis  basis

	withheld uint32 // is 1 if the page has set cookies that its links do not get

	md5s uint32 // the places of those in which it is new: see steady.go

	// See trees.go.
	names, tree, level uint32 // the sum of the hashes of its numbered folders, and the hash of its root
	width              uint32 // the folders of the next level, if all had as many as those on the way here. At most endlessWidth
}

// A basis is what the numbers in a family's URLs are taken for.
type basis uint32

const (
	byNothing basis = iota
	byDates
	byOtherDates // whose years do not look like years
)

func (t *trail) fields() [18]*uint32 {
	return [...]*uint32{&t.fewest, &t.calm, &t.steps, &t.listed, &t.content, (*uint32)(&t.grade), &t.source, &t.family, &t.kind, &t.length, &t.run, (*uint32)(&t.basis), &t.withheld, &t.names, &t.tree, &t.level, &t.width, &t.md5s}
}

// encode leaves out the zeros at the end, which are most of a fresh page's trail.
func (t *trail) encode() string {
	var buffer [64]byte
	data, end := buffer[:0], 0
	for _, field := range t.fields() {
		if data = binary.AppendUvarint(data, uint64(*field)); *field != 0 {
			end = len(data)
		}
	}
	return string(data[:end])
}

// FoundOnBarrenPage reports whether the page that led to an entry had nothing new.
func FoundOnBarrenPage(e crawl.Entry) bool {
	return decodeTrail(e.Details.Get(crawl.Trail)).grade == barren
}

func decodeTrail(text string) (t trail) {
	data := []byte(text)
	for _, field := range t.fields() {
		value, n := binary.Uvarint(data)
		*field, data = uint32(value), data[max(n, 0):]
	}
	return t
}
