package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/upkeep"
)

// Backend returns the cluster as the API sees it.
func (c *Coordinator) Backend() api.Backend { return backend{c} }

// backend translates between the API's types and the ledger's, and keeps tenants
// to their own crawls.
type backend struct{ *Coordinator }

// publicError is a ledger's error that matches one of the API's.
type publicError struct {
	error
	kind error
}

func (e publicError) Unwrap() error { return e.kind }

// public turns the ledger's errors into those that the API understands.
func public(err error) error {
	var bound *ledger.BoundError
	switch {
	case errors.As(err, &bound):
		return api.Invalid("body."+bound.Field, "%s", bound.Detail)
	case errors.Is(err, ledger.ErrNotFound):
		return publicError{err, api.ErrNotFound}
	case errors.Is(err, ledger.ErrConflict):
		return publicError{err, api.ErrConflict}
	case errors.Is(err, ledger.ErrRefused):
		return publicError{err, api.ErrRefused}
	case errors.Is(err, ledger.ErrUnavailable):
		return api.ErrUnavailable
	}
	return err
}

func (b backend) Ready(ctx context.Context) error { return public(b.ledger.Sync(ctx)) }

func (b backend) Cluster(ctx context.Context) (api.Cluster, error) {
	c, err := b.ledger.Cluster(ctx)
	leader, _ := b.ledger.Leader()
	cluster := api.Cluster{
		MaxRunning: c.MaxRunning, Running: c.Running, Queued: c.Queued, Leader: b.parts.Names[leader],
		LeaseTTLMS: ledger.LeaseTTL.Milliseconds(), Workers: make([]api.Worker, len(c.Workers)),
	}
	for i, w := range c.Workers {
		cluster.Slots += int(w.Lease.Slots)
		standing := b.standings.Load().GetWorkers()[w.Lease.Id]
		cluster.Workers[i] = api.Worker{
			Name: w.Lease.Name, Rack: w.Lease.Rack, Slots: int(w.Lease.Slots), Partitions: w.Partitions, Draining: w.Lease.Draining,
			InUse: standing.GetInUse(), CPU: standing.GetCpuLoad(), StoreFailing: w.Barred || storeFails(standing),
		}
	}
	return cluster, public(err)
}

func (b backend) catalog() upkeep.Catalog {
	return upkeep.Catalog{Ledger: b.ledger, Store: b.parts.Store}
}

