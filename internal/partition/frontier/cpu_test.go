package frontier

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestAHostIsChargedForWhatItTakes(t *testing.T) {
	const hosts = 20_000
	f, before := &Frontier{hosts: map[uint64]*host{}}, heapBytes()
	for id := range uint64(hosts) {
		f.host(id)
	}
	each := (heapBytes() - before) / hosts
	if charged := f.usedBytes() / hosts; charged < each*9/10 || charged > each*5/4 {
		t.Errorf("a host of %d bytes takes %d, and is charged for %d", unsafe.Sizeof(host{}), each, charged)
	}
}

// A shutMeter lets no work begin until open is closed.
type shutMeter struct {
	open    chan struct{}
	charges atomic.Int32
}

func (m *shutMeter) Wait(context.Context) { <-m.open }
func (m *shutMeter) Charge(time.Duration) { m.charges.Add(1) }

func TestJobThatWaitsAtItsMeterKeepsNoOtherFrontierWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(t, t.TempDir(), 200<<20)
		defer pool.Close()
		held, other := newHolder(t, pool, storetest.New()), newHolder(t, pool, storetest.New())
		defer held.Close()
		defer other.Close()
		meter := &shutMeter{open: make(chan struct{})}
		held.Frontier.cfg.CPU = meter
		var done atomic.Int32
		work := func(h *holder) {
			_, _ = h.newJob(t.Context(), false).do(func(*job) (time.Duration, error) { done.Add(1); return 0, nil })
		}
		for range cap(pool.turn) {
			go work(held)
		}
		synctest.Wait()
		if work(other); done.Load() != 1 {
			t.Errorf("%d jobs have run", done.Load())
		}
		close(meter.open)
		if synctest.Wait(); int(meter.charges.Load()) != cap(pool.turn) {
			t.Errorf("%d of %d turns were charged", meter.charges.Load(), cap(pool.turn))
		}
	})
}
