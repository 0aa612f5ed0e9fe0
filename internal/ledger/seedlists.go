package ledger

import (
	"cmp"
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// SeedLists has a ledger's calls about seed lists. Package rules describes their life.
type SeedLists struct{ ledger *Ledger }

// Begin returns the id under which a tenant's new list may be stored until a time.
func (lists SeedLists) Begin(ctx context.Context, call *Call, tenant string, until time.Time) (string, error) {
	id := newID()
	defer call.Prepare()()
	return id, lists.ledger.Update(ctx, call, func(s *rules.State, t *rules.Tx) error { return s.SeedLists.Begin(t, id, tenant, until) })
}

// Check fails if a list that is being stored has grown beyond its tenant's room, as far as this coordinator knows.
func (lists SeedLists) Check(id, tenant string, size int64) error {
	return View(lists.ledger, func(s *rules.State) error {
		_, err := s.Decide(lists.ledger.env(), func(s *rules.State, t *rules.Tx) error { return s.SeedLists.Check(t, id, tenant, size) })
		return err
	})
}

// OfKey returns the list that was made with an idempotency key, if any. Its record is nil once crawls cannot name it.
func (lists SeedLists) OfKey(call *Call, tenant, key string) (id string, _ *wire.SeedListRecord) {
	id = lists.ledger.recall(call, requestDigest("list/"+tenant, key))
	return id, Ask(lists.ledger, (*rules.SeedLists).List, tenant)[id]
}

// First returns the list that was made first with an idempotency key. If that is another than this one, it closes this one.
func (lists SeedLists) First(ctx context.Context, call *Call, tenant, id, key string) (first string, record *wire.SeedListRecord, err error) {
	err = lists.ledger.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		first, record = s.SeedLists.First(t, tenant, id, requestDigest("list/"+tenant, key))
		return nil
	})
	return first, record, err
}

// AddSeeds adds a list to a crawl that has not ended, and some origins to those that get its session.
func (lists SeedLists) AddSeeds(ctx context.Context, call *Call, id, key, list string, reach rules.SessionReach) (Crawl, error) {
	key = cmp.Or(key, newID()) // so that the decision can tell if it has landed
	return lists.ledger.updateCrawl(ctx, call, id, func(s *rules.State, t *rules.Tx) error { return s.SeedLists.AddSeeds(t, id, key, list, reach) })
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
