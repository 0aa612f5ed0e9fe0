package catalog

// This file works out in which collections a crawl is a guest, and with which embeds. See rules/guests.go.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

// settlePatience is how long a move or a deletion spends on its guests.
const settlePatience = time.Second

// SettleGuest lists exactly those embeds of a crawl that each collection needs, unless its record has changed since it was read.
func (c Catalog) SettleGuest(ctx context.Context, id string, read *wire.Guest) error {
	found, embeds, err := c.neededEmbeds(ctx, id)
	if err != nil {
		return err
	}
	return c.Ledger.SettleGuest(ctx, found, read, embeds)
}

// settleAround follows a move or a deletion, so that pages have their embeds again by the time of its answer.
// It is no part of the caller's change: whatever it fails to do, the leader does.
func (c Catalog) settleAround(all ...ledger.Crawl) {
	ctx, cancel := context.WithTimeout(context.Background(), settlePatience)
	defer cancel()
	var ids []string
	for _, left := range all {
		ids = append(ids, left.ID)
		for _, need := range left.Head.GetPosition().GetNeeds() {
			ids = append(ids, need.Crawl)
		}
	}
	for _, id := range ids {
		if read := c.Ledger.DueGuest(id); read != nil && c.SettleGuest(ctx, id, read) != nil {
			return
		}
	}
}

// neededEmbeds returns a crawl, and those of its embeds that each collection's pages need. One that is gone has only its id.
func (c Catalog) neededEmbeds(ctx context.Context, id string) (ledger.Crawl, map[string][]int64, error) {
	found, err := c.Needed(ctx, "", id)
	if errors.Is(err, ledger.ErrNoCrawl) || errors.Is(err, errRecordDamaged) {
		return ledger.Crawl{ID: id}, nil, nil
	} else if err != nil {
		return found, nil, err
	}
	needs := c.Ledger.Needers(id) // first, since crawls move from there
	if !c.Ledger.HasCrawl(id) {   // None retires before a crawl that it needs.
		err = c.addRetiredNeeds(ctx, found, needs)
	}
	embeds := map[string][]int64{}
	for collection, some := range needs {
		embeds[collection] = archive.EmbedsOf(some...)
	}
	return found, embeds, err
}

func (c Catalog) addRetiredNeeds(ctx context.Context, needed ledger.Crawl, byCollection map[string][]*wire.Need) error {
	labels := c.Ledger.Labels(needed.Record.Tenant) // first, since they move from there
	return c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		retired, err := x.needers(ctx, needed.ID)
		if err != nil {
			return err
		}
		entries, err := x.entries(ctx, slices.Collect(maps.Keys(retired))...)
		for needer, entry := range entries {
			if labels[needer] != nil {
				entry.Collection = labels[needer].Collection
			}
			if !c.Ledger.IsUnlisted(needer) {
				byCollection[entry.Collection] = append(byCollection[entry.Collection], retired[needer])
			}
		}
		return err
	})
}
