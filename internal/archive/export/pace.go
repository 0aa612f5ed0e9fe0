package export

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// A fairLimit lets a few of each tenant work at once, and so many in all. Only those that are within
// their tenant's limit queue for the common one, so tenants take turns however much each of them asks for.
type fairLimit struct {
	perTenant int64
	tenants   sync.Map // of *semaphore.Weighted, by name
	common    *semaphore.Weighted
	firsts    *sync.Map // unless nil, each tenant has one place outside the common limit, which is taken while its name is here
}

func newFairLimit(perTenant, total int64) *fairLimit {
	return &fairLimit{perTenant: perTenant, common: semaphore.NewWeighted(total)}
}

// withFirsts is for work that can take minutes, so that a few tenants cannot keep all others waiting.
func (l *fairLimit) withFirsts() *fairLimit {
	l.firsts = new(sync.Map)
	return l
}

// do runs work once there is room under both limits. A semaphore serves its callers in order.
func (l *fairLimit) do(ctx context.Context, tenant string, work func() error) error {
	own, _ := l.tenants.LoadOrStore(tenant, semaphore.NewWeighted(l.perTenant))
	for _, limit := range [...]*semaphore.Weighted{own.(*semaphore.Weighted), l.common} {
		if limit == l.common && l.firsts != nil {
			if _, taken := l.firsts.LoadOrStore(tenant, nil); !taken {
				defer l.firsts.Delete(tenant)
				break
			}
		}
		if err := limit.Acquire(ctx, 1); err != nil {
			return err
		}
		defer limit.Release(1)
	}
	return work()
}

// A pacer gives the rendering of outputs a quarter of the node's cores, and a tenant at most one.
// Reading rows takes no turn, so that a slow store stalls nobody else. It is the smaller part
// of the work, and cannot run ahead of the rendering.
type pacer struct {
	cores *fairLimit
	rest  float64 // for each unit of work, on a node with fewer than four cores
}

func newPacer(cores int) *pacer {
	return &pacer{cores: newFairLimit(1, int64(max(1, cores/4))), rest: max(0, 4/float64(cores)-1)}
}

// compute runs a few milliseconds of work in a tenant's turn.
func (p *pacer) compute(ctx context.Context, tenant string, work func()) error {
	return p.cores.do(ctx, tenant, func() error {
		began := time.Now()
		work()
		worked := min(time.Since(began), time.Second) // Beyond that, the process was frozen.
		time.Sleep(time.Duration(p.rest * float64(worked)))
		return nil
	})
}

// maxOpening is how many views a tenant may be opening at once. Their sizes are known only afterwards.
const maxOpening = 4

// views bounds the index entries that each tenant's calls keep in memory, which are those of unsealed records.
// The cache cannot do that, since a download keeps its entries for as long as its client takes.
type views struct {
	limitBytes int64
	opening    *fairLimit

	mu      sync.Mutex
	users   map[string]map[*index.Batch]int // by tenant
	waiting map[string]int64                // likewise: see holding
}

func newViews(limitBytes int64) *views {
	return &views{limitBytes: limitBytes, opening: newFairLimit(maxOpening, math.MaxInt64), users: map[string]map[*index.Batch]int{}, waiting: map[string]int64{}}
}

// open makes a view, which counts as the tenant's until ctx ends. It fails with ErrBusy while the tenant's others hold too much.
func (vs *views) open(ctx context.Context, tenant string, open func() (*archive.View, error)) (view *archive.View, err error) {
	err = vs.opening.do(ctx, tenant, func() error {
		if vs.heldBytes(tenant) > vs.limitBytes {
			return fmt.Errorf("%w: let some downloads of running crawls end first", ErrBusy)
		}
		if view, err = open(); err == nil {
			vs.hold(ctx, tenant, view)
		}
		return err
	})
	return view, err
}

func (vs *views) hold(ctx context.Context, tenant string, view *archive.View) {
	for _, batch := range view.Batches() {
		vs.count(tenant, batch, 1)
		context.AfterFunc(ctx, func() { vs.count(tenant, batch, -1) })
	}
}

func (vs *views) count(tenant string, batch *index.Batch, users int) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if vs.users[tenant] == nil {
		vs.users[tenant] = map[*index.Batch]int{}
	}
	if vs.users[tenant][batch] += users; vs.users[tenant][batch] == 0 {
		delete(vs.users[tenant], batch)
	}
}

func (vs *views) heldBytes(tenant string) (held int64) {
	vs.mu.Lock()
	batches := slices.Collect(maps.Keys(vs.users[tenant]))
	vs.mu.Unlock() // A batch is locked while it is being sorted, and other tenants must not wait for that.
	for _, batch := range batches {
		_, bytes := batch.Extent()
		held += bytes
	}
	return held
}
