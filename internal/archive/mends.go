package archive

import (
	"context"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

// A mending is a crawl, and an earlier one whose leftovers it has taken up.
type mending struct {
	later, earlier *View
	lent           map[string]bool // by URL
	// undone has the earlier one's leftovers if the later is thinned, and so no longer says which pages it has fetched itself.
	undone map[string]bool
}

// Mends returns, as in a wire.Need, the embeds that a crawl has fetched for the pages of an earlier one.
func (x *Index) Mends(ctx context.Context, later, earlier Manifest) (_ []int64, err error) {
	m := mending{lent: map[string]bool{}}
	if m.later, err = x.Latest(ctx, later.source); err == nil {
		m.earlier, err = x.Latest(ctx, earlier.source)
	}
	if err == nil && hasListing(later.Files) {
		var left []index.Entry
		left, _, err = m.earlier.leftovers(ctx, earlier.Head.GetPosition(), func() {})
		m.undone = map[string]bool{}
		for _, e := range left {
			m.undone[e.URL] = true
		}
	}
	if err != nil {
		return nil, err
	}
	var runs Runs
	for row, err := range index.Each(m.later.Rows(ctx, index.ByOffset)) {
		if err != nil {
			return nil, err
		}
		if e := index.Decode(row.Value); !e.IsEmbed() || e.IsError() {
			continue
		} else if lacks, err := m.lacks(ctx, &e); err != nil {
			return nil, err
		} else if lacks {
			m.lent[strings.Clone(e.URL)], runs.runs = true, append(runs.runs, run{e.Offset, e.End()})
		}
	}
	return runs.encode(len(runs.runs)), nil
}

// lacks reports whether the earlier crawl has a worse capture of an embed, or has none although one of its pages leads there.
func (m mending) lacks(ctx context.Context, embed *index.Entry) (bool, error) {
	if own, has, err := m.earlier.latest(ctx, embed.Name()); has || err != nil || m.lent[embed.Via] {
		return !has || !own.StandsFor(embed), err
	}
	if _, fetchedAgain, err := m.later.latest(ctx, embed.Via); fetchedAgain || err != nil || m.undone != nil && !m.undone[embed.Via] {
		return false, err
	}
	page, has, err := m.earlier.latest(ctx, embed.Via)
	return has && !page.IsError() && !(crawl.Entry{Path: page.Hops}).IsSeed(), err
}
