package upkeep

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	backlogInterval = 200 * time.Millisecond
	// A turn takes no further crawl after backlogTurn. Each turn can hold a whole backlog in memory.
	backlogTurn, backlogTurns, largeBacklogTurns = time.Second, 4, 2
	// The index of a crawl with more than largeCrawlURLs takes seconds to read, so that has a turn apart.
	largeCrawlURLs = 200_000
	// damageTries is how often damage must show before it is believed, since the log of a crawl that has just ended is being moved.
	// Any other error is given up after mostBacklogTries, which is about half an hour, so that the crawl can retire or be erased.
	damageTries, mostBacklogTries = 3, 40
)

// A backlogKeeper merges what ended crawls have left unsaved into their collections' backlogs, for one term. See package backlogs.
// A crawl that it gives up is unlisted, which costs the next run with its seed a search.
type backlogKeeper struct {
	cfg     Config
	indexer *indexer
	running contain.Tasks

	mu     sync.Mutex
	turns  map[backlogLane]bool
	rests  map[backlogLane]time.Time // until when
	failed map[string]failedExam     // by the first crawl that a backlog lacks
}

// A backlogLane has one turn at a time. A backlog is in the lane of the first crawl that it lacks.
type backlogLane struct {
	tenant string
	large  bool
}

func isLarge(c ledger.Crawl) bool {
	return c.Head.Position.Saved+c.Head.Position.Failed > largeCrawlURLs
}

func newBacklogKeeper(cfg Config, x *indexer) *backlogKeeper {
	return &backlogKeeper{cfg: cfg, indexer: x, turns: map[backlogLane]bool{}, rests: map[backlogLane]time.Time{}, failed: map[string]failedExam{}}
}

// start gives turns to the lanes whose backlogs have waited longest.
func (k *backlogKeeper) start(ctx context.Context) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	now, byLane, free := time.Now(), map[backlogLane][]rules.DueBacklog{}, map[bool]int{false: backlogTurns, true: largeBacklogTurns}
	maps.DeleteFunc(k.failed, func(_ string, f failedExam) bool { return now.Sub(f.again) > indexRest })
	maps.DeleteFunc(k.rests, func(_ backlogLane, until time.Time) bool { return !now.Before(until) })
	for lane := range k.turns {
		free[lane.large]--
	}
	for _, due := range ledger.View(k.cfg.Ledger, (*rules.Collections).DueBacklogs) {
		lane := backlogLane{due.Collection.Tenant, isLarge(due.Crawls[0])}
		switch {
		case k.turns[lane], !k.rests[lane].IsZero(), now.Before(k.failed[due.Crawls[0].ID].again):
		case byLane[lane] != nil:
			byLane[lane] = append(byLane[lane], due)
		case free[lane.large] > 0:
			byLane[lane], free[lane.large] = []rules.DueBacklog{due}, free[lane.large]-1
		}
	}
	for lane, all := range byLane {
		k.turns[lane] = true
		k.running.Go(func() { k.takeTurn(ctx, lane, all) })
	}
	return nil
}

// takeTurn has the lane rest afterwards, so that other tenants get its turn and the leader has time for other work.
func (k *backlogKeeper) takeTurn(ctx context.Context, lane backlogLane, all []rules.DueBacklog) {
	began := time.Now()
	for end := began.Add(backlogTurn); len(all) > 0 && time.Now().Before(end); all = all[1:] {
		first := all[0].Crawls[0].ID
		k.mu.Lock()
		failures := k.failed[first].times
		k.mu.Unlock()
		err := contain.Do(func() error { return k.update(ctx, all[0], end, failures) })
		if err != nil && ctx.Err() == nil {
			k.cfg.Log.Info("cannot add an ended crawl to its collection's backlog for now", "crawl", first, "error", err)
			k.mu.Lock()
			k.failed[first] = failedExam{failures + 1, time.Now().Add(contain.Rest(err, wait.Backoff(failures, backlogInterval, time.Minute)))}
			k.mu.Unlock()
		}
	}
	k.mu.Lock()
	delete(k.turns, lane)
	k.rests[lane] = time.Now().Add(min(time.Since(began), backlogTurn) + time.Millisecond)
	k.mu.Unlock()
	if ctx.Err() == nil {
		_ = k.start(ctx) // It never fails.
	}
}

