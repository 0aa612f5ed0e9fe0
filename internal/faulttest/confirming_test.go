package faulttest

// These tests are of what users are answered while the store is slow or away.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func statusOf(h http.Handler, line, body string) int { return answerOf(h, line, body).Code }

// answerOf makes one call as the operator, with the key "k".
func answerOf(h http.Handler, line, body string) *httptest.ResponseRecorder {
	method, target, _ := strings.Cut(line, " ")
	request, answer := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header = http.Header{"Authorization": {"Bearer operator"}, "Content-Type": {"application/json"}, "Idempotency-Key": {"k"}}
	h.ServeHTTP(answer, request)
	return answer
}

func TestEveryRepeatIsConfirmedByAStoreThatIsAlwaysBehind(t *testing.T) {
	t.Parallel()
	nobody := func(r *run) { r.users = nil }
	forSeeds(t, 2, nobody, func(r *run, _ *dice) {
		r.sleep(10 * second)
		h := r.process(r.coordinators[0]).api.Handler(prometheus.NewRegistry())
		statusOf(h, "POST /v1/tenants", `{"name": "user0", "max_running": 0}`)
		c, err := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
			u := newUser(r.cluster, r.dice, 0)
			return b.Crawls.CreateCrawl(ctx, u.caller(), u.spec, "k")
		})
		check(err)
		r.troubled = append(r.troubled, interval{r.now(), never})
		defer r.impose(condition{store: func(_ string, _ storetest.Op, f *storetest.Fault) { f.Delay = 5 * second }})()
		r.tasks.Go(func() {
			for i := 0; r.sleep(500 * ms); i++ {
				r.tasks.Go(func() { statusOf(h, fmt.Sprintf("PUT /v1/hosts/h%d.test", i), `{"delay_ms": 7, "connections": 1}`) })
			}
		})
		for _, call := range []struct {
			line, body string
			want       int
		}{
			{"POST /v1/crawls/" + c.ID + "/seeds", `{"seeds": ["http://a.test/"]}`, 200},
			{"DELETE /v1/crawls/" + c.ID, "", 409},
			{"POST /v1/crawls/" + c.ID + "/cancel", "", 200},
			{"DELETE /v1/collections/none", "", 404},
		} {
			got := 503
			for tries := 0; got == 503 && tries < 60 && r.sleep(second); tries++ {
				got = statusOf(h, call.line, call.body)
			}
			if got != call.want {
				r.breach("%s gets %d", call.line, got)
			}
		}
	})
}

func TestAConfirmedCancelHasTheFinalCounts(t *testing.T) {
	t.Parallel()
	giantAlone := func(r *run) {
		r.users = r.users[:1]
		r.users[0].plan, r.users[0].spec.Limits.MaxPages, r.users[0].spec.Limits.MaxSlots = nil, nil, new(3)
	}
	forSeeds(t, 4, giantAlone, func(r *run, _ *dice) {
		r.sleep(10 * second)
		u, h := r.users[0], r.process(r.coordinators[0]).api.Handler(prometheus.NewRegistry())
		u.locked(func() { u.cancelled = true })
		answers := make(chan *httptest.ResponseRecorder, 1)
		r.during("the coordinators lack the store", func() {
			defer r.impose(failStore(func(node string) bool { return !isWorker(node) }))()
			r.sleep(1500 * ms)
			r.tasks.Go(func() { answers <- answerOf(h, "POST /v1/crawls/"+u.crawlID()+"/cancel", "") })
			r.sleep(1200 * ms)
		})
		answer := <-answers
		r.awaitCrawls()
		var first api.Crawl
		final, _ := insist(r.cluster, u.status)
		if answer.Code == http.StatusOK && (json.Unmarshal(answer.Body.Bytes(), &first) != nil || first.Progress.Saved != final.Progress.Saved) {
			r.breach("the cancel was answered with %+v, and the crawl has %+v", first.Progress, final.Progress)
		}
	})
}

