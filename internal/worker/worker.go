// Package worker is the node that fetches.
//
// A worker works under one lease at a time (a tenure). For each crawl it has a
// flow, which runs visits: a holding takes them from a partition that the ledger
// has assigned to this worker, and a borrowing takes them from another worker's.
//
// A page goes: rest; wait for a slot (slots); fetch; wait for the CPU;
// write records and find links; into the partition, or into the borrower's next
// shipment; into a pack with the other crawls' sections (shipper); commit.
//
// Crawls share a few things here, and each is divided fairly and has a bound:
// slots (package share); the CPU, and the memory and disk for pages on their way to
// the store (package bulkhead); and the pools for frontiers and robots.txt.
// Everything else, goroutines and locks included, is per crawl.
//
// Nothing on the worker's disk outlives the process, but the evidence of its death,
// and the name of its lease.
package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/harborlight/fairshare/internal/bulkhead"
	"github.com/harborlight/fairshare/internal/fetch"
	"github.com/harborlight/fairshare/internal/frontier"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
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
	CommitInterval    time.Duration // zero means DefaultCommitInterval
	Log               *slog.Logger  `json:"-"`

	// CellCommand starts a process that calls RunCell. It is empty for a worker that
	// shares its process, which then neither keeps evidence nor tries suspects.
	CellCommand []string
	Cell        *wire.Cell // set in that process
}

// DefaultCommitInterval is weighed in journal/commit-interval.md.
const DefaultCommitInterval = time.Second

const (
	// spoolBytes is the disk for responses that do not fit in memory.
	spoolBytes = 4 << 30
	// maxOverruns is how many steps may overrun their turn at the CPU without keeping others waiting.
	maxOverruns = 4
)

// Parts are a worker's ways to the world.
type Parts struct {
	Store   store.Store
	Network rpc.Network
	Server  grpc.ServiceRegistrar // at Config.Advertise
	Fetcher *fetch.Client
	Poller  *bulkhead.Poller

	Succession    Succession
	ReservedBytes int64 // of Config.MemoryBytes, for the process itself and its fetches
}

// Run is a worker process. When ctx ends it hands its partitions over and returns.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.Check(); err != nil {
		return err
	}
	debug.SetMemoryLimit(heapLimit(cfg.MemoryBytes))
	lock, err := claimDir(cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	evidence, err := keepEvidence(life, cfg)
	if err != nil {
		cfg.Log.Warn("if this worker dies, it will not know why", "error", err)
	}

	security, err := rpc.NewSecurity(cfg.Secret)
	if err != nil {
		return err
	}
	listener, err := listen(&cfg)
	if err != nil {
		return err
	}
	defer listener.Close()
	objects, err := store.Open(ctx, cfg.StoreURL)
	if err != nil {
		return err
	}
	fetcher, err := fetch.NewClient(fetch.Config{
		AllowNets: cfg.AllowNets, ConnectTo: cfg.ConnectTo, SpoolDir: spoolDir(cfg.Dir),
		MaxIdle: min(24*cfg.Slots, int(divisible(cfg.MemoryBytes, cfg.reservedBytes())/memoryPerIdleConn)),
	})
	if err != nil {
		return err
	}
	defer fetcher.Close()
	poller, err := bulkhead.NewPoller()
	if err != nil {
		return err
	}
	defer poller.Close()
	network := rpc.NewPool(security)
	defer network.Close()

	server := security.NewServer()
	w, err := New(cfg, Parts{
		Store: objects, Network: network, Server: server, Fetcher: fetcher, Poller: poller,
		Succession: successionAt(lock), ReservedBytes: cfg.reservedBytes(),
	})
	if err != nil {
		return err
	}
	if err := w.checkStore(ctx); err != nil {
		return err
	}
	w.accuse(ctx, evidence.Suspects, false) // before it can be given them again
	go server.Serve(listener)               // it ends with Stop, and borrowers cope if it ends sooner
	defer server.Stop()
	w.Serve(life, ctx.Done())
	return nil
}

func spoolDir(dir string) string { return filepath.Join(dir, "spool") }

