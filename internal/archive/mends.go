package archive

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

// A mending is a crawl, and an earlier one whose leftovers it has taken up.
type mending struct {
	later, earlier *View
	taken          map[string]bool // by URL
	// named has the URLs that those lead to. An entry's Via does not tell, since it is only the first way there.
	named   map[string]bool
	leadsTo func(*index.Entry) ([]string, error) // for one of the later crawl's
	// undone has the pages that the earlier one has left incomplete. It is nil if only that one is thinned, and so no longer says what it has given up.
	undone map[string]bool
	// rivals are the other crawls that the later has mended. One that cannot be opened, as after its deletion, is nil.
	rivals []*View
	texts  func(*index.Entry) ([]string, error) // of one of the earlier crawl's
}

// Mends returns, as in a wire.Need, the embeds that a crawl has fetched for the pages of an earlier one.
// The Decoder that embedsAt returns finds the URLs that a response embeds, or redirects to.
// If such a response is damaged, it returns that error together with all that it has found.
func (x *Index) Mends(ctx context.Context, later, earlier Manifest, sources func(crawl string) Source, decode Decoder, embedsAt func(url string) Decoder) (_ []int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	records := x.Records(ctx, sources)
	m := mending{taken: map[string]bool{}, texts: func(e *index.Entry) ([]string, error) { return records.Texts(earlier.Crawl, e, decode) }}
	m.named, m.leadsTo = map[string]bool{}, func(e *index.Entry) ([]string, error) { return records.Texts(later.Crawl, e, embedsAt(e.URL)) }
	for _, need := range later.Head.GetPosition().GetNeeds() {
		if need.Mends && need.Crawl != earlier.Crawl {
			rival, err := x.Latest(ctx, sources(need.Crawl))
			if err != nil {
				rival = nil
			}
			m.rivals = append(m.rivals, rival)
		}
	}
	if m.later, err = x.Latest(ctx, later.source); err == nil {
		m.earlier, err = x.Latest(ctx, earlier.source)
	}
	if err == nil && (hasListing(later.Files) || !hasListing(earlier.Files)) {
		var left []index.Entry
		left, _, err = m.earlier.leftovers(ctx, earlier, func() {})
		m.undone = map[string]bool{}
		for _, e := range left {
			m.undone[e.URL] = e.IsPage()
		}
	}
	if err != nil {
		return nil, err
	}
	return m.collect(ctx)
}

// collect makes passes until one adds nothing, since a record may precede that of the redirect, frame or stylesheet that led to it.
func (m mending) collect(ctx context.Context) (_ []int64, damage error) {
	var runs Runs
	taken := map[int64]bool{} // by offset
	for had := -1; had < len(taken); {
		isFirst := had < 0
		had = len(taken)
		for row, err := range index.Each(m.later.Rows(ctx, index.ByOffset)) {
			if err != nil {
				return nil, err
			}
			if e := index.Decode(row.Value); !e.IsEmbed() || e.IsError() || taken[e.Offset] || !isFirst && !m.isBehindTaken(&e) {
				continue
			} else if lacks, err := m.lacks(ctx, &e); err != nil {
				return nil, err
			} else if lacks {
				m.taken[strings.Clone(e.URL)], taken[e.Offset], runs.runs = true, true, append(runs.runs, run{e.Offset, e.End()})
				urls, err := m.leadsTo(&e)
				if isDamage(err) {
					damage = err
				} else if err != nil {
					return nil, err
				}
				for _, url := range urls[:min(len(urls), maxSearched-len(m.named))] {
					m.named[url] = true
				}
			}
		}
	}
	slices.SortFunc(runs.runs, func(a, b run) int { return cmp.Compare(a.start, b.start) })
	return runs.encode(len(runs.runs)), damage
}

func (m mending) isBehindTaken(e *index.Entry) bool { return m.taken[e.Via] || m.named[e.Name()] }

