package server

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/monitor"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/backup"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
)

// An outage is the API of a lone coordinator on a simulated clock, whose store can be taken away.
type outage struct {
	*testing.T
	ctx     context.Context
	tasks   *sync.WaitGroup
	objects *storetest.Store
	kv      *ledgertest.Cluster
	client  *ledgertest.Client
	ledger  *ledger.Ledger
	api     http.Handler
	tokens  map[string]string
}

func simulateOutage(t *testing.T, test func(*outage)) {
	simulateWithoutWorker(t, func(o *outage) {
		if _, err := o.ledger.Renew(o.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 64}, First: true}); err != nil {
			o.Fatal(err)
		}
		test(o)
	})
}

// simulateWithoutWorker is for changes that would wait until the workers have heard of them.
func simulateWithoutWorker(t *testing.T, test func(*outage)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		o := &outage{T: t, ctx: ctx, tasks: new(sync.WaitGroup), objects: storetest.New(), kv: ledgertest.NewCluster(), tokens: map[string]string{"operator": "secret"}}
		defer o.tasks.Wait()
		defer cancel()
		o.start()
		for _, name := range []string{"library", "museum"} {
			o.tokens[name] = o.want(201, "operator", "POST /v1/tenants", `{"name": "`+name+`"}`)["token"].(string)
		}
		test(o)
	})
}

// start turns to a coordinator that knows only what the ledger has now, and takes its lease from the last one.
func (o *outage) start() {
	cache, log := catalog.NewCache(1<<20), slog.New(slog.DiscardHandler)
	l := ledger.New(ledger.Config{MaxRunning: 100, Retirements: cache, Cipher: ledger.Cipher{Secret: "secret"}, Log: log})
	o.client = o.kv.Client(1)
	data := backup.New(backup.Config{
		KV: o.client, Store: o.objects, Log: log, CheckStore: func(context.Context) error { return nil }, Coordinators: []string{"other"},
		Tell:     func(context.Context, string, uint64) (bool, error) { return false, nil },
		AskLease: func(context.Context, string, uint64) time.Duration { return time.Minute },
	})
	o.tasks.Go(func() { _ = l.Run(o.ctx, data) })
	time.Sleep(2 * time.Second)
	noNetwork, err := fetch.NewDialer(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }})
	if err != nil {
		o.Fatal(err)
	}
	o.ledger, o.api = l, New(Config{Exports: export.New(o.objects), Dialer: noNetwork,
		Ledger: l, CheckContact: l.CheckContact, Catalog: catalog.Catalog{Ledger: l, Cache: cache, Store: o.objects}, Store: o.objects,
		Observer: monitor.NewObserver(l, func() bool { return false }), Secret: "secret", Log: log,
	}).Handler(prometheus.NewRegistry())
}

func (o *outage) setStore(err error) {
	o.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: err} })
}

func (o *outage) want(status int, who, line, body string) (answer map[string]any) {
	o.Helper()
	method, path, _ := strings.Cut(line, " ")
	r, w := httptest.NewRequestWithContext(o.ctx, method, path, strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+o.tokens[who])
	if o.api.ServeHTTP(w, r); w.Code != status {
		o.Fatalf("%s, by the %s: got %d, want %d: %s", line, who, w.Code, status, w.Body)
	}
	_ = json.Unmarshal(w.Body.Bytes(), &answer) // Not every answer has a body.
	return answer
}

// unconfirmed returns the result of such an answer as JSON.
func (o *outage) unconfirmed(who, line, body string) string {
	o.Helper()
	answer := o.want(503, who, line, body)
	if answer["type"] != api.ProblemUnconfirmed {
		o.Fatalf("%s, by the %s: %v", line, who, answer)
	}
	result, _ := json.Marshal(answer["result"])
	return string(result)
}

const someCrawl = `{"seeds": ["http://a.test/"]}`