// claimDir keeps other processes out of dir until the result is closed.
func claimDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	// A process that was killed a moment ago may not have let go yet.
	for try := 0; syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil; try++ {
		if try == 50 {
			lock.Close()
			return nil, fmt.Errorf("another worker is using %s", dir)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return lock, nil
}

// listen opens the port for borrowers, and completes cfg.Advertise.
func listen(cfg *Config) (net.Listener, error) {
	address := cfg.Listen
	if address == "" && cfg.Advertise != "" {
		_, port, err := net.SplitHostPort(cfg.Advertise)
		if err != nil {
			return nil, fmt.Errorf("--advertise: %w", err)
		}
		address = ":" + port
	}
	if address == "" {
		host, err := hostTowards(cfg.Join)
		if err != nil {
			return nil, err
		}
		address = net.JoinHostPort(host, "0")
	}
	listener, err := net.Listen("tcp", address)
	if err != nil || cfg.Advertise != "" {
		return listener, err
	}
	bound := listener.Addr().(*net.TCPAddr)
	host := bound.IP.String()
	if bound.IP.IsUnspecified() {
		if host, err = hostTowards(cfg.Join); err != nil {
			listener.Close()
			return nil, err
		}
	}
	cfg.Advertise = net.JoinHostPort(host, fmt.Sprint(bound.Port))
	return listener, nil
}

// hostTowards returns this machine's address as the coordinators see it.
func hostTowards(coordinators []string) (string, error) {
	err := errors.New("no coordinator was named")
	for _, address := range coordinators {
		var conn net.Conn
		if conn, err = net.Dial("udp", address); err == nil { // it only picks a route
			defer conn.Close()
			return conn.LocalAddr().(*net.UDPAddr).IP.String(), nil
		}
	}
	return "", fmt.Errorf("cannot tell this worker's address, so give --listen or --advertise: %w", err)
}

// A Worker holds what outlasts a lease.
type Worker struct {
	cfg          Config
	divisible    int64 // bytes of memory
	store        *watchedStore
	background   *store.Yielding // for sealing, whose long uploads must not look like a store that fails
	network      rpc.Network
	fetcher      *fetch.Client
	coordinators *coordinators
	pool         *frontier.Pool
	slots        *slots
	budget       *bulkhead.Budget
	disk         *bulkhead.Disk
	diskHealth   diskHealth
	robots       *partition.RobotsPool
	cpu          *bulkhead.Lane
	lanes        [sizeClasses]*bulkhead.Lane // memory for large pages
	cells        chan struct{}               // a token for each
	embargoes    *embargoes
	succession   Succession
	born         time.Time

	tenure atomic.Pointer[tenure]
	// outOfTouch is set while the leader does not answer. A lease that begins then
	// takes no partitions until it does, as they could get no host.
	outOfTouch atomic.Bool
}

// New assembles a worker and registers its service.
func New(cfg Config, parts Parts) (*Worker, error) {
	if cfg.CommitInterval <= 0 {
		cfg.CommitInterval = DefaultCommitInterval
	}
	coordinators, err := newCoordinators(parts.Network, cfg.Join)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(spoolDir(cfg.Dir), 0o700); err != nil {
		return nil, err
	}
	memory := divisible(cfg.MemoryBytes, parts.ReservedBytes)
	pool, err := frontier.NewPool(filepath.Join(cfg.Dir, "frontier"), memory/100*frontierPercent, parts.Poller.Yield)
	if err != nil {
		return nil, err
	}
	w := &Worker{
		cfg:          cfg,
		divisible:    memory,
		store:        &watchedStore{Store: parts.Store},
		background:   &store.Yielding{Store: parts.Store},
		network:      parts.Network,
		fetcher:      parts.Fetcher,
		coordinators: coordinators,
		pool:         pool,
		slots:        newSlots(cfg.Slots),
		budget:       bulkhead.NewBudget(memory / 100 * budgetPercent),
		cpu:          bulkhead.NewLane(runtime.GOMAXPROCS(0), runtime.GOMAXPROCS(0), maxOverruns, parts.Poller),
		lanes:        newLanes(cfg.MemoryBytes),
		disk:         bulkhead.NewDisk(spoolBytes, parts.Poller),
		diskHealth:   diskHealth{doubt: newSignal()},
		robots:       partition.NewRobotsPool(memory / 100 * robotsPercent),
		cells:        make(chan struct{}, maxCells),
		embargoes:    newEmbargoes(),
		succession:   parts.Succession,
		born:         time.Now(),
	}
	rpc.RegisterLenderServer(parts.Server, lender{w})
	rpc.RegisterInspectorServer(parts.Server, inspector{w, make(chan struct{}, 1)})
	return w, nil
}

// Serve takes one lease after another. When drain is closed it hands everything
// over and returns. When ctx ends it stops dead, as if it had crashed.
func (w *Worker) Serve(ctx context.Context, drain <-chan struct{}) {
	defer w.pool.Close()
	var teller sync.WaitGroup
	defer teller.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	teller.Go(func() { w.tellEmbargoes(ctx) })
	for ctx.Err() == nil && !isClosed(drain) {
		t := newTenure(ctx, w)
		w.tenure.Store(t)
		if t.run(drain); w.cfg.Cell != nil {
			return
		}
	}
}

// lender serves other workers' borrowings.
type lender struct{ w *Worker }

func (l lender) Exchange(_ context.Context, request *wire.ExchangeRequest) (*wire.ExchangeReply, error) {
	if t := l.w.tenure.Load(); t != nil && l.w.cfg.Cell == nil {
		if h := t.lenderOf(request); h != nil {
			reply := h.exchange(request)
			reply.NameAhead = t.headStart.Load() > 0
			return reply, nil
		}
	}
	return &wire.ExchangeReply{Gone: true}, nil
}