// lacks reports whether a page of the earlier crawl embeds something, and is replayed with the later one's capture of it.
// That the earlier one has asked for the URL is no proof, since it may only have followed a link.
func (m mending) lacks(ctx context.Context, embed *index.Entry) (bool, error) {
	own, has, err := m.earlier.latest(ctx, embed.Name())
	switch {
	case err != nil, has && own.StandsFor(embed):
		return false, err
	case m.isBehindTaken(embed):
		return true, nil
	case has && own.IsEmbed():
		return mayPass(&own), nil
	}
	if _, fetchedAgain, err := m.later.latest(ctx, embed.Via); fetchedAgain || err != nil {
		return false, err
	}
	return m.comesFromUndone(ctx, *embed)
}

// comesFromUndone follows an embed's way back through the earlier crawl's embeds, to a page that this has left incomplete.
func (m mending) comesFromUndone(ctx context.Context, e index.Entry) (bool, error) {
	for range len(e.Hops) {
		from, has, err := m.earlier.latest(ctx, e.Via)
		redirected := strings.HasSuffix(e.Hops, string(crawl.HopRedirect))
		if err != nil || !has || from.IsError() || redirected != (from.Status/100 == 3) || redirected && !from.IsEmbed() {
			return false, err
		} else if fits, err := m.fitsVersion(ctx, &e, &from); !fits {
			return false, err
		} else if m.undone[from.URL] {
			return true, nil
		} else if !from.IsEmbed() {
			return m.undone == nil && !(crawl.Entry{Path: from.Hops}).IsSeed(), nil
		} else if e, has, err = m.earlier.Logged(ctx, &from); !has {
			return false, err
		}
	}
	return false, nil
}

// fitsVersion is false if an embed may have been fetched for a rival's version of a page, and the earlier crawl's does not name it.
// Without a rival the name is not asked for, since a script may have made it up.
func (m mending) fitsVersion(ctx context.Context, embed, page *index.Entry) (bool, error) {
	differs := func(rival *View) bool {
		if rival == nil {
			return true
		}
		other, has, err := rival.latest(ctx, page.Name())
		return err != nil || has && other.Digest != page.Digest
	}
	if !slices.ContainsFunc(m.rivals, differs) {
		return true, nil
	}
	texts, err := m.texts(page)
	for _, name := range fileNames(embed.URL) {
		for _, text := range texts {
			if !slices.ContainsFunc(name, func(word string) bool { return !strings.Contains(text, word) }) {
				return true, err
			}
		}
	}
	return false, err
}

// MendedPages returns the URLs for which a crawl has fetched embeds, although it has not fetched them.
func (x *Index) MendedPages(ctx context.Context, m Manifest) (urls []string, _ error) {
	v, err := x.Latest(ctx, m.source)
	if err != nil {
		return nil, err
	}
	for row, err := range index.Each(v.Rows(ctx, index.ByOffset)) {
		if err != nil {
			return nil, err
		} else if e := index.Decode(row.Value); !e.IsEmbed() || e.IsError() {
			continue
		} else if _, has, err := v.latest(ctx, e.Via); err != nil {
			return nil, err
		} else if !has {
			urls = append(urls, strings.Clone(e.Via))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(urls))), nil
}

// Undone returns all of a crawl's Leftovers, and the entries of their seeds.
func (x *Index) Undone(ctx context.Context, m Manifest) (left, seeds []index.Entry, _ error) {
	v, err := x.Latest(ctx, m.source)
	if err != nil {
		return nil, nil, err
	}
	if left, _, err = v.leftovers(ctx, m, func() {}); len(left) == 0 {
		return nil, nil, err
	}
	numbers := map[int64]bool{}
	for _, e := range left {
		numbers[e.Seed] = true
	}
	for row, unread := range index.Each(v.Rows(ctx, index.ByOffset)) {
		if unread != nil {
			return nil, nil, unread
		} else if e := index.Decode(row.Value); numbers[e.Seed] && !e.IsRobots() && (crawl.Entry{Path: e.Hops}).IsSeed() {
			seeds = append(seeds, index.Decode(strings.Clone(row.Value)))
		}
	}
	return left, seeds, err
}