func TestAReadWaitsForItsTenantsChangesAndForNoOthers(t *testing.T) {
	for _, c := range []struct{ who, change, body, read, shows string }{
		{"library", "POST /v1/crawls", `{"name": "new", "seeds": ["http://a.test/"]}`, "/v1/crawls", `"name":"new"`},
		{"library", "POST /v1/crawls/CRAWL/suspend", "", "/v1/crawls/CRAWL", `"suspended"`},
		{"operator", "POST /v1/crawls/CRAWL/cancel", "", "/v1/crawls/CRAWL", `"cancelled"`},
		{"operator", "POST /v1/crawls/CRAWL/release", "", "/v1/crawls/CRAWL", `"id"`},
		{"library", "PATCH /v1/crawls/CRAWL", `{"name": "renamed"}`, "/v1/crawls/CRAWL", `"renamed"`},
		{"library", "DELETE /v1/crawls/ENDED", "", "/v1/crawls/ENDED", "null"},
		{"library", "DELETE /v1/crawls/ENDED", "", "/v1/crawls/ENDED/warc", "null"},
		{"library", "PATCH /v1/crawls/ENDED", `{"name": "renamed"}`, "/v1/crawls/ENDED", `"renamed"`},
		{"library", "PATCH /v1/collections/c", `{"title": "Renamed"}`, "/v1/collections/c", `"Renamed"`},
		{"library", "POST /v1/crawls", `{"collection": "c", "seeds": ["http://a.test/"]}`, "/v1/collections/c", `"name":"c"`},
		{"library", "POST /v1/schedules", `{"cron": "@yearly", "crawl": ` + someCrawl + `}`, "/v1/schedules", "@yearly"},
		{"operator", "DELETE /v1/schedules/SCHEDULE", "", "/v1/schedules", `"schedules":[]`},
		{"library", "POST /v1/collections/c/sites", `{"url": "http://a.test/"}`, "/v1/collections/c/sites", "a.test"},
		{"library", "POST /v1/collections/c/sites", `{"url": "http://a.test/", "every": "0 3 29 2 *"}`, "/v1/schedules", "29 2"},
		{"library", "POST /v1/blocks", `{"url": "http://a.test/", "reason": "order"}`, "/v1/blocks", "order"},
		{"library", "PATCH /v1/crawls/ENDED", `{"name": "renamed"}`, "/wasapi/v1/webdata", `"files"`},
		{"library", "PATCH /v1/crawls/CRAWL", `{"name": "renamed"}`, "/wasapi/v1/webdata", `"files"`},
		{"library", "POST /v1/tokens", `{"name": "Ada", "role": "reader"}`, "/v1/tokens", "Ada"},
	} {
		simulateOutage(t, func(o *outage) {
			submit := func() string { return o.want(201, "library", "POST /v1/crawls", someCrawl)["id"].(string) }
			changed, ended, other := submit(), submit(), submit()
			o.want(200, "library", "POST /v1/crawls/"+ended+"/cancel", "")
			o.want(201, "library", "POST /v1/collections", `{"name": "c"}`)
			schedule := o.want(201, "library", "POST /v1/schedules", `{"cron": "@monthly", "crawl": `+someCrawl+`}`)["id"].(string)
			spell := strings.NewReplacer("CRAWL", changed, "ENDED", ended, "SCHEDULE", schedule).Replace
			o.objects.SetHook(func(call storetest.Call) (fault storetest.Fault) {
				if call.Op == storetest.Put {
					fault.Err = io.ErrClosedPipe
				}
				return fault
			})
			o.unconfirmed(c.who, spell(c.change), c.body)
			for range 2 {
				if result := o.unconfirmed("library", "GET "+spell(c.read), ""); !strings.Contains(result, c.shows) {
					t.Errorf("after %s, %s has the result %s", c.change, c.read, result)
				}
				o.unconfirmed("library", "GET /v1/seed-lists", "")
				altersAccess := regexp.MustCompile("release|blocks|tokens").MatchString(c.change)
				if altersAccess {
					o.unconfirmed("library", "GET /v1/crawls/"+other, "")
				}
				began := time.Now()
				if !altersAccess {
					o.want(200, "library", "GET /v1/crawls/"+other, "")
				}
				o.want(200, "operator", "GET /v1/cluster", "")
				for _, list := range []string{"crawls", "collections", "schedules", "blocks", "tokens", "me"} {
					o.want(200, "museum", "GET /v1/"+list, "")
				}
				if waited := time.Since(began); waited > 9*20*time.Millisecond { // Each poll may wait for the ledger's next barrier.
					t.Errorf("after %s, other reads have waited for %v", c.change, waited)
				}
				o.start() // One that has restarted since must know the same.
			}
			o.setStore(nil)
			time.Sleep(2 * time.Second)
			o.want(map[bool]int{true: 404, false: 200}[c.shows == "null"], "library", "GET "+spell(c.read), "")
		})
	}
}

