package upkeep

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

const (
	// About seven million objects a day are looked at, and none more often than every strayRest.
	strayInterval, strayObjects = time.Minute, 5000
	strayRest                   = 6 * time.Hour
	// tombstoneLife is how long after a crawl's deletion a file that lands is still deleted.
	tombstoneLife = 30 * 24 * time.Hour
)

// A straySweeper goes through the folders of all crawls, slowly. An upload that nobody waits for
// any more can land at any time, so no look at a crawl when it retires is sure to be the last that is needed.
type straySweeper struct {
	cfg       Config
	after     string // the folder up to which this round has come
	notBefore time.Time
}

// newStraySweeper begins with the latest crawls, since a term may be too short for all.
func newStraySweeper(cfg Config) *straySweeper {
	now := time.Now()
	return &straySweeper{cfg: cfg, after: archive.Folder(rules.CrawlIDPrefix(now.Add(-24 * time.Hour))), notBefore: now.Add(failureMemory)}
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
	_, failed := forEach(ctx, s.cfg, s.cfg.Term.AwaitWitness, folders, s.sweepFolder)
	if s.after = last; last == "" {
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
func (s *straySweeper) sweepFolder(ctx context.Context, id string, names []string) error {
	c, err := catalog.ReadRecord(ctx, s.cfg.Store, id)
	if errors.Is(err, ledger.ErrNoCrawl) || isDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	orphaned, err := archive.Orphans(ctx, s.cfg.Store, id, c.Files)
	for _, name := range names {
		if err == nil && orphaned(name) {
			err = s.cfg.Store.Delete(ctx, name)
		}
	}
	return err
}

// sweepDeleted is for a crawl that has a tombstone. It spares one that an operator has brought back from a backup.
func (s *straySweeper) sweepDeleted(ctx context.Context, id string, names []string) error {
	if _, err := s.cfg.Ledger.Crawl(ctx, id); !errors.Is(err, ledger.ErrRetired) {
		return err
	}
	if _, err := catalog.ReadRecord(ctx, s.cfg.Store, id); !errors.Is(err, ledger.ErrNoCrawl) {
		return err
	}
	for _, name := range names {
		if err := s.cfg.Store.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
