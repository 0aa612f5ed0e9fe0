package export

import (
	"context"
	"sync"
	"time"
)

// doors let a few of each tenant in, and so many in all. Only those that have
// passed their tenant's door queue at the common one, so tenants take turns
// however much each of them asks for.
type doors struct {
	perTenant int
	tenants   sync.Map // of chan struct{}, by name
	common    chan struct{}
}

func newDoors(perTenant, total int) *doors {
	return &doors{perTenant: perTenant, common: make(chan struct{}, total)}
}

func (d *doors) of(tenant string) chan struct{} {
	door, ok := d.tenants.Load(tenant)
	if !ok {
		door, _ = d.tenants.LoadOrStore(tenant, make(chan struct{}, d.perTenant))
	}
	return door.(chan struct{})
}

func (d *doors) enter(ctx context.Context, tenant string) error {
	if err := take(ctx, d.of(tenant)); err != nil {
		return err
	}
	err := take(ctx, d.common)
	if err != nil {
		<-d.of(tenant)
	}
	return err
}

func (d *doors) leave(tenant string) {
	<-d.common
	<-d.of(tenant)
}

// take waits for room in a semaphore. Channels serve their senders in order.
func take(ctx context.Context, semaphore chan struct{}) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case semaphore <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// turnLength is how long a job computes before it lets others.
const turnLength = 5 * time.Millisecond

// A pacer gives exports a quarter of the node's cores, and a tenant at most one.
type pacer struct {
	cores *doors
	rest  float64 // for each unit of work, on a node with fewer than four cores
}

func newPacer(cores int) *pacer {
	return &pacer{cores: newDoors(1, max(1, cores/4)), rest: max(0, 4/float64(cores)-1)}
}

// A job is one goroutine's work for one crawl.
type job struct {
	ctx   context.Context
	crawl Crawl
	sizes sizes
	pacer *pacer
	since time.Time // when it got its core; zero without one
}

// behind runs work behind one of the doors, which bound memory, and on a core.
func (j *job) behind(d *doors, work func() error) error {
	if err := d.enter(j.ctx, j.crawl.Tenant); err != nil {
		return err
	}
	defer d.leave(j.crawl.Tenant)
	defer j.stop()
	if err := j.start(); err != nil {
		return err
	}
	return work()
}

func (j *job) start() error {
	err := j.pacer.cores.enter(j.ctx, j.crawl.Tenant)
	if err == nil {
		j.since = time.Now()
	}
	return err
}

func (j *job) stop() {
	if !j.since.IsZero() {
		worked := min(time.Since(j.since), time.Second) // Beyond that, the process was frozen.
		time.Sleep(time.Duration(j.pacer.rest * float64(worked)))
		j.since = time.Time{}
		j.pacer.cores.leave(j.crawl.Tenant)
	}
}

// yield is called often by whatever computes. It fails once the job is called off.
func (j *job) yield() error {
	if !j.since.IsZero() && time.Since(j.since) < turnLength {
		return nil
	}
	j.stop()
	return j.start()
}

// idle gives up the core while it waits, so that a slow store stalls nobody else.
func (j *job) idle(wait func()) error {
	j.stop()
	wait()
	return j.start()
}
