package catalog

// Any crawl can be deleted. One whose pages a later crawl may need is only kept out of sight, until nothing does.
//
// A revisit names its original directly, but can only name the base, or what the base names. So what a deleted
// crawl must keep for all who follow it is known from the nearest of them that still count.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

var errFollowed = errors.New("other crawls follow it in its chain")

// CheckBase must come before a crawl with a base is submitted, since the ledger may not hold that.
func (c Catalog) CheckBase(ctx context.Context, tenant, base string) error {
	if base == "" {
		return nil
	}
	found, err := c.Crawl(ctx, base)
	if errors.Is(err, ledger.ErrNoCrawl) || err == nil && found.Record.Tenant != tenant {
		return rules.ErrNoBase()
	}
	return err
}

// Delete forgets a crawl that has ended.
func (c Catalog) Delete(ctx context.Context, doomed ledger.Crawl) error {
	if doomed.Record.Schedule != "" && doomed.Spec.DedupAgainst != "" && !c.Ledger.HasCrawl(doomed.ID) { // Its schedule may go back to that.
		entries, _, err := c.stored(ctx, []string{doomed.ID}, nil)
		if err != nil {
			return err
		} else if e := entries[doomed.ID]; e != nil {
			doomed.Spec.DedupAgainst = e.Parent
		}
	}
	return c.Ledger.Delete(ctx, doomed, func() error { return c.checkLast(ctx, doomed.ID) })
}

// DeleteDamaged is Delete for a crawl of which CrawlOf says that it is damaged. It belongs to one of the tenants.
func (c Catalog) DeleteDamaged(ctx context.Context, id string, tenants []string) error {
	entries, _, err := c.stored(ctx, []string{id}, nil)
	e := entries[id]
	if err == nil && e == nil {
		e, err = c.oldEntry(ctx, id, tenants)
	}
	if err != nil {
		return err
	}
	doomed := ledger.Crawl{ID: id, Record: &wire.CrawlRecord{Tenant: e.Tenant, Schedule: e.Schedule}, Head: &wire.Head{Position: &wire.Position{ArchiveBytes: e.Charged}}}
	return c.Delete(ctx, doomed)
}

// checkLast returns nil only if no retired crawl follows one in its chain.
func (c Catalog) checkLast(ctx context.Context, id string) error {
	if err := c.checkNoOldChild(ctx, id); err != nil {
		return err
	}
	return c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		for ids := []string{id}; len(ids) > 0; ids = ids[1:] {
			children, err := x.idsUnder(ctx, childrenPrefix(ids[0]))
			if err != nil {
				return err
			} else if slices.ContainsFunc(children, func(child string) bool { return !c.Ledger.IsDeleted(child) }) {
				return errFollowed
			}
			ids = append(ids, children...)
		}
		return nil
	})
}

// Originals returns those among some crawls that a crawl's revisits name.
type Originals func(ctx context.Context, crawl string, among map[string]bool) ([]string, error)

// Examine decides on a kept crawl that is in doubt, and on all that are kept next to it in its chain.
// It returns those that can go, and those that a crawl needs which users still have.
func (c Catalog) Examine(ctx context.Context, kept ledger.Kept, id string, originals Originals) (unneeded, needed []string, _ error) {
	if kept.InLedger[id] { // Whatever follows it would be in the ledger too, and use it.
		return []string{id}, nil, nil
	}
	if err := c.checkLast(ctx, id); !errors.Is(err, errFollowed) {
		return []string{id}, nil, err
	}
	idle, counting, err := c.surroundings(ctx, kept, id)
	if err != nil {
		return nil, nil, err
	}
	for _, user := range counting {
		named, err := originals(ctx, user, idle)
		if err != nil {
			return nil, nil, err
		}
		for _, id := range named {
			needed = append(needed, id)
			delete(idle, id)
		}
	}
	return slices.Collect(maps.Keys(idle)), needed, nil
}

// surroundings returns the deleted crawls that hang together with one in a chain, and the crawls that follow them and count.
func (c Catalog) surroundings(ctx context.Context, kept ledger.Kept, id string) (idle map[string]bool, counting []string, _ error) {
	x, top := c.indexOf(kept.Catalog), ""
	for above := id; kept.IsIdle(above); {
		entries, err := x.entries(ctx, above)
		if err != nil {
			return nil, nil, err
		} else if entries[above] == nil {
			break
		}
		top, above = above, entries[above].Parent
	}
	if top == "" { // It has an old record.
		return nil, nil, errFollowed
	}
	idle = map[string]bool{}
	for ids := []string{top}; len(ids) > 0; ids = ids[1:] {
		if !kept.IsIdle(ids[0]) {
			counting = append(counting, ids[0])
			continue
		}
		children, err := x.idsUnder(ctx, childrenPrefix(ids[0]))
		if err = errors.Join(err, c.checkNoOldChild(ctx, ids[0])); err != nil {
			return nil, nil, err
		}
		idle[ids[0]], ids = true, append(ids, children...)
	}
	if kept.Catalog.GetOld() != wire.OldRecords_OLD_GONE && c.Ledger.Catalog().GetVersion() != kept.Catalog.GetVersion() {
		return nil, nil, errors.New("old records have moved meanwhile")
	}
	return idle, counting, nil
}