func TestThePublicIsNotShownAPublicationThatTheStoreLacks(t *testing.T) {
	t.Parallel()
	forSeeds(t, 1, func(r *run) { r.users = nil }, func(r *run, _ *dice) {
		r.sleep(10 * second)
		p := r.process(r.coordinators[0])
		private, public := p.api.Handler(prometheus.NewRegistry()), p.newPublic()
		statusOf(private, "POST /v1/collections", `{"name": "news"}`)
		r.troubled = append(r.troubled, interval{r.now(), never})
		defer r.impose(failBackup())()
		statusOf(private, "PATCH /v1/collections/news", `{"access": "public"}`)
		for path, want := range map[string]int{"/": 503, "/" + api.OperatorTenant + "/news/cdx?url=a.test": 503, "/museum/news/cdx?url=a.test": 404} {
			if got := statusOf(public, "GET "+path, ""); got != want {
				r.breach("%s gets %d", path, got)
			}
		}
	})
}

// They may have been replaced, and their successors may have taken pages down.
func TestCoordinatorsThatHaveLostTheStoreForTwoMinutesShowThePublicNothing(t *testing.T) {
	t.Parallel()
	forSeeds(t, 1, func(r *run) { r.users = nil }, func(r *run, _ *dice) {
		r.sleep(10 * second)
		p := r.process(r.coordinators[0])
		statusOf(p.api.Handler(prometheus.NewRegistry()), "POST /v1/collections", `{"name": "news", "access": "public"}`)
		public := p.newPublic()
		want := func(status int) {
			for _, path := range []string{"/", "/" + api.OperatorTenant + "/news/cdx?url=a.test"} {
				if got := statusOf(public, "GET "+path, ""); (got == 503) != (status == 503) {
					r.breach("%s gets %d", path, got)
				}
			}
		}
		want(200)
		r.troubled = append(r.troubled, interval{r.now(), never})
		defer r.impose(failStore(everyone))()
		r.sleep(121 * second)
		want(503)
	})
}

func TestAFullStoreErasesNoPrunedRunThatARestoreCouldBringBack(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		n.noSnapshots.Store(true)
		run := n.pruneRunOutside()
		n.full.Store(true)
		n.submit(n.open(smallOutlet()), `"name": "finds no room"`)
		if time.Sleep(5 * time.Minute); n.storedBytes("warc/"+run) == 0 {
			n.Error("it is erased")
		}
	})
}

// The backup makes progress every 3 s or so, and a change that just misses one object must wait for the next.
func TestAChangeWaitsForASlowStoreOnlyAsLongAsForASilentOne(t *testing.T) {
	t.Parallel()
	forSeeds(t, 1, func(r *run) { r.users = nil }, func(r *run, _ *dice) {
		r.sleep(10 * second)
		h := r.process(r.coordinators[0]).api.Handler(prometheus.NewRegistry())
		r.troubled = append(r.troubled, interval{r.now(), never})
		defer r.impose(condition{store: func(_ string, _ storetest.Op, f *storetest.Fault) { f.Delay = 1500 * ms }})()
		var calls sync.WaitGroup
		for i := 0; i < 20 && r.sleep(400*ms); i++ {
			calls.Go(func() {
				for got, tries := 503, 0; got != 200; tries++ {
					request := httptest.NewRequest("PUT", fmt.Sprintf("/v1/hosts/h%d.test", i), strings.NewReader(`{"delay_ms": 7, "connections": 1}`))
					request.Header = http.Header{"Authorization": {"Bearer operator"}, "Content-Type": {"application/json"}, "Idempotency-Key": {fmt.Sprint(i)}}
					began, answer := r.now(), httptest.NewRecorder()
					h.ServeHTTP(answer, request)
					if got = answer.Code; r.now()-began > 4500*ms || tries == 10 {
						r.breach("try %d of a change got %d after %v", tries, got, r.now()-began)
						return
					}
				}
			})
		}
		calls.Wait()
	})
}
