package upkeep

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

const (
	externalInterval = 500 * time.Millisecond
	// Pruning raises no doubt about the external sources that it makes needless, so each pass also looks at some that it has not seen for externalRest.
	externalRest, externalsReviewed = time.Minute, 4
)

// An externalKeeper works out in which collections the crawls that moves and deletions have parted are external sources. See rules/externals.go.
type externalKeeper struct {
	cfg     Config
	catalog catalog.Catalog
	seen    map[string]time.Time
}

// settle gives each tenant a turn.
func (k *externalKeeper) settle(ctx context.Context) error {
	if err := k.cfg.Ledger.Externals.DoubtOverlisted(ctx); err != nil {
		return err
	}
	due, others := ledger.Ask2(k.cfg.Ledger, (*rules.Collections).ExternalSources, time.Now())
	maps.DeleteFunc(k.seen, func(_ string, at time.Time) bool { return time.Since(at) > externalRest })
	most := len(due) + externalsReviewed
	for id, external := range others {
		if k.seen[id].IsZero() && len(due) < most {
			due[id] = external
		}
	}
	byTenant := map[string][]string{}
	for id, external := range due { // in a new order each time, so that none that fails holds up another
		byTenant[external.Tenant], k.seen[id] = append(byTenant[external.Tenant], id), time.Now()
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	turns := slices.Collect(maps.Values(byTenant))
	return tree.Each(len(turns), func(i int) (failure error) {
		for began, ids := time.Now(), turns[i]; len(ids) > 0 && time.Since(began) < externalInterval; ids = ids[1:] {
			failure = errors.Join(failure, k.catalog.SettleExternalSource(ctx, ids[0], due[ids[0]]))
		}
		return failure
	})
}
