package upkeep

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	tablesPrefix = rules.CollectionsPrefix // + the collection's id/the leader's epoch-a random text
	// All tables are listed soon after a term has begun or a merge has failed, and then now and again.
	tableSweepAfter, tableSweepEvery = 2 * time.Minute, 6 * time.Hour
)

// A tableKeeper names the tables and the backlogs of collections, and deletes those that no index has. Only the term that
// has named a table can add it to an index, so one of an earlier term that is in none now will never be.
type tableKeeper struct {
	cfg       Config
	probation ledger.Probation // belongs to collect
	backlogs  []string         // the objects of all backlogs at the last pass; belongs to collect

	mu      sync.Mutex
	making  map[string]bool      // tables
	unused  map[string]time.Time // objects, and since when
	sweepAt time.Time
}

func newTableKeeper(cfg Config) *tableKeeper {
	return &tableKeeper{cfg: cfg, making: map[string]bool{}, unused: map[string]time.Time{}, sweepAt: time.Now().Add(tableSweepAfter)}
}

// begin names a table. Once done is called, it is in its index or will never be.
func (k *tableKeeper) begin(collection string) (name string, done func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	name = fmt.Sprintf("%s%s/%d-%s", tablesPrefix, collection, k.cfg.Term.Epoch, rand.Text())
	k.making[name] = true
	return name, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		if delete(k.making, name); !ledger.View(k.cfg.Ledger, func(s *rules.State) bool { return s.Collections.HasTable(collection, name) }) {
			k.sweepAt = wait.Earliest(k.sweepAt, time.Now().Add(tableSweepAfter))
		}
	}
}

func (k *tableKeeper) isUnusedLocked(object string) bool {
	table := index.Name(object)
	collection, rest, _ := strings.Cut(strings.TrimPrefix(table, tablesPrefix), "/")
	number, _, _ := strings.Cut(rest, "-")
	epoch, err := strconv.ParseInt(number, 10, 64)
	return err == nil && epoch <= k.cfg.Term.Epoch && !k.making[table] && !ledger.View(k.cfg.Ledger, func(s *rules.State) bool { return s.Collections.HasTable(collection, table) })
}

func (k *tableKeeper) note(objects ...string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, object := range objects {
		if k.unused[object].IsZero() && k.isUnusedLocked(object) {
			k.unused[object] = time.Now()
		}
	}
}

// suspect has those of some tables deleted that are in no index.
func (k *tableKeeper) suspect(tables []*wire.CollectionTable) {
	for _, table := range tables {
		k.note(index.Objects(table.Root)...)
	}
}

// noteDroppedBacklogs finds those of deleted collections.
func (k *tableKeeper) noteDroppedBacklogs() {
	before := k.backlogs
	k.backlogs = nil
	for _, list := range ledger.View(k.cfg.Ledger, (*rules.Collections).BacklogLists) {
		k.backlogs = append(k.backlogs, backlogs.Objects(list.Object)...)
	}
	slices.Sort(k.backlogs)
	k.note(slices.DeleteFunc(before, func(object string) bool {
		_, stays := slices.BinarySearch(k.backlogs, object)
		return stays
	})...)
}

// collect deletes tables once the readers that may still have them have had their grace.
func (k *tableKeeper) collect(ctx context.Context) error {
	dropped, failure := k.cfg.Term.DropIndexes(ctx)
	k.suspect(dropped)
	k.noteDroppedBacklogs()
	failure = errors.Join(failure, k.sweep(ctx))
	k.mu.Lock()
	due := maps.Clone(k.unused)
	k.mu.Unlock()
	passed := k.probation.Passed(k.cfg.Ledger, slices.Collect(maps.Keys(due)))
	maps.DeleteFunc(due, func(object string, since time.Time) bool { return time.Since(since) < k.cfg.Grace || !passed[object] })
	done, err := forEach(ctx, k.cfg, k.cfg.Term.AwaitBackup, due, func(ctx context.Context, object string, _ time.Time) error {
		return k.cfg.Store.Delete(ctx, object)
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, object := range done {
		delete(k.unused, object)
	}
	return errors.Join(failure, err)
}

func (k *tableKeeper) sweep(ctx context.Context) error {
	k.mu.Lock()
	due := time.Now().After(k.sweepAt)
	if due {
		k.sweepAt = time.Now().Add(tableSweepEvery)
	}
	k.mu.Unlock()
	if !due {
		return nil
	}
	for object, err := range k.cfg.Store.List(ctx, tablesPrefix, "") {
		if err != nil {
			k.mu.Lock()
			defer k.mu.Unlock()
			k.sweepAt = time.Now().Add(tableSweepAfter)
			return err
		}
		k.note(object.Name)
	}
	return nil
}
