package local

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/ports"
	"github.com/harborlight/fairshare/internal/worker"
)

// Embedded is one coordinator and one worker inside this process. They are the
// real nodes, talking over loopback, and cannot outlive the program.
type Embedded struct {
	URL   string
	Token string

	failed context.Context
	fail   context.CancelCauseFunc
	stops  []func() // in the order of starting
}

// Embed returns once the cluster accepts crawls. Of w it sets the names, places
// and secret, and keeps the rest. The caller must call Stop, and may then remove dir,
// or Start a cluster on it.
func Embed(ctx context.Context, dir string, w worker.Config) (*Embedded, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	const host = "127.0.0.1"
	reserved, err := ports.Reserve(host, portsPerCoordinator)
	if err != nil {
		return nil, err
	}
	address := net.JoinHostPort(host, strconv.Itoa(reserved.First))
	e := &Embedded{URL: "http://" + address, Token: rand.Text(), stops: []func(){reserved.Release}}
	e.failed, e.fail = context.WithCancelCause(context.Background())

	c := coordinator.Config{
		Name: "c0", Dir: nodeDir(dir, "c0"), Listen: address, Advertise: address, Peers: map[string]string{"c0": address},
		StoreURL: folderStore(dir), Secret: e.Token, Log: w.Log,
	}
	w.Name, w.Dir, w.Listen, w.Join = "w0", nodeDir(dir, "w0"), net.JoinHostPort(host, "0"), []string{address}
	w.StoreURL, w.Secret = c.StoreURL, c.Secret

	ctx, cancel := e.Bind(ctx)
	defer cancel()
	if err := e.bringUp(ctx, c, w); err != nil {
		if cause := context.Cause(ctx); cause != nil {
			err = cause
		}
		e.Stop()
		return nil, err
	}
	return e, nil
}

func (e *Embedded) bringUp(ctx context.Context, c coordinator.Config, w worker.Config) error {
	probe, err := newProbe([]string{e.URL}, e.Token, w.Log)
	if err != nil {
		return err
	}
	e.run("coordinator", func(ctx context.Context) error { return coordinator.Run(ctx, c) })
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
			e.fail(errors.Join(fmt.Errorf("the embedded %s has stopped", role), err))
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

// Stop ends the worker, and then the coordinator. It may be called again.
func (e *Embedded) Stop() {
	for i := len(e.stops) - 1; i >= 0; i-- {
		e.stops[i]()
	}
}
