package hold

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/crash"
	"github.com/harborlight/fairshare/internal/worker/pipeline"
)

// A driver is what a holder and a borrower have in common. Each has two goroutines:
// one that supplies the pipeline with visits, and one that stores the pages.
type driver struct {
	cfg      *Config
	crawl    string // a wire.PartitionID
	log      *slog.Logger
	ctx      context.Context // also names the crawl in profiles and in the evidence of a crash
	stop     context.CancelCauseFunc
	pipeline *pipeline.Pipeline
	filled   time.Time // when it last had enough records for an extent; belongs to the goroutine that stores
	// backedUp is set once the store is known to have the crawl. Until then a restore could lose the crawl, and nobody would
	// delete what lies in its folder. So its records go into packs, which are collected whatever becomes of it.
	backedUp *atomic.Bool

	wake  wait.Signal // for the goroutine that supplies visits
	flush wait.Signal // for the one that stores: it should not wait for the commit interval
}

func newDriver(cfg *Config, crawl string) driver {
	d := driver{cfg: cfg, crawl: crawl, log: cfg.Session.Log().With("crawl", crawl), wake: wait.NewSignal(), flush: wait.NewSignal(), backedUp: new(atomic.Bool)}
	d.ctx, d.stop = context.WithCancelCause(crash.Label(cfg.Session.Context(), crawl))
	return d
}

func (d *driver) id() wire.PartitionID { return wire.PartitionID(d.crawl) }

// openPipeline completes the options, and opens the driver's pipeline with them.
func (d *driver) openPipeline(opts pipeline.Options) {
	opts.Crawl, opts.Part, opts.Log, opts.Wake = d.id().Crawl(), d.id().Number(), d.log, d.wake.Raise
	d.pipeline = pipeline.New(d.ctx, d.cfg.Resources, opts)
}

// fillsExtent is called for each batch of records that is to be stored. One large page does not make a crawl
// fast. One that has lately been so needs less for the next extent, so that little of it is ever copied.
func (d *driver) fillsExtent(records []pack.Run) bool {
	const lately, fraction = 5 * time.Second, 4
	var size, largest int64
	for _, run := range records {
		size, largest = size+run.Size(), max(largest, run.Size())
	}
	least := cmp.Or(d.cfg.ExtentBytes, pack.LargeBytes)
	if size > least && size-largest >= least/fraction {
		d.filled = time.Now()
	}
	return size > least/fraction && time.Since(d.filled) < lately && d.backedUp.Load()
}

func (d *driver) noteBackedUp(backedUp bool) { d.backedUp.CompareAndSwap(false, backedUp) }

// awaitFlush returns when it is time to store pages. It reports false if the driver has stopped.
func (d *driver) awaitFlush() bool { return d.flush.Await(d.ctx, d.cfg.Shipper.NextCommit()) }
