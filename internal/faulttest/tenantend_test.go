package faulttest

// These tests delete a tenant.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

// as makes some calls with another token.
func (n *newsroom) as(token string, calls func()) {
	defer func(own string) { n.token = own }(n.token)
	n.token = token
	calls()
}

func (n *newsroom) tenants() (list api.TenantList) {
	n.as("operator", func() { n.call("GET /v1/tenants", "", &list) })
	return list
}

func (n *newsroom) deleteLibrary() {
	n.as("operator", func() {
		// If an answer was lost, a repeat without a key finds no tenant.
		if answer := n.ask(&n.api, "DELETE /v1/tenants/library?confirm=library", ""); answer.Code != http.StatusNoContent && answer.Code != http.StatusNotFound {
			n.Fatalf("the deletion got %d %s", answer.Code, answer.Body)
		}
	})
}

// archived returns the ids of the crawls, collections, seed lists and generations of packs of which the store has objects.
func (n *newsroom) archived() (ids []string) {
	for _, object := range n.store.Objects() {
		if path := append(strings.Split(object.Name, "/"), ""); !slices.Contains([]string{"ledger", "catalog", "ended", "audit"}, path[0]) {
			ids = append(ids, path[1])
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

func TestADeletedTenantLeavesNothingAndHarmsNoOtherAmongFaults(t *testing.T) {
	amongFaults(t, func(n *newsroom, d *dice) {
		n.receiveEvents(newDice(1))
		n.restart("w1")
		keysOf, o := n.watchKeys(), n.open(smallOutlet())
		var neighbour api.Credentials // Its name begins like the other's.
		var theirs api.Crawl
		var download string
		n.as("operator", func() { n.call("POST /v1/tenants", `{"name": "library2"}`, &neighbour) })
		n.as(neighbour.Token, func() {
			n.call("POST /v1/collections", `{"name": "news", "access": "public"}`, nil)
			theirs = n.crawl(o, `"name": "theirs"`)
			time.Sleep(20 * time.Minute)
			download = n.ask(&n.api, "GET /v1/crawls/"+theirs.ID+"/warc", "").Body.String()
		})
		before, neighbourBytes := n.archived(), n.tenants().Tenants[1].Bytes

		made := n.pruneRuns(o, `"name": "run"`, func() {}, func() { o.articles++ }, func() { o.articles++ })
		originals, revisits := n.restoredRun(o)
		lending, borrowing := n.crawl(o, `"name": "lends"`), n.crawl(o, onlyNew)
		n.delete(lending)
		slow := n.open(outlet{listed: 500, articles: 500, latency: 5 * second})
		running, suspended := n.submit(slow, `"name": "runs"`), n.submit(slow, `"name": "rests"`)
		n.call("POST /v1/crawls/"+suspended.ID+"/suspend", "", nil)
		made = append(made, originals.ID, revisits.ID, lending.ID, borrowing.ID, running.ID, suspended.ID)
		for folder, body := range map[string]string{
			"schedules": fmt.Sprintf(`{"cron": "* * * * *", "crawl": {"seeds": [%q], "collection": "news"}}`, slow.url("/")), "seed-lists": o.url("/"),
			"blocks": `{"url": "http://a.test/", "reason": "an order"}`, "webhooks": `{"url": "http://hooks.test/"}`, "tokens": `{"name": "Ada", "role": "admin"}`,
		} {
			var thing struct{ ID string }
			n.call("POST /v1/"+folder, body, &thing)
			made = append(made, thing.ID)
		}
		for i, settings := range []string{`"every": "daily"`, `"every": "never"`, `"every": "daily", "scope": {"kind": "page"}`, `"every": "daily", "scope": {"kind": "page"}`} {
			var site api.Site
			n.call("POST /v1/collections/news/sites", fmt.Sprintf(`{"url": "%s%d", %s}`, o.url("/story/"), i+1, settings), &site)
			made = append(made, site.ID)
		}
		time.Sleep(d.between(0, 2*time.Minute))
		var used, stillUsed api.UsageList
		n.call("GET /v1/usage", "", &used)
		if n.replay(o, "2100", "/story/3"); len(keysOf(made)) == 0 {
			n.Fatal("the test does not see the ledger's keys")
		}

		n.deleteLibrary()
		n.wantStatus(http.StatusUnauthorized, "GET /v1/crawls", "")
		if page, home := n.ask(&n.public, "GET /library/news/", ""), n.ask(&n.public, "GET /", "").Body.String(); page.Code != http.StatusNotFound || strings.Contains(home, "/library/") || !strings.Contains(home, "/library2/") {
			n.Errorf("the public gets %d, and the home page %s", page.Code, home)
		}
		if list := n.tenants(); len(list.Tenants) != 1 || len(list.Deleting) != 1 || list.Deleting[0].Bytes == 0 {
			n.Errorf("the tenants are %+v", list)
		}
		for oldDisk, faults := n.kv.Disk(), 0; faults < 12; faults++ {
			switch time.Sleep(d.between(0, pick(d, 3*second, 20*second))); d.below(4) {
			case 0:
				n.kills["c0"]()
				n.kv.Bootstrap(pick(d, emptyDisk(), oldDisk))
				n.restart("c0")
			default:
				n.restart(pick(d, "c0", "c0", "w0", "w1"))
			}
		}
		n.await("the deletion has ended", func() bool { return len(n.tenants().Deleting) == 0 })
		var asked int
		n.edit(func() { asked = len(slow.began) })
		time.Sleep(65 * time.Minute) // The ledger remembers a crawl's deletion for an hour.

		if n.edit(func() { asked -= len(slow.began) }); asked != 0 {
			n.Errorf("its crawls have made %d more requests", -asked)
		}
		if after := n.archived(); !slices.Equal(after, before) {
			n.Errorf("the store had\n%q\nbefore the tenant had anything, and now has\n%q", before, after)
		}
		if left := slices.DeleteFunc(keysOf(made), func(key string) bool { return !n.kv.Disk().Has(key) }); len(left) > 0 {
			n.Errorf("the ledger still has %q", left)
		}
		n.as(neighbour.Token, func() {
			if n.ask(&n.api, "GET /v1/crawls/"+theirs.ID+"/warc", "").Body.String() != download || n.use().Bytes != neighbourBytes {
				n.Errorf("the neighbour's archive has changed, or its %d bytes: %+v", neighbourBytes, n.use())
			}
		})
		n.token = "operator"
		var all api.CrawlPage
		if n.call("GET /v1/crawls", "", &all); len(all.Crawls) != 1 {
			n.Errorf("the crawls are %+v", all.Crawls)
		}
		var schedules struct{ Schedules []api.Schedule }
		if n.call("GET /v1/schedules", "", &schedules); len(schedules.Schedules) != 0 {
			n.Errorf("the schedules are %+v", schedules)
		}
		if n.call("GET /v1/usage?tenant=library", "", &stillUsed); len(stillUsed.Usage) != 1 || stillUsed.Usage[0].Pages < max(1, used.Usage[0].Pages) {
			n.Errorf("its usage was %+v, and is now %+v", used, stillUsed)
		}
		var trail api.AuditList // What the leader has deleted has no rows.
		if n.call("GET /v1/audit?tenant=library", "", &trail); len(trail.Events) < len(made)/2 || trail.Events[0].Path != "/v1/tenants/library" || trail.Events[0].Who != "operator" {
			n.Errorf("its trail is %+v", trail)
		}
		n.wantStatus(http.StatusConflict, "POST /v1/tenants", `{"name": "library"}`)
	})
}

func TestDamageDoesNotKeepADeletedTenantsFiles(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"import", "crawl", "records"} {
		for _, isHeld := range []bool{false, true} {
			t.Run(fmt.Sprint(lost, "/", isHeld), func(t *testing.T) {
				whenRetired(t, func(n *newsroom) {
					originals, revisits := n.restoredRun(n.open(smallOutlet()))
					n.loseUnseen(map[string]string{"import": "warc/" + revisits.ID, "crawl": "warc/" + originals.ID + "/", "records": "ended/segments/"}[lost])
					if isHeld {
						n.delete(originals)
						time.Sleep(15 * time.Minute)
						n.wantHeld(originals.ID, "damage")
					}
					n.deleteLibrary()
					n.await("nothing is left", func() bool { return len(n.tenants().Deleting) == 0 && n.storedBytes("warc/") == 0 })
				})
			})
		}
	}
}

func TestATenantWithMoreThanOneStepTakesIsDeletedWhileTheStoreIsFull(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		for i := range 110 {
			n.call("POST /v1/collections", fmt.Sprintf(`{"name": "c%d"}`, i), nil)
			n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "@yearly", "crawl": {"seeds": [%q], "collection": "c%d"}}`, o.url("/"), i), nil)
			n.call("POST /v1/blocks", fmt.Sprintf(`{"url": "http://a.test/%d", "reason": "an order"}`, i), nil)
			n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "scope": {"kind": "page"}, "politeness": {"delay_ms": 0}}`, o.url("/app.js")), nil)
		}
		n.await("all have ended", func() bool { return n.use().Running+n.use().Queued == 0 })
		time.Sleep(time.Minute)
		n.full.Store(true)
		n.deleteLibrary()
		n.await("its files have gone", func() bool { return n.storedBytes("warc/") == 0 })
		n.full.Store(false)
		n.await("nothing is left", func() bool { return len(n.tenants().Deleting) == 0 })
	})
}

func TestATenantIsDeletedOnlyByItsNameAndNeverComesBack(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		n.wantStatus(http.StatusForbidden, "DELETE /v1/tenants/library?confirm=library", "")
		n.token = "operator"
		for _, query := range []string{"", "?confirm=", "?confirm=true", "?confirm=Library"} {
			n.wantStatus(http.StatusUnprocessableEntity, "DELETE /v1/tenants/library"+query, "")
		}
		n.wantStatus(http.StatusNotFound, "DELETE /v1/tenants/operator?confirm=operator", "")
		n.wantStatus(http.StatusOK, "GET /v1/tenants/library", "")
		n.wantStatus(http.StatusNoContent, "DELETE /v1/tenants/library?confirm=library", "")
		for _, call := range []string{"GET %s", "PATCH %s", "POST %s/token", "DELETE %s/token", "DELETE %s/sign-in", "DELETE %s?confirm=library"} {
			n.wantStatus(http.StatusNotFound, fmt.Sprintf(call, "/v1/tenants/library"), "{}")
		}
		n.wantStatus(http.StatusConflict, "POST /v1/tenants", `{"name": "library"}`)
	})
}
