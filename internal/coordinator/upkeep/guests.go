package upkeep

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
)

const (
	guestInterval = 500 * time.Millisecond
	// Pruning raises no doubt about the guests that it makes needless, so each pass also looks at some that it has not seen for guestRest.
	guestRest, guestsReviewed = time.Minute, 4
)

// A guestKeeper works out in which collections the crawls that moves and deletions have parted are guests. See rules/guests.go.
type guestKeeper struct {
	cfg     Config
	catalog catalog.Catalog
	seen    map[string]time.Time
}

// settle gives each tenant a turn.
func (k *guestKeeper) settle(ctx context.Context) error {
	if err := k.cfg.Ledger.DoubtOverlisted(ctx); err != nil {
		return err
	}
	due, others := k.cfg.Ledger.Guests()
	maps.DeleteFunc(k.seen, func(_ string, at time.Time) bool { return time.Since(at) > guestRest })
	most := len(due) + guestsReviewed
	for id, guest := range others {
		if k.seen[id].IsZero() && len(due) < most {
			due[id] = guest
		}
	}
	byTenant := map[string][]string{}
	for id, guest := range due { // in a new order each time, so that none that fails holds up another
		byTenant[guest.Tenant], k.seen[id] = append(byTenant[guest.Tenant], id), time.Now()
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	turns := slices.Collect(maps.Values(byTenant))
	return tree.Each(len(turns), func(i int) (failure error) {
		for began, ids := time.Now(), turns[i]; len(ids) > 0 && time.Since(began) < guestInterval; ids = ids[1:] {
			failure = errors.Join(failure, k.catalog.SettleGuest(ctx, ids[0], due[ids[0]]))
		}
		return failure
	})
}
