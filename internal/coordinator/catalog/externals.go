package catalog

// This file works out in which collections a crawl is an external source, and with which embeds. See rules/externals.go.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// settlePatience is how long a move or a deletion spends on its external sources.
const settlePatience = time.Second

// SettleExternalSource lists exactly those embeds of a crawl that each collection needs, unless its record has changed since it was read.
func (c Catalog) SettleExternalSource(ctx context.Context, id string, read *wire.ExternalSource) error {
	found, unread := c.Needed(ctx, "", id)
	if errors.Is(unread, ledger.ErrNoCrawl) {
		return c.Ledger.Update(ctx, c.call, func(s *rules.State, t *rules.Tx) error {
			s.Collections.SettleExternalSource(t, ledger.Crawl{ID: id}, read, rules.Settlement{})
			return nil
		})
	} else if errors.Is(unread, errRecordDamaged) {
		found = ledger.Crawl{ID: id}
	} else if unread != nil {
		return unread
	}
	needs := ledger.Ask(c.Ledger, (*rules.Collections).Needers, id) // first, since crawls move from there
	if !ledger.Ask(c.Ledger, (*rules.Crawls).Has, id) {             // None retires before a crawl that it needs.
		if err := c.addRetiredNeeds(ctx, id, read, needs); err != nil {
			return err
		}
	}
	s := rules.Settlement{Embeds: map[string][]int64{}, Widened: map[string]bool{}, Originals: map[string]bool{}}
	for collection, some := range needs {
		s.Widened[collection] = slices.ContainsFunc(some, archive.MayBeWidened)
	}
	var err error
	references := map[string][]*wire.Need{}
	if s.Ended, err = c.addReferences(ctx, id, read, references); err != nil {
		return err
	}
	for collection, some := range references {
		needs[collection], s.Originals[collection] = append(needs[collection], some...), slices.ContainsFunc(some, isOfOriginals)
	}
	if unread != nil && len(needs) > 0 && ledger.Ask(c.Ledger, (*rules.Catalog).IsKept, id) && slices.ContainsFunc(slices.Collect(maps.Values(read.Loans)), isOfOriginals) { // Its referrers must miss it. A review adds the rest.
		found.Record, found.Spec.Import.From = new(wire.CrawlRecord), crawl.FromUpload
	} else if unread != nil && (len(needs) > 0 || len(s.Ended) < len(read.Loans)) { // The record may yet be restored. Until then nothing of the crawl can be served.
		return unread
	}
	for collection, some := range needs {
		s.Embeds[collection] = archive.EmbedsOf(some...)
	}
	return c.Ledger.Update(ctx, c.call, func(state *rules.State, t *rules.Tx) error {
		state.Collections.SettleExternalSource(t, found, read, s)
		return nil
	})
}

func isOfOriginals(reference *wire.Need) bool { return len(reference.Embeds) == 0 }

// settleAround follows a move or a deletion, so that pages have their embeds again by the time of its answer.
// It is no part of the caller's change: whatever it fails to do, the leader does.
func (c Catalog) settleAround(all ...ledger.Crawl) {
	c = c.apart()
	ctx, cancel := context.WithTimeout(context.Background(), settlePatience)
	defer cancel()
	settle := func() {
		for _, left := range all {
			for _, id := range ledger.Ask(c.Ledger, (*rules.Collections).Around, left) {
				if read := ledger.View(c.Ledger, func(s *rules.State) *wire.ExternalSource { return s.Collections.DueExternalSource(id, time.Now()) }); read != nil && c.SettleExternalSource(ctx, id, read) != nil {
					return
				}
			}
		}
	}
	settle()
	lends := false
	for _, left := range all {
		if read := ledger.Ask(c.Ledger, (*rules.Collections).DueMatch, left.ID); read != nil {
			found, _ := c.Match(ctx, left.ID, read, archive.NewIndex(c.Store, matchedIndexBytes))
			lends = lends || found
		}
	}
	if lends {
		settle()
	}
}

// addReferences adds the references to an external source to the needs of the referrers' collections. It returns the referrers whose references have ended.
func (c Catalog) addReferences(ctx context.Context, source string, g *wire.ExternalSource, byCollection map[string][]*wire.Need) (ended []string, _ error) {
	for id, reference := range g.Loans {
		switch referrer, err := c.At(c.consistency.Synced()).Needed(ctx, "", id); {
		case errors.Is(err, ledger.ErrNoCrawl), ledger.Ask(c.Ledger, (*rules.Collections).IsUnlisted, id):
			ended = append(ended, id)
		case err == nil && isOfOriginals(reference) && c.isGivenUp(source) && c.hasAllOriginals(ctx, referrer):
			ended = append(ended, id)
		case err == nil:
			byCollection[referrer.Record.Collection] = append(byCollection[referrer.Record.Collection], reference)
		case errors.Is(err, errRecordDamaged): // It may be in any of them.
			for collection := range g.Members {
				byCollection[collection] = append(byCollection[collection], reference)
			}
		default:
			return nil, err
		}
	}
	return ended, nil
}

// isGivenUp reports whether a deleted crawl is damaged, and its user has discarded it. Otherwise its alert could never end.
// It takes the user's word, since the rest of the crawl may be sound, and the other copy damaged too.
func (c Catalog) isGivenUp(id string) bool {
	return ledger.View(c.Ledger, func(s *rules.State) bool { return s.Checks.HasOwnDamage(id) && s.Catalog.WantsDiscard(id) })
}

func (c Catalog) addRetiredNeeds(ctx context.Context, id string, g *wire.ExternalSource, byCollection map[string][]*wire.Need) error {
	labels := ledger.Ask(c.Ledger, (*rules.Collections).Labels, g.Tenant) // first, since they move from there
	return c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		retired, err := x.needers(ctx, id)
		if err != nil {
			return err
		}
		entries, err := x.entries(ctx, slices.Collect(maps.Keys(retired))...)
		for needer, entry := range entries {
			if labels[needer] != nil {
				entry.Collection = labels[needer].Collection
			}
			if !ledger.Ask(c.Ledger, (*rules.Collections).IsUnlisted, needer) && !rules.IsNarrowed(retired[needer], g.Loans[needer]) {
				byCollection[entry.Collection] = append(byCollection[entry.Collection], retired[needer])
			}
		}
		return err
	})
}
