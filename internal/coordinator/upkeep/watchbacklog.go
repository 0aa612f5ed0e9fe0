package upkeep

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	backlogInterval = 200 * time.Millisecond
	// A tenant has one turn at a time, which takes no further crawl after backlogTurn. Each turn can hold a whole backlog in memory.
	backlogTurn, backlogTurns = time.Second, 4
	// damageTries is how often damage must show before it is believed, since the log of a crawl that has just ended is being moved.
	damageTries = 3
)

// A backlogKeeper merges what ended crawls have left unsaved into their collections' backlogs, for one term. See package backlogs.
type backlogKeeper struct {
	cfg     Config
	indexer *indexer
	running sync.WaitGroup

	mu     sync.Mutex
	turns  map[string]bool       // by tenant
	failed map[string]failedExam // by the first crawl that a backlog lacks
}

func newBacklogKeeper(cfg Config, x *indexer) *backlogKeeper {
	return &backlogKeeper{cfg: cfg, indexer: x, turns: map[string]bool{}, failed: map[string]failedExam{}}
}

// start gives turns to the tenants whose backlogs have waited longest.
func (k *backlogKeeper) start(ctx context.Context) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	now, byTenant := time.Now(), map[string][]rules.DueBacklog{}
	maps.DeleteFunc(k.failed, func(_ string, f failedExam) bool { return now.Sub(f.again) > indexRest })
	for _, due := range k.cfg.Ledger.DueBacklogs() {
		tenant := due.Collection.Tenant
		hasTurn := byTenant[tenant] != nil || !k.turns[tenant] && len(k.turns)+len(byTenant) < backlogTurns
		if hasTurn && !now.Before(k.failed[due.Crawls[0].ID].again) {
			byTenant[tenant] = append(byTenant[tenant], due)
		}
	}
	for tenant, all := range byTenant {
		k.turns[tenant] = true
		k.running.Go(func() { k.takeTurn(ctx, tenant, all) })
	}
	return nil
}

func (k *backlogKeeper) takeTurn(ctx context.Context, tenant string, all []rules.DueBacklog) {
	for end := time.Now().Add(backlogTurn); len(all) > 0 && time.Now().Before(end); all = all[1:] {
		first := all[0].Crawls[0].ID
		k.mu.Lock()
		failures := k.failed[first].times
		k.mu.Unlock()
		if err := k.merge(ctx, all[0], end, failures >= damageTries); err != nil && ctx.Err() == nil {
			k.cfg.Log.Info("cannot add an ended crawl to its collection's backlog for now", "crawl", first, "error", err)
			k.mu.Lock()
			k.failed[first] = failedExam{failures + 1, time.Now().Add(wait.Backoff(failures, backlogInterval, time.Minute))}
			k.mu.Unlock()
		}
	}
	k.mu.Lock()
	delete(k.turns, tenant)
	k.mu.Unlock()
	if ctx.Err() == nil {
		_ = k.start(ctx) // It never fails.
	}
}

// merge adds at least the first crawl that a backlog lacks, and more until some time. If it is to give up, it passes over what is damaged
// or finds no room. The crawls that this concerns are then unlisted, which costs their next run a search and loses nothing.
func (k *backlogKeeper) merge(ctx context.Context, due rules.DueBacklog, end time.Time, givesUp bool) error {
	change := rules.BacklogChange{DueBacklog: due, After: due.Backlog, Unlisted: map[string]bool{}, Overflows: map[string]*wire.Warning{}}
	isLost := func(err error) bool { return givesUp && partition.Damaged(err) && k.cfg.CheckStore(ctx) == nil }
	before, err := k.read(ctx, due.Backlog)
	if err != nil && isLost(err) {
		k.cfg.Log.Warn("a collection's backlog is lost, and its watches will search their earlier runs instead", "tenant", due.Collection.Tenant, "collection", due.Collection.Name, "error", err)
		change.After = &wire.Backlog{Losses: due.Backlog.Losses + 1}
	} else if err != nil {
		return err
	}
	entries := slices.Collect(before.All())
	for i, c := range due.Crawls {
		if i == rules.HeadsPerTxn || i > 0 && time.Now().After(end) {
			change.Crawls = due.Crawls[:i]
			break
		}
		next, overflow, err := k.add(ctx, entries, c)
		switch {
		case err == nil:
			if entries = next; overflow.Count > 0 {
				change.Overflows[c.ID] = &wire.Warning{Code: string(crawl.WarnBacklogFull), Count: overflow.Count, Example: overflow.Example[:min(len(overflow.Example), 200)]}
			}
			continue
		case i > 0: // Its failures count once it is the first.
			change.Crawls = due.Crawls[:i]
		case isLost(err):
			change.Crawls, change.Unlisted[c.ID] = due.Crawls[:1], true
		default:
			return err
		}
		break
	}
	name, done := k.indexer.tables.begin(due.Collection.Id)
	defer done()
	return k.replace(ctx, change, before, backlogs.ListOf(entries), rules.BacklogObject(name), givesUp)
}

func (k *backlogKeeper) read(ctx context.Context, b *wire.Backlog) (backlogs.List, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return backlogs.Read(ctx, k.cfg.Store, b.GetList())
}

// replace stores a list, unless it is the one from before, and has the ledger take it.
func (k *backlogKeeper) replace(ctx context.Context, change rules.BacklogChange, before, after backlogs.List, object string, givesUp bool) error {
	if !bytes.Equal(before, after) {
		writing, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		switch list, err := after.Write(writing, k.cfg.Store, object); {
		case err == nil:
			change.After = &wire.Backlog{List: list, Losses: change.After.GetLosses()}
		case givesUp && errors.Is(err, store.ErrFull): // Deleting these crawls must be able to make room.
			for _, c := range change.Crawls {
				change.Unlisted[c.ID] = true
			}
		default:
			return err
		}
	}
	// It goes on until it knows the outcome, since a list that may yet land must not be deleted.
	isFinal := func(err error) bool { return !errors.Is(err, ledger.ErrUnavailable) }
	err := wait.Retry(ctx, isFinal, func() error { return k.cfg.Term.ChangeBacklog(ctx, change) })
	if replaced := change.Backlog.GetList(); err == nil && replaced != nil {
		k.indexer.tables.note(replaced.Object)
	}
	return cmp.Or(err, ctx.Err())
}

// add returns a backlog's entries after one more crawl.
func (k *backlogKeeper) add(ctx context.Context, entries []*backlogs.Entry, c ledger.Crawl) ([]*backlogs.Entry, backlogs.Overflow, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout+time.Duration(c.Head.Position.Saved)*time.Millisecond)
	defer cancel()
	remains, err := partition.ReadRemains(ctx, k.cfg.Store, &c.Spec, c.Head.Position)
	if err != nil {
		return nil, backlogs.Overflow{}, err
	}
	remains.Crawl, remains.Created = c.ID, time.Unix(0, c.Record.Created)
	if c.Spec.IsRetry() { // What it leaves is the business of whoever has the first crawl's seeds, which may lie in a list.
		if first, err := k.indexer.catalog.Needed(ctx, "", c.Spec.Retry.Of[0]); err == nil {
			remains.Seeds = archive.ReachOf(&first.Spec).Seeds
		}
	}
	if remains.Index, err = k.indexer.index.Latest(ctx, k.indexer.catalog.ArchiveOf(c.ID)); err != nil {
		return nil, backlogs.Overflow{}, err
	}
	return backlogs.Merge(ctx, entries, remains)
}