func TestATokenIsRefusedForGoodOnlyOnceTheStoreHasItsEnd(t *testing.T) {
	for _, c := range []struct{ who, change string }{
		{"library", "DELETE /v1/tokens/ID"}, {"operator", "DELETE /v1/tenants/library/token"}, {"operator", "POST /v1/tenants/library/token"},
	} {
		simulateOutage(t, func(o *outage) {
			token := o.want(201, "library", "POST /v1/tokens", `{"name": "Ada", "role": "curator"}`)
			o.tokens["Ada"] = token["token"].(string)
			o.setStore(storetest.ErrInjected)
			o.want(401, "stranger", "GET /v1/crawls", "")
			o.unconfirmed(c.who, strings.Replace(c.change, "ID", token["id"].(string), 1), "")
			for line, body := range map[string]string{"GET /v1/crawls": "", "POST /v1/crawls": someCrawl} {
				if answer := o.want(503, "Ada", line, body); answer["type"] == api.ProblemUnconfirmed || answer["result"] != nil {
					t.Errorf("after %s, the token's %s seems to have worked: %v", c.change, line, answer)
				}
			}
			o.want(200, "museum", "GET /v1/crawls", "")
			o.setStore(nil)
			time.Sleep(2 * time.Second)
			o.want(401, "Ada", "GET /v1/crawls", "")
		})
	}
}

func TestABlocksCountWaitsForTheDeletionOfACollection(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		o.want(201, "library", "POST /v1/collections", `{"name": "c"}`)
		block := o.want(201, "library", "POST /v1/blocks", `{"url": "http://a.test/"}`)["id"].(string)
		o.setStore(storetest.ErrInjected)
		o.unconfirmed("library", "DELETE /v1/collections/c", "")
		o.unconfirmed("library", "GET /v1/blocks/"+block, "")
	})
}

func TestADownloadDoesNotGetANameThatTheStoreLacks(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		path := "/v1/crawls/" + o.want(201, "library", "POST /v1/crawls", someCrawl)["id"].(string)
		link := o.want(200, "library", "POST "+path+"/download-link", "")["url"].(string)
		o.setStore(storetest.ErrInjected)
		o.unconfirmed("library", "PATCH "+path, `{"name": "renamed"}`)
		for _, confirmed := range []bool{false, true} {
			w := httptest.NewRecorder()
			o.api.ServeHTTP(w, httptest.NewRequestWithContext(o.ctx, "GET", link, nil))
			if name := w.Header().Get("Content-Disposition"); w.Code != 200 || strings.Contains(name, "renamed") != confirmed {
				t.Errorf("the store has the name: %v; the download gets %d and %s", confirmed, w.Code, name)
			}
			o.setStore(nil)
			time.Sleep(2 * time.Second)
		}
	})
}

// submit makes a crawl, which the one worker then holds, and returns its id.
func (o *outage) submit() string {
	o.renew()
	return o.want(201, "library", "POST /v1/crawls", someCrawl)["id"].(string)
}

func (o *outage) renew() *wire.RenewReply {
	lease, err := o.ledger.Renew(o.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 64}})
	if err != nil {
		o.Error(err)
	}
	return lease
}

func (o *outage) commitOnePage(id string) {
	c, _ := o.ledger.Crawl(o.ctx, ledger.Latest, id)
	reply, err := o.ledger.Commit(o.ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{{
		Crawl: id, Token: c.Head.Token, Epoch: o.renew().GetEpoch(), Version: c.Version, Generation: 1,
		Position: &wire.Position{Sequence: 1, Saved: 1, Discovered: 1, ArchiveBytes: 1},
	}}})
	if err != nil || reply.Results[0].Rejected {
		o.Error(err, reply)
	}
}