// update adds at least the first crawl that a backlog lacks, and more until some time. It has failed so often before.
func (k *backlogKeeper) update(ctx context.Context, due rules.DueBacklog, end time.Time, failures int) error {
	due.Crawls = due.Crawls[:min(len(due.Crawls), rules.HeadsPerTxn)]
	change := &rules.BacklogChange{DueBacklog: due, After: due.Backlog, Overflows: map[string]*wire.Warning{}, Partial: map[string]bool{}}
	name, done := k.indexer.tables.begin(due.Collection.Id)
	defer done()
	claimsName, claimsDone := k.indexer.tables.begin(due.Collection.Id) // Either list may outlast the other.
	defer claimsDone()
	if err := k.merge(ctx, change, rules.BacklogObject(name), rules.ClaimsObject(claimsName), end, failures >= damageTries); err != nil {
		// In a full store, deleting these crawls must be able to make room.
		isFinal := errors.Is(err, store.ErrFull) || partition.Damaged(err)
		if failures < damageTries || !isFinal && failures < mostBacklogTries || k.cfg.CheckStore(ctx) != nil {
			return err
		}
		k.cfg.Log.Warn("a collection's backlog goes without what some crawls have left unsaved, and the next runs will search their pages", "first", due.Crawls[0].ID, "error", err)
		change.After, change.Overflows, change.Unlisted = due.Backlog, nil, true
	}
	// It goes on until it knows the outcome, since a list that may yet land must not be deleted.
	isKnown := func(err error) bool { return !errors.Is(err, ledger.ErrUnavailable) }
	err := wait.Retry(ctx, isKnown, func() error {
		return k.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Collections.ChangeBacklog(t, *change) })
	})
	for _, replaced := range []*wire.Ref{due.Backlog.GetList(), due.Backlog.GetClaims()} {
		if err == nil && replaced != nil {
			k.indexer.tables.note(backlogs.Objects(replaced.Object)...)
		}
	}
	return cmp.Or(err, ctx.Err())
}

// merge stores the next list and the next claims as objects, unless they are the same.
// It leaves in the change only the crawls that the list has, or that an error concerns.
func (k *backlogKeeper) merge(ctx context.Context, change *rules.BacklogChange, object, claimsObject string, end time.Time, believesDamage bool) error {
	next := &wire.Backlog{List: change.Backlog.GetList(), Claims: change.Backlog.GetClaims(), DoubtedAt: change.Backlog.GetDoubtedAt(), Arrivals: change.Backlog.GetArrivals()}
	open := func(ref **wire.Ref) (backlogs.List, error) {
		reading, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		list, err := k.read(reading, *ref)
		if believesDamage && partition.Damaged(err) && k.cfg.CheckStore(ctx) == nil {
			k.cfg.Log.Warn("a collection's backlog is lost, and its watches will search their earlier runs instead", "tenant", change.Collection.Tenant, "collection", change.Collection.Name, "error", err)
			*ref, next.DoubtedAt, err = nil, time.Now().UnixNano(), nil
		}
		return list, err
	}
	before, err := open(&next.List)
	if err != nil {
		return err
	}
	oldClaims := sync.OnceValues(func() (backlogs.List, error) { return open(&next.Claims) }) // Most crawls have no need of them.
	after, all, leavers := before, change.Crawls, change.Backlog.GetLeavers()
	var claims, more backlogs.List
	if len(leavers) > 0 {
		if claims, err = oldClaims(); err != nil {
			return err
		}
		after, claims = backlogs.Reopen(before, claims, leavers)
	}
	for i, c := range all {
		if i > 0 && (isLarge(c) || time.Now().After(end)) {
			break
		}
		merged, err := k.add(ctx, after, c, next.DoubtedAt)
		if err != nil && i == 0 {
			change.Crawls = all[:1]
			return err
		} else if err != nil { // Its failures count once it is the first.
			break
		}
		after, more, change.Crawls = merged.List, append(more, merged.Claims...), all[:i+1]
		change.Partial[c.ID] = merged.IsPartial
		if overflow := merged.Overflow; overflow.Count > 0 {
			change.Overflows[c.ID] = &wire.Warning{Code: string(crawl.WarnBacklogFull), Count: overflow.Count, Example: overflow.Example[:min(len(overflow.Example), 200)]}
		}
	}
	if len(leavers)+len(more) > 0 {
		old, err := oldClaims()
		if err != nil {
			return err
		} else if len(leavers) == 0 {
			claims = old
		}
		if next.Claims, err = k.replace(ctx, next.Claims, old, backlogs.WithClaims(claims, more), claimsObject); err != nil {
			return err
		}
	}
	if next.List, err = k.replace(ctx, next.List, before, after, object); err == nil && (change.Backlog != nil || proto.Size(next) > 0) {
		change.After = next
	}
	return err
}

