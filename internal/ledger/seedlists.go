package ledger

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// This file has the calls about seed lists. Package rules describes their life.

// BeginSeedList returns the id under which a tenant's new list may be stored until a time.
func (l *Ledger) BeginSeedList(ctx context.Context, tenant string, until time.Time) (string, error) {
	id := newID()
	return id, l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error { return s.SeedLists.Begin(t, id, tenant, until) })
}

// CheckSeedList fails if a list that is being stored has grown beyond its tenant's room, as far as this coordinator knows.
func (l *Ledger) CheckSeedList(id, tenant string, size int64) error {
	return view(l, func(s *rules.State) error {
		_, err := s.Decide(l.env(), func(s *rules.State, t *rules.Tx) error { return s.SeedLists.Check(t, id, tenant, size) })
		return err
	})
}

// SeedListOfKey returns the list that was made with an idempotency key, or nil if there is none that crawls can name.
func (l *Ledger) SeedListOfKey(tenant, key string) (id string, _ *wire.SeedListRecord) {
	return view2(l, func(s *rules.State) (string, *wire.SeedListRecord) {
		id := s.Requests.MadeBy(requestDigest("list/"+tenant, key))
		return id, s.SeedLists.List(tenant)[id]
	})
}

// CompleteSeedList lets crawls name a list whose objects are all stored.
func (l *Ledger) CompleteSeedList(ctx context.Context, id string, record *wire.SeedListRecord) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error { return s.SeedLists.Complete(t, id, record) })
}

// FirstSeedList returns the list that was made first with an idempotency key. If that is another than this one, it closes this one.
func (l *Ledger) FirstSeedList(ctx context.Context, tenant, id, key string) (first string, record *wire.SeedListRecord, err error) {
	err = l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		first, record = s.SeedLists.First(t, tenant, id, requestDigest("list/"+tenant, key))
		return nil
	})
	return first, record, err
}

// CloseSeedList keeps further crawls from naming a list. It is deleted once those that have are done with it.
func (l *Ledger) CloseSeedList(ctx context.Context, id string) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		s.SeedLists.Close(t, id)
		return nil
	})
}

// SeedLists returns a tenant's lists that crawls can name, by id.
func (l *Ledger) SeedLists(ctx context.Context, tenant string) (map[string]*wire.SeedListRecord, error) {
	return read(ctx, l, func(s *rules.State) (map[string]*wire.SeedListRecord, error) { return s.SeedLists.List(tenant), nil })
}

// AddSeeds adds a list to a crawl that has not ended, and some origins to those that get its session.
func (l *Ledger) AddSeeds(ctx context.Context, id, key, list string, signedIn []string) (Crawl, error) {
	key = cmp.Or(key, newID()) // so that the decision can tell if it has landed
	return l.updateCrawl(ctx, id, func(s *rules.State, t *rules.Tx) error { return s.SeedLists.AddSeeds(t, id, key, list, signedIn) })
}

// DropSeedLists closes the lists that have expired, and forgets those that nothing needs. It reports whether there were any of the latter.
func (term *Term) DropSeedLists(ctx context.Context) (bool, error) {
	var expired []string
	if !term.ledger.doubtsClock() {
		expired = view(term.ledger, func(s *rules.State) []string { return s.SeedLists.Expired(term.ledger.AgreedTime()) })
	}
	if err := updateEach(ctx, term, expired, rules.HeadsPerTxn, func(s *rules.State, t *rules.Tx, id string) { s.SeedLists.Close(t, id) }); err != nil {
		return false, err
	}
	keys := view(term.ledger, func(s *rules.State) []rules.Leftover { return s.SeedLists.Leftovers() })
	return len(keys) > 0, updateEach(ctx, term, keys, rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) })
}

// UnknownSeedLists returns those of the ids that have no record. If the store was seen to have objects
// of them before the call, they are garbage once the backup has that.
func (l *Ledger) UnknownSeedLists(ctx context.Context, ids []string) ([]string, error) {
	return read(ctx, l, func(s *rules.State) ([]string, error) { return slices.DeleteFunc(ids, s.SeedLists.Has), nil })
}
