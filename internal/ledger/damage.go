package ledger

import (
	"context"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// NoteDamage adds a place to a crawl's.
func (l *Ledger) NoteDamage(ctx context.Context, id string, place *wire.Ref) error {
	return l.NoteDamages(ctx, map[string]*wire.Ref{id: place})
}

// NoteDamages is NoteDamage for one place of each of some crawls.
func (l *Ledger) NoteDamages(ctx context.Context, places map[string]*wire.Ref) error {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(places)), rules.HeadsPerTxn) {
		err := l.Update(ctx, OwnWork, func(s *rules.State, t *rules.Tx) error {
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
