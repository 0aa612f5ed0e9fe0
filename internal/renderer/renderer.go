// Package renderer is the node that runs saved pages in a browser, to find what their scripts load.
//
// The browser has no network. It is answered from the crawl's committed archive (archive.go), and
// what it misses goes back to the crawl's holder, which fetches it like any embed. A holder's call is
// one load of one page (task.go), and waits for its turn (turns.go). The page keeps its browser while the holder
// fetches (waits.go), as long as there is room (room.go). A task changes nothing, so a renderer
// needs no lease and no disk, and may be killed at any time: the holder calls again.
package renderer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/session"
)

// cacheBytes bounds each of a renderer's caches: of indexes, records, patterns and accounts.
const cacheBytes = 64 << 20

// maxDeaths is how many browsers must die of one page for it to get the blame. The kernel or a person may have killed one.
const maxDeaths = 3

// Config is a renderer's command line.
type Config struct {
	Name              string
	Listen, Advertise string   // by default any port, on the interface that leads to Join
	Join              []string // the coordinators' API addresses
	StoreURL, Secret  string
	Program           string // from browser.Find
	Cgroup            string // from browser.DivideCgroup
	Browsers          int
	SpareBytes        int64 // the memory that neither the renderer nor its running pages need. Waiting pages may use it
	Log               *slog.Logger

	Joined func() // unless nil, it is called once the leader knows of the renderer

	// ShowHealth, unless it is nil, is given each answered report's way to tell whether that was lately.
	ShowHealth func(isMember func() bool)
}

// HeapLimit is a soft limit that keeps garbage from doubling what hostile pages can make a renderer
// hold: its three large caches, and as much again for each browser.
func (c Config) HeapLimit() int64 { return int64(1+c.Browsers) * 3 * cacheBytes }

// A Browser renders one page at a time.
type Browser interface {
	Render(context.Context, browser.Page, browser.Archive) (browser.Result, error)
	Close()
}

// Parts are a renderer's ways to the world.
type Parts struct {
	Store        store.Store
	Network      rpc.Network
	Server       grpc.ServiceRegistrar // at Config.Advertise
	StartBrowser func(context.Context) (Browser, error)
}

// A Renderer is rpc.RendererServer.
type Renderer struct {
	cfg          Config
	parts        Parts
	coordinators *session.Client
	index        *archive.Index
	records      *lru.Cache
	patterns     *crawl.PatternCache

	turns *turns
	idle  idleBrowsers

	renders, cpu atomic.Int64
}

// Run is a renderer process. It fails at once unless the browser can be contained.
func Run(ctx context.Context, cfg Config) error {
	parts := Parts{StartBrowser: func(ctx context.Context) (Browser, error) {
		return browser.Start(ctx, browser.Config{Program: cfg.Program, Cgroup: cfg.Cgroup})
	}}
	security, err := rpc.NewSecurity(cfg.Secret)
	if err != nil {
		return err
	}
	port, err := rpc.Listen(cfg.Listen, cfg.Advertise, cfg.Join)
	if err != nil {
		return err
	}
	defer port.Close()
	parts.Store, err = store.Open(ctx, cfg.StoreURL)
	if err != nil {
		return err
	}
	network, server := rpc.NewPool(security), security.NewServer()
	defer network.Close()
	parts.Network, parts.Server = network, server
	r, err := New(ctx, cfg, parts)
	if err != nil {
		return err
	}
	defer r.Close()
	if err := r.coordinators.AwaitStore(ctx, parts.Store); err != nil {
		return err
	}
	if err := port.Follow(r.coordinators.Advertised()); err != nil {
		return err
	}
	r.cfg.Advertise = port.Address
	go server.Serve(port) // it ends with Stop, and holders cope if it ends sooner
	defer server.Stop()
	return r.Announce(ctx)
}

// New starts a renderer's first browser, and registers its service.
func New(ctx context.Context, cfg Config, parts Parts) (*Renderer, error) {
	coordinators, err := session.NewClient(parts.Network, cfg.Join, cfg.Log)
	if err != nil {
		return nil, err
	}
	first, err := parts.StartBrowser(ctx)
	if err != nil {
		return nil, err
	}
	r := &Renderer{
		cfg: cfg, parts: parts, coordinators: coordinators,
		index: archive.NewIndex(parts.Store, cacheBytes), records: lru.New(cacheBytes), patterns: crawl.NewPatternCache(cacheBytes),
		turns: newTurns(cfg.Browsers, cfg.SpareBytes),
	}
	r.idle.mostBytes = int64(cfg.Browsers) * roomPerBrowser / 2
	r.idle.put(first, "", 0)
	rpc.RegisterRendererServer(parts.Server, r)
	return r, nil
}

