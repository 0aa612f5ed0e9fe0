package segment

// This file decides which portions count, and what work a collection's index needs. It does no I/O.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// MostURLs is the size of the largest crawl that is indexed unless its collection asks for all.
	MostURLs = 10_000_000
	// portionBytes of an archive are one job, so that several workers can share a crawl.
	portionBytes = 64 << 20

	// A merge takes so many segments at most, and makes one of so many versions and captures at most. That bounds its memory.
	mostMerged, mostVersions, mostCaptures = 16, 1 << 20, 1 << 21
	// busyFanIn segments of like size are merged while further crawls wait to be indexed.
	busyFanIn = 8

	// A segment is written again, without what no longer counts, once it is a second old for each erasedPerSecond of its bytes.
	// So erasing costs a collection about that much of the store's bandwidth for each segment, however often crawls are deleted.
	erasedPerSecond = 100 << 10
	longestUnerased = 24 * time.Hour
)

// Members are what a collection has of its ended crawls, by id.
type Members map[string]*wire.Member

// HasPages reports whether a member's pages are the collection's. Of a crawl that has been deleted or moved it has only embeds and originals.
func HasPages(m *wire.Member) bool { return m != nil && (!m.Deleted || m.Pruned) }

// Counts reports whether a portion's captures are the collection's.
func (all Members) Counts(p *wire.Portion) bool {
	m := all[p.Crawl]
	return HasPages(m) && m.Urls == p.Urls && m.Bytes == p.Bytes && m.Ended == p.Ended && (p.Source == "" || all[p.Source] != nil)
}

// A Gap is a run of a member's archive that no portion covers.
type Gap struct {
	*wire.Member
	From, Until int64
	earlierURLs int64 // as in wire.Portion
}

// earlierURLs returns a function that works out that field of a wire.Portion.
func (all Members) earlierURLs() func(ended int64) int64 {
	var byStart []*wire.Member
	var sums []int64
	return func(ended int64) int64 {
		if sums == nil {
			byStart, sums = slices.SortedFunc(maps.Values(all), func(a, b *wire.Member) int { return cmp.Compare(a.Started, b.Started) }), []int64{0}
			for i, m := range byStart {
				sums = append(sums, sums[i]+m.Urls)
			}
		}
		return sums[sort.Search(len(byStart), func(i int) bool { return byStart[i].Started > ended })]
	}
}

// Gaps returns what some portions lack of the members, the newest crawl first.
func (all Members) Gaps(portions []*wire.Portion) (gaps []Gap) {
	byCrawl, earlierURLs := map[string][]*wire.Portion{}, all.earlierURLs()
	for _, p := range portions {
		if all.Counts(p) && (p.EarlierUrls == 0 || p.EarlierUrls == earlierURLs(p.Ended)) {
			byCrawl[p.Crawl] = append(byCrawl[p.Crawl], p)
		}
	}
	for id, m := range all {
		if !HasPages(m) || m.Urls == 0 && !m.Unread {
			continue
		}
		from := int64(0)
		slices.SortFunc(byCrawl[id], func(a, b *wire.Portion) int { return cmp.Compare(a.From, b.From) })
		for _, p := range byCrawl[id] {
			if p.From > from {
				gaps = append(gaps, Gap{m, from, p.From, earlierURLs(m.Ended)})
			}
			from = max(from, p.Until)
		}
		if from < math.MaxInt64 {
			gaps = append(gaps, Gap{m, from, math.MaxInt64, earlierURLs(m.Ended)})
		}
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Or(cmp.Compare(b.Crawl, a.Crawl), cmp.Compare(a.From, b.From)) })
	return gaps
}

// Portions cuts a gap into jobs. The last of a crawl has no end, since a pruned run's bytes say nothing of its offsets.
func (g Gap) Portions(yield func(*wire.Portion) bool) {
	for from, until := g.From, int64(0); from < g.Until; from = until {
		if until = min((from/portionBytes+1)*portionBytes, g.Until); until >= g.Bytes {
			until = g.Until
		}
		if !yield(&wire.Portion{Crawl: g.Crawl, Urls: g.Urls, Bytes: g.Bytes, Ended: g.Ended, From: from, Until: until, EarlierUrls: g.earlierURLs}) {
			return
		}
	}
}

// A Merge is some segments that are to become one.
type Merge []*wire.SearchJob_Input

// Bytes is how much the merge reads.
func (m Merge) Bytes() (bytes int64) {
	for _, in := range m {
		bytes += in.Segment.Bytes
	}
	return bytes
}

// Input returns a segment as a merge takes it.
func (all Members) Input(s *wire.Segment, portions []*wire.Portion) *wire.SearchJob_Input {
	in := &wire.SearchJob_Input{Segment: s}
	for number, p := range portions {
		if !all.Counts(p) {
			in.Dead = append(in.Dead, int32(number))
		}
	}
	return in
}

// Due returns the merges that are due among some segments, and when to ask again, or else the zero time.
//
// A segment is merged with smaller ones once they have half its size together. So a collection has few segments, and
// a site that is saved again and again is stored once. While it is busy, merges wait for more, which writes each row less often.
func Due(now time.Time, inputs []*wire.SearchJob_Input, busy bool) (due []Merge, again time.Time) {
	inputs = slices.Clone(inputs)
	slices.SortStableFunc(inputs, func(a, b *wire.SearchJob_Input) int { return cmp.Compare(a.Segment.Bytes, b.Segment.Bytes) })
	for len(inputs) > 0 {
		n := nextMerge(inputs)
		if n >= busyFanIn || n > 1 && !busy {
			due, inputs = append(due, inputs[:n]), inputs[n:]
			continue
		}
		if s := inputs[0].Segment; len(inputs[0].Dead) > 0 {
			at := time.Unix(0, s.Made).Add(min(time.Duration(s.Bytes/erasedPerSecond)*time.Second, longestUnerased))
			if !now.Before(at) || at.Sub(now) > longestUnerased { // The clock of its maker was wrong.
				due = append(due, inputs[:1])
			} else if again.IsZero() || at.Before(again) {
				again = at
			}
		}
		inputs = inputs[1:]
	}
	return due, again
}

// Unmerged counts the segments that are small enough to be merged with their like.
func Unmerged(inputs []*wire.SearchJob_Input) (n int) {
	for _, in := range inputs {
		if in.Segment.Versions <= mostVersions/busyFanIn && in.Segment.Captures <= mostCaptures/busyFanIn {
			n++
		}
	}
	return n
}

// nextMerge returns how many of the smallest segments belong together.
func nextMerge(inputs []*wire.SearchJob_Input) (n int) {
	var bytes, versions, captures int64
	for i, in := range inputs[:min(len(inputs), mostMerged)] {
		s := in.Segment
		if versions, captures = versions+s.Versions, captures+s.Captures; versions > mostVersions || captures > mostCaptures {
			break
		}
		if s.Bytes <= 2*bytes {
			n = i + 1
		}
		bytes += s.Bytes
	}
	return n
}
