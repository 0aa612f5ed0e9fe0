// Package worker is the node that fetches. This package is the process, and wires its parts together:
//
//	session    the lease, and every call to the coordinators
//	hold       drives each crawl that the worker holds or borrows from
//	pipeline   one crawl's visits go in, and its records and links come out
//	ship       names, packs, uploads and commits
//	standby    keeps copies of other holders' logs, and sends its own
//	health     notices when the store, the disk, the leader or the web fails
//	bulkhead   divides the CPU, memory and disk among the crawls
//	indexer    makes and merges the search indexes of collections
//	crash      confines a panic to its crawl, and keeps the evidence of a death
//
// A [Worker] takes one lease after another. What crawls share, such as slots and memory,
// belongs to it. Everything about a crawl belongs to one session, and is thrown away with
// it. To see all that runs under a lease, read runSession.
//
// Nothing on the worker's disk outlives the process, except the evidence of its death
// and the name of its lease.
package worker

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/adservers"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/worker/health"
	"github.com/harborlight/fairshare/internal/worker/importer"
	"github.com/harborlight/fairshare/internal/worker/indexer"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/pdftext"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/worker/hold"
	"github.com/harborlight/fairshare/internal/worker/pipeline"
	"github.com/harborlight/fairshare/internal/worker/session"
	"github.com/harborlight/fairshare/internal/worker/ship"
	"github.com/harborlight/fairshare/internal/worker/standby"
)

// Config is a worker's command line.
type Config struct {
	Name, Rack        string
	Dir               string
	Listen, Advertise string   // by default any port, on the interface that leads to Join
	Join              []string // the coordinators' API addresses
	Slots             int
	MemoryBytes       int64
	StoreURL, Secret  string
	Contact           string // for the User-Agent
	AllowNets         []netip.Prefix
	ConnectTo         []string
	AdServers         adservers.List
	SamplesAtOnce     bool // as in partition.Config
	Resolver, Proxy   string
	ProxyGetsNames    bool
	CommitInterval    time.Duration // zero means DefaultCommitInterval
	ExtentBytes       int64         // zero, but for simulations with small pages; see hold.Config
	LooseMailBytes    int64         // likewise
	Log               *slog.Logger  `json:"-"`

	// ShowHealth, unless it is nil, is given each lease's way to tell whether the worker may fetch.
	ShowHealth func(isMember func() bool) `json:"-"`

	// CellCommand starts a process that calls RunCell. It is empty for a worker that
	// shares its process, which then neither keeps evidence nor tries suspects.
	CellCommand []string
	Cell        *wire.Cell // set in that process
}

// DefaultCommitInterval is weighed in journal/01-one-pack-one-commit.md.
const DefaultCommitInterval = time.Second

// drainTimeout bounds a hand-over. What is left after it is recovered as after a crash.
const drainTimeout = 15 * time.Second

// Parts are a worker's ways to the world.
type Parts struct {
	Store     store.Store
	MayBeCopy bool // of the coordinators' store; false in most simulations
	Network   rpc.Network
	Server    grpc.ServiceRegistrar // at Config.Advertise
	Fetcher   *fetch.Client
	Poller    *wait.Poller
	Nap       Nap             // nil if the worker is never short of CPU, as in most simulations
	Cores     func() Cores    // nil if they are unknown
	PDFs      *pdftext.Reader // nil in simulations, whose PDFs have no text

	Succession    Succession
	ReservedBytes int64 // of Config.MemoryBytes, for the process itself and its fetches
}

// A Worker holds what outlasts a lease.
type Worker struct {
	proven *provenStore // nil if the store can have no copy

	cfg        Config
	born       time.Time
	succession Succession
	nap        Nap
	cores      func() Cores
	cpu        cpuMeter

	network         rpc.Network
	coordinators    *session.Client
	health          *health.Monitor // its Store is the way to the store for all that is urgent
	backgroundStore *store.Yielding // for long uploads that can wait, and must not look like a store that fails

	resources *pipeline.Resources
	imports   *importer.Importer
	pdfs      *pdftext.Reader
	frontiers *frontier.Pool
	index     *archive.Index
	maxCrawls int
	cells     *semaphore.Weighted // those that are running

	stopping   sync.WaitGroup // the crawls of ended leases
	stragglers atomic.Int32   // how many leases those are

	lender *lender
	grants atomic.Pointer[wire.Grants]
}

