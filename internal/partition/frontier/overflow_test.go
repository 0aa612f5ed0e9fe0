package frontier

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// A budget must hold a host for each URL that a polite crawl is to fetch in a second.
func TestACrowdOfManyTenantsLeavesALargeFrontierItsWindow(t *testing.T) {
	const crawls, limit, smallBytes, wantHosts = 1000, 184 << 20, 140 << 10, 1000
	pool := newPool(t, t.TempDir(), limit)
	defer pool.Close()
	for i := range crawls {
		tenant := pool.siblings(fmt.Sprint(i))
		if pool.charge(tenant, 0, smallBytes); i < 50 {
			pool.charge(tenant, smallBytes, 2*smallBytes)
		}
	}
	var breach error
	if hosts := pool.charge(pool.siblings("another"), 0, 4<<20).windowHosts(); hosts < wantHosts {
		breach = fmt.Errorf("the large frontier's window holds %d hosts", hosts)
	}
	knownbug.Shows(t, "H3", breach)
}

func TestFrontiersAndSpansTogetherKeepWithinThePool(t *testing.T) {
	const crawls, limit = 100, 184 << 20
	pool := newPool(t, t.TempDir(), limit)
	defer pool.Close()
	if pool.ChargeSpans(limit / 2) {
		t.Fatal("these spans would stop their crawls")
	}
	var used [crawls]int64
	for range 10 { // Each frontier comes to use just what it is allowed.
		for i := range used {
			tenant := pool.siblings(fmt.Sprint(i))
			allowed := int64(pool.charge(tenant, used[i], used[i]))
			pool.charge(tenant, used[i], allowed)
			used[i] = allowed
		}
	}
	var breach error
	if load := pool.Load(); load > 1 {
		breach = fmt.Errorf("spans and the frontiers' budgets come to %.0f%% of the pool", 100*load)
	}
	knownbug.Shows(t, "H3", breach)
}
