package faulttest

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/worker"
)

const (
	ms     = time.Millisecond
	second = time.Second

	apiPort, nodePort = ":7700", ":7701"
)

// A cluster is everything that one seed runs.
type cluster struct {
	division
	browsed browsedPages

	t     *testing.T
	ctx   context.Context // ends with the run
	tasks sync.WaitGroup
	began time.Time
	dice  *dice // for what happens to single calls
	trace trace
	log   *slog.Logger

	net     *rpctest.Net
	kv      *ledgertest.Cluster
	objects *objects
	weather weather
	web     *web
	history *history
	heads   *heads

	receivers receivers

	coordinators, workers []string
	renderers             []string
	slots                 int
	memoryBytes           int64
	extentBytes           int64      // zero: as in production
	nap                   worker.Nap // nil unless a scenario runs short of CPU
	upkeep                upkeep.Policy
	dir                   string
	copies                func(node string, own store.Store) store.Store // if not nil, what a process that starts takes for the store
	gateways              int                                            // if not zero, processes that start use the real S3 client

	mu        sync.Mutex
	processes map[string]*process // each node's latest
	started   int
	leaders   []string // the coordinators whose members believe that they lead
	breaches  []string
}

// A process is one life of a node.
type process struct {
	node string
	id   string          // unique
	ctx  context.Context // ends when it dies
	kill func()
	done chan struct{}

	drain   func()             // of a worker
	api     *server.Server     // of a coordinator
	kv      *ledgertest.Client // likewise
	doubted atomic.Int64       // when one of its transactions last went unanswered, by the history's clock

	newPublic func() *public.Server
	worker    atomic.Pointer[worker.Worker]

	lease       atomic.Value // a worker's latest
	predecessor string       // its lease, if the disk has kept it
}

func (p *process) dead() bool { return p.ctx.Err() != nil }

func isWorker(node string) bool { return strings.HasPrefix(node, "w") }

// nodeOf returns the node of a process's id or of an address.
func nodeOf(name string) string { return name[:strings.IndexAny(name, "#:")] }

// newCluster draws a cluster's shape and starts it. Slots are scarce, so that
// crawls borrow all the time, and so may memory be, so that frontiers spill.
func newCluster(ctx context.Context, t *testing.T, d *dice, how division) *cluster {
	c := &cluster{
		division: how, t: t, ctx: ctx, began: time.Now(), dice: d.split(), dir: t.TempDir(),
		net: rpctest.New(), kv: ledgertest.NewCluster(), history: newHistory(),
		objects:      &objects{Store: storetest.New(), acknowledged: map[string]bool{}},
		coordinators: []string{"c0", "c1", "c2"}, leaders: []string{"c0"},
		slots: pick(d, 2, 3, 4), memoryBytes: pick[int64](d, 24<<10, 96<<10, 64<<20),
		processes: map[string]*process{},
	}
	c.upkeep = drawUpkeep(c.dice.split())
	c.log = slog.New(slog.NewTextHandler(&c.trace, &slog.HandlerOptions{ReplaceAttr: c.rewriteLog}))
	c.web = newWeb(c, d.split())
	c.net.SetHook(c.callFault)
	c.heads = followHeads(c)
	for i := range pick(d, 3, 4, 5) {
		c.workers = append(c.workers, fmt.Sprint("w", i))
	}
	c.log.Info("cluster", "workers", len(c.workers), "slots", c.slots, "memory", c.memoryBytes, "upkeep", c.upkeep)
	for _, node := range c.nodes() {
		c.start(node)
	}
	return c
}

// drawUpkeep seals, collects and retires within seconds. Without grace, only the
// floor stands between the collector and a pack that is about to be committed.
func drawUpkeep(d *dice) upkeep.Policy {
	return upkeep.Policy{
		SealBytes: pick[int64](d, 30<<10, 1<<30), SealAge: pick(d, 3*second, 20*second, time.Hour),
		CollectEvery: pick(d, 3*second, 5*second), Grace: pick(d, 0, 0, 5*second),
		KeepEnded: pick(d, 0, time.Hour), MaxEnded: 100,
	}
}

func (c *cluster) nodes() []string { return slices.Concat(c.coordinators, c.workers, c.renderers) }

func (c *cluster) now() time.Duration { return time.Since(c.began) }

// sleep reports false if the run has ended.
func (c *cluster) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-c.ctx.Done():
	}
	return c.ctx.Err() == nil
}

// breach records that a promise was broken.
func (c *cluster) breach(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	c.log.Warn("BREACH: " + text)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.breaches = append(c.breaches, text)
}

func (c *cluster) process(node string) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[node]
}

