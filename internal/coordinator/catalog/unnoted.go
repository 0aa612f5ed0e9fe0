package catalog

// Format 8 noted that a run had mended others, but not which. The collection that one of them has left tells that.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func mendsUnnoted(c ledger.Crawl) bool {
	return c.Head.GetPosition().GetMends() && !slices.ContainsFunc(c.Head.Position.Needs, (*wire.Need).GetMends)
}

// matchUnnoted does not look for the runs that have mended a deleted crawl, since that needs nothing any more.
func (m *match) matchUnnoted(ctx context.Context) error {
	var menders []string
	var unread error
	if !ledger.Ask(m.Ledger, (*rules.Collections).IsUnlisted, m.crawl.ID) {
		menders, unread = m.unnotedMenders(ctx)
	}
	mended, unknown := m.unnotedMended(ctx)
	failures := []error{unread, unknown}
	for _, mender := range menders {
		failures = append(failures, unlessGone(m.referToEmbeds(ctx, mender, m.crawl.ID)))
	}
	for _, referrer := range mended {
		failures = append(failures, unlessGone(m.referToEmbeds(ctx, m.crawl.ID, referrer)))
	}
	return errors.Join(failures...)
}

// unnotedMended returns the crawls that one of format 8 may have mended.
func (m *match) unnotedMended(ctx context.Context) (ids []string, _ error) {
	if !mendsUnnoted(m.crawl) {
		return nil, nil
	}
	pages, err := m.indexes.MendedPages(ctx, m.reportingManifest(m.crawl))
	if err != nil {
		return nil, err
	}
	for _, left := range m.formerHomes() {
		found, err := left.Latest(ctx, pages, func(c *collection.Capture) (bool, error) {
			return !c.IsError() && c.Time.UnixNano() < m.crawl.Record.Finished, nil
		})
		if err != nil {
			return nil, err
		}
		for _, c := range found {
			if c.Crawl != "" && !slices.Contains(ids, c.Crawl) {
				ids = append(ids, strings.Clone(c.Crawl))
			}
		}
	}
	return ids, nil
}

// unnotedMenders returns the runs of format 8 that may have taken up what the crawl has left undone.
func (m *match) unnotedMenders(ctx context.Context) (ids []string, _ error) {
	homes := m.formerHomes()
	if len(homes) == 0 {
		return nil, nil
	}
	undone, seeds, err := m.indexes.Undone(ctx, m.reportingManifest(m.crawl))
	if err != nil {
		return nil, err
	}
	later := map[string]bool{}
	for _, left := range homes {
		for _, e := range undone { // An earlier format's keep_days may have taken the mender's seed.
			if c, found, err := left.Mended(ctx, &collection.Capture{Entry: e, Key: e.URLKey()}, false, nil); err != nil {
				return nil, err
			} else if found {
				later[strings.Clone(c.Crawl)] = true
			}
		}
		for _, seed := range seeds {
			runs, err := left.LaterRuns(ctx, &seed)
			if err != nil {
				return nil, err
			}
			for _, id := range runs {
				later[id] = true
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(later)) {
		if c, err := m.Needed(ctx, "", id); unlessGone(err) != nil {
			return nil, err
		} else if mendsUnnoted(c) {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// formerHomes reads those of the collections that the crawl has left which still exist.
func (m *match) formerHomes() (homes []*collection.Reader) {
	for _, id := range m.left {
		if index, err := ledger.Ask2(m.Ledger, (*rules.Collections).Index, id); err == nil {
			homes = append(homes, m.captures(m.indexes, index.Collection))
		}
	}
	return homes
}
