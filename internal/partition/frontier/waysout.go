package frontier

// A seed leads nowhere if all its ways out are refused: see crawl.AsOnlyWaysOut. In a divided crawl several sieves judge them, in any
// order. So there each of them names the seed and their number, and whoever refuses one tells the seed's part, which counts.

import (
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// maxRefusals bounds the seeds that are being counted, of which most have a link in scope too. Forgetting one may lose its warning.
const maxRefusals = 32 << 10

// refusals counts the refused ways out of seeds, by their fingerprints. It is not stored.
type refusals struct{ recent, earlier map[key]uint32 }

// inAnyOrder returns a page's links with the mark of the first way out on all of them.
func inAnyOrder(links crawl.Links) crawl.Links {
	var marked crawl.LinksBuilder
	var first string
	for l := range links.Each() {
		if mark := l.Details.Get(crawl.WayOut); mark != "" {
			if first == "" {
				first = strings.Clone(mark)
			}
			l.Details = l.Details.With(crawl.WayOut, first)
		}
		marked.AddLink(l)
	}
	if first == "" {
		return links
	}
	return marked.Links()
}

// refusalOf returns the note for a refused link, if that is a way out. Its URL is the seed, and its depth the number of ways.
func refusalOf(l crawl.Link) (note crawl.Entry, ok bool) {
	count, seed, _ := strings.Cut(l.Details.Get(crawl.WayOut), " ")
	ways, _ := strconv.Atoi(count) // Only AsOnlyWaysOut writes it.
	return crawl.Entry{URL: strings.Clone(seed), Depth: uint32(ways)}, seed != ""
}

// noteRefusal needs the lock.
func noteRefusal(f *Frontier, note crawl.Entry) {
	if bucket := f.hasher.bucketOf([]byte(note.URL)); !f.cfg.Part.has(bucket) {
		f.outbox.add(bucket, refusal, &note, nil, 0, 0)
		return
	}
	r, seed := &f.refusals, f.hasher.sum([]byte(note.URL))
	if r.recent == nil || len(r.recent) == maxRefusals/2 {
		r.recent, r.earlier = map[key]uint32{}, r.recent
	}
	r.recent[seed] = max(r.recent[seed], r.earlier[seed]) + 1
	if delete(r.earlier, seed); r.recent[seed] >= note.Depth {
		delete(r.recent, seed)
		f.delta.deadEnds = append(f.delta.deadEnds, note.URL)
	}
}

func (r *refusals) bytes() int64 { return int64(len(r.recent)+len(r.earlier)) * 2 * keyBytes }
