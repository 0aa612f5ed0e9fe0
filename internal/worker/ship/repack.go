package ship

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// repackGenerations is how often a worker repacks, on average: each minute by default,
	// which is before the collector's floor reaches the packs that it leaves behind.
	repackGenerations = 4
	// A crawl is slow while its archive grows by no more than this in a second.
	// Faster ones would cost too much to copy, and are soon sealed.
	slowCrawlBytes = 64 << 10
	// maxKeptBytes is the most that is kept, however large the worker.
	maxKeptBytes = 64 << 20
	// repackTimeout bounds the upload. Nothing is lost if it fails.
	repackTimeout = 30 * time.Second
)

// A Repacker moves slow crawls' records out of the shared packs in which they were committed.
//
// A slow crawl is sealed after half an hour. Its page or two would keep each shared
// pack alive that long, with all that other crawls have in it, and would cost a read
// each. So the holder keeps them in memory, and now and then stores them again, side
// by side, in one pack for all its slow crawls. Their next commits say where.
//
// That is only ever a saving. Records that are not kept, for lack of memory or
// because their holder changed, stay where they were committed.
type Repacker struct {
	limitBytes int64
	halfFull   wait.Signal

	mu     sync.Mutex
	crawls map[Mover]*keptRecords
	bytes  int64 // kept, or on their way to the store
}

// A Mover is told where its records have been stored again. A partition is one.
type Mover interface{ Move([]*wire.Span) }

// keptRecords are one crawl's, since it was last repacked.
type keptRecords struct {
	since    time.Time
	from, to int64 // of its archive; what borrowers stored counts too
	sections []partition.Section
	bytes    int64
}

// NewRepacker returns a repacker that keeps at most limitBytes of records in memory.
func NewRepacker(limitBytes int64) *Repacker {
	return &Repacker{limitBytes: min(limitBytes, maxKeptBytes), halfFull: wait.NewSignal(), crawls: map[Mover]*keptRecords{}}
}

// Size returns the bytes of records that the repacker holds.
func (r *Repacker) Size() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes
}

// SetLimit changes how much the repacker keeps. What it has stays until it next repacks.
func (r *Repacker) SetLimit(bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limitBytes = min(bytes, maxKeptBytes)
}

func (k *keptRecords) slowUntil(t time.Time) bool {
	return float64(k.to-k.from) <= slowCrawlBytes*t.Sub(k.since).Seconds()
}

// Keep takes the records that a crawl has just committed.
func (r *Repacker) Keep(now time.Time, crawl Mover, s partition.Section, sealedBytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	k, size := r.crawls[crawl], s.Span.Ref.Length
	if k == nil {
		k = &keptRecords{since: now, from: s.Span.Start}
		r.crawls[crawl] = k
	}
	k.to = s.Span.Start + size
	// The first section took up to a commit interval to gather.
	if !k.slowUntil(now.Add(maxInterval)) {
		r.forgetLocked(crawl)
		return
	}
	for len(k.sections) > 0 && k.sections[0].Span.Start < sealedBytes {
		sealed := k.sections[0].Span.Ref.Length
		k.sections, k.bytes, r.bytes = slices.Delete(k.sections, 0, 1), k.bytes-sealed, r.bytes-sealed
	}
	if r.bytes+size <= r.limitBytes {
		k.sections, k.bytes, r.bytes = append(k.sections, s), k.bytes+size, r.bytes+size
	}
	if r.bytes > r.limitBytes/2 {
		r.halfFull.Raise()
	}
}

// Forget drops what is kept of a crawl that is no longer held here.
func (r *Repacker) Forget(crawl Mover) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgetLocked(crawl)
}

func (r *Repacker) forgetLocked(crawl Mover) {
	if k := r.crawls[crawl]; k != nil {
		r.bytes -= k.bytes
		delete(r.crawls, crawl)
	}
}

// take removes the crawls that have proved slow. Their bytes count until release.
func (r *Repacker) take(now time.Time) (taken map[Mover]*keptRecords, release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken = maps.Clone(r.crawls)
	maps.DeleteFunc(taken, func(_ Mover, k *keptRecords) bool { return !k.slowUntil(now) })
	maps.DeleteFunc(r.crawls, func(crawl Mover, _ *keptRecords) bool { return taken[crawl] != nil })
	return taken, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, k := range taken {
			r.bytes -= k.bytes
		}
	}
}

// repack writes what is kept to w, and tells the crawls once upload has stored that.
func (r *Repacker) repack(now time.Time, w *pack.Writer, upload func() error) error {
	taken, release := r.take(now)
	defer release()
	moved := make(map[Mover][]*wire.Span, len(taken))
	for crawl, k := range taken {
		var records [][]pack.Run
		for _, s := range k.sections {
			records = append(records, s.Records)
		}
		for i, span := range w.Spans(records...) {
			span.Start = k.sections[i].Span.Start
			moved[crawl] = append(moved[crawl], span)
		}
	}
	if err := upload(); err != nil {
		return err
	}
	for crawl, spans := range moved {
		crawl.Move(spans)
	}
	return nil
}

// Run repacks now and then, until ctx ends. It gives way to all other uses of the store.
func (r *Repacker) Run(ctx context.Context, names *Namer, objects *store.Yielding, log *slog.Logger) {
	for r.awaitDue(ctx, names.ledger) && wait.Sleep(ctx, objects.Left()) {
		// The name allows for delay, since a commit that found the pack too old would lose its pages.
		w := pack.NewWriter(names.NameFor(2 * repackTimeout))
		err := r.repack(time.Now(), w, func() error {
			ctx, cancel := context.WithTimeout(ctx, repackTimeout)
			defer cancel()
			if failpoint.On("unstored-repack") {
				return ctx.Err()
			}
			return w.Upload(ctx, objects)
		})
		if err != nil && ctx.Err() == nil {
			log.Warn("cannot repack; the records stay where they are", "error", err)
		}
	}
}

// awaitDue returns when a repack is due. It reports whether ctx is still live.
func (r *Repacker) awaitDue(ctx context.Context, ledger Ledger) bool {
	_, generation := ledger.Generation()
	generation = max(time.Second, generation)
	// Workers that start together must not repack together.
	period := repackGenerations * generation
	due := time.Now().Add(period/2 + rand.N(period))
	// Less than a generation of records would not repay its copying, however short memory is.
	return wait.Sleep(ctx, generation) && r.halfFull.Await(ctx, due)
}
