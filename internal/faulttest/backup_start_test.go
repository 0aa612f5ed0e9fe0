package faulttest

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestAStartDoesNotWaitForTheStore(t *testing.T) {
	t.Parallel()
	forSeeds(t, 3, arriveAt(2, 11*second, 12*second), func(r *run, _ *dice) {
		r.sleep(10 * second)
		r.during("the store is a little slow", func() {
			defer r.impose(condition{store: func(_ string, _ storetest.Op, f *storetest.Fault) { f.Delay = 300 * ms }})()
			r.sleep(3 * second)
		})
		r.awaitCrawls()
		log, u := r.web.requests(), r.users[1]
		if start := log[slices.IndexFunc(log, func(q request) bool { return q.site == u.site })].start - u.arrival; start >= 300*ms {
			r.breach("a crawl started after %v", start)
		}
		r.judgeStarts(2 * second)
	})
}

// The user repeats the submission with the same key, as the answer's advice is.
func TestACrawlThatARestoreHasLostStopsAndLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	repeatLater := func(r *run) {
		arriveAt(2, 60*second, 61*second)(r)
		r.users[1].site.pages = 40
	}
	forSeeds(t, seeds(t)/4, repeatLater, func(r *run, d *dice) {
		u := r.users[1]
		var lost api.Crawl
		var restored time.Duration
		r.useExtents(d)
		r.sleep(10 * second)
		r.during("a crawl starts, and the coordinators lose their disks before the store has it", func() {
			defer r.impose(failBackup())()
			lost, _ = insist(r.cluster, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
				return b.Crawls.CreateCrawl(ctx, u.caller(), u.spec, "key")
			})
			for !slices.ContainsFunc(r.web.requests(), func(q request) bool { return q.crawl == lost.ID }) && r.sleep(5*ms) {
			}
			r.sleep(pick(d, 0, 100*ms, 3*second, 3*second, 25*second))
			r.restartCoordinators(0, emptyDisk)
			restored = r.now()
		})
		r.awaitCrawls()
		if u.crawlID() == lost.ID {
			r.breach("the crawl was not lost")
		}
		if slices.ContainsFunc(r.web.requests(), func(q request) bool { return q.crawl == lost.ID && q.start > restored+5*second }) {
			r.breach("the lost crawl went on")
		}
		r.judgeGarbage()
		if i := slices.IndexFunc(r.objects.Objects(), func(o store.Object) bool { return strings.Contains(o.Name, lost.ID) }); i >= 0 {
			r.breach("the lost crawl has left %s", r.objects.Objects()[i].Name)
		}
	})
}

// The worker's calls to the gate hang, so nothing but the grant's own timer can end the request.
func TestAFirstRequestIsCutIfTheGateDoesNotConfirmItsGrant(t *testing.T) {
	t.Parallel()
	slowSite := func(r *run) {
		arriveAt(2, 11*second, 12*second)(r)
		r.users[1].site.latency = 3 * second
	}
	forSeeds(t, 3, slowSite, func(r *run, _ *dice) {
		asked := func(q request) bool { return q.site == r.users[1].site }
		r.sleep(10 * second)
		r.during("the worker loses the leader before the host is listed", func() {
			defer r.impose(condition{ledger: func(_ string, f *ledgertest.Faults) { f.LeastDelay = 40 * ms }})()
			for !slices.ContainsFunc(r.web.requests(), asked) && r.sleep(ms) {
			}
			r.endure(2*second, dropCalls(func(_, _, method string) bool { return strings.HasSuffix(method, "Gate") }, true))
		})
		r.awaitCrawls()
		log := r.web.requests()
		if q := log[slices.IndexFunc(log, asked)]; q.answered || q.end > q.start+500*ms {
			r.breach("the request was open from %v to %v", q.start, q.end)
		}
	})
}

// A submission's token is checked by its transaction, so each answer that needs no transaction has to check it too.
func TestARevokedTokenGetsNothingFromACoordinatorThatLags(t *testing.T) {
	t.Parallel()
	forSeeds(t, 3, func(r *run) { r.users = nil }, func(r *run, _ *dice) {
		r.sleep(10 * second)
		leader := r.leading()[0]
		lagging := r.coordinators[slices.IndexFunc(r.coordinators, func(node string) bool { return node != leader })]
		prompt, late := r.process(leader).api.Handler(prometheus.NewRegistry()), r.process(lagging).api.Handler(prometheus.NewRegistry())
		var tenant struct{ Token string }
		submit := func(key, settings string) int {
			request, answer := httptest.NewRequest("POST", "/v1/crawls", strings.NewReader(`{"seeds": ["http://a.test/"]`+settings+`}`)), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer " + tenant.Token}, "Content-Type": {"application/json"}, "Idempotency-Key": {key}}
			late.ServeHTTP(answer, request)
			return answer.Code
		}
		check(json.Unmarshal(answerOf(prompt, "POST /v1/tenants", `{"name": "library", "max_running": 0}`).Body.Bytes(), &tenant))
		if got := submit("used", ""); got != http.StatusCreated {
			r.breach("the valid token gets %d", got)
		}
		r.troubled = append(r.troubled, interval{r.now(), never})
		defer r.impose(condition{ledger: func(node string, f *ledgertest.Faults) {
			if node == lagging {
				f.WatchDelay = second
			}
		}})()
		if got := statusOf(prompt, "POST /v1/tenants/library/token", ""); got != http.StatusOK {
			r.breach("replacing the token gets %d", got)
		}
		var calls sync.WaitGroup
		for _, key := range []string{"used", "new"} {
			for _, settings := range []string{"", `, "dedup_against": "0rhlcvpkofdn3dpmyygdf"`, `, "scope": {"exclude": ["("]}`} {
				calls.Go(func() {
					if got := submit(key, settings); got != http.StatusUnauthorized && got != http.StatusServiceUnavailable {
						r.breach("with the %s key and the settings %q, the old token gets %d", key, settings, got)
					}
				})
			}
		}
		calls.Wait()
	})
}
