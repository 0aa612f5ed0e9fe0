package upkeep

import (
	"cmp"
	"context"
	"errors"
	"maps"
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
	// About five million objects a day are looked at, and none more often than every strayRest. A folder store
	// reads the names of all crawls to begin a listing, so the parts are few and large.
	strayInterval, strayObjects, strayPause = time.Minute, 200_000, time.Hour
	strayRest                               = 6 * time.Hour
	// tombstoneLife is how long after a crawl's deletion a file that lands is still deleted.
	tombstoneLife = 30 * 24 * time.Hour
	// The catalog's new objects are checked in each interval, and so many older ones after each pause: 1.4 million a day.
	checkInterval, checkPause, checkedObjects = time.Minute, 10 * time.Minute, 5000
)

// A straySweeper goes through the folders of all crawls, slowly. An upload that nobody waits for
// any more can land at any time, so no look at a crawl when it retires is sure to be the last that is needed.
type straySweeper struct {
	cfg       Config
	checker   catalog.Checker
	checked   time.Time // its older objects, last
	after     string    // the folder up to which this round has come
	notBefore time.Time
}

// newStraySweeper begins with the latest crawls, since a term may be too short for all.
func newStraySweeper(cfg Config, c catalog.Catalog) *straySweeper {
	now := time.Now()
	return &straySweeper{
		cfg: cfg, checker: catalog.Checker{Catalog: c, AwaitBackup: cfg.Term.AwaitBackup, CheckStore: cfg.CheckStore}, checked: now,
		after: archive.Folder(rules.CrawlIDPrefix(now.Add(-24 * time.Hour))), notBefore: now.Add(failureMemory),
	}
}

func (s *straySweeper) checkCatalog(ctx context.Context) error {
	if time.Since(s.checked) < checkPause {
		return s.checker.Check(ctx, 0)
	}
	s.checked = time.Now()
	return s.checker.Check(ctx, checkedObjects)
}

func (s *straySweeper) sweep(ctx context.Context) error {
	if time.Now().Before(s.notBefore) {
		return nil
	}
	folders, last, err := s.nextFolders(ctx)
	if err != nil {
		return err
	}
	tombstones, err := catalog.Tombstones(ctx, s.cfg.Store, crawlOf(s.after), crawlOf(last))
	if err != nil {
		return err
	}
	deleted := map[string]catalog.Tombstone{}
	for _, t := range tombstones {
		if folders[t.ID] != nil || time.Since(t.At) > tombstoneLife {
			deleted[t.ID] = t
		}
	}
	_, err = forEach(ctx, s.cfg, s.cfg.Term.AwaitBackup, deleted, func(ctx context.Context, id string, t catalog.Tombstone) error {
		if folders[id] == nil {
			return s.cfg.Store.Delete(ctx, t.Name())
		}
		return s.sweepDeleted(ctx, id, folders[id])
	})
	maps.DeleteFunc(folders, func(_ string, names []string) bool { return !mayHaveOrphans(names) })
	failed := s.sweepRunning(ctx, folders)
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(folders)), 64) {
		files, unread := s.checker.StoredFiles(ctx, ids)
		_, err := forEach(ctx, s.cfg, s.cfg.Term.AwaitBackup, files, func(ctx context.Context, id string, files []*wire.SealedFile) error {
			return s.sweepFolder(ctx, id, files, folders[id])
		})
		failed = cmp.Or(failed, unread, err)
	}
	if s.after, s.notBefore = last, time.Now().Add(strayPause); last == "" {
		s.notBefore = time.Now().Add(strayRest)
	}
	return errors.Join(err, failed)
}

// crawlOf returns the id in the name of a folder, or of an object in one.
func crawlOf(name string) string {
	id, _, _ := strings.Cut(strings.TrimPrefix(name, archive.Prefix), "/")
	return id
}

// mayHaveOrphans is true of extents, and of several files or volumes.
func mayHaveOrphans(names []string) bool {
	files := 0
	for _, name := range names {
		if strings.HasSuffix(name, ".warc.gz") || strings.Contains(name, "/volume-") {
			files++
		}
	}
	return files > 1 || slices.ContainsFunc(names, pack.IsExtent)
}

// nextFolders returns the objects of the next crawls, or some of a giant's, and where to go on.
func (s *straySweeper) nextFolders(ctx context.Context) (folders map[string][]string, last string, _ error) {
	folders = map[string][]string{}
	var id string
	var names []string
	listed := 0
	for object, err := range s.cfg.Store.List(ctx, archive.Prefix, s.after) {
		if err != nil {
			return nil, "", err
		}
		if next := crawlOf(object.Name); listed >= strayObjects && (next != id || len(names) >= strayObjects) {
			return folders, names[len(names)-1], nil
		} else if next != id {
			id, names = next, nil
		}
		names, listed = append(names, object.Name), listed+1
		if catalog.IsID(id) {
			folders[id] = names
		}
	}
	return folders, "", nil
}

// sweepFolder goes only by a stored record, which is final. Without one, the files may be all that is left of a crawl.
func (s *straySweeper) sweepFolder(ctx context.Context, id string, files []*wire.SealedFile, names []string) error {
	orphans, err := archive.Orphans(ctx, s.cfg.Store, id, files, names)
	return errors.Join(err, deleteAll(ctx, s.cfg.Store, orphans))
}

// sweepRunning deletes the extents that workers stored and never committed, of crawls that may run or rest for months.
func (s *straySweeper) sweepRunning(ctx context.Context, folders map[string][]string) error {
	roots, err := ledger.Read(ctx, s.cfg.Ledger, ledger.Latest, func(state *rules.State) ([]ledger.Root, error) { return state.Storage.Roots(), nil })
	if err != nil {
		return err
	}
	listed := map[string]ledger.Root{}
	for _, root := range roots {
		if slices.ContainsFunc(folders[root.Crawl], pack.IsExtent) {
			listed[root.Crawl] = root
		}
	}
	_, err = forEach(ctx, s.cfg, s.cfg.Term.AwaitBackup, listed, func(ctx context.Context, id string, root ledger.Root) error {
		orphans, err := archive.Uncommitted(ctx, s.cfg.Store, archive.Manifest{Head: root.Head, Files: root.Files}, root.Floor, folders[id], root.Parts...)
		return errors.Join(err, deleteAll(ctx, s.cfg.Store, orphans))
	})
	return err
}

// sweepDeleted is for a crawl that has a tombstone. It spares one that an operator has brought back from a backup.
func (s *straySweeper) sweepDeleted(ctx context.Context, id string, names []string) error {
	if known, err := s.checker.HasRecord(ctx, id); known || err != nil {
		return err
	}
	for _, name := range names {
		if err := s.cfg.Store.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
