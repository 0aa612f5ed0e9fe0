package faulttest

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// limitedRest is what each of these limits asks for, with one connection.
const limitedRest = 2 * second

// forEachLimit plays a scenario with a call that slows down a busy crawl's requests to one host.
// set repeats the call until it is confirmed, and returns that time.
func forEachLimit(t *testing.T, scenario func(r *run, d *dice, host string, set func() time.Duration)) {
	for _, kind := range []string{"host", "wildcard", "tenant"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			forWholeSeeds(t, max(2, seeds(t)/8), oneRoomyCrawl(3000, 300*ms), func(r *run, d *dice) {
				r.sleep(3 * second)
				r.confirmed(d, "POST /v1/tenants", `{"name": "`+r.users[0].name+`"}`)
				r.sleep(d.between(2*second, 3*second))
				log := r.web.requests()
				host := log[len(log)-1].host
				line, body := "PUT /v1/hosts/"+host, `{"delay_ms": 2000, "connections": 1}`
				switch kind {
				case "wildcard":
					line = "PUT /v1/hosts/*.test"
				case "tenant":
					line, body = "PATCH /v1/tenants/"+r.users[0].name, `{"min_delay_ms": 2000, "max_connections": 1}`
				}
				scenario(r, d, host, func() time.Duration { return r.confirmed(d, line, body) })
				r.troubled = append(r.troubled, interval{0, never}) // The judges do not know why the crawl is slow.
				r.users[0].cancel()
				r.awaitCrawls()
			})
		})
	}
}

// confirmed repeats a call as the operator until it succeeds, and returns that time.
func (r *run) confirmed(d *dice, line, body string) time.Duration {
	for began := r.now(); r.now() < began+time.Minute && r.ctx.Err() == nil; r.sleep(200 * ms) {
		p := r.process(pick(d, r.coordinators...))
		if !p.dead() && statusOf(p.api.Handler(prometheus.NewRegistry()), line, body) < http.StatusMultipleChoices && !p.dead() {
			return r.now()
		}
	}
	r.breach("%s was not confirmed within a minute", line)
	return r.now()
}

// startsAt counts the requests that began at a host within an interval.
func (r *run) startsAt(host string, from, to time.Duration) (n int) {
	for _, q := range r.web.requests() {
		if q.host == host && from < q.start && q.start <= to {
			n++
		}
	}
	return n
}

// expectLimit allows for turns that had been given out by then.
func (r *run) expectLimit(host string, confirmed time.Duration) {
	const watched, begun = 3 * limitedRest, 2
	r.sleep(confirmed + watched - r.now())
	if n := r.startsAt(host, confirmed, confirmed+watched); n > int(watched/limitedRest)+begun {
		r.breach("the limit was confirmed at %v, and %s got %d requests in the next %v", confirmed, host, n, watched)
	}
}

func TestALimitIsConfirmedAtOnceInAHealthyCluster(t *testing.T) {
	t.Parallel()
	forEachLimit(t, func(r *run, _ *dice, host string, set func() time.Duration) {
		asked := r.now()
		confirmed := set()
		t.Log("the answer took", confirmed-asked)
		if confirmed-asked >= timing.SilentAfter { // in simulated time, with the store's part
			r.breach("the answer took %v", confirmed-asked)
		}
		r.expectLimit(host, confirmed)
	})
}

func TestNoLimitIsConfirmedWhileAWorkerRidesWithoutIt(t *testing.T) {
	t.Parallel()
	forEachLimit(t, func(r *run, d *dice, host string, set func() time.Duration) {
		r.during("the workers are turned away", func() {
			defer r.impose(turnAway())()
			defer r.impose(dropCalls(func(_, _, method string) bool { return method == rpc.Lender_AwaitOrders_FullMethodName }, true))()
			r.sleep(d.between(2*second, 3*second))
			asked := r.now()
			r.expectLimit(host, set())
			// The limit allows one start in that time. A host that has refused the crawl gets only two from its two connections.
			if r.startsAt(host, asked+timing.ObeyedWithin, asked+2*timing.ObeyedWithin) < 2 {
				r.breach("no worker rode without the limit")
			}
		})
	})
}

// The ride begins only after the limit has been written, so the jury is quiet at first.
func TestNoLimitIsConfirmedBeforeARestartThatItsWorkerRidesOut(t *testing.T) {
	t.Parallel()
	forEachLimit(t, func(r *run, d *dice, host string, set func() time.Duration) {
		r.during("the holder is cut off, and the coordinators restart", func() {
			holder, restarted := r.holderOf(r.users[0]), make(chan struct{})
			defer r.impose(condition{call: func(from, to, _ string, f *rpctest.Fault) {
				cut := from == holder && !isWorker(to) || to == holder && !isWorker(from)
				f.Refuse = f.Refuse || cut
			}})()
			down := d.between(4*second, 8*second)
			r.tasks.Go(func() {
				defer close(restarted)
				r.sleep(300 * ms)
				r.restartCoordinators(down, r.kv.Disk)
			})
			r.expectLimit(host, set())
			<-restarted
		})
	})
}

// The holder hears of the limit at once, and its borrowers go on with the turns that it has lent them.
func TestNoLimitIsConfirmedBeforeBorrowersHaveHeard(t *testing.T) {
	t.Parallel()
	forEachLimit(t, func(r *run, _ *dice, host string, set func() time.Duration) {
		r.during("workers answer each other late", func() {
			defer r.impose(condition{call: func(from, to, _ string, f *rpctest.Fault) {
				if isWorker(from) && isWorker(to) {
					f.ReplyDelay += 700 * ms
				}
			}})()
			r.sleep(3 * second)
			confirmed := set()
			r.sleep(limitedRest)
			if n := r.startsAt(host, confirmed, confirmed+limitedRest); n > 2 {
				r.breach("%s got %d requests in the %v after the limit was confirmed", host, n, limitedRest)
			}
			r.expectLimit(host, confirmed)
		})
	})
}
