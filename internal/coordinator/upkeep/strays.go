package upkeep

import (
	"context"
	"errors"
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
	_, err = forEach(ctx, s.cfg, s.cfg.Term.AwaitWitness, folders, s.sweepFolder)
	if s.after = last; last == "" {
		s.notBefore = time.Now().Add(strayRest)
	}
	return err
}

// nextFolders returns the objects of the next crawls that have more than one file or volume, and where to go on.
func (s *straySweeper) nextFolders(ctx context.Context) (folders map[string][]string, last string, _ error) {
	folders = map[string][]string{}
	var id string
	var names []string
	listed, files := 0, 0
	for object, err := range s.cfg.Store.List(ctx, archive.Prefix, s.after) {
		if err != nil {
			return nil, "", err
		}
		if next, _, _ := strings.Cut(object.Name[len(archive.Prefix):], "/"); next != id {
			if listed >= strayObjects {
				return folders, names[len(names)-1], nil
			}
			id, names, files = next, nil, 0
		}
		names, listed = append(names, object.Name), listed+1
		if strings.HasSuffix(object.Name, ".warc.gz") || strings.Contains(object.Name, "/volume-") {
			files++
		}
		if files > 1 && catalog.IsID(id) {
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
