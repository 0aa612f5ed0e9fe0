// Package local runs a whole cluster on one machine: as supervised processes
// (Start), or inside the calling process (Embed).
//
// A supervised cluster lives in one directory:
//
//	cluster.json      there only while the cluster accepts crawls
//	identity.json     what must stay the same from run to run
//	public-port       the first port for public links, unless the user has chosen one
//	store/            the object store, unless another is named
//	nodes/NAME/       a node's data, which may be wiped to simulate a lost disk
//	logs/NAME.log     its output, which therefore lies elsewhere
//	run/NAME.pid      locked for as long as that process lives
//
// The supervisor is no part of the cluster. If it is killed the nodes carry on,
// and the next supervisor of that directory ends them before it starts its own.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/ports"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// How long each kind of node may take to stop before it is killed. Killing loses
// nothing that is saved; draining only spares the sites some repeated requests.
const (
	workerGrace      = 15 * time.Second
	coordinatorGrace = 10 * time.Second
)

// Config describes a supervised cluster.
type Config struct {
	Program      string // the fairshare executable
	Dir          string
	Listen       string // the first coordinator's address; port 0 picks free ports
	PublicListen string // likewise for public links; empty: free ports, the same as the last time
	Coordinators int    // zero: as many as the last time, or one
	Workers      int
	Racks        int
	StoreURL     string // empty: a folder in Dir
	Token        string // empty: the same as the last time, or a new one
	NoRestart    bool
	secret       string // of the cluster, unless that is Token
	oldSecret    string // the one that the secret replaced, if any

	CoordinatorFlags []string // further arguments for every coordinator
	WorkerFlags      []string // and for every worker
	RendererFlags    []string // and for the renderer, of which there is none if they are nil

	Log *slog.Logger
}

// Cluster is a running, supervised cluster.
type Cluster struct {
	cfg          Config
	lock         *os.File
	ports        *ports.Reservation
	publicPorts  *ports.Reservation
	api, public  []string
	coordinators []*node
	workers      []*node
	renderers    []*node

	changed   wait.Signal             // a pid differs from what cluster.json says
	fail      context.CancelCauseFunc // ends the wait in Start, because a node will not start
	stopped   chan struct{}
	publisher sync.WaitGroup
}

// Start returns once the cluster accepts crawls and all its workers are live.
// ctx bounds only that wait. The caller must call Stop.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	if cfg.Coordinators < 0 || cfg.Workers < 0 || cfg.Racks < 1 {
		return nil, errors.New("a cluster needs at least one coordinator and one rack, and no negative number of workers")
	}
	var err error
	cfg.Dir, err = filepath.Abs(cfg.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, changed: wait.NewSignal(), stopped: make(chan struct{})}
	c.lock, err = claimDir(ctx, cfg.Dir)
	if err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := loadIdentity(&c.cfg); err != nil {
		return err
	}
	host, err := c.claimPorts(ctx)
	if err != nil {
		return err
	}
	publicHost, err := c.claimPublicPorts(ctx, host)
	if err != nil {
		return err
	}
	c.plan(host, publicHost)
	ctx, c.fail = context.WithCancelCause(ctx)
	defer c.fail(nil)
	if err := c.bringUp(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if err := c.publish(); err != nil {
		return err
	}
	c.publisher.Go(c.keepPublishing)
	return nil
}

func (c *Cluster) bringUp(ctx context.Context) error {
	for _, n := range c.coordinators {
		n.supervise()
	}
	probe, err := newProbe(c.api, c.cfg.Token, c.cfg.Log)
	if err != nil {
		return err
	}
	if err := probe.awaitCoordinators(ctx); err != nil {
		return err
	}
	for _, n := range c.renderers { // before the workers, or their first pages would not be rendered
		n.supervise()
		if err := probe.awaitRenderer(ctx, n.Name); err != nil {
			return err
		}
	}
	names := make([]string, len(c.workers))
	for i, n := range c.workers {
		names[i] = n.Name
	}
	return probe.awaitWorkers(ctx, names, func() {
		for _, n := range c.workers {
			n.supervise()
		}
	})
}

// Info returns what cluster.json says, or is about to.
func (c *Cluster) Info() Info {
	info := Info{API: c.api, Public: c.public, Token: c.cfg.Token}
	for _, n := range slices.Concat(c.coordinators, c.workers, c.renderers) {
		info.Nodes = append(info.Nodes, n.describe())
	}
	return info
}

func (c *Cluster) publish() error { return writeJSON(infoPath(c.cfg.Dir), c.Info()) }

// keepPublishing rewrites cluster.json once for any number of changes, so that a
// rack of hundreds of workers can restart without as many writes.
func (c *Cluster) keepPublishing() {
	for {
		select {
		case <-c.changed:
			if err := c.publish(); err != nil {
				c.cfg.Log.Error("cluster.json is out of date", "error", err)
			}
		case <-c.stopped:
			return
		}
	}
}

// Stop ends every node: first the workers, which need the coordinators in order
// to commit what they have fetched.
func (c *Cluster) Stop() {
	close(c.stopped)
	c.publisher.Wait()
	if err := os.Remove(infoPath(c.cfg.Dir)); err != nil && !errors.Is(err, os.ErrNotExist) {
		c.cfg.Log.Error("cluster.json is out of date", "error", err)
	}
	stopAll(slices.Concat(c.workers, c.renderers), workerGrace)
	stopAll(c.coordinators, coordinatorGrace)
	c.ports.Release()
	c.publicPorts.Release()
	c.lock.Close()
}

func stopAll(nodes []*node, grace time.Duration) {
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Go(func() { n.stop(grace) })
	}
	all.Wait()
}

func folderStore(dir string) string {
	return (&url.URL{Scheme: "file", Path: filepath.Join(dir, "store")}).String()
}

func numbered(prefix string, i int) string { return fmt.Sprintf("%s%d", prefix, i) }