// New assembles a worker and registers its services.
func New(cfg Config, parts Parts) (*Worker, error) {
	if cfg.CommitInterval <= 0 {
		cfg.CommitInterval = DefaultCommitInterval
	}
	coordinators, err := session.NewClient(parts.Network, cfg.Join, cfg.Log)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(spoolDir(cfg.Dir), 0o700); err != nil {
		return nil, err
	}
	bytes := divisible(cfg.MemoryBytes, parts.ReservedBytes)
	tree := memory.NewTree(bytes / 100 * accountedPercent)
	frontierDir := filepath.Join(cfg.Dir, "frontier")
	frontiers, err := frontier.NewPool(frontierDir, tree.Ceiling(), parts.Poller.Yield)
	if err != nil {
		return nil, err
	}
	var proven *provenStore
	if parts.MayBeCopy {
		proven = newProvenStore(parts.Store)
		parts.Store = proven
	}
	w := &Worker{
		proven:          proven,
		cfg:             cfg,
		born:            time.Now(),
		succession:      parts.Succession,
		nap:             parts.Nap,
		cores:           parts.Cores,
		pdfs:            parts.PDFs,
		network:         parts.Network,
		coordinators:    coordinators,
		health:          health.New(parts.Store, spoolDir(cfg.Dir), parts.Fetcher, cfg.Log, frontierDir),
		backgroundStore: &store.Yielding{Store: parts.Store},
		frontiers:       frontiers,
		index:           archive.NewIndex(parts.Store, mostCacheBytes(tree)),
		cells:           semaphore.NewWeighted(wire.CellsPerWorker),
		lender:          &lender{inCell: cfg.Cell != nil},
	}
	if parts.ReservedBytes > 0 { // Otherwise it shares its process, and its memory is only a budget.
		w.maxCrawls = int(bytes / crawlBytes)
	}
	w.resources = pipeline.NewResources(pipeline.Config{
		Fetcher: parts.Fetcher, Poller: parts.Poller, Contact: cfg.Contact, SpoolDir: spoolDir(cfg.Dir), Slots: cfg.Slots,
		WorkerBytes: cfg.MemoryBytes, Memory: tree, Spill: bytes < cfg.MemoryBytes,
		Patterns: crawl.NewPatternCache(mostCacheBytes(tree)),
		Index:    w.index, Archives: coordinators.Archive, Collections: coordinators.Collection,
		Store: parts.Store, Backlogs: coordinators.Backlog,
		CheckDenial: w.health.Web.CheckDenial, Observe: w.health.Web.Observe, RetryAfter: coordinators.RetryAfter, DiskFailed: w.health.DiskFailed,
	})
	w.imports = importer.New(importer.Config{
		Store: w.backgroundStore, Archives: coordinators.Archive, Dialer: parts.Fetcher.Dialer(), CPU: w.resources.CPU, MemoryBytes: cfg.MemoryBytes, Log: cfg.Log,
		UserAgent: func(crawl string) string { return pipeline.UserAgent(cfg.Contact, crawl) }, Reserve: w.resources.Slots.Reserve,
		Observe: w.health.Web.Observe,
	})
	rpc.RegisterLenderServer(parts.Server, w.lender)
	rpc.RegisterJurorServer(parts.Server, coordinators.Juror())
	rpc.RegisterInspectorServer(parts.Server, inspector{w.health.Store, frontiers, w.resources, semaphore.NewWeighted(1)})
	return w, nil
}

// Serve takes one lease after another. When drain is closed it hands everything
// over and returns. When ctx ends it stops dead, as if it had crashed.
func (w *Worker) Serve(ctx context.Context, drain <-chan struct{}) {
	defer w.frontiers.Close()
	defer w.stopping.Wait()
	var forwarder sync.WaitGroup
	defer forwarder.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	forwarder.Go(func() { w.coordinators.ForwardRetryAfters(ctx) })
	for ctx.Err() == nil && !wait.Closed(drain) {
		w.runSession(ctx, drain)
		// Once all work has stopped, anything but zero is a defect, which the fault tests look for.
		if used := w.resources.Memory.Used(); used != 0 && w.stragglers.Load() == 0 {
			w.cfg.Log.Error("the memory budget has drifted", "bytes", used)
		}
		if w.cfg.Cell != nil {
			return
		}
		w.awaitSameStore(ctx, drain)
	}
}

