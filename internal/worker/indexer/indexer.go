// Package indexer does the leader's jobs on search indexes. Package search/segment has the work itself.
//
// A job takes its turns at the CPU, its place at the brake and its memory as one more crawl of its tenant would.
// It keeps nothing on the worker, so another worker simply does it again.
package indexer

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/web/pdftext"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

const (
	// runners is how many jobs a worker does at once. The leader gives long ones only to the first, and no tenant all.
	runners = 3
	// The process that reads PDFs is taken to need so much for one: a little, and a multiple of its size.
	leastApartBytes, apartFactor = 16 << 20, 8
	// A job may hold leastBytes of texts however short of memory the worker is, and has no use for more than mostBytes.
	leastBytes, mostBytes = 2 << 20, 96 << 20
	// cacheBytes of index blocks are kept for one job.
	cacheBytes = 2 << 20
	// A job is given up once it has computed nothing for so long.
	patience = 2 * time.Minute
	// failureRest lets workers whose jobs succeed take the next ones.
	failureRest = time.Second
)

// Config is what the jobs of one lease work with.
type Config struct {
	Ask      func(*wire.SearchWorkRequest) (*wire.SearchJob, error)
	CPULoad  func() float64
	Store    store.Store
	Archives func(crawl string) archive.Source
	CPU      *bulkhead.Scheduler
	Brake    *bulkhead.Brake
	Memory   *memory.Tree
	PDFs     *pdftext.Reader // or nil
}

// Run does jobs until ctx ends.
func Run(ctx context.Context, cfg Config) {
	var running sync.WaitGroup
	for number := range int32(runners) {
		running.Go(func() { runner{cfg, number}.run(ctx) })
	}
	running.Wait()
}

type runner struct {
	Config
	number int32
}

func (r runner) run(ctx context.Context) {
	report := new(wire.SearchWorkRequest) // It is repeated until the leader has it.
	for ctx.Err() == nil {
		report.Runner, report.CpuLoad = r.number, r.CPULoad()
		job, err := r.Ask(report)
		if err != nil {
			wait.Sleep(ctx, timing.RenewEvery)
			continue
		}
		if report = new(wire.SearchWorkRequest); job == nil {
			continue
		}
		report.Made, err = r.do(ctx, job)
		if ctx.Err() != nil { // Otherwise the leader would suspect the job of having killed this worker.
			_, _ = r.Ask(&wire.SearchWorkRequest{Runner: r.number, Made: report.Made, Leaving: true})
		} else if damaged, ok := errors.AsType[*segment.Damaged](err); ok {
			report.Failure, report.Damaged = wire.ErrorText(err), damaged.Name
		} else if err != nil {
			report.Failure = wire.ErrorText(err)
			if page, ok := errors.AsType[*segment.PageError](err); ok {
				report.FailedAt = page.Offset
			}
			wait.Sleep(ctx, failureRest)
		}
	}
}

func (r runner) do(ctx context.Context, job *wire.SearchJob) (_ *wire.Segment, err error) {
	defer crash.Recover(func(cause error) { err = cause })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(patience, cancel)
	defer stalled.Stop()

	tenant := job.Tenant
	if tenant == api.OperatorTenant { // To a worker, the operator's crawls have no tenant.
		tenant = ""
	}
	queue := &bulkhead.Queue{Tenant: tenant, Meter: r.Brake.Open(tenant)}
	defer queue.Meter.Close()
	account := r.Memory.Open(tenant, nil)
	defer account.Close()

	var findApart func(context.Context, io.Reader) (pagetext.Page, error)
	inOtherProcess := func(all bool) func(context.Context, io.Reader) (pagetext.Page, error) {
		return func(ctx context.Context, response io.Reader) (pagetext.Page, error) {
			stalled.Stop() // That process has its own limits.
			defer stalled.Reset(patience)
			queue.Meter.Wait(ctx)
			charge := account.Charge(memory.Elastic, leastApartBytes)
			defer charge.Withdraw()
			return pagetext.Saved(ctx, &charging{Reader: response, charge: charge}, pagetext.Options{PDFs: r.PDFs, Tenant: tenant, Apart: all, Pay: func(cpu time.Duration) {
				queue.Meter.Charge(cpu)
				r.CPU.Seat(queue).Pay(cpu)
			}})
		}
	}
	if r.PDFs != nil {
		findApart = inOtherProcess(true)
	}
	return segment.Maker{
		Store: r.Store, Index: archive.NewIndex(r.Store, cacheBytes), Archives: r.quietArchive,
		Text: pagetext.Of, Title: pagetext.Title, Hold: holder(account),
		PDF: inOtherProcess(false), Apart: findApart,
		Compute: func(work func(pause func())) {
			queue.Meter.Wait(ctx)
			seat := r.CPU.Seat(queue)
			seat.Take()
			defer seat.Leave()
			stalled.Reset(patience)
			work(func() { stalled.Reset(patience); seat.Yield() })
		},
		Announce: func(offset int64) error {
			_, err := r.Ask(&wire.SearchWorkRequest{Runner: r.number, Reading: &offset})
			return err
		},
	}.Do(ctx, job)
}

// A charging reader charges for the memory that another process will need for what it has read.
type charging struct {
	io.Reader
	charge *memory.Charge
	read   int64
}

func (c *charging) Read(data []byte) (int, error) {
	n, err := c.Reader.Read(data)
	c.read += int64(n)
	c.charge.Resize(leastApartBytes + apartFactor*c.read)
	return n, err
}

// quietArchive tells nobody of damage. A job that meets any only fails, and leaves the verdict to the checks of fixity.
func (r runner) quietArchive(crawl string) archive.Source {
	return func(ctx context.Context) (archive.Manifest, error) {
		m, err := r.Archives(crawl)(ctx)
		m.Damaged = nil
		return m, err
	}
}

// holder returns a segment.Maker's Hold. It asks for more memory only once the job has used up what it was allowed.
func holder(account *memory.Account) func(bytes int64) bool {
	charge, allowed := account.Charge(memory.Elastic, 0), int64(leastBytes)
	return func(bytes int64) bool {
		if bytes >= allowed {
			allowed = charge.Ask(memory.Request{Least: bytes, Want: min(4*bytes, mostBytes), Most: mostBytes})
		}
		charge.Resize(bytes)
		return bytes < min(allowed, mostBytes)
	}
}
