package indexing

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// Prefix begins the names of all segments' objects. The collection's id follows, a slash, the leader's epoch, a hyphen and a random text.
const Prefix = "search/"

// All objects are listed soon after a term has begun or a job has come to nothing, and then now and again.
const sweepAfter, sweepEvery = 2 * time.Minute, 6 * time.Hour

// garbage names segments, and deletes those that the ledger does not have. Only the term that has named a segment can enter
// it, so one of an earlier term that is missing now always will be. A restore of the ledger may bring back the name of a
// segment that has been deleted. That segment is then found to be lost, and made again.
type garbage struct {
	cfg   Config
	known map[string]*wire.Segment // those of the ledger at the last pass; belongs to collect

	mu      sync.Mutex
	making  map[string]bool      // segments
	unused  map[string]time.Time // objects, and since when
	sweepAt time.Time
}

func newGarbage(cfg Config) *garbage {
	return &garbage{cfg: cfg, making: map[string]bool{}, unused: map[string]time.Time{}, sweepAt: time.Now().Add(sweepAfter)}
}

// begin names a segment, which is no garbage until end is called.
func (g *garbage) begin(collection string) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	name := fmt.Sprintf("%s%s/%d-%s", Prefix, collection, g.cfg.Term.Epoch, rand.Text())
	g.making[name] = true
	return name
}

// end takes what the job has made. If that is nil, the job may have left some objects.
func (g *garbage) end(name string, made *wire.Segment) {
	if made != nil {
		g.suspect(made)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if delete(g.making, name); made == nil {
		g.sweepAt = wait.Earliest(g.sweepAt, time.Now().Add(sweepAfter))
	}
}

// suspect has a segment deleted after the grace, unless the ledger has it then.
func (g *garbage) suspect(s *wire.Segment) { g.note(index.Objects(s.Root)...) }

func (g *garbage) note(objects ...string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, object := range objects {
		g.unused[object] = time.Now()
	}
}

func (g *garbage) isUsedLocked(object string) bool {
	name := index.Name(object)
	collection, rest, _ := strings.Cut(strings.TrimPrefix(name, Prefix), "/")
	number, _, _ := strings.Cut(rest, "-")
	epoch, err := strconv.ParseInt(number, 10, 64)
	return err != nil || epoch > g.cfg.Term.Epoch || g.making[name] ||
		ledger.View(g.cfg.Ledger, func(s *rules.State) bool { return s.Segments.Has(collection, name) })
}

func (g *garbage) collect(ctx context.Context) error {
	before := g.known
	g.known = ledger.View(g.cfg.Ledger, (*rules.Segments).All)
	for name, s := range before {
		if g.known[name] == nil {
			g.suspect(s)
		}
	}
	failure := g.sweep(ctx)

	var due []string
	g.mu.Lock()
	maps.DeleteFunc(g.unused, func(object string, since time.Time) bool {
		if time.Since(since) < g.cfg.Grace || g.making[index.Name(object)] {
			return false
		} else if g.isUsedLocked(object) {
			return true
		}
		due = append(due, object)
		return false
	})
	g.mu.Unlock()
	if len(due) == 0 {
		return failure
	} else if err := g.cfg.CheckStore(ctx); err != nil {
		return err
	}
	deletions := store.NewGroup(ctx)
	for _, object := range due {
		deletions.Go(func(ctx context.Context) error {
			err := g.cfg.Store.Delete(ctx, object)
			g.mu.Lock()
			defer g.mu.Unlock()
			if err == nil {
				delete(g.unused, object)
			}
			return err
		})
	}
	return errors.Join(failure, deletions.Wait())
}

func (g *garbage) sweep(ctx context.Context) error {
	g.mu.Lock()
	isDue := time.Now().After(g.sweepAt)
	if isDue {
		g.sweepAt = time.Now().Add(sweepEvery)
	}
	g.mu.Unlock()
	if !isDue {
		return nil
	}
	for object, err := range g.cfg.Store.List(ctx, Prefix, "") {
		g.mu.Lock()
		if err != nil {
			g.sweepAt = time.Now().Add(sweepAfter)
		} else if g.unused[object.Name].IsZero() && !g.isUsedLocked(object.Name) {
			g.unused[object.Name] = time.Now()
		}
		g.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}
