package export

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/sys/fair"
)

// A pacer gives the rendering of outputs a quarter of the node's cores, and a tenant at most one.
// Reading rows takes no turn, so that a slow store stalls nobody else. It is the smaller part
// of the work, and cannot run ahead of the rendering.
type pacer struct {
	cores *fair.Limit
	rest  float64      // for each unit of work, on a node with fewer than four cores
	owed  atomic.Int64 // of that rest, as a time.Duration
}

// shortestRest is there because no sleep is as short as the work on a small page.
const shortestRest = 5 * time.Millisecond

func newPacer(cores int) *pacer {
	return &pacer{cores: fair.NewLimit(1, int64(max(1, cores/4))), rest: max(0, 4/float64(cores)-1)}
}

// compute runs a few milliseconds of work in a tenant's turn.
func (p *pacer) compute(ctx context.Context, tenant string, work func()) error {
	return p.cores.Do(ctx, tenant, func() error {
		began := time.Now()
		work()
		worked := min(time.Since(began), time.Second) // Beyond that, the process was frozen.
		if time.Duration(p.owed.Add(int64(p.rest*float64(worked)))) >= shortestRest {
			time.Sleep(time.Duration(p.owed.Swap(0)))
		}
		return nil
	})
}

// maxOpening is how many views a tenant may be opening at once. Their sizes are known only afterwards.
const maxOpening = 4

// views bounds the index entries that each tenant's calls keep in memory, which are those of unsealed records.
// The cache cannot do that, since a download keeps its entries for as long as its client takes.
type views struct {
	limitBytes int64
	opening    *fair.Limit

	mu      sync.Mutex
	users   map[string]map[*index.Batch]int // by tenant
	waiting map[string]int64                // likewise: see holding
}

func newViews(limitBytes int64) *views {
	return &views{limitBytes: limitBytes, opening: fair.NewLimit(maxOpening, math.MaxInt64), users: map[string]map[*index.Batch]int{}, waiting: map[string]int64{}}
}

// open makes a view, which counts as the tenant's until ctx ends. It fails with ErrBusy while the tenant's others hold too much.
func (vs *views) open(ctx context.Context, tenant string, open func() (*archive.View, error)) (view *archive.View, err error) {
	err = vs.opening.Do(ctx, tenant, func() error {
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
