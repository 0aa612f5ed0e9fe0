package ledger

import (
	"context"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Damage returns the places at which readers have found a crawl damaged, whether or not it has retired.
func (l *Ledger) Damage(id string) []*wire.Ref {
	return view(l, func(s *rules.State) []*wire.Ref { return s.Checks.Damage(id) })
}

// SomeDamaged returns up to n crawls that have such places. Each call may choose others.
func (l *Ledger) SomeDamaged(n int) []string {
	return view(l, func(s *rules.State) []string { return s.Checks.SomeDamaged(n) })
}

// NoteDamage adds a place to a crawl's.
func (l *Ledger) NoteDamage(ctx context.Context, id string, place *wire.Ref) error {
	return l.NoteDamages(ctx, map[string]*wire.Ref{id: place})
}

// NoteDamages is NoteDamage for one place of each of some crawls.
func (l *Ledger) NoteDamages(ctx context.Context, places map[string]*wire.Ref) error {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(places)), rules.HeadsPerTxn) {
		err := l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
			for _, id := range ids {
				s.Checks.NoteDamage(t, id, places[id])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ForgetDamage takes a place from a crawl's.
func (term *Term) ForgetDamage(ctx context.Context, id string, place *wire.Ref) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.ForgetDamage(t, id, place) })
}

// Followers returns the crawls in the ledger that have one as their base, or need records of it.
func (l *Ledger) Followers(id string) []string {
	return view(l, func(s *rules.State) []string { return s.Checks.Followers(id) })
}

// HasOwnDamage is rules.State.HasOwnDamage.
func (l *Ledger) HasOwnDamage(id string) bool {
	return view(l, func(s *rules.State) bool { return s.Checks.HasOwnDamage(id) })
}
