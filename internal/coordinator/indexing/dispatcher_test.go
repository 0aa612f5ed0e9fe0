package indexing

import (
	"maps"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestOneTenantsSlowJobsLeaveARunnerOfEachWorkerToOthers(t *testing.T) {
	d := New(Config{Term: new(ledger.Term)})
	offer := func(tenant string, jobs int) {
		a := &agenda{collection: &wire.CollectionRecord{Id: tenant, Tenant: tenant}}
		for range jobs {
			a.due = append(a.due, &task{SearchJob: &wire.SearchJob{Tenant: tenant, Portion: new(wire.Portion)}, agenda: a})
		}
		d.agendas[tenant] = a
		d.dispatchLocked()
	}
	for _, lease := range []string{"w0", "w1"} {
		for number := range int32(3) {
			d.idle[runner{lease, number}] = &waiter{runner: runner{lease, number}, job: make(chan *wire.SearchJob, 1)}
		}
	}
	offer("vandal", 9)
	if idle := slices.Collect(maps.Keys(d.idle)); len(d.running) != 4 || len(idle) != 2 || idle[0].lease == idle[1].lease {
		t.Fatalf("%d jobs run, and %d runners are idle", len(d.running), len(d.idle))
	}
	if offer("library", 2); len(d.agendas["library"].taken) != 2 {
		t.Error("another tenant's jobs wait")
	}
}
