package upkeep

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

const (
	pruneInterval = 5 * time.Second
	// prunedAtOnce is for each schedule, so that one with years of runs holds up no other.
	prunedAtOnce = 32
	// maxUnexamined is how many of a tenant's deleted crawls may wait to be examined before more of its runs are deleted.
	// None counts for longer than examPatience.
	maxUnexamined, examPatience = 1000, 10 * time.Minute
)

// A pruner takes the runs that are older than their schedules' keep_days off the lists. See rules/pruned.go.
type pruner struct {
	catalog catalog.Catalog
	looked  map[pruning]time.Time
}

type pruning struct {
	schedule string
	keep     time.Duration
}

func (p *pruner) prune(ctx context.Context) (failure error) {
	looked := map[pruning]time.Time{}
	for _, s := range p.catalog.Ledger.PruningSchedules() {
		key := pruning{s.ID, s.Keep()}
		if looked[key] = p.looked[key]; time.Since(looked[key]) < min(key.keep/16, time.Hour) || ledger.View(p.catalog.Ledger, func(state *rules.State) int {
			return state.Catalog.Unexamined(s.Record.Tenant, time.Now().Add(-examPatience))
		}) > maxUnexamined {
			continue
		}
		more, err := p.pruneSome(ctx, s)
		if failure = errors.Join(failure, err); !more {
			looked[key] = time.Now()
		}
	}
	p.looked = looked
	return failure
}

func (p *pruner) pruneSome(ctx context.Context, s ledger.Schedule) (more bool, _ error) {
	before, pruned := p.catalog.Ledger.Ago(s.Keep()), 0
	for query := (ledger.Query{Tenant: s.Record.Tenant, Before: catalog.FirstID(before), Limit: prunedAtOnce}); query.Before != "" && pruned < prunedAtOnce; {
		page, err := p.catalog.Search(ctx, query, catalog.Filter{Schedule: s.ID})
		for _, run := range slices.Backward(page.Crawls) {
			isDue := crawl.State(run.Record.GetState()).Ended() && run.Record.Finished < before.UnixNano()
			if err == nil && isDue && !ledger.Ask(p.catalog.Ledger, (*rules.Catalog).IsSpared, run) {
				pruned, err = pruned+1, p.catalog.Prune(ctx, run)
			}
		}
		if err != nil {
			return true, err
		}
		query.Before = page.Next
	}
	return pruned >= prunedAtOnce, nil
}
