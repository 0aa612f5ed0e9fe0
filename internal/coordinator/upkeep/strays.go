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
	"github.com/harborlight/fairshare/internal/ledger/rules"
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
		cfg: cfg, checker: catalog.Checker{Catalog: c, AwaitWitness: cfg.Term.AwaitWitness, CheckStore: cfg.CheckStore}, checked: now,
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
	_, err = forEach(ctx, s.cfg, s.cfg.Term.AwaitWitness, deleted, func(ctx context.Context, id string, t catalog.Tombstone) error {
		if folders[id] == nil {
			return s.cfg.Store.Delete(ctx, t.Name())
		}
		return s.sweepDeleted(ctx, id, folders[id])
	})
	maps.DeleteFunc(folders, func(_ string, names []string) bool { return !hasSeveralFiles(names) })
	var failed error
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(folders)), 64) {
		files, unread := s.checker.StoredFiles(ctx, ids)
		_, err := forEach(ctx, s.cfg, s.cfg.Term.AwaitWitness, files, func(ctx context.Context, id string, files []*wire.SealedFile) error {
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

// hasSeveralFiles counts volumes too.
func hasSeveralFiles(names []string) bool {
	files := 0
	for _, name := range names {
		if strings.HasSuffix(name, ".warc.gz") || strings.Contains(name, "/volume-") {
			files++
		}
	}
	return files > 1
}

// nextFolders returns the objects of the next crawls, and where to go on.
func (s *straySweeper) nextFolders(ctx context.Context) (folders map[string][]string, last string, _ error) {
	folders = map[string][]string{}
	var id string
	var names []string
	listed := 0
	for object, err := range s.cfg.Store.List(ctx, archive.Prefix, s.after) {
		if err != nil {
			return nil, "", err
		}
		if next := crawlOf(object.Name); next != id {
			if listed >= strayObjects {
				return folders, names[len(names)-1], nil
			}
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
	orphaned, err := archive.Orphans(ctx, s.cfg.Store, id, files)
	for _, name := range names {
		if err == nil && orphaned(name) {
			err = s.cfg.Store.Delete(ctx, name)
		}
	}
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
