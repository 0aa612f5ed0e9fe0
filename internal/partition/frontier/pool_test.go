package frontier

import (
	"testing"
	"time"
)

func TestATenantsFrontiersDivideWhatOneMayHave(t *testing.T) {
	const limit, crawls = 400 << 20, 20
	pool := newPool(t, t.TempDir(), limit)
	defer pool.Close()
	var last budget
	for range crawls {
		last = pool.charge(pool.siblings("attacker"), 0, 1<<20)
	}
	if other := pool.charge(pool.siblings("other"), 0, 1<<20); last != limit/2/crawls || other != limit/2 {
		t.Errorf("each of the attacker's has %d MiB, and the other tenant's %d", last>>20, other>>20)
	}
}

func TestHostsThatTheCallerKeepsHoldFurtherOnesBack(t *testing.T) {
	const hosts = 5000
	withGiant(t, 1<<20, hosts, hosts, func(t *testing.T, g giant) {
		var kept []Item
		for range 200 {
			time.Sleep(time.Second)
			for _, host := range g.hosts() {
				kept = append(kept, g.take(host, 1)...)
			}
		}
		if len(kept) < minHostsInHand || len(kept) > hosts/10 {
			t.Errorf("it gave out the only URLs of %d hosts, although none was done", len(kept))
		}
		for _, item := range kept {
			g.Done(item)
		}
		if rest := g.drainCount(); rest != hosts-len(kept) {
			t.Errorf("%d more came out", rest)
		}
	})
}