// runSession returns when one lease has expired or been given back, and the work under it has stopped or been left behind.
func (w *Worker) runSession(ctx context.Context, drain <-chan struct{}) {
	s := w.newSession(ctx)
	ctx = s.Context()
	serving, stopServing := context.WithCancel(ctx) // it ends when the hand-over begins
	defer stopServing()
	shipper := ship.New(ctx, s, w.health.Store, w.cfg.CommitInterval)
	repacker := ship.NewRepacker(mostCacheBytes(w.resources.Memory))
	caches := newSharedCaches(w.resources.Memory, w.resources.Patterns, w.index.Cache(), repacker, &w.lender.copies)
	defer caches.Close()
	reports := newReports()
	crawls := w.newCrawls(serving, s, shipper, repacker, reports)
	w.lender.crawls.Store(crawls)

	var loops, indexing sync.WaitGroup
	defer w.awaitStop(func() { crawls.Wait(); indexing.Wait() })
	defer loops.Wait()
	defer s.End()
	if w.succession.Note != nil {
		w.succession.Note(s.Lease())
	}
	loops.Go(func() { s.Run(crawls) })
	select {
	case <-s.Joined():
	case <-drain:
		return
	case <-ctx.Done():
		return
	}
	if w.cfg.ShowHealth != nil {
		w.cfg.ShowHealth(s.Permit().Valid)
	}
	if dead := w.succession.Dead; dead != "" {
		w.succession.Dead = ""
		loops.Go(func() { w.coordinators.EndDeadLease(ctx, dead, w.born) })
	}
	if w.proven != nil {
		loops.Go(func() { w.proven.watch(s) })
	}
	loops.Go(func() { w.followLedger(s, crawls, stopServing) })
	loops.Go(func() { w.keepReporting(s, crawls, caches, reports) })
	loops.Go(func() { w.health.Run(ctx, shipper.Names.Name) })
	loops.Go(func() { repacker.Run(ctx, shipper.Names, w.backgroundStore, s.Log()) })
	if w.nap != nil {
		loops.Go(func() { w.cpu.run(ctx, w.nap, w.cores) })
	}
	for id := int32(0); id < sealers && w.cfg.Cell == nil; id++ {
		sealer := newSealer(id, s, shipper.Names, w.backgroundStore, w.resources.CPU)
		loops.Go(func() { sealer.run(serving, reports.lastCPULoad) })
	}
	if w.cfg.Cell == nil {
		indexing.Go(func() {
			indexer.Run(serving, indexer.Config{
				Ask: s.AskForSearchJob, CPULoad: reports.lastCPULoad, Store: w.backgroundStore, Archives: w.coordinators.Archive,
				CPU: w.resources.CPU, Brake: w.resources.Brake, Memory: w.resources.Memory, PDFs: w.pdfs,
			})
		})
	}

	select {
	case <-drain:
		stopServing()
	case <-serving.Done():
	}
	if ctx.Err() == nil {
		handOver(s, crawls)
	}
}

func (w *Worker) newSession(ctx context.Context) *session.Session {
	cfg := session.Config{
		Name: w.cfg.Name, Rack: w.cfg.Rack, Address: w.cfg.Advertise, Slots: w.cfg.Slots, MaxCrawls: w.maxCrawls, Cell: w.cfg.Cell,
		OutOfTouch: w.health.OutOfTouch,
	}
	if w.proven == nil {
		return session.New(ctx, w.coordinators, cfg)
	}
	cfg.BeforeCommit = w.proven.beforeCommit
	s := session.New(ctx, w.coordinators, cfg)
	w.proven.session.Store(s)
	return s
}