func TestAReadThatHasWaitedForACancelHasTheFinalCounts(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond} {
		for _, read := range []string{"/v1/crawls/ID", "/v1/crawls"} {
			simulateOutage(t, func(o *outage) {
				id := o.submit()
				o.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: delay} })
				o.commitOnePage(id)
				var cancel sync.WaitGroup
				defer cancel.Wait()
				cancel.Go(func() { o.want(200, "library", "POST /v1/crawls/"+id+"/cancel", "") })
				time.Sleep(50 * time.Millisecond)
				answer, _ := json.Marshal(o.want(200, "library", "GET "+strings.Replace(read, "ID", id, 1), ""))
				if !strings.Contains(string(answer), `"cancelled"`) || !strings.Contains(string(answer), `"saved":1`) {
					t.Errorf("with a store that takes %v, %s gives %s", delay, read, answer)
				}
			})
		}
	}
}

func TestAListHasTheFinalCountsOfCrawlsThatAreCancelledWhileItWaits(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		const delay = 200 * time.Millisecond
		var ids []string
		for range 12 {
			ids = append(ids, o.submit())
		}
		o.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: delay} })
		var cancels sync.WaitGroup
		defer cancels.Wait()
		for i, id := range ids {
			cancels.Go(func() {
				time.Sleep(time.Duration(i) * delay)
				o.commitOnePage(id)
				o.want(200, "library", "POST /v1/crawls/"+id+"/cancel", "")
			})
		}
		time.Sleep(delay * 3 / 2)
		for _, listed := range o.want(200, "library", "GET /v1/crawls", "")["crawls"].([]any) {
			if c := listed.(map[string]any); c["state"] == "cancelled" && c["progress"].(map[string]any)["saved"] != 1.0 {
				t.Errorf("a crawl that was cancelled with one page has %v", c["progress"])
			}
		}
	})
}

func TestAWebhooksCountWaitsForTheChangesThatMadeItsEvents(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		id := o.submit()
		hook := o.want(201, "library", "POST /v1/webhooks", `{"url": "http://hooks.test/"}`)["id"].(string)
		o.setStore(storetest.ErrInjected)
		o.unconfirmed("library", "POST /v1/crawls/"+id+"/cancel", "")
		for _, read := range []string{"GET /v1/webhooks", "GET /v1/webhooks/" + hook} {
			if result := o.unconfirmed("library", read, ""); !strings.Contains(result, `"pending":1`) {
				t.Errorf("%s has the result %s", read, result)
			}
		}
		o.want(200, "museum", "GET /v1/webhooks", "")
	})
}

func TestALaterChangeOfATenantDoesNotHideThatOfItsLimits(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		status := "GET /v1/crawls/" + o.want(201, "library", "POST /v1/crawls", someCrawl)["id"].(string)
		o.setStore(storetest.ErrInjected)
		o.unconfirmed("operator", "PATCH /v1/tenants/library", `{}`)
		o.want(200, "operator", status, "")
		o.unconfirmed("operator", "PATCH /v1/tenants/library", `{"min_delay_ms": 5000}`)
		o.unconfirmed("operator", "PATCH /v1/tenants/library", `{}`)
		o.unconfirmed("operator", status, "")
	})
}

func TestAReadIsAnsweredAsSoonAsASlowStoreHasTheChange(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		o.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: time.Second} })
		var change sync.WaitGroup
		change.Go(func() { o.want(201, "library", "POST /v1/collections", `{"name": "c"}`) })
		time.Sleep(200 * time.Millisecond)
		began := time.Now()
		if o.want(200, "library", "GET /v1/collections/c", ""); time.Since(began) < time.Second {
			t.Error("the read was answered before the store could have the change")
		}
		change.Wait()
	})
}

func TestAReadWaitsNoMoreThanFourSecondsForAStoreThatMakesSlowProgress(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		o.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 1500 * time.Millisecond} })
		var changes sync.WaitGroup
		changes.Go(func() { o.want(201, "library", "POST /v1/collections", `{"name": "earlier"}`) })
		time.Sleep(200 * time.Millisecond)
		changes.Go(func() { o.unconfirmed("library", "POST /v1/collections", `{"name": "later"}`) }) // It needs the store's next object.
		time.Sleep(200 * time.Millisecond)
		began := time.Now()
		if o.unconfirmed("library", "GET /v1/collections/later", ""); time.Since(began) > 4100*time.Millisecond {
			t.Errorf("the read has waited for %v", time.Since(began))
		}
		changes.Wait()
		o.want(200, "library", "GET /v1/collections/later", "")
	})
}

