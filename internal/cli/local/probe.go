package local

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// probe learns through the public API when a cluster is ready.
type probe struct {
	coordinators []*client.Client // one for each, since every one must answer
	log          *slog.Logger
}

func newProbe(urls []string, token string, log *slog.Logger) (*probe, error) {
	p := &probe{log: log}
	for _, url := range urls {
		c, err := client.New(client.Config{URLs: []string{url}, Token: token, Patience: time.Nanosecond})
		if err != nil {
			return nil, err
		}
		p.coordinators = append(p.coordinators, c)
	}
	return p, nil
}

// until repeats check until it passes, and now and then says what is missing.
func (p *probe) until(ctx context.Context, check func() error) error {
	reminder := wait.RemindAfter(wait.RemindEvery)
	for polls := 0; ; polls++ {
		err := check()
		if err == nil {
			return nil
		}
		if reminder.Due() {
			p.log.Info("still starting", "waiting_for", err)
		}
		if !wait.Sleep(ctx, wait.Backoff(polls/6, 5*time.Millisecond, 250*time.Millisecond)) {
			return ctx.Err()
		}
	}
}

func (p *probe) awaitCoordinators(ctx context.Context) error {
	for _, c := range p.coordinators {
		if err := p.until(ctx, func() error { return c.Health(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

func (p *probe) awaitRenderer(ctx context.Context, name string) error {
	return p.until(ctx, func() error {
		cluster, err := p.coordinators[0].Cluster(ctx)
		if err == nil && !slices.ContainsFunc(cluster.Renderers, func(r api.Renderer) bool { return r.Name == name }) {
			return errors.New("the renderer")
		}
		return err
	})
}

// awaitWorkers calls start, and returns when the named workers are live.
func (p *probe) awaitWorkers(ctx context.Context, names []string, start func()) error {
	var before api.Cluster
	if err := p.until(ctx, func() (err error) {
		before, err = p.coordinators[0].Cluster(ctx)
		return err
	}); err != nil {
		return err
	}
	start()
	// After a crash the dead workers' leases are still listed, under the same names.
	// They must not pass for the new ones, nor be given the first crawls.
	var staleUntil time.Time
	if slices.ContainsFunc(before.Workers, func(w api.Worker) bool { return slices.Contains(names, w.Name) }) {
		staleUntil = time.Now().Add(time.Duration(before.LeaseTTLMS) * time.Millisecond * 3 / 2)
	}
	return p.until(ctx, func() error {
		if time.Now().Before(staleUntil) {
			return errors.New("the leases of an earlier run to expire")
		}
		return p.checkWorkers(ctx, names)
	})
}

func (p *probe) checkWorkers(ctx context.Context, names []string) error {
	for _, c := range p.coordinators {
		cluster, err := c.Cluster(ctx)
		if err != nil {
			return err
		}
		missing := make(map[string]bool, len(names))
		for _, name := range names {
			missing[name] = true
		}
		for _, w := range cluster.Workers {
			delete(missing, w.Name)
		}
		if len(missing) > 0 {
			return fmt.Errorf("%d of %d workers", len(missing), len(names))
		}
	}
	return nil
}
