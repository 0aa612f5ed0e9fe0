package collection

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	parallelReads = 32
	// readTries bounds the failures of a lookup, apart from the first of each table. Any number of those may be damaged, and take turns to fail.
	readTries, maxSuspects = 4, 100
	// reopenAfter is for a crawl that was not sealed yet, or could not be read.
	reopenAfter = 10 * time.Second
	// maxParts bounds a lookup's memory. Merging keeps them far fewer, unless thousands of crawls have just been moved.
	maxParts = 2000
)

// ErrUnreadable is what a lookup fails with if some of the index cannot be read now, since a part of an answer would pass for all of it.
var ErrUnreadable = errors.New("the collection's index cannot be read now")

// ErrBehind is what a lookup fails with if its time ends while it waits for merging, or for sealing.
var ErrBehind = errors.New("many crawls have just joined the collection, and its index is catching up")

// A Source returns a collection's latest manifest. Unless damaged is empty, it first has the index made again if that table is still in it.
type Source func(ctx context.Context, damaged string) (*wire.CollectionManifest, error)

// A Reader looks up one collection's captures. It is cheap to make, and safe for concurrent use.
type Reader struct {
	// Compute, unless it is nil, runs each piece of a lookup that has become long.
	Compute func(ctx context.Context, work func()) error

	index    *archive.Index
	source   Source
	archives func(crawl string) archive.Source
	maxAge   time.Duration

	passedOver atomic.Bool

	opening *semaphore.Weighted // guards these two
	parts   []indexPart
	opened  time.Time
}

// NewReader returns a Reader whose answers may be maxAge out of date.
func NewReader(x *archive.Index, source Source, archives func(crawl string) archive.Source, maxAge time.Duration) *Reader {
	return &Reader{index: x, source: source, archives: archives, maxAge: maxAge, opening: semaphore.NewWeighted(1)}
}

// HasPassedOver reports whether any lookup has left out a crawl that is lost. What was not found may then lie there.
func (r *Reader) HasPassedOver() bool { return r.passedOver.Load() }

// Recordless returns the crawls whose captures lookups leave out only because their records are lost.
func (r *Reader) Recordless(ctx context.Context) (members []*wire.Member, _ error) {
	err := r.read(ctx, func(parts []indexPart) error {
		members = recordless(parts)
		return nil
	})
	return members, err
}

// readAll is read for a list, of which a part would pass for the whole.
func (r *Reader) readAll(ctx context.Context, look func([]indexPart) error) error {
	return r.read(ctx, func(parts []indexPart) error {
		err := look(parts) // It may find a table damaged.
		if lost := recordless(parts); err == nil && len(lost) > 0 {
			return fmt.Errorf("%w: have the operator restore that of crawl %s, or delete it", ErrRecordLost, lost[0].Crawl)
		}
		return err
	})
}

// ErrRecordLost is what a list fails with while it would lack captures that are still stored.
var ErrRecordLost = errors.New("the collection has a crawl whose record is lost")

// ErrPassedOver is for those who cannot do without knowing.
var ErrPassedOver = fmt.Errorf("a crawl of the collection cannot be read: %w", pack.ErrDamaged)

// An unread is the failure of a part. Unlike that of a source or a filter, it may pass with a later manifest.
type unread struct{ cause error }

func (u unread) Error() string { return fmt.Sprintf("%v: %v", ErrUnreadable, u.cause) }

// Unwrap hides the cause, since a missing table must not pass for a missing capture. Only cold storage shows, which a user can act on.
func (u unread) Unwrap() []error {
	if object := store.ColdObject(u.cause); object != "" {
		return []error{ErrUnreadable, &store.Withheld{Object: object, Cold: true}}
	}
	return []error{ErrUnreadable}
}

// read calls look with the collection's parts, and again with later ones if one of them fails.
func (r *Reader) read(ctx context.Context, look func([]indexPart) error) (err error) {
	var suspects []string // A table that is missing once has most likely been merged.
	for try, damaged := 0, ""; try < readTries+min(len(suspects), maxSuspects); try++ {
		var parts []indexPart
		if parts, err = r.open(ctx, try, damaged); err == nil {
			err = look(parts)
		}
		failure, ok := errors.AsType[unread](err)
		if !ok || ctx.Err() != nil {
			break
		}
		if table, ok := errors.AsType[*DamagedTable](failure.cause); ok && slices.Contains(suspects, table.Name) {
			damaged = table.Name
		} else if damaged = ""; ok {
			suspects = append(suspects, table.Name)
		}
	}
	return err
}

func (r *Reader) open(ctx context.Context, try int, damaged string) ([]indexPart, error) {
	if err := r.opening.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.opening.Release(1)
	if try == 0 && !r.opened.IsZero() && time.Since(r.opened) < r.maxAge {
		return r.parts, nil
	}
	for asked := time.Now(); ; asked = time.Now() {
		manifest, err := r.source(ctx, damaged)
		if err != nil {
			return nil, err
		}
		switch parts, err := r.partsOf(ctx, manifest, try > 0); {
		case err == nil:
			r.parts, r.opened = parts, asked
			return parts, nil
		case !errors.Is(err, ErrBehind):
			return nil, unread{err}
		case !wait.Sleep(ctx, time.Second):
			return nil, ErrBehind
		}
	}
}