// Announce keeps the renderer known to the leader, which tells the workers, until ctx ends.
func (r *Renderer) Announce(ctx context.Context) error {
	for heard := 0; ; {
		busy, waiting := r.turns.load()
		err := r.coordinators.Announce(ctx, &wire.RendererReport{
			Name: r.cfg.Name, Address: r.cfg.Advertise, Browsers: int32(r.cfg.Browsers),
			Busy: int32(busy), Waiting: int32(waiting), Renders: r.renders.Load(), CpuNs: r.cpu.Load(),
		})
		if err == nil {
			switch heard++; {
			case heard == 1 && r.cfg.Joined != nil:
				r.cfg.Joined()
			case heard == 2: // Workers have had a report's time to learn of it.
				r.cfg.Log.Info("joined the cluster", "browsers", r.cfg.Browsers)
			}
			if at := time.Now(); heard >= 2 && r.cfg.ShowHealth != nil {
				r.cfg.ShowHealth(func() bool { return time.Since(at) < timing.LeaseTTL })
			}
		}
		if b := r.idle.takeSpare(r.cfg.Browsers); b != nil {
			b.Close()
		}
		if !wait.Sleep(ctx, timing.RenewEvery) {
			return ctx.Err()
		}
	}
}

// Close ends the browsers. The server must have been stopped, which ends its calls.
func (r *Renderer) Close() {
	for r.turns.hasJobs() {
		wait.Sleep(context.Background(), timing.ClockMargin)
	}
	for b := r.idle.take(""); b != nil; b = r.idle.take("") {
		b.Close()
	}
}

// Render implements rpc.RendererServer.
func (r *Renderer) Render(call grpc.BidiStreamingServer[wire.RenderJob, wire.RenderReply]) error {
	job, err := call.Recv()
	if err != nil {
		return err
	}
	t, err := r.turns.begin(call.Context(), job)
	if err != nil {
		return err
	}
	defer t.end()
	call = &timedCall{BidiStreamingServer: call, turn: t}
	reply := &wire.RenderReply{}
	if job.Page == nil {
		err = r.control(t.ctx, job)
	} else if reply, err = r.runTask(t, job, call); err != nil && t.ctx.Err() == nil {
		r.cfg.Log.Warn("a page could not be rendered, and will be tried again", "crawl", job.Crawl, "url", job.Page.Url, "error", err)
	}
	if err != nil {
		return cmp.Or(context.Cause(t.ctx), err)
	}
	return call.Send(reply)
}

// A timedCall has each reply say how much of the browsers' time the page has had since the last.
type timedCall struct {
	grpc.BidiStreamingServer[wire.RenderJob, wire.RenderReply]
	turn *turn
	told time.Duration
}

func (c *timedCall) Send(reply *wire.RenderReply) error {
	used := c.turn.used()
	reply.BrowserUs, c.told = (used - c.told).Microseconds(), used
	return c.BidiStreamingServer.Send(reply)
}

// load runs a page in an idle browser. The caller has a turn.
func (r *Renderer) load(ctx context.Context, page browser.Page, saved browser.Archive) (result browser.Result, err error) {
	b := r.idle.take(page.Crawl)
	if b == nil {
		if b, err = r.parts.StartBrowser(ctx); err != nil {
			return result, err
		}
	}
	defer func() {
		for _, extra := range r.idle.put(b, page.Crawl, result.KeptBytes) {
			extra.Close()
		}
	}()
	for try := 1; ; try++ {
		result, err = b.Render(ctx, page, saved)
		r.renders.Add(1)
		r.cpu.Add(int64(result.CPU))
		if !errors.Is(err, browser.ErrDied) || try == maxDeaths {
			return result, err
		}
	}
}

// idleBrowsers are in the order in which they fell idle. Further ones are started when they are needed.
type idleBrowsers struct {
	mostBytes int64 // of all together. Each page that has waited leaves a browser of its own

	mu  sync.Mutex
	all []idleBrowser
}

type idleBrowser struct {
	Browser
	crawl string // for which it is warm
	since time.Time
	bytes int64
}

// put returns the oldest browsers, as many as there is no longer room for. The caller closes them.
func (idle *idleBrowsers) put(b Browser, crawl string, bytes int64) (extra []Browser) {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	idle.all = append(idle.all, idleBrowser{b, crawl, time.Now(), bytes})
	var sum int64
	for _, b := range idle.all {
		sum += b.bytes
	}
	for ; sum > idle.mostBytes; idle.all = slices.Delete(idle.all, 0, 1) {
		sum, extra = sum-idle.all[0].bytes, append(extra, idle.all[0].Browser)
	}
	return extra
}

// takeSpare returns a browser beyond so many that has been idle for long, or nil. Waiting pages leave such browsers behind.
func (idle *idleBrowsers) takeSpare(kept int) Browser {
	const idleTime = 10 * time.Second
	idle.mu.Lock()
	defer idle.mu.Unlock()
	if len(idle.all) <= kept || time.Since(idle.all[0].since) < idleTime {
		return nil
	}
	b := idle.all[0].Browser
	idle.all = slices.Delete(idle.all, 0, 1)
	return b
}

// take returns one that is warm for the crawl, or else the one that has been idle longest, or nil.
func (idle *idleBrowsers) take(crawl string) Browser {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	if len(idle.all) == 0 {
		return nil
	}
	i := 0
	for at, b := range idle.all { // The latest is taken, so that spare ones stay idle.
		if b.crawl == crawl {
			i = at
		}
	}
	b := idle.all[i].Browser
	idle.all = slices.Delete(idle.all, i, i+1)
	return b
}
