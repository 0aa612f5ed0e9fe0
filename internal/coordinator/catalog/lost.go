package catalog

// Whoever finds a crawl's record lost notes its segment as damage to that crawl, so that the operator is alerted.

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// noteTimeout keeps a ledger that is away from delaying the reader for long.
const noteTimeout = 2 * time.Second

// IsSegment reports whether a damaged place is that of a crawl's record.
func IsSegment(place *wire.Ref) bool { return strings.HasPrefix(place.Object, segmentsPrefix) }

func (c Catalog) noteLost(entries map[string]*wire.CatalogEntry, records map[string][]byte) {
	c = c.apart() // It is no part of the reader's request.
	ctx, cancel := context.WithTimeout(context.Background(), noteTimeout)
	defer cancel()
	asking, cancel := context.WithTimeout(ctx, noteTimeout/2)
	defer cancel()
	places := map[string]*wire.Ref{}
	for id, e := range entries {
		if records[id] != nil || slices.ContainsFunc(ledger.Ask(c.Ledger, (*rules.Checks).Damage, id), IsSegment) {
			continue
		} else if missed, _ := c.isMissed(asking, id); missed {
			places[id] = &wire.Ref{Object: e.Segment}
		}
	}
	_ = c.Ledger.NoteDamages(ctx, places) // or else the next reader will
}

// isMissed reports whether users still have a crawl, or one that may rely on it.
func (c Catalog) isMissed(ctx context.Context, id string) (bool, error) {
	if discarded := ledger.Ask(c.Ledger, (*rules.Catalog).IsDiscarded, id); !discarded || !ledger.Ask(c.Ledger, (*rules.Catalog).IsKept, id) {
		return !discarded, nil
	}
	for follower, err := range c.notedFollowers(ctx, id) {
		if err != nil || !ledger.Ask(c.Ledger, (*rules.Catalog).IsDiscarded, follower) {
			return err == nil, err
		}
	}
	return false, nil
}

func (c Catalog) notedLost() []string {
	return slices.DeleteFunc(ledger.View(c.Ledger, (*rules.Checks).DamagedCrawls), func(id string) bool {
		return !slices.ContainsFunc(ledger.Ask(c.Ledger, (*rules.Checks).Damage, id), IsSegment)
	})
}

// ForgetRestored takes that note from the crawls whose records the store has again. The Cache must be a new one.
func (c Catalog) ForgetRestored(ctx context.Context, term *ledger.Term) error {
	for ids := range slices.Chunk(c.notedLost(), oldAtOnce) {
		entries, records, err := c.stored(ctx, ids, nil)
		for _, id := range ids {
			missed := false
			if err == nil && records[id] == nil && entries[id] != nil {
				missed, err = c.isMissed(ctx, id)
			}
			for _, place := range ledger.Ask(c.Ledger, (*rules.Checks).Damage, id) {
				if err == nil && IsSegment(place) && !missed {
					err = term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.ForgetDamage(t, id, place) })
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reporting is ArchiveOf for a reader that gives a damaged crawl its warning, and logs its own errors.
func (c Catalog) reporting(id string) archive.Source {
	return func(ctx context.Context) (archive.Manifest, error) {
		found, err := c.Needed(ctx, "", id)
		return c.reportingManifest(found), err
	}
}

func (c Catalog) reportingManifest(of ledger.Crawl) archive.Manifest {
	m := Manifest(of)
	m.Damaged = c.DamageReporter(of.ID, slog.New(slog.DiscardHandler))
	return m
}

// DamageReporter returns what gives a crawl the warning damaged, and so has a replica restore it.
func (c Catalog) DamageReporter(id string, log *slog.Logger) archive.DamageReporter {
	return func(ctx context.Context, place *wire.Ref) {
		log.Warn("an object is damaged or missing", "crawl", id, "object", place.Object, "offset", place.Offset)
		if err := c.Ledger.NoteDamage(ctx, id, place); err != nil {
			log.Warn("cannot give a damaged crawl its warning", "crawl", id, "error", err)
		}
	}
}
