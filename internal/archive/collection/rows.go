// Package collection finds captures among all the crawls of a collection.
//
// A collection's index is a few parts, which a lookup reads side by side (reader.go). A crawl that has just joined is a
// part by itself, and is read from its own index. The leader merges four parts of like size into a table (merge.go), so
// their number grows with the logarithm of the captures'. The rows of a crawl that leaves are passed over: at first by its
// membership in the ledger, and then by a bit that is struck in its table, until that is merged again.
//
// The tables say nothing that the crawls do not, so an index with a damaged table is simply made again.
package collection

import (
	"encoding/binary"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

// The kinds of row in a table, in order. After them comes index.ByURL.
const (
	members = "A" // + its number in the table. The value is a wire.Member
	pages   = "B" // + its time, inverted, its crawl's id, and the record's end, inverted
	// originals are like index.ByURL, for the crawls that have left. Only imported revisits look there.
	originals = "C"
)

// lastOf sorts after every key of a kind.
func lastOf(kind string) string { return kind + "\xff\xff\xff\xff\xff\xff\xff\xff\xff" }

// A Capture is one response in a collection. Unless it comes from Pages, it lacks what only a log needs.
type Capture struct {
	index.Entry
	Key   string // of its row
	Crawl string
	// These are as in the crawl's wire.Member.
	Finished, Secret, Deleted bool
}

// A Filter is shown each capture that a lookup reads, before any limit applies. Its error ends the lookup. Nil keeps all.
type Filter func(*Capture) (keep bool, err error)

func (f Filter) keeps(c *Capture) (bool, error) {
	if f == nil {
		return true, nil
	}
	return f(c)
}

// holds reports whether an entry of a member's archive is one of the collection's captures.
func (c crawlPart) holds(e *index.Entry) bool {
	return e.Failure == "" && !c.doubts.Cover(e) && (!c.Deleted || c.Pruned || e.IsEmbed()) && (len(c.Embeds) == 0 || archive.Covers(c.Embeds, e))
}

// The value of a capture's row is its member's number in four bytes, a byte of flags, the length of the crawl's id, that id, and the entry.
const (
	flagsAt, idAt = 4, 6

	finishedFlag, secretFlag, deletedFlag = 1, 2, 4
)

// stamp returns what the values of all of a member's rows begin with.
func stamp(m *wire.Member, number int) string {
	var flags byte
	for flag, set := range map[byte]bool{finishedFlag: m.Finished, secretFlag: m.Secret, deletedFlag: m.Deleted} {
		if set {
			flags |= flag
		}
	}
	return renumbered(string([]byte{flagsAt: flags, byte(len(m.Crawl))})+m.Crawl, number)
}

func renumbered(value string, number int) string {
	return string(binary.BigEndian.AppendUint32(make([]byte, 0, flagsAt), uint32(number))) + value[flagsAt:]
}

func numberOf(value string) int   { return int(binary.BigEndian.Uint32([]byte(value[:flagsAt]))) }
func crawlOf(value string) string { return value[idAt : idAt+int(value[idAt-1])] }

// decode returns a capture that shares the memory of its row, and so of the row's whole block.
func decode(row index.Row) Capture {
	crawl, flags := crawlOf(row.Value), row.Value[flagsAt]
	return Capture{
		Entry: index.Decode(row.Value[idAt+len(crawl):]), Key: row.Key, Crawl: crawl,
		Finished: flags&finishedFlag != 0, Secret: flags&secretFlag != 0, Deleted: flags&deletedFlag != 0,
	}
}

// detached is decode for a capture that may be kept.
func detached(row index.Row) Capture {
	return decode(index.Row{Key: strings.Clone(row.Key), Value: strings.Clone(row.Value)})
}

// isGuess reports whether a row is no capture, although a table has it. It decodes few.
func isGuess(row index.Row) bool {
	return strings.HasSuffix(row.Value, index.KindAlias) && new(decode(row)).IsGuess()
}
