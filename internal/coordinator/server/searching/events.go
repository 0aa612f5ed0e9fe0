package searching

// This file is the leader's work of counting what each crawl has changed, for the event page.changed.
// It counts the very list to which the event links. The ledger knows which crawls are still to be counted, so a new leader simply begins those again.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A crawl that cannot be counted yet is tried again after a quarter of its wait so far, within these bounds.
	shortestRest, longestRest = 250 * time.Millisecond, time.Minute
	// A crawl waits so long for the indexing of those before it, and so long for its own. Then its count is of what the index has.
	earlierPatience, ownPatience = time.Hour, 30 * 24 * time.Hour
	// A step counts so many changes at most, within so long.
	changesPerStep, stepTimeout = 20_000, 5 * time.Minute
)

// A count is the progress with one uncounted event.
type count struct {
	*wire.Event
	pages  int64
	cursor string
	due    time.Time
}

// CountChanges runs until ctx ends. Each tenant has one step under way at most, and pays for it as for a search. Its crawls take turns.
func (s *Service) CountChanges(ctx context.Context, term *ledger.Term, log *slog.Logger) error {
	var steps contain.Tasks
	defer steps.Wait()
	var busy sync.Map // the tenants whose counts belong to a step
	counts := map[string]*count{}
	return wait.Every(ctx, shortestRest, func() error {
		known, due := counts, map[string][]*count{}
		counts = map[string]*count{}
		isBusy := map[string]bool{}
		for tenant := range busy.Range {
			isBusy[tenant.(string)] = true
		}
		for _, e := range ledger.View(term.Ledger, (*rules.Webhooks).Uncounted) {
			c := cmp.Or(known[e.Crawl], &count{Event: e})
			if counts[e.Crawl] = c; !isBusy[e.Tenant] && !c.due.After(time.Now()) {
				c.Event, due[e.Tenant] = e, append(due[e.Tenant], c)
			}
		}
		for tenant, all := range due {
			busy.Store(tenant, true)
			steps.Go(func() {
				defer busy.Delete(tenant)
				slices.SortFunc(all, func(a, b *count) int { return cmp.Compare(a.At, b.At) })
				for _, c := range all {
					s.step(ctx, term, c, log)
				}
			})
		}
		return nil
	})
}

var errNotIndexed = errors.New("the crawl, or one before it, has yet to be indexed")

func (s *Service) step(ctx context.Context, term *ledger.Term, c *count, log *slog.Logger) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	err := s.cfg.Limiters.AwaitTurn(ctx, c.Tenant, httpapi.Counts)
	if err == nil {
		err = contain.Do(func() error { return s.countSome(ctx, c) })
	}
	if err == nil && c.cursor == "" {
		pages := c.pages
		c.pages, err = 0, term.Update(ctx, func(state *rules.State, t *rules.Tx) { state.Webhooks.NoteCount(t, c.Event, pages) })
	}
	if err != nil {
		rest := contain.Rest(err, min(max(time.Since(httpapi.TimeOf(c.At))/4, shortestRest), longestRest))
		if c.due = time.Now().Add(rest); rest == longestRest && !errors.Is(err, errNotIndexed) {
			log.Info("cannot count a crawl's changed pages for now", "tenant", c.Tenant, "crawl", c.Crawl, "error", err)
		}
	}
}

// countSome leaves the cursor empty once the count is complete. A crawl that has left its collection has changed nothing.
func (s *Service) countSome(ctx context.Context, c *count) error {
	index, err := ledger.Ask2(s.cfg.Ledger, (*rules.Collections).Index, c.CollectionId)
	if err != nil || !ledger.Ask(s.cfg.Ledger, (*rules.Webhooks).IsAwaited, c.Event) {
		c.pages, c.cursor = 0, ""
		return nil
	}
	in := s.signedIn(ctx, ledger.Collection{Record: index.Collection})
	members, err := in.Captures.Members(ctx)
	own := members[c.Crawl]
	if err != nil {
		return err
	} else if !segment.HasPages(own) {
		c.pages, c.cursor = 0, ""
		return nil
	}
	waited := time.Since(httpapi.TimeOf(c.At))
	request, err := search.ChangeParams{Crawl: c.Crawl, Limit: changesPerStep, Cursor: c.cursor}.Request(time.Now())
	if err != nil {
		return err
	}
	request.WithoutWords, request.Ready = true, func(unindexed []search.UnindexedCrawl) error {
		if slices.ContainsFunc(unindexed, func(u search.UnindexedCrawl) bool {
			return u.IsWaiting() && (u.Crawl == c.Crawl && waited < ownPatience || u.Started <= own.Ended && waited < earlierPatience)
		}) {
			return errNotIndexed
		}
		return nil
	}
	found, err := compared(ctx, s, c.Tenant, httpapi.Counts, func(pay words.Payer) (search.Changes, error) { return s.engine.Changes(ctx, in, request, pay) })
	if err == nil {
		c.pages, c.cursor = c.pages+int64(len(found.Changes)), found.Next
	}
	return err
}
