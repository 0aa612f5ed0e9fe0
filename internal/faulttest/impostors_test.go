package faulttest

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

const clusterID = "ours"

func (c *cluster) identity() func() string {
	if c.gateways == 0 {
		return nil
	}
	return func() string { return clusterID }
}

// openStore is storeOf, behind gateways if the cluster has any.
func (c *cluster) openStore(p *process) store.Store {
	if c.copies != nil {
		return c.copies(p.node, c.storeOf(p))
	} else if c.gateways == 0 {
		return c.storeOf(p)
	}
	var opened atomic.Bool // the caller holds the cluster's lock until then
	own := storetest.Gateway(c.storeOf(p))
	s, err := storetest.OpenS3(p.ctx, c.gateways, func(gateway int) http.Handler {
		if !opened.Load() {
			return storetest.Gateway(nil)
		}
		for _, cond := range c.weather.current() {
			if cond.impostor == nil {
				continue
			}
			if impostor := cond.impostor(p.node, gateway); impostor != nil {
				return impostor
			}
		}
		return own
	})
	if err != nil {
		panic(err)
	}
	opened.Store(true)
	store.Bind(s, clusterID, c.log.With("node", p.id))
	return s
}

// useGateways restarts all nodes with the real S3 client.
func (r *run) useGateways(d *dice, gateways int) {
	r.during("all nodes restart behind gateways", func() {
		for _, node := range r.nodes() {
			p := r.process(node)
			p.kill()
			<-p.done
		}
		_ = store.Write(context.Background(), r.objects.Store, store.OwnerPrefix+clusterID, nil) // this view has no faults
		r.mu.Lock()
		r.gateways = gateways
		r.mu.Unlock()
		r.crash(d, r.nodes()...)
	})
}

func TestNothingIsLostToWhateverAnswersInTheStoresPlace(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, seeds(t)/2, nil, func(r *run, d *dice) {
		gateways := pick(d, 1, 3)
		r.useGateways(d, gateways)
		theirs := storetest.New()
		_ = store.Write(r.ctx, theirs, store.OwnerPrefix+"theirs", nil)
		for generation := range int64(50) {
			_ = store.Write(r.ctx, theirs, pack.Name(generation+1, "theirs"), []byte("x"))
		}
		before := theirs.Objects()

		impostor := fault{"something else answers in the store's place", func(c *cluster, d *dice) {
			what := pick(d, storetest.Gateway(nil), storetest.Gateway(storetest.New()), storetest.Gateway(theirs), storetest.Gateway(theirs),
				storetest.WebServer(pick(d, 200, 404), pick(d, "", "<html>Back soon</html>")))
			victims, one, all := pick(d, everyone, only(pick(d, c.nodes()...))), d.below(gateways), d.chance(0.3)
			c.endure(pick(d, 200*ms, 2*second, 12*second, 30*second), condition{impostor: func(node string, gateway int) http.Handler {
				if victims(node) && (all || gateway == one) {
					return what
				}
				return nil
			}})
		}}
		faults := stormFaults()
		r.storm(d, []fault{impostor, impostor, impostor, faults[0], pick(d, faults...)})
		after := theirs.Objects()
		if lost := count(before, func(o store.Object) bool { return !slices.Contains(after, o) }); lost > 0 {
			r.breach("%d objects of another cluster were deleted", lost)
		}
	})
}

// S3 refuses every request of a machine whose clock is 15 minutes off.
func TestCrawlsLeaveAWorkerWhoseClockTheStoreRefuses(t *testing.T) {
	t.Parallel()
	skewed := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Amz-Request-Id", "1")
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprint(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>")
	})
	forSeeds(t, seeds(t)/8, nil, func(r *run, d *dice) {
		r.useGateways(d, 3)
		r.sleep(d.between(5*second, 15*second))
		victim := pick(d, r.workers...)
		r.during("a worker's clock is far off", func() {
			defer r.impose(condition{impostor: func(node string, _ int) http.Handler {
				if node == victim {
					return skewed
				}
				return nil
			}})()
			r.awaitCrawls()
		})
	})
}
