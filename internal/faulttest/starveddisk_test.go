package faulttest

import (
	"crypto/sha256"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

const storeDisks = 12

func diskOf(name string) int { return int(sha256.Sum256([]byte(name))[0]) % storeDisks }

// bucket is the store without faults. Behind gateways it may have aliases, so it is read through the real client.
func (c *cluster) bucket() store.Store {
	if c.gateways == 0 {
		return c.objects.Store
	}
	s, err := storetest.OpenS3(c.ctx, 1, func(int) http.Handler { return storetest.Gateway(c.objects.Store) })
	check(err)
	return s
}

// starveDisk slows the calls for the objects on one of the store's disks, and all listings.
func starveDisk(disk int) condition {
	return condition{starves: func(call storetest.Call) bool { return call.Op == storetest.List || diskOf(call.Name) == disk }}
}

// Each seed starves another disk: that of an object with a fixed name, which is read again and again.
// Packs and the ledger's backup lie on all disks.
func TestSavingGoesOnWhileOneDiskOfTheStoreStarves(t *testing.T) {
	t.Parallel()
	const longestPause = 4 * second
	oneSteadyCrawl := func(r *run) {
		r.users = r.users[:1]
		u, s := r.users[0], r.web.sites[0]
		u.site, u.plan, u.arrival = s, nil, 15*second
		s.pages, s.hosts, s.latency, s.crawlDelay, s.retryAfter, s.large = 200, 1, 200*ms, 0, 0, -1
		u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages = []string{s.url(0)}, new(s.pages), nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 200
	}
	forSeeds(t, 5, oneSteadyCrawl, func(r *run, _ *dice) {
		r.memoryBytes = 64 << 20 // A frontier that has spilt to the disk before it starved would wait for it.
		r.useGateways(newDice(0), 1+2*(r.seed%2))
		r.sleep(20*second - r.now())
		var epoch string
		for _, o := range r.objects.Objects() {
			if strings.HasSuffix(o.Name, "/claim") {
				epoch = path.Dir(o.Name)
			}
		}
		fixed := []string{store.OwnerPrefix + clusterID, epoch + "/closed", epoch + "/claim", "reserve/whole", store.OwnerPrefix + "none"}
		r.during("the disk of "+fixed[r.seed%len(fixed)]+" starves", func() {
			defer r.impose(starveDisk(diskOf(fixed[r.seed%len(fixed)])))()
			var saved int64
			var longest time.Duration
			for grew, end := r.now(), r.now()+45*second; r.now() < end; r.sleep(100 * ms) {
				if got, err := try(r.cluster, r.users[0].status); err == nil && got.Progress.Saved > saved {
					saved, grew = got.Progress.Saved, r.now()
				}
				longest = max(longest, r.now()-grew)
			}
			if r.t.Logf("the count stood still for %v", longest); longest > longestPause {
				r.breach("the count of saved pages stood still for %v", longest)
			}
		})
		r.awaitCrawls()
	})
}

// The judge demands every page, and that the collector leaves no pack under any name.
func TestNothingIsLostOrLeftUnderAliasesAmidAStormOfFaults(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
		if d.chance(0.5) {
			r.useExtents(d)
		}
		r.useGateways(d, pick(d, 1, 3))
		starving := fault{"a disk of the store starves", func(c *cluster, d *dice) {
			disk := d.below(storeDisks)
			c.endure(pick(d, 2*second, 12*second, 30*second), condition{starves: func(call storetest.Call) bool { return diskOf(call.Name) == disk }})
		}}
		faults := stormFaults()
		r.storm(d, []fault{starving, starving, faults[0], pick(d, faults...)})
	})
}
