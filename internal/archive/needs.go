package archive

import (
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A crawl that needs maxNeeded others comes to need no more, but fetches and stores their URLs itself. Every commit rewrites the list.
	maxNeeded = 256
	// The same holds for one whose embeds lie in maxEmbedRuns runs. Those say what the public is shown, so they are never widened.
	maxEmbedRuns = 1024
	// A crawl that is one of n has at most originalRuns / n of originals. The shortest holes count as needed.
	originalRuns = 256
	// requestBytes is about the request record that lies between two responses.
	requestBytes = 768
)

// Needs are the records of its collection that a crawl relies on, by the crawls that have them, in order. They are never changed.
type Needs []*wire.Need

// NeedOfOriginal is that of a revisit.
func NeedOfOriginal(record index.Place) *wire.Need {
	return &wire.Need{Crawl: strings.Clone(record.Crawl), Originals: []int64{record.Offset, record.Length}}
}

// NeedsOfEmbed are those of a page whose embed is left to an entry of another crawl.
func NeedsOfEmbed(crawl string, e *index.Entry) Needs {
	needs := Needs{{Crawl: strings.Clone(crawl), Embeds: []int64{e.Offset, e.Length}}}
	if e.IsRevisit() {
		return needs.With(NeedOfOriginal(e.Payload(crawl)))
	}
	return needs
}

func (n Needs) search(crawl string) (int, bool) {
	return slices.BinarySearchFunc(n, crawl, func(need *wire.Need, crawl string) int { return strings.Compare(need.Crawl, crawl) })
}

// Names reports whether something of a crawl is needed.
func (n Needs) Names(crawl string) bool {
	_, found := n.search(crawl)
	return found
}

// IsFull reports whether no further crawl or embed should be added.
func (n Needs) IsFull() bool {
	runs := 0
	for _, need := range n {
		runs += len(need.Embeds) / 2
	}
	return len(n) >= maxNeeded || runs >= maxEmbedRuns
}

// Admits reports whether some needs may be added.
func (n Needs) Admits(more ...*wire.Need) bool {
	return !n.IsFull() || !slices.ContainsFunc(more, func(need *wire.Need) bool {
		i, found := n.search(need.Crawl)
		return !found || !Includes(n[i].Embeds, need.Embeds)
	})
}

// With returns needs that cover these and more.
func (n Needs) With(more ...*wire.Need) Needs {
	if len(more) > 0 {
		n = slices.Clone(n)
	}
	for _, need := range more {
		i, found := n.search(need.Crawl)
		if !found {
			n = slices.Insert(n, i, nil)
		}
		var originals Runs
		originals.AddAll(n[i].GetOriginals())
		originals.AddAll(need.Originals)
		n[i] = &wire.Need{
			Crawl: need.Crawl, Embeds: EmbedsOf(n[i], need), Originals: originals.encode(n.mostRuns()),
			Mends: n[i].GetMends() || need.Mends, Exact: !MayBeWidened(n[i]),
		}
	}
	return n
}

func (n Needs) mostRuns() int { return max(2, originalRuns/len(n)) }

// MayBeWidened reports whether a need is of format 8, which bounded the runs of embeds like those of originals.
func MayBeWidened(need *wire.Need) bool { return len(need.GetEmbeds()) > 0 && !need.Exact }

// EmbedsOf returns runs that have exactly the embeds of some needs of one crawl, whatever their order.
func EmbedsOf(needs ...*wire.Need) []int64 {
	var r Runs
	for _, need := range needs {
		r.runs = append(r.runs, decodeRuns(need.GetEmbeds())...)
	}
	return r.encode(len(r.runs))
}

// Includes reports whether the runs in one field of a wire.Need have all of another's.
func Includes(all, some []int64) bool {
	r := Runs{decodeRuns(all)}
	return !slices.ContainsFunc(decodeRuns(some), func(part run) bool { return !slices.Contains(r.within(part), part) })
}

// Covers reports whether the runs in a field of a wire.Need have an entry's record.
func Covers(encoded []int64, e *index.Entry) bool {
	for end := int64(0); len(encoded) >= 2 && end+encoded[0] <= e.Offset; encoded = encoded[2:] {
		if end += encoded[0] + encoded[1]; e.End() <= end {
			return true
		}
	}
	return false
}

func decodeRuns(encoded []int64) (runs []run) {
	for at := int64(0); len(encoded) >= 2; at, encoded = at+encoded[0]+encoded[1], encoded[2:] {
		runs = append(runs, run{at + encoded[0], at + encoded[0] + encoded[1]})
	}
	return runs
}

func (r *Runs) encode(most int) (encoded []int64) {
	r.join(requestBytes, most)
	var at int64
	for _, run := range r.runs {
		encoded, at = append(encoded, run.start-at, run.end-run.start), run.end
	}
	return encoded
}

// AddAll notes the runs in a field of a wire.Need.
func (r *Runs) AddAll(encoded []int64) {
	for _, run := range decodeRuns(encoded) {
		r.Add(index.Place{Offset: run.start, Length: run.end - run.start})
	}
}