func TestTheLeaderForgetsTheNotesOfConfirmedChanges(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		term, err := o.ledger.Lead(o.ctx, "leader")
		if err != nil {
			t.Fatal(err)
		}
		o.tasks.Go(func() { _ = term.Run(o.ctx) })
		notes := func() (n int) {
			time.Sleep(5 * time.Second)
			client := o.kv.Client(2)
			_, _ = client.Attach(o.ctx) // If this fails, so does the snapshot.
			entries, _, err := client.Snapshot(o.ctx)
			if err != nil {
				t.Fatal(err)
			}
			for _, e := range entries {
				if strings.HasPrefix(e.Key, "unconfirmed/") {
					n++
				}
			}
			return n
		}
		o.setStore(storetest.ErrInjected)
		o.unconfirmed("library", "POST /v1/collections", `{"name": "c"}`)
		during := notes()
		if o.setStore(nil); during != 1 || notes() != 0 {
			t.Errorf("%d notes during the outage, and %d after it", during, notes())
		}
	})
}

func TestAfterTwoMinutesWithoutTheStoreOnlyStopsAndTheOperatorsViewGoOn(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		crawl := "/v1/crawls/" + o.want(201, "library", "POST /v1/crawls", someCrawl)["id"].(string)
		o.setStore(storetest.ErrInjected)
		time.Sleep(backup.Lease - 2*time.Second)
		o.want(200, "library", "GET "+crawl, "")
		time.Sleep(3 * time.Second)
		for _, line := range []string{"GET " + crawl, "GET /v1/me", "GET /v1/cluster", "POST /v1/crawls", "POST " + crawl + "/resume", "POST /v1/crawls/none/cancel"} {
			if answer := o.want(503, "library", line, ""); !strings.Contains(answer["detail"].(string), "two minutes") {
				t.Errorf("%s: %v", line, answer)
			}
		}
		o.want(503, "nobody", "POST "+crawl+"/cancel", "")
		o.want(503, "museum", "POST "+crawl+"/cancel", "")
		o.want(503, "operator", "GET /v1/crawls", "")
		for _, path := range []string{"/healthz", "/metrics", "/v1/cluster", "/v1/me"} {
			o.want(200, "operator", "GET "+path, "")
		}
		for _, stop := range []struct{ verb, state string }{{"suspend", "suspended"}, {"cancel", "cancelled"}} {
			if result := o.unconfirmed("library", "POST "+crawl+"/"+stop.verb, ""); result != "null" {
				t.Errorf("%s shows %s", stop.verb, result)
			}
			if c, _ := o.ledger.CachedCrawl(strings.TrimPrefix(crawl, "/v1/crawls/")); c.Record.State != stop.state {
				t.Errorf("after %s the crawl is %s", stop.verb, c.Record.State)
			}
		}
		o.setStore(nil)
		time.Sleep(2 * time.Second)
		if state := o.want(200, "library", "GET "+crawl, "")["state"]; state != "cancelled" {
			t.Errorf("the crawl is %s", state)
		}
	})
}

func TestTheOperatorsReadOfACrawlWaitsOnlyForItsTenantsChanges(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		own, other := o.submit(), o.want(201, "museum", "POST /v1/crawls", someCrawl)["id"].(string)
		o.setStore(io.ErrClosedPipe)
		o.unconfirmed("operator", "PATCH /v1/tenants/library", `{"max_weight": 2}`) // It may alter each crawl of that tenant.
		began := time.Now()
		if o.want(200, "operator", "GET /v1/crawls/"+other, ""); time.Since(began) > 0 {
			t.Errorf("it waited for %v", time.Since(began))
		}
		o.unconfirmed("operator", "GET /v1/crawls/"+own, "")
		o.unconfirmed("operator", "GET /v1/crawls", "")
	})
}
