package local

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/renderer"
	"github.com/harborlight/fairshare/internal/sys/ports"
	"github.com/harborlight/fairshare/internal/worker"
)

// Embedded is one coordinator, one worker and perhaps a renderer inside this process. They are the
// real nodes, talking over loopback, and cannot outlive the program.
type Embedded struct {
	URL   string
	Token string

	failed context.Context
	fail   context.CancelCauseFunc
	stops  []func() // in the order of starting
}

// Embed returns once the cluster accepts crawls. It sets the name, directory, addresses
// and secret in w and r, and keeps the rest. There is no renderer unless r has a Program.
// The caller must call Stop, and may then remove dir, or Start a cluster on it.
func Embed(ctx context.Context, dir string, w worker.Config, r renderer.Config) (*Embedded, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	const host = "127.0.0.1"
	reserved, err := ports.Reserve(host, portsPerCoordinator+1)
	if err != nil {
		return nil, err
	}
	address := net.JoinHostPort(host, strconv.Itoa(reserved.First))
	e := &Embedded{URL: "http://" + address, Token: rand.Text(), stops: []func(){reserved.Release}}
	e.failed, e.fail = context.WithCancelCause(context.Background())

	c := coordinator.Config{
		Name: "c0", Dir: nodeDir(dir, "c0"), Listen: address, Advertise: address, Peers: map[string]string{"c0": address},
		PublicListen: net.JoinHostPort(host, strconv.Itoa(reserved.First+portsPerCoordinator)),
		StoreURL:     folderStore(dir), Secret: e.Token, Log: w.Log,
		Advice:    fmt.Sprintf("What the crawl saved is kept. To go on, make room, run 'fairshare up --data %[1]s', and then 'fairshare list --cluster %[1]s'.", dir),
		AllowNets: w.AllowNets, ConnectTo: w.ConnectTo, Resolver: w.Resolver, Proxy: w.Proxy, ProxyGetsNames: w.ProxyGetsNames,
	}
	w.Name, w.Dir, w.Listen, w.Join = "w0", nodeDir(dir, "w0"), net.JoinHostPort(host, "0"), []string{address}
	w.StoreURL, w.Secret = c.StoreURL, c.Secret
	r.Name, r.Listen, r.Join, r.StoreURL, r.Secret, r.Log = "r0", w.Listen, w.Join, c.StoreURL, c.Secret, w.Log

	ctx, cancel := e.Bind(ctx)
	defer cancel()
	if err := e.bringUp(ctx, c, w, r); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		e.Stop()
		return nil, err
	}
	return e, nil
}

func (e *Embedded) bringUp(ctx context.Context, c coordinator.Config, w worker.Config, r renderer.Config) error {
	probe, err := newProbe([]string{e.URL}, e.Token, w.Log)
	if err != nil {
		return err
	}
	e.run("coordinator", func(ctx context.Context) error { return coordinator.Run(ctx, c) })
	joining, joined := context.WithCancel(ctx)
	defer joined()
	if r.Joined = joined; r.Program != "" { // Its browser starts while the coordinator does.
		e.run("renderer", func(ctx context.Context) error { return renderer.Run(ctx, r) })
		<-joining.Done()
	}
	if err := probe.awaitCoordinators(ctx); err != nil {
		return err
	}
	return probe.awaitWorkers(ctx, []string{w.Name}, func() {
		e.run("worker", func(ctx context.Context) error { return worker.Run(ctx, w) })
	})
}

func (e *Embedded) run(role string, node func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() {
		if err := node(ctx); ctx.Err() == nil {
			e.fail(fmt.Errorf("the embedded %s has stopped: %w", role, cmp.Or(err, io.EOF)))
		}
	})
	e.stops = append(e.stops, func() { cancel(); done.Wait() })
}

// Bind returns a context that also ends if a node fails, with that as its cause.
// Nothing restarts an embedded node, so whoever waits for a crawl needs to know.
func (e *Embedded) Bind(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(e.failed, func() { cancel(context.Cause(e.failed)) })
	return ctx, func() { stop(); cancel(nil) }
}

// Stop ends the nodes, the coordinator last. It may be called again.
func (e *Embedded) Stop() {
	for i := len(e.stops) - 1; i >= 0; i-- {
		e.stops[i]()
	}
}