// start gives a node a new process, unless it is running. Its disk is empty, but
// every other worker learns its predecessor's lease.
func (c *cluster) start(node string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.processes[node]; old != nil && !old.dead() || c.ctx.Err() != nil {
		return
	}
	c.started++
	ctx, cancel := context.WithCancel(c.ctx)
	server := c.net.Listen(node + nodePort)
	p := &process{node: node, id: fmt.Sprint(node, "#", c.started), ctx: ctx, done: make(chan struct{})}
	p.kill = func() { cancel(); server.Stop() }
	if old := c.processes[node]; old != nil && c.started%2 == 0 {
		p.predecessor, _ = old.lease.Load().(string)
	}
	assemble := c.newCoordinator
	if isWorker(node) {
		assemble = c.newWorker
	} else if slices.Contains(c.renderers, node) {
		assemble = c.newRenderer
	}
	run := assemble(p, server)
	c.processes[node] = p
	c.tasks.Go(func() {
		defer close(p.done)
		defer p.kill()
		if err := run(); err != nil && !p.dead() {
			c.breach("%s stopped by itself: %v", p.id, err)
		}
	})
}

func (c *cluster) newCoordinator(p *process, server *rpctest.Server) (run func() error) {
	names := map[string]string{}
	for _, name := range c.coordinators {
		names[name+nodePort] = name
	}
	node := coordinator.New(coordinator.Parts{
		Address: p.node + nodePort, Names: names, Store: c.openStore(p), Network: c.net.From(p.id), Dialer: c.dialerOf(p),
		Identity: c.identity(), MaxRunning: 5, DivideInto: c.parts, Upkeep: c.upkeep, OperatorToken: "operator", Log: c.log.With("node", p.id),
	})
	node.Register(server)
	p.api, p.kv = node.Server(), c.kv.Client(uint64(c.started))
	p.newPublic = node.NewPublic
	p.kv.SetFaults(c.weather.ledgerFaults(p.node))
	return func() error {
		defer p.kv.Settle()
		return node.Run(p.ctx, trippingKV{p.kv, c, p}, func() bool { return slices.Contains(c.leading(), p.node) })
	}
}

func (c *cluster) newWorker(p *process, server *rpctest.Server) (run func() error) {
	cfg := worker.Config{
		Name: p.node, Dir: filepath.Join(c.dir, p.id), Advertise: p.node + nodePort,
		Slots: c.slots, MemoryBytes: c.memoryBytes, ExtentBytes: c.extentBytes, LooseMailBytes: 400, Log: c.log.With("node", p.id),
	}
	for _, node := range c.coordinators {
		cfg.Join = append(cfg.Join, node+apiPort)
	}
	drain, nap, objects, mayBeCopy := make(chan struct{}), c.nap, c.openStore(p), c.copies != nil
	p.drain = sync.OnceFunc(func() { close(drain) })
	return func() error {
		fetcher, err := fetch.NewClient(fetch.Config{
			SpoolDir: cfg.Dir,
			Dial:     func(ctx context.Context, _, address string) (net.Conn, error) { return c.web.dial(ctx, p, address) },
		})
		if err != nil {
			return err
		}
		defer fetcher.Close()
		network := observer{c.net.From(p.id), c, p.node}
		succession := worker.Succession{Dead: p.predecessor, Note: func(lease string) { p.lease.Store(lease) }}
		w, err := worker.New(cfg, worker.Parts{Store: objects, MayBeCopy: mayBeCopy, Network: network, Server: server, Fetcher: fetcher, Succession: succession, Nap: nap})
		if err == nil {
			p.worker.Store(w)
			w.Serve(p.ctx, drain)
		}
		return err
	}
}

func (c *cluster) leading() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leaders
}

func (c *cluster) lead(nodes ...string) {
	c.log.Info("election", "leaders", nodes)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaders = nodes
}

// rewriteLog puts the run's own clock on each line.
func (c *cluster) rewriteLog(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.String("t", fmt.Sprintf("%.3f", c.now().Seconds()))
	}
	return a
}

// A trace is the log of a whole run.
type trace struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (t *trace) Write(line []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(line)
}

func (t *trace) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

// dice are random numbers for any goroutine. Whatever the seed should fix gets
// dice of its own, split off before anything runs.
type dice struct {
	mu     sync.Mutex
	random *rand.Rand
}

func newDice(seed uint64) *dice { return &dice{random: rand.New(rand.NewPCG(seed, 0x5eed))} }

func (d *dice) split() *dice { return newDice(uint64(d.below(1 << 62))) }

func (d *dice) below(n int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.random.IntN(n)
}

func (d *dice) chance(p float64) bool { return float64(d.below(1e6)) < p*1e6 }

func (d *dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.below(int(most-least)+1))
}

func pick[T any](d *dice, choices ...T) T { return choices[d.below(len(choices))] }