func (w *Worker) newCrawls(serving context.Context, s *session.Session, shipper *ship.Shipper, repacker *ship.Repacker, r *reports) *hold.Crawls {
	cfg := hold.Config{
		Session: s, Shipper: shipper, Repacker: repacker, ExtentBytes: w.cfg.ExtentBytes, LooseMailBytes: w.cfg.LooseMailBytes,
		AdServers: w.cfg.AdServers, SamplesAtOnce: w.cfg.SamplesAtOnce,
		Resources: w.resources, Health: w.health, Network: w.network, Frontiers: w.frontiers, Copies: &w.lender.copies,
		Grants: &w.grants, ReportNow: r.due.Raise, Started: r.noteStart, Holder: w.coordinators.Holder,
		Import: func(wanted context.Context, a *wire.Assignment) {
			wanted, stop := context.WithCancel(wanted)
			defer stop()
			defer context.AfterFunc(serving, stop)()
			w.imports.Hold(s.Context(), wanted, importer.Lease{Shipper: shipper, Agent: s.Agent(), Permit: s.Permit()}, a)
		},
	}
	if w.proven != nil {
		cfg.ProvenEpoch = w.proven.epoch.Load
	}
	if w.cfg.Cell != nil {
		cfg.TrialSlots = w.cfg.Slots
	} else if len(w.cfg.CellCommand) > 0 {
		cfg.Trial = func(wanted context.Context, a *wire.Assignment) { w.runTrial(serving, wanted, s, shipper, a) }
	}
	return hold.New(cfg)
}

// followLedger passes the lease's assignments on to the crawls. A cell stops serving once its one crawl has gone.
func (w *Worker) followLedger(s *session.Session, crawls *hold.Crawls, stopServing func()) {
	for update := range s.Watch() {
		crawls.Assign(update)
		if w.cfg.Cell != nil && update.Total == 0 {
			stopServing()
		}
	}
}

// handOver commits and releases every partition, reports on every loan, and gives the lease back.
func handOver(s *session.Session, crawls *hold.Crawls) {
	s.Log().Info("handing everything over")
	ctx, cancel := context.WithTimeout(s.Context(), drainTimeout)
	defer cancel()
	s.Drain()
	if !crawls.Drain(ctx) {
		s.Log().Warn("could not hand everything over")
		return
	}
	s.Leave(ctx)
}

// lender serves the calls that other nodes make to the crawls of the latest session.
type lender struct {
	inCell bool // a cell lends nothing, so that its crawl can harm no other worker
	crawls atomic.Pointer[hold.Crawls]
	copies standby.Copies
}

func (l *lender) Exchange(_ context.Context, request *wire.ExchangeRequest) (*wire.ExchangeReply, error) {
	if crawls := l.crawls.Load(); crawls != nil && !l.inCell {
		return crawls.Exchange(request), nil
	}
	return &wire.ExchangeReply{Gone: true}, nil
}

func (l *lender) Copy(_ context.Context, request *wire.CopyRequest) (*wire.CopyReply, error) {
	return l.copies.Keep(request), nil
}

func (l *lender) ReadCopy(_ context.Context, request *wire.ReadCopyRequest) (*wire.ReadCopyReply, error) {
	return &wire.ReadCopyReply{Pieces: l.copies.Read(request.Crawl, request.Log)}, nil
}

func (l *lender) AwaitVisit(ctx context.Context, request *rpc.AwaitVisitRequest) (*rpc.AwaitVisitReply, error) {
	if crawls := l.crawls.Load(); crawls != nil {
		crawls.AwaitVisit(ctx, request.Crawl)
	}
	return &rpc.AwaitVisitReply{}, nil
}

func (l *lender) AwaitOrders(ctx context.Context, request *rpc.AwaitOrdersRequest) (*rpc.AwaitOrdersReply, error) {
	if crawls := l.crawls.Load(); crawls != nil && request.Recalls {
		return &rpc.AwaitOrdersReply{}, crawls.AwaitRecalls(ctx, request.Crawl)
	} else if crawls != nil {
		return &rpc.AwaitOrdersReply{}, crawls.AwaitVersion(ctx, request.Crawl, request.Version)
	}
	return &rpc.AwaitOrdersReply{}, nil
}

// Memory returns the accounts of the worker's crawls.
func (w *Worker) Memory() *memory.Tree { return w.resources.Memory }

// Adopt implements rpc.LenderServer.
func (l *lender) Adopt(_ context.Context, report *wire.PartReport) (*wire.PartAnswer, error) {
	if crawls := l.crawls.Load(); crawls != nil {
		if answer := crawls.Adopt(report); answer != nil {
			return answer, nil
		}
	}
	return nil, status.Error(codes.NotFound, "the root is not held here")
}
