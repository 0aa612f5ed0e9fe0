package frontier

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// greedy is the request of a spilled frontier that has one host.
var greedy = memory.Request{Least: leastBudgetBytes, Want: 4 * maxYoungBytes, Most: 1 << 30}

// A budget must hold a host for each URL that a polite crawl is to fetch in a second.
func TestACrowdOfManyTenantsLeavesALargeFrontierItsWindow(t *testing.T) {
	const crawls, limit, hosts = 1000, 184 << 20, 4000
	for _, tenants := range []int{1, crawls} {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, t.TempDir(), limit)
			defer pool.Close()
			for i := range crawls {
				account := pool.account(fmt.Sprint(i % tenants))
				account.Charge(memory.State, 64<<10)
				account.Charge(memory.Elastic, 140<<10).Ask(greedy)
			}
			h := newHolder(t, pool, storetest.New())
			defer func() { h.Close() }()
			h.grow(0, 5*hosts, hosts)
			h.reopen()
			if rest(); !h.Stats().Spilled || len(h.hosts()) < hosts*3/4 {
				t.Errorf("beside %d tenants, the large frontier's window holds %d hosts", tenants, len(h.hosts()))
			}
		})
	}
}

func TestFrontiersAndSpansTogetherKeepWithinThePool(t *testing.T) {
	const crawls, limit = 100, 184 << 20
	tree := memory.NewTree(limit)
	var all []*memory.Charge
	for i := range crawls {
		account := tree.Open(fmt.Sprint(i), nil)
		account.Charge(memory.State, limit/2/crawls)
		all = append(all, account.Charge(memory.Elastic, 0))
	}
	for range 10 { // Each frontier comes to use just what it is allowed.
		for _, c := range all {
			c.Resize(c.Ask(greedy))
		}
	}
	if load := tree.Load(); load > 1 || load < 0.7 {
		t.Errorf("spans and the frontiers' budgets come to %.0f%% of the limit", 100*load)
	}
}

// If each were allowed what the others leave, all would read that much ahead at the same moment.
func TestACrowdThatReadsAheadInStepKeepsWithinItsMemory(t *testing.T) {
	const crawls = 20
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(t, t.TempDir(), crawls*184<<10)
		defer pool.Close()
		var all []*holder
		for range crawls {
			h := newHolder(t, pool, storetest.New())
			defer h.Close()
			h.grow(0, 4000, 1)
			all = append(all, h)
		}
		for range 10 {
			for _, h := range all {
				for _, host := range h.hosts() {
					for _, item := range h.take(host, 4000) {
						h.Done(item)
					}
				}
			}
			for range 8 {
				if time.Sleep(time.Second / 4); pool.Load() > 1 {
					t.Fatalf("they use %.0f%% of their memory", 100*pool.Load())
				}
			}
		}
	})
}