func (r *Reader) partsOf(ctx context.Context, manifest *wire.CollectionManifest, afresh bool) ([]indexPart, error) {
	joined := slices.DeleteFunc(slices.Clone(manifest.Memberships), func(m *wire.Membership) bool { return m.Now == nil })
	if len(joined) > maxParts {
		return nil, ErrBehind
	}
	o := &opener{index: r.index, archives: r.archives}
	parts := make([]indexPart, len(joined))
	opens, ctx := contain.WithContext(ctx)
	opens.SetLimit(parallelReads)
	for i, m := range joined {
		if known, ok := r.index.Cache().Get(viewKey(m.Now.Crawl)).(openedCrawl); ok && !afresh && known.serves(m) {
			parts[i] = known.part
			continue
		}
		opens.Go(func() (err error) {
			parts[i], err = r.openCrawl(ctx, o, m)
			return err
		})
	}
	err := opens.Wait()
	if err == nil && slices.ContainsFunc(parts, func(p indexPart) bool { _, isRead := p.(crawlPart); return !isRead }) {
		r.passedOver.Store(true)
	}
	stale := map[string]bool{}
	for _, m := range manifest.Memberships {
		if m.Indexed != nil {
			stale[m.Indexed.Crawl] = true
		}
	}
	for _, table := range manifest.Tables {
		parts = append(parts, tablePart{table, r.index.Tables(), stale})
	}
	return slices.DeleteFunc(parts, func(p indexPart) bool { return p == nil }), err
}

type viewKey string

// An openedCrawl spares later lookups the crawl's record. An ended crawl changes only with its membership.
type openedCrawl struct {
	part       indexPart // nil if it is lost
	membership *wire.Membership
	until      time.Time // zero unless it is lost, or not sealed yet
}

func (o openedCrawl) serves(m *wire.Membership) bool {
	return proto.Equal(o.membership, m) && (o.until.IsZero() || time.Now().Before(o.until))
}

// openCrawl returns no part for a crawl whose index and records are both lost, or it would close the whole collection.
func (r *Reader) openCrawl(ctx context.Context, o *opener, m *wire.Membership) (indexPart, error) {
	c, err := o.open(ctx, m.Now)
	known, bytes := openedCrawl{membership: m}, int64(1<<10)
	if pack.IsDamage(err) {
		// No user could end the failures that a deleted crawl's embeds or originals would cause.
		if known.until = time.Now().Add(reopenAfter); errors.Is(err, ErrRecordLost) && !m.Now.Originals && (!m.Now.Deleted || m.Now.Pruned) {
			known.part = recordlessPart{m.Now}
		}
	} else if err != nil {
		return nil, err
	} else {
		known.part = c
		for _, batch := range c.view.Batches() {
			_, held := batch.Extent()
			known.until, bytes = time.Now().Add(reopenAfter), bytes+held
		}
	}
	r.index.Cache().Put(viewKey(m.Now.Crawl), known, bytes)
	return known.part, nil
}

// merged yields the rows of all parts in a span. It first has each find its place at the same time, which the cache then knows.
func merged(ctx context.Context, parts []indexPart, s span) index.Rows {
	sources := make([]index.Rows, len(parts))
	var seeks contain.Tasks
	for i, p := range parts {
		rows := p.rows(ctx, s)
		sources[i] = rows
		if i < parallelReads {
			seeks.Go(func() { rows(func([]index.Row, error) bool { return false }) })
		}
	}
	seeks.Wait()
	if s.backward {
		return index.MergeBackward(sources...)
	}
	return index.Merge(sources...)
}

const (
	// freeRows is how many rows a lookup reads before it takes turns, and rowsPerTurn how many in each.
	freeRows, rowsPerTurn = 2000, 256
	// filteredPerTurn is small, since a client's filters can make each row take milliseconds.
	filteredPerTurn = 8
)

// A pace says how a scan takes turns.
type pace struct{ free, perTurn int }

func usualPace() pace { return pace{freeRows, rowsPerTurn} }

// scan calls see with each row of a span, until it says that it has had enough.
func (r *Reader) scan(ctx context.Context, parts []indexPart, s span, p pace, see func(index.Row) (more bool, err error)) (failure error) {
	more := true
	for rows, err := range merged(ctx, parts, s) {
		if err != nil {
			return unread{err}
		}
		for some := range slices.Chunk(rows, p.perTurn) {
			work := func() {
				for i := 0; more && failure == nil && i < len(some); i++ {
					if isGuess(some[i]) == s.guesses {
						more, failure = see(some[i])
					}
				}
			}
			if p.free -= len(some); p.free >= 0 || r.Compute == nil {
				work()
			} else if err := r.Compute(ctx, work); err != nil {
				return err
			}
			if !more || failure != nil {
				return failure
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}
