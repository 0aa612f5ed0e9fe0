// Package importer holds the crawls that import WARC, ARC and WACZ files, in place of a holder that fetches pages.
//
// An import is admitted, fenced, sealed, listed and deleted like any crawl. Its files are stored first, by the coordinator
// that they are sent to, or here from a WASAPI list (wasapi.go, fetch.go). Their records are then found (records.go, streams.go), and join
// the archive in steps (index.go). Each step is one commit, which also says where the next begins (commit.go). So after
// a crash the next holder goes on from there, and every record is in the archive once.
package importer

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
	"github.com/harborlight/fairshare/internal/worker/crash"
	"github.com/harborlight/fairshare/internal/worker/ship"
)

const (
	// openFiles is how many files a worker indexes at once for one tenant.
	openFiles = 4
	// A step takes up to 20 MiB, so a worker has one lane for them for each laneBytes of its memory.
	laneBytes = 256 << 20
	// A worker has one wide window (packings.go) for each wideBytes of its memory, and at least one.
	wideBytes = 1 << 30
	// failureRest comes before an import that has failed here is given to another worker.
	failureRest = time.Second
)

// Config is what a worker has for its imports.
type Config struct {
	Store       store.Store
	Archives    func(crawl string) archive.Source
	Dialer      *fetch.Dialer
	UserAgent   func(crawl string) string
	Reserve     func(_ context.Context, tenant string, cuts int, cut func()) (release func()) // see pipeline.Slots
	Observe     func(tenant, crawl, url string, _ *fetch.Exchange, _ error)                   // see health.Web
	CPU         *bulkhead.Scheduler
	MemoryBytes int64
	Log         *slog.Logger
}

// An Importer divides one worker among its imports. It is safe for concurrent use.
type Importer struct {
	Config
	lanes   *semaphore.Weighted // taken in turn, for one step each
	waiting atomic.Int64        // for one of those
	wide    *semaphore.Weighted // windows, each taken for the rest of one file
	tenants sync.Map            // of *tenant, by name
}

// All of a tenant's imports get the CPU of one of its crawls.
type tenant struct {
	queue bulkhead.Queue
	files *semaphore.Weighted
	wide  *semaphore.Weighted // for the file that has a wide window, or is next to
	large *semaphore.Weighted // for the list that is being read
}

// New returns an Importer that holds nothing.
func New(cfg Config) *Importer {
	return &Importer{
		Config: cfg, wide: semaphore.NewWeighted(max(1, cfg.MemoryBytes/wideBytes)),
		lanes: semaphore.NewWeighted(max(1, min(cfg.MemoryBytes/laneBytes, int64(2*runtime.GOMAXPROCS(0))))),
	}
}

// A Lease is what the imports under one lease have of it.
type Lease struct {
	Shipper *ship.Shipper
	Agent   *gate.Agent
	Permit  Permit
}

// A job is one import under one token.
type job struct {
	*Importer
	*wire.Assignment
	tenant   *tenant
	lease    Lease
	head     atomic.Pointer[wire.Head] // as far as commits tell
	attempts int                       // at fetching files
	slotUs   atomic.Int64              // that its requests have held since its last commit

	committing *semaphore.Weighted // guards the rest
	unsealed   []*wire.Span
	failure    error
}

// A pause is an error that no other holder would be spared.
type pause struct {
	error
	reason string
}

// Hold works on an import until it ends or wanted does, and then lets go of it for as long as the lease lasts.
func (i *Importer) Hold(lease, wanted context.Context, under Lease, a *wire.Assignment) {
	name := a.Owner.GetTenant()
	t, _ := i.tenants.LoadOrStore(name, &tenant{queue: bulkhead.Queue{Tenant: name}, files: semaphore.NewWeighted(openFiles), large: semaphore.NewWeighted(1), wide: semaphore.NewWeighted(1)})
	j := &job{Importer: i, Assignment: a, tenant: t.(*tenant), lease: under, committing: semaphore.NewWeighted(1)}
	j.head.Store(a.Head)
	last := j.newCommit(wire.Ending_RELEASE, "")
	if a.Run && !a.Inherited { // A token has only one series of commits, and the ledger may have lost the end of that.
		err := j.run(wanted)
		if pack.IsDamage(err) {
			err = pause{err, crawl.ReasonDamaged}
		}
		switch p, pauses := errors.AsType[pause](err); {
		case err == nil:
			return
		case wanted.Err() != nil:
		case pauses:
			i.Log.Error("pausing the import", "crawl", a.Crawl, "reason", p.reason, "error", err)
			last = j.newCommit(wire.Ending_PAUSE, p.reason)
		default:
			i.Log.Warn("giving up the import", "crawl", a.Crawl, "error", err)
			wait.Sleep(wanted, failureRest)
		}
	}
	if result, err := under.Shipper.Commit(lease, last); err == nil && result.Convened {
		_, _ = under.Shipper.Commit(lease, j.newCommit(wire.Ending_RELEASE, "")) // If that is rejected, the head has another token already.
	}
}

// run returns nil if its last commit has ended the holding.
func (j *job) run(ctx context.Context) error {
	log, err := pack.ReadLog(ctx, j.Store, j.Head.Position)
	if err != nil {
		return err
	}
	j.unsealed = log.Unsealed(j.Head)
	group, working := errgroup.WithContext(ctx)
	places := semaphore.NewWeighted(openFiles + 1)
	start := func(work func() error) {
		group.Go(func() (err error) {
			defer crash.Recover(func(cause error) { err = pause{cause, crawl.ReasonPanic} })
			return work()
		})
	}
	index := func(file *wire.ImportFile) error { // It waits while files are stored faster than they are indexed.
		err := places.Acquire(working, 1)
		if err == nil {
			start(func() error { defer places.Release(1); return j.index(working, file) })
		}
		return err
	}
	var refusal sourceError
	start(func() error {
		for _, file := range j.Head.Position.Import.Open {
			if err := index(file); err != nil {
				return err
			}
		}
		if err := j.fetchAll(working, index); !errors.As(err, &refusal) {
			return err
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	last := change{ending: wire.Ending_FINISH}
	if refusal.error != nil {
		last = change{ending: wire.Ending_PAUSE, reason: crawl.ReasonSource, edit: func(p *wire.Position) error {
			p.Import.Problem, p.Import.ArrivingBytes = wire.ErrorText(refusal), 0
			return nil
		}}
	}
	return j.commit(ctx, last)
}
