package backlogs

import (
	"context"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

// TakeBack returns a backlog that also lists the pages of a crawl which has left the collection. A run fetches those that no other crawl has.
// Embeds and the targets of redirects come back with what leads to them. An embed that another crawl's page needs has never left.
// Of the remains it reads only the index, and the crawl's seeds and depths.
func TakeBack(ctx context.Context, list List, r *Remains) (Merged, error) {
	m := newMerger(ctx, list, r)
	var end List
	back, unlisted := map[Key]bool{}, int64(0)
	for row, err := range index.Each(m.Index.Rows(ctx, index.ByOffset)) {
		if err != nil {
			return Merged{}, err
		}
		e := index.Decode(row.Value)
		if e.IsRobots() || e.Name() != e.URL {
			continue
		}
		m.noteIfSeed(&e)
		if e.Failure != "" || e.IsError() || e.IsEmbed() || strings.HasSuffix(e.Hops, string(crawl.HopRedirect)) {
			continue
		} else if len(back) == MaxURLs || len(end) > MaxBytes {
			unlisted++
			break
		}
		way := e.Way().InCharset(e.Charset)
		if way.Via = strings.Clone(e.Via); m.Retry != nil {
			way.Depth += m.Retry.DepthOf(way.Seed)
		}
		if old := m.old[keyOf(way.URL, false)].decode(); old != nil && old.SavedAt == 0 { // It keeps its place.
			continue
		} else if entry := m.entry(way); entry != nil && !back[KeyOf(entry)] {
			entry.TakenBack = true
			back[KeyOf(entry)], end = true, end.With(entry)
		}
	}
	next, count := make(List, 0, len(list)+len(end)), 0
	for raw := range list.encoded() {
		if key, _ := raw.glance(); !back[key] {
			next, count = protowire.AppendBytes(next, raw), count+1
		}
	}
	// What a deletion brings back must not push out what has never been saved.
	for raw := range end.encoded() {
		if count++; count > MaxURLs || len(next)+len(raw) > MaxBytes {
			unlisted++
			break
		}
		next = protowire.AppendBytes(next, raw)
	}
	return Merged{List: next, Overflow: Overflow{Count: unlisted}}, m.err
}

// WithoutTakenBack returns the backlog of a collection whose last crawl has left. No run is left that has relied on a leaver.
func (l List) WithoutTakenBack() (rest List) {
	for e := range l.All() {
		if !e.TakenBack {
			rest = rest.With(e)
		}
	}
	return rest
}

// MayLack reports whether a backlog with one mark may lack URLs of a crawl that has another.
// Marks that differ only after a plus sign tell of crawls that have left, and the backlog takes their pages back.
func MayLack(backlogMark, crawlMark string) bool {
	now, _, _ := strings.Cut(backlogMark, "+")
	then, _, _ := strings.Cut(crawlMark, "+")
	return crawlMark != "" && then != now
}