// replace stores a list unless it is the one from before. Most runs of a watch change nothing.
func (k *backlogKeeper) replace(ctx context.Context, ref *wire.Ref, before, after backlogs.List, object string) (*wire.Ref, error) {
	if bytes.Equal(before, after) {
		return ref, nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return after.Write(ctx, k.cfg.Store, object)
}

// read restores a lost list from the replica. It reports no damage while a replica is away.
func (k *backlogKeeper) read(ctx context.Context, ref *wire.Ref) (backlogs.List, error) {
	list, lost := backlogs.Read(ctx, k.cfg.Store, ref)
	if !partition.Damaged(lost) || k.cfg.Replica == nil {
		return list, lost
	}
	replica, err := k.cfg.Replica(ctx)
	if err != nil || replica == nil {
		return nil, cmp.Or(err, lost)
	}
	if restored, err := backlogs.Mirror(ctx, k.cfg.Store, replica, ref); err != nil || !restored {
		return nil, cmp.Or(err, lost)
	}
	k.cfg.Log.Warn("an object was damaged or missing, and has been restored", "object", ref.Object)
	return backlogs.Read(ctx, k.cfg.Store, ref)
}

// readRemains joins what the frontiers of a crawl's partitions have left.
func (k *backlogKeeper) readRemains(ctx context.Context, c ledger.Crawl) (*backlogs.Remains, error) {
	var all *backlogs.Remains
	for _, position := range ledger.Ask(k.cfg.Ledger, (*rules.Crawls).Frontiers, c) {
		remains, err := partition.ReadRemains(ctx, k.cfg.Store, &c.Spec, position)
		if err != nil {
			return nil, err
		}
		all = all.Join(remains)
	}
	if all == nil { // None of its parts has committed.
		return nil, pack.ErrDamaged
	}
	return all, nil
}

// add returns a backlog after one more crawl.
func (k *backlogKeeper) add(ctx context.Context, list backlogs.List, c ledger.Crawl, doubtedAt int64) (backlogs.Merged, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout+time.Duration(c.Head.Position.Saved)*time.Millisecond)
	defer cancel()
	remains, err := k.readRemains(ctx, c)
	if err != nil {
		return backlogs.Merged{}, err
	}
	if c.Record.Created < doubtedAt { // What it has found in the collection may have left since, so the next run looks again.
		remains.Aside, remains.Skipped, remains.Settled = append(remains.Aside, remains.Skipped...), nil, nil
	}
	remains.Secrets = k.cfg.Ledger.Cipher().Fingerprint(c.Spec)
	remains.Depths = backlogs.DepthsOf(&c.Spec, catalog.Manifest(c).Coverage())
	remains.Crawl, remains.Created = c.ID, time.Unix(0, c.Record.Created)
	remains.HasLeft = c.Kept != nil && !c.Kept.Pruned || c.Label != nil && c.Label.Collection != c.Record.Collection
	if c.Spec.IsRetry() { // What it leaves is the business of whoever has the first crawl's seeds, which may lie in a list.
		if first, err := k.indexer.catalog.Needed(ctx, "", c.Spec.Retry.Of[0]); err == nil {
			own, theirs := archive.ReachOf(&c.Spec), archive.ReachOf(&first.Spec)
			remains.Watch, remains.Lead = backlogs.WatchOf(&first.Spec, remains.Scope), uint32(max(0, theirs.MaxDepth-own.MaxDepth))
		}
	}
	if remains.Index, err = k.indexer.index.Latest(ctx, k.indexer.catalog.ArchiveOf(c.ID)); err != nil {
		return backlogs.Merged{}, err
	}
	return backlogs.Merge(ctx, list, remains)
}
