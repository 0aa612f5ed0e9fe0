package archive

import (
	"context"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Leftovers are the last maxLeftovers among a crawl's last maxSearched URLs. For more, there are retries.
const maxLeftovers, maxSearched = 5000, 1_000_000

type leftoversKey string

// Leftovers returns what an ended crawl has left undone under one of its seeds: the URLs that went wrong, and the pages
// whose embeds it may not have come to know or to fetch. What it had itself taken up from an earlier crawl is not among them.
// It calls pace after each piece of work.
func (x *Index) Leftovers(ctx context.Context, id string, source Source, seed *index.Entry, pace func()) ([]index.Entry, error) {
	all, known := x.cache.Get(leftoversKey(id)).([]index.Entry)
	if known && len(all) == 0 {
		return nil, nil
	}
	v, m, err := x.latestWithManifest(ctx, source)
	if err == nil && !known {
		var bytes int64
		if all, bytes, err = v.leftovers(ctx, m, pace); err == nil {
			x.cache.Put(leftoversKey(id), all, bytes)
		}
	}
	if err != nil || len(all) == 0 {
		return nil, err
	}
	for row, err := range index.Each(v.Rows(ctx, index.NumberKey(index.ByOffset, seed.End()))) { // Only this row has its number.
		number := index.Decode(row.Value).Seed
		return slices.DeleteFunc(slices.Clone(all), func(e index.Entry) bool { return e.Seed != number }), err
	}
	return nil, nil
}

func (v *View) leftovers(ctx context.Context, m Manifest, pace func()) (all []index.Entry, bytes int64, _ error) {
	warns := func(code crawl.WarningCode) bool {
		return slices.ContainsFunc(m.Head.GetPosition().LastWarnings(), func(w *wire.Warning) bool { return w.Code == string(code) })
	}
	cut := m.Coverage().CutEmbeds || warns(crawl.WarnNeedsBrowser)
	spoiled, searched := map[string]bool{}, 0
	for rows, err := range v.RowsBefore(ctx, index.NumberKey(index.ByOffset, v.Version+1)) {
		if searched += len(rows); err != nil || searched > maxSearched {
			return all, bytes, err
		}
		pace()
		for _, row := range rows {
			e := index.Decode(row.Value)
			if len(all) == maxLeftovers {
				return all, bytes, nil
			} else if e.IsRobots() || (crawl.Entry{Path: e.Hops}).IsSeed() {
				continue
			}
			left := e.IsPage() && (cut || spoiled[e.URL] && warns(crawl.WarnRenderIncomplete))
			if mayPass(&e) {
				if _, left, err = v.latest(ctx, e.Via); err != nil {
					return nil, 0, err
				} else if left && e.IsEmbed() {
					spoiled[strings.Clone(e.Via)] = true
				}
			}
			if left {
				all, bytes = append(all, index.Decode(strings.Clone(row.Value))), bytes+int64(len(row.Value))+512
			}
		}
	}
	return all, bytes, nil
}

// mayPass reports whether a GET went wrong, and not because of a rule.
func mayPass(e *index.Entry) bool {
	forbidden := e.Failure == string(crawl.FailExcluded) || e.Failure == string(crawl.FailRefused) || e.Failure == string(crawl.FailRobots) && e.Detail == ""
	return (e.NeedsRetry() || e.IsError()) && !forbidden && e.Name() == e.URL
}

// IsWorthAnotherTry reports whether a watch asks again for what an entry stands for: it has gone wrong, or the site has
// answered with a redirect that may change, or with a notice in place of a page.
func IsWorthAnotherTry(e *index.Entry) bool {
	switch e.Worth() {
	case index.Diverted:
		return !e.IsEmbed() || crawl.IsNamedLikeAFile(e.URL)
	case index.Doubtful:
		return !e.IsEmbed() || mayPass(e)
	}
	return mayPass(e)
}
