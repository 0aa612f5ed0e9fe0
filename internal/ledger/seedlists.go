package ledger

import (
	"cmp"
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// This file has the calls about seed lists. Package rules describes their life.

// BeginSeedList returns the id under which a tenant's new list may be stored until a time.
func (l *Ledger) BeginSeedList(ctx context.Context, call *Call, tenant string, until time.Time) (string, error) {
	id := newID()
	return id, l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error { return s.SeedLists.Begin(t, id, tenant, until) })
}

// CheckSeedList fails if a list that is being stored has grown beyond its tenant's room, as far as this coordinator knows.
func (l *Ledger) CheckSeedList(id, tenant string, size int64) error {
	return View(l, func(s *rules.State) error {
		_, err := s.Decide(l.env(), func(s *rules.State, t *rules.Tx) error { return s.SeedLists.Check(t, id, tenant, size) })
		return err
	})
}

// SeedListOfKey returns the list that was made with an idempotency key, or nil if there is none that crawls can name.
func (l *Ledger) SeedListOfKey(tenant, key string) (id string, _ *wire.SeedListRecord) {
	return View2(l, func(s *rules.State) (string, *wire.SeedListRecord) {
		id := s.Requests.MadeBy(requestDigest("list/"+tenant, key))
		return id, s.SeedLists.List(tenant)[id]
	})
}

// FirstSeedList returns the list that was made first with an idempotency key. If that is another than this one, it closes this one.
func (l *Ledger) FirstSeedList(ctx context.Context, call *Call, tenant, id, key string) (first string, record *wire.SeedListRecord, err error) {
	err = l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		first, record = s.SeedLists.First(t, tenant, id, requestDigest("list/"+tenant, key))
		return nil
	})
	return first, record, err
}

// AddSeeds adds a list to a crawl that has not ended, and some origins to those that get its session.
func (l *Ledger) AddSeeds(ctx context.Context, call *Call, id, key, list string, reach rules.SessionReach) (Crawl, error) {
	key = cmp.Or(key, newID()) // so that the decision can tell if it has landed
	return l.updateCrawl(ctx, call, id, func(s *rules.State, t *rules.Tx) error { return s.SeedLists.AddSeeds(t, id, key, list, reach) })
}

// DropSeedLists closes the lists that have expired, and forgets those that nothing needs. It reports whether there were any of the latter.
func (term *Term) DropSeedLists(ctx context.Context) (bool, error) {
	var expired []string
	if !term.Ledger.clock.isInDoubt() {
		expired = Ask(term.Ledger, (*rules.SeedLists).Expired, term.Ledger.AgreedTime())
	}
	if err := updateEach(ctx, term, expired, rules.HeadsPerTxn, func(s *rules.State, t *rules.Tx, id string) { s.SeedLists.Close(t, id) }); err != nil {
		return false, err
	}
	keys := View(term.Ledger, (*rules.SeedLists).Leftovers)
	return len(keys) > 0, updateEach(ctx, term, keys, rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) })
}
