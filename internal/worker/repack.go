package worker

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// repackGenerations is how often a worker repacks, on average: each minute by default,
	// which is before the collector's floor reaches the packs that it leaves behind.
	repackGenerations = 4
	// A crawl is slow while its archive grows by no more than this in a second.
	// Faster ones would cost too much to copy, and are soon sealed.
	slowCrawlBytes = 64 << 10
	// repackTimeout bounds the upload. Nothing is lost if it fails.
	repackTimeout = 30 * time.Second
)

// A repacker moves slow crawls' records out of the packs of their rounds.
//
// A slow crawl is sealed after half an hour. Its page or two would keep each round's
// pack alive that long, with all that fast crawls have in it, and would cost a read
// each. So the holder keeps them in memory, and now and then stores them again, side
// by side, in one pack for all its slow crawls. Their next commits say where.
//
// That is only ever a saving. Records that are not kept, for lack of memory or
// because their holder changed, stay where they were committed.
type repacker struct {
	limitBytes int64
	crowded    signal // half of the memory is in use

	mu     sync.Mutex
	crawls map[mover]*keptRecords
	bytes  int64 // kept, or on their way to the store
}

// A mover is a partition, as far as the repacker cares.
type mover interface{ Move([]*wire.Span) }

// keptRecords are one crawl's, since it was last repacked.
type keptRecords struct {
	since    time.Time
	from, to int64 // of its archive; what borrowers stored counts too
	sections []partition.Section
	bytes    int64
}

func newRepacker(limitBytes int64) *repacker {
	return &repacker{limitBytes: limitBytes, crowded: newSignal(), crawls: map[mover]*keptRecords{}}
}

func (k *keptRecords) slowUntil(t time.Time) bool {
	return float64(k.to-k.from) <= slowCrawlBytes*t.Sub(k.since).Seconds()
}

// keep takes the records that a crawl has just committed.
func (r *repacker) keep(now time.Time, crawl mover, s partition.Section, sealedBytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	k, size := r.crawls[crawl], s.Span.Ref.Length
	if k == nil {
		k = &keptRecords{since: now, from: s.Span.Start}
		r.crawls[crawl] = k
	}
	// The first section took up to a round to gather.
	if k.to = s.Span.Start + size; !k.slowUntil(now.Add(longestRound)) {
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
		r.crowded.raise()
	}
}

func (r *repacker) forget(crawl mover) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgetLocked(crawl)
}

func (r *repacker) forgetLocked(crawl mover) {
	if k := r.crawls[crawl]; k != nil {
		r.bytes -= k.bytes
		delete(r.crawls, crawl)
	}
}

// take removes the crawls that have proved slow. Their bytes count until release.
func (r *repacker) take(now time.Time) (taken map[mover]*keptRecords, release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken = maps.Clone(r.crawls)
	maps.DeleteFunc(taken, func(_ mover, k *keptRecords) bool { return !k.slowUntil(now) })
	maps.DeleteFunc(r.crawls, func(crawl mover, _ *keptRecords) bool { return taken[crawl] != nil })
	return taken, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, k := range taken {
			r.bytes -= k.bytes
		}
	}
}

// repack writes what is kept to w, and tells the crawls once upload has stored that.
func (r *repacker) repack(now time.Time, w *pack.Writer, upload func() error) error {
	taken, release := r.take(now)
	defer release()
	moved := make(map[mover][]*wire.Span, len(taken))
	for crawl, k := range taken {
		for _, s := range k.sections {
			moved[crawl] = append(moved[crawl], &wire.Span{Start: s.Span.Start, Ref: w.Section(s.Records...)})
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

// awaitRepack returns when a repack is due, or false if the lease ends first.
func (t *tenure) awaitRepack() bool {
	generation := max(time.Second, time.Duration(t.generationMS.Load())*time.Millisecond)
	// Workers that start together must not repack together.
	period := repackGenerations * generation
	due := time.Now().Add(period/2 + rand.N(period))
	// Less than a generation of records would not repay its copying, however short memory is.
	return wait.Sleep(t.ctx, generation) && t.repacker.crowded.await(t.ctx, due) && wait.Sleep(t.ctx, t.background.Left())
}

func (t *tenure) runRepacker() {
	for t.awaitRepack() {
		// It is named ahead, since a commit that found it too old would lose its pages.
		w := pack.NewWriter(t.nameAhead(2 * repackTimeout))
		err := t.repacker.repack(time.Now(), w, func() error {
			ctx, cancel := context.WithTimeout(t.ctx, repackTimeout)
			defer cancel()
			return w.Upload(ctx, t.background)
		})
		if err != nil && t.ctx.Err() == nil {
			t.log.Warn("cannot repack; the records stay where they are", "error", err)
		}
	}
}
