package pipeline

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/aside"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

const (
	// spoolBytes is the disk for responses that do not fit in memory.
	spoolBytes = 4 << 30
	// maxOverruns is how many steps may overrun their turn at the CPU without keeping others waiting.
	maxOverruns = 4
)

// Config says what a worker has for its pipelines. None of the functions may block.
type Config struct {
	Fetcher  *fetch.Client
	Poller   *wait.Poller
	Contact  string // for the User-Agent
	SpoolDir string // for records that do not fit in memory
	Slots    int

	WorkerBytes int64 // all of the worker's memory, which decides how many large pages are read at once
	Memory      *memory.Tree
	Patterns    *crawl.PatternCache
	// Spill is for a worker that has no memory to spare when its accounts are overdrawn.
	// Responses then wait for the CPU on disk, which adds a tenth to their cost.
	Spill bool

	// These are for looking up URLs in earlier crawls.
	Index       *archive.Index
	Archives    func(crawl string) archive.Source
	Collections func(crawl, tenant, name string) func(ctx context.Context, damaged string) (*wire.CollectionManifest, error)
	// These are for reading a collection's backlog.
	Store    store.Store
	Backlogs func(ctx context.Context, crawl, tenant, collection string) (*wire.CollectionManifest, error)

	// CheckDenial may turn a request's error from a name that does not exist into a failure of the resolver.
	CheckDenial func(ctx context.Context, url string, err error) error
	// Observe is told the outcome of each request that was not cut short here.
	Observe func(tenant, crawl, url string, x *fetch.Exchange, err error)
	// RetryAfter is called as soon as a host has asked to be left alone until some time.
	RetryAfter func(host string, until time.Time)
	// DiskFailed is called when a response was lost because it could not be written.
	DiskFailed func()
}

// Resources are what the pipelines of one worker share.
type Resources struct {
	Slots    *Slots
	CPU      *bulkhead.Scheduler
	Brake    *bulkhead.Brake
	Memory   *memory.Tree
	Patterns *crawl.PatternCache

	cfg        Config
	disk       *bulkhead.Disk
	matching   sync.Map // see matchers
	preparing  sync.Map // see prepare
	headLines  *wait.Paces
	workspaces [sizeClasses]*bulkhead.Scheduler
	searches   int
}

// NewResources returns resources of which none is in use.
func NewResources(cfg Config) *Resources {
	cores := runtime.GOMAXPROCS(0)
	return &Resources{
		headLines:  &wait.Paces{PerSecond: headLinesPerSecond, Burst: headLinesPerSecond},
		Slots:      newSlots(cfg.Slots),
		CPU:        bulkhead.NewScheduler(cores, cores, maxOverruns, cfg.Poller),
		Brake:      bulkhead.NewBrake(cores, cfg.Poller),
		Memory:     cfg.Memory,
		Patterns:   cfg.Patterns,
		cfg:        cfg,
		disk:       bulkhead.NewDisk(spoolBytes, func() int64 { free, _, _ := aside.Room(cfg.SpoolDir); return free }, cfg.Poller),
		workspaces: newWorkspaces(cfg.WorkerBytes, cores),
		searches:   searchesAtOnce(cfg.WorkerBytes, cores),
	}
}
