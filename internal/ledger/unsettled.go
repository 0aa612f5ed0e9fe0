package ledger

import (
	"context"
	"errors"
	"math"

	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// settleWatches migrates the watch rules of format 14. See site.Settled.
func (term *Term) settleWatches(ctx context.Context) error {
	for _, c := range View(term.Ledger, func(s *rules.Collections) []rules.Collection { return s.List("", "", math.MaxInt) }) {
		if !site.HasUnsettled(c.Record.Watch) {
			continue
		}
		settled := site.Settled(c.Record.Watch, func(yield func(site.Site) bool) {
			for one := range SiteRecords(term.Ledger, c.Record.Id, "") {
				if own, err := site.Of(one.Record); err == nil && !yield(own) {
					return
				}
			}
		})
		var refusal error
		err := updateEach(ctx, term, []rules.Collection{c}, 1, func(s *rules.State, t *rules.Tx, c rules.Collection) {
			refusal = s.Collections.SettleWatch(t, c.Record, settled)
		})
		if err = errors.Join(err, refusal); err != nil {
			return err
		}
	}
	return nil
}
