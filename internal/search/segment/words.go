package segment

import (
	"context"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/words"
)

// leastWordBytes is what the words of any portion may take.
const leastWordBytes = 4 << 20

// words returns the rows of the drafts' words. Texts whose words all differ take far more memory than
// the portion has allowed for. It then ends earlier, and the next job begins with the pages that it has left.
func (k *making) words() (rows []index.Rows) {
	limit := max(k.held, leastWordBytes)
	for rows == nil {
		k.Compute(func(pause func()) {
			var b words.Builder
			for _, key := range slices.Sorted(maps.Keys(k.drafts)) {
				if b.Add(k.drafts[key].Title, k.drafts[key].text); b.Bytes() > limit && k.halve() {
					return
				}
				k.Hold(max(k.held, k.held/textWeight+b.Bytes()))
				pause()
			}
			rows = b.Rows()
		})
	}
	return rows
}

// halve leaves out the later half of the portion's captures. It reports false if there is only one.
func (k *making) halve() bool {
	var ends []int64
	for _, d := range k.drafts {
		for _, c := range d.captures {
			ends = append(ends, c.End())
		}
	}
	if slices.Sort(ends); len(ends) < 2 {
		return false
	}
	until := ends[len(ends)/2-1]
	maps.DeleteFunc(k.drafts, func(_ string, d *draft) bool {
		d.captures = slices.DeleteFunc(d.captures, func(c Capture) bool { return c.End() > until })
		return len(d.captures) == 0
	})
	k.portions[0].Until = until
	return true
}

func mergedWords(ctx context.Context, inputs []*input) []index.Rows {
	var all []words.Input
	for _, in := range inputs {
		all = append(all, words.Input{Rows: func(from string) index.Rows { return in.rows(ctx, from) }, Renumber: in.renumber})
	}
	return words.Merge(all)
}

// Words returns the segment as package words reads it. Its documents are the versions.
func (r Reader) Words() words.Table {
	return words.Table{Name: r.Name, Docs: int(r.Segment.Versions), Rows: r.rows, Cache: r.Cache}
}
