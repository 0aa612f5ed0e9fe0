package upkeep

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// The places of so many damaged crawls are read again in each interval.
	healInterval, healedAtOnce = 15 * time.Second, 20
	healTimeout                = time.Minute
)

// forgetHealed takes the warning from crawls whose objects the operator has restored.
func (k *Keeper) forgetHealed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	for _, id := range ledger.Ask(k.cfg.Ledger, (*rules.Checks).SomeDamaged, healedAtOnce) {
		for _, place := range ledger.Ask(k.cfg.Ledger, (*rules.Checks).Damage, id) {
			if catalog.IsSegment(place) {
				continue
			}
			if !archive.IsSound(ctx, k.cfg.Store, place) && k.mayNeed(ctx, id, place) {
				break // The warning names this one, so the others can wait.
			}
			if err := k.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.ForgetDamage(t, id, place) }); err != nil {
				return err
			}
		}
	}
	return catalog.Catalog{Ledger: k.cfg.Ledger, Cache: catalog.Unheard(), Store: k.cfg.Store}.ForgetRestored(ctx, k.cfg.Term)
}

// mayNeed is false for a pack that the crawl's log no longer names. That may have been restored, sealed and collected since the last look.
func (k *Keeper) mayNeed(ctx context.Context, id string, place *wire.Ref) bool {
	if !strings.HasPrefix(place.Object, pack.Prefix) {
		return true
	}
	c, err := k.cfg.Ledger.Crawl(ctx, ledger.Latest, id)
	if err != nil {
		return !errors.Is(err, ledger.ErrNoCrawl)
	}
	log, err := pack.ReadLog(ctx, k.cfg.Store, c.Head.Position)
	return err != nil || slices.Contains(log.Objects(c.Head), place.Object)
}
