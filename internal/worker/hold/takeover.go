package hold

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/standby"
)

// maxTakeoverReads is how many reads a worker has open for all the crawls that it is resuming. When the
// coordinators bootstrap every crawl is resumed at once, and without a bound the store would serve none of them.
const maxTakeoverReads = 16

// askOthersAfter is ample for a read of the store.
const askOthersAfter = 200 * time.Millisecond

// A takeover measures what it costs to resume a crawl, from the arrival of the assignment
// to the first request. That should not grow with the crawl. The partition reads the store through it.
type takeover struct {
	store.Store
	open               *semaphore.Weighted // the reads of all takeovers
	log                *slog.Logger
	began              time.Time
	loaded             time.Duration // until the log had been read and replayed
	reads, bytes       atomic.Int64
	finished           atomic.Bool
	copied             atomic.Pointer[standby.Pieces] // of the log, while that is being loaded
	committed, probing atomic.Bool                    // see AbandonTakeovers
}

func (t *takeover) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if copied := t.copied.Load(); copied != nil {
		if data := copied.At(name, offset, length); data != nil {
			return io.NopCloser(bytes.NewReader(data)), nil
		}
	}
	if !t.finished.Load() {
		if err := t.open.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer t.open.Release(1)
	}
	t.reads.Add(1)
	t.bytes.Add(max(length, 0)) // partitions always say how much they want
	return t.Store.Get(ctx, name, offset, length)
}

// load calls open, which gets the log from this worker's copy if it can. If it has to wait for
// the store, and another worker has a copy, it is interrupted and called again with that.
func (t *takeover) load(ctx context.Context, cfg *Config, a *wire.Assignment, open func(context.Context) error) error {
	own := cfg.Copies.Read(a.Crawl, a.Head.Position.Log)
	t.copied.Store(&own)
	defer func() {
		t.loaded = time.Since(t.began)
		t.copied.Store(nil)
	}()
	if len(own) == len(a.Head.Position.Log) || len(a.Head.Copies) == 0 {
		return open(ctx)
	}
	first, interrupt := context.WithCancel(ctx)
	defer interrupt()
	found := make(chan standby.Pieces, 1)
	go func() {
		for pause := askOthersAfter; wait.Sleep(first, pause); pause = min(2*pause, timing.BarAfter) {
			if pieces := standby.Ask(first, cfg.Network, a.Crawl, a.Head); pieces != nil {
				found <- pieces
				interrupt()
			}
		}
	}()
	if err := open(first); err == nil || len(found) == 0 {
		return err
	}
	t.copied.Store(new(<-found))
	return open(ctx)
}

// finish logs the cost, the first time that the crawl makes a request here or lends a visit.
func (t *takeover) finish() {
	if !t.finished.Swap(true) {
		t.log.Info("resumed", "after", time.Since(t.began).Round(100*time.Microsecond), "loaded", t.loaded.Round(100*time.Microsecond), "reads", t.reads.Load(), "bytes", t.bytes.Load())
	}
}

// maxAbandoned is how many holders in a row may leave a crawl that way. If all workers are slow, each seems to be
// cut off when it gets the crawl. The next one keeps it, until it has committed or the leader bars that worker.
const maxAbandoned = 3

var errCutOff = fmt.Errorf("this worker cannot reach the store: %w", frontier.ErrLost)

// AbandonTakeovers is for a worker that seems to be cut from the store. If a probe fails too, it releases the crawls that have
// saved nothing here yet. Without that, a read may just have met a slow disk, or an upload be large, and would be so at each holder.
func (c *Crawls) AbandonTakeovers() {
	doubtful := slices.DeleteFunc(c.allHolders(), func(h *holder) bool {
		a, _ := h.orders()
		t := h.takeover
		return t == nil || t.committed.Load() || a.Head.Abandoned >= maxAbandoned || t.probing.Swap(true)
	})
	if len(doubtful) == 0 {
		return
	}
	c.running.Go(func() {
		ctx, cancel := context.WithTimeout(c.cfg.Session.Context(), timing.SilentAfter)
		defer cancel()
		err := store.Probe(ctx, c.cfg.Health.Store, c.cfg.Shipper.Names.Name())
		for _, h := range doubtful {
			if h.takeover.probing.Store(false); err != nil && !h.takeover.committed.Load() {
				h.stop(errCutOff)
			}
		}
	})
}