// owned returns a crawl if it is the caller's. A crawl's tenant never changes, so
// the answer still holds for a write that follows.
func (b backend) owned(ctx context.Context, caller api.Caller, id string) (ledger.Crawl, error) {
	c, err := b.catalog().Crawl(ctx, id)
	if err == nil && !caller.Owns(c.Record.Tenant) {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return c, err
}

func (b backend) answer(c ledger.Crawl, err error) (api.Crawl, error) {
	if err != nil {
		return api.Crawl{}, public(err)
	}
	return b.describe(c), nil
}

func (b backend) describe(c ledger.Crawl) api.Crawl {
	record, position := c.Record, c.Head.Position
	result := api.Crawl{
		ID: c.ID, Tenant: record.Tenant, Spec: c.Spec, State: crawl.State(record.State),
		Reason: optional(record.Reason), QueuePosition: optional(c.QueuePosition),
		CreatedAt: timeOf(record.Created), StartedAt: optionalTime(record.Started), FinishedAt: optionalTime(record.Finished),
		Progress: crawl.Progress{
			Saved: position.GetSaved(), Failed: position.GetFailed(), Discovered: position.GetDiscovered(), Bytes: position.GetArchiveBytes(),
		},
		Skips: make(map[crawl.Skip]int64, len(position.GetSkips())),
	}
	for skip, n := range position.GetSkips() {
		result.Skips[crawl.Skip(skip)] = n
	}
	if s := b.standings.Load().GetCrawls()[c.ID]; s != nil && result.State == crawl.Running {
		result.Standing = api.Standing{Demand: s.Demand, Share: s.Share, InUse: s.InUse, Limit: crawl.Bottleneck(s.Limit)}
	}
	// These also cover a crawl that has no demand, as only its last commit is left.
	if storeFails(b.standings.Load().GetWorkers()[c.Head.Holder]) && result.State == crawl.Running {
		result.Standing.Limit = crawl.ByStore
	}
	if b.standings.Load().GetStoreFull()[c.Head.Holder] && result.State == crawl.Running {
		result.Standing.Limit = crawl.ByStoreFull
	}
	if c.Recovering && result.State == crawl.Running && slices.Contains([]crawl.Bottleneck{"", crawl.ByPoliteness, crawl.ByShare}, result.Standing.Limit) {
		result.Standing.Limit = crawl.ByRecovery
	}
	if ledger.QuarantineLeft(c.Head, time.Now()) > 0 && result.State == crawl.Running {
		result.Standing.Limit = crawl.ByQuarantine
	}
	return result
}

// optional returns nil for a zero value.
func optional[T comparable](v T) *T {
	if v == *new(T) {
		return nil
	}
	return &v
}

func timeOf(unixNano int64) time.Time { return time.Unix(0, unixNano).UTC() }

func optionalTime(unixNano int64) *time.Time {
	if unixNano == 0 {
		return nil
	}
	return new(timeOf(unixNano))
}

func (b backend) CreateCrawl(ctx context.Context, caller api.Caller, spec crawl.Spec, idempotencyKey string) (api.Crawl, error) {
	c, err := b.ledger.Submit(ctx, caller.Tenant, spec, idempotencyKey)
	if errors.Is(err, ledger.ErrRetired) {
		c, err = b.catalog().Crawl(ctx, c.ID)
	}
	return b.answer(c, err)
}

func (b backend) Crawl(ctx context.Context, caller api.Caller, id string) (api.Crawl, error) {
	return b.answer(b.owned(ctx, caller, id))
}

// ListCrawls uses the last id of a page as the cursor, so crawls that come and go
// meanwhile move no other across it.
func (b backend) ListCrawls(ctx context.Context, caller api.Caller, query api.CrawlQuery) (api.CrawlPage, error) {
	if !caller.Operator {
		query.Tenant = caller.Tenant
	}
	crawls, next, err := b.catalog().Crawls(ctx, ledger.Query{Tenant: query.Tenant, State: query.State, Before: query.Cursor, Limit: query.Limit})
	page := api.CrawlPage{Crawls: make([]api.Crawl, 0, len(crawls)), Next: optional(next)}
	for _, c := range crawls {
		if b.damaged(c) {
			page.Damaged = append(page.Damaged, c.ID)
		} else {
			page.Crawls = append(page.Crawls, b.describe(c))
		}
	}
	return page, public(err)
}

// damaged tells the operator of a listed crawl of which only the id is known.
func (b backend) damaged(c ledger.Crawl) bool {
	if c.Record == nil {
		b.parts.Log.Warn("a list lacks an ended crawl, as its record in the store is damaged", "crawl", c.ID)
	}
	return c.Record == nil
}

func (b backend) change(ctx context.Context, caller api.Caller, id string, do func(context.Context, string) (ledger.Crawl, error)) (api.Crawl, error) {
	c, err := b.owned(ctx, caller, id)
	if err == nil {
		c, err = changeUnended(ledger.Once(ctx, caller.Order), c, do)
	}
	return b.answer(c, err)
}

// changeUnended answers for a crawl that has ended, which the ledger may no longer have.
func changeUnended(ctx context.Context, c ledger.Crawl, do func(context.Context, string) (ledger.Crawl, error)) (ledger.Crawl, error) {
	if crawl.State(c.Record.State).Ended() {
		return c, fmt.Errorf("%w: the crawl is %s", ledger.ErrConflict, c.Record.State)
	}
	return do(ctx, c.ID)
}

func (b backend) UpdateCrawl(ctx context.Context, caller api.Caller, id string, edit func(*crawl.Spec) error) (api.Crawl, error) {
	return b.change(ctx, caller, id, b.obeyed(func(ctx context.Context, id string) (ledger.Crawl, error) {
		return b.ledger.Edit(ctx, id, edit)
	}))
}

// steer is change, but answers with the crawl as it is if that has ended in one of the
// given states. A user cannot help racing with a crawl's finish, so that is no mistake.
func (b backend) steer(ctx context.Context, caller api.Caller, id string, do steering, moot ...crawl.State) (api.Crawl, error) {
	c, err := b.change(ctx, caller, id, do)
	if !errors.Is(err, api.ErrConflict) {
		return c, err
	}
	if c, readErr := b.Crawl(ctx, caller, id); readErr != nil || slices.Contains(moot, c.State) {
		awaitStop(ctx, c)
		return c, readErr
	}
	return c, err
}

func (b backend) SuspendCrawl(ctx context.Context, caller api.Caller, id string) (api.Crawl, error) {
	return b.steer(ctx, caller, id, b.obeyed(b.ledger.Suspend), crawl.Finished)
}

func (b backend) ResumeCrawl(ctx context.Context, caller api.Caller, id string) (api.Crawl, error) {
	return b.steer(ctx, caller, id, b.ledger.Resume, crawl.Finished)
}

func (b backend) CancelCrawl(ctx context.Context, caller api.Caller, id string) (api.Crawl, error) {
	return b.steer(ctx, caller, id, b.obeyed(b.ledger.Cancel), crawl.Finished, crawl.Cancelled)
}

func (b backend) DeleteCrawl(ctx context.Context, caller api.Caller, id string) error {
	c, err := b.owned(ctx, caller, id)
	if err != nil {
		return public(err)
	}
	return public(b.ledger.Delete(ctx, id, c.Record))
}

func (b backend) Partitions(ctx context.Context, caller api.Caller, id string) ([]api.Partition, error) {
	c, err := b.owned(ctx, caller, id)
	if err != nil {
		return nil, public(err)
	}
	return []api.Partition{{ID: c.Head.Partition, Worker: optional(c.Worker), Token: c.Head.Token}}, nil
}

func (b backend) OpenArchive(ctx context.Context, caller api.Caller, id string) (io.ReadSeekCloser, error) {
	reader, err := archive.Open(ctx, b.parts.Store, func(ctx context.Context) (archive.Manifest, error) {
		c, err := b.owned(ctx, caller, id)
		return archive.Manifest{Crawl: id, Created: timeOf(c.Record.GetCreated()), Head: c.Head, Files: c.Files}, err
	})
	if err != nil {
		return nil, public(err)
	}
	return reader, nil
}
