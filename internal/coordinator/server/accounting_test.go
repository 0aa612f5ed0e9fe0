package server_test

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// trail returns the caller's audit trail, oldest first, as lines. It reads a few rows at a time.
func (u user) trail(query string) (lines []string) {
	u.t.Helper()
	for cursor, more := "", true; more; {
		page := u.want(200, "GET /v1/audit?limit=5&cursor="+cursor+query, "").json
		for _, event := range page["events"].([]any) {
			e := event.(map[string]any)
			lines = append(lines, fmt.Sprint(e["who"], " ", e["method"], " ", e["path"], " ", e["status"]))
		}
		cursor, more = page["next"].(string)
	}
	slices.Reverse(lines)
	return lines
}

func (u user) awaitFinished(crawl string) (progress map[string]any) {
	u.t.Helper()
	localtest.Eventually(u.t, "the crawl's end", func() bool {
		c := u.want(200, "GET "+crawl, "").json
		progress = c["progress"].(map[string]any)
		return c["state"] == "finished"
	})
	return progress
}

func TestEachChangeHasOneRowInItsTenantsTrail(t *testing.T) {
	cluster, operator := start(t)
	library, other := operator.as(cluster.Tenant(t, "library")), operator.as(cluster.Tenant(t, "other"))
	want, keys := []string{"operator POST /v1/tenants 201"}, 0
	change := func(by user, who string, status int, call, body string) answer {
		t.Helper()
		keys++
		a := by.want(status, call, body, "Idempotency-Key", fmt.Sprint(keys))
		if _, err := by.try(call, body, "Idempotency-Key", fmt.Sprint(keys)); err != nil { // as if the answer had been lost
			t.Fatal(err)
		}
		path, _, _ := strings.Cut(call, "?")
		want = append(want, fmt.Sprint(who, " ", path, " ", status))
		return a
	}
	token := change(library, "library", 201, "POST /v1/tokens", `{"name": "Ada", "role": "admin"}`).json
	ada := library.as(token["token"])
	change(ada, "Ada", 201, "POST /v1/collections", `{"name": "news"}`)
	change(ada, "Ada", 200, "PATCH /v1/collections/news", `{"access": "unlisted", "title": "hunter2"}`)
	list := change(ada, "Ada", 201, "POST /v1/seed-lists", "http://slow.test/hunter2\n").json["id"]
	change(ada, "Ada", 204, fmt.Sprint("DELETE /v1/seed-lists/", list), "")
	crawl := change(ada, "Ada", 201, "POST /v1/crawls", `{"seeds": ["http://slow.test/100000/1"], "headers": {"X-Key": "hunter2"}}`).Header.Get("Location")
	change(ada, "Ada", 200, "POST "+crawl+"/seeds", "http://slow.test/3/1\n")
	change(ada, "Ada", 200, "PATCH "+crawl, `{"weight": 2}`)
	change(operator, "operator", 200, "POST "+crawl+"/suspend", "")
	change(ada, "Ada", 200, "POST "+crawl+"/resume", "")
	change(ada, "Ada", 200, "POST "+crawl+"/cancel", "")
	change(operator, "operator", 204, "DELETE "+crawl, "")
	schedule := change(ada, "Ada", 201, "POST /v1/schedules", `{"cron": "0 0 29 2 *", "crawl": `+endless+`}`).json["id"]
	change(ada, "Ada", 204, fmt.Sprint("DELETE /v1/schedules/", schedule), "")
	upload := change(ada, "Ada", 201, "POST /v1/imports?collection=news&name=hunter2.warc", "WARC/1.0\r\nWARC-Type: warcinfo\r\nContent-Length: 0\r\n\r\n\r\n\r\n").json["id"]
	change(ada, "Ada", 204, fmt.Sprint("DELETE /v1/imports/", upload), "")
	change(operator, "operator", 200, "PATCH /v1/tenants/library", `{"max_running": 3}`)
	change(library, "library", 204, fmt.Sprint("DELETE /v1/tokens/", token["id"]), "")

	library.want(422, "POST /v1/seed-lists", "\n")
	library.want(409, "POST /v1/collections", `{"name": "news"}`)
	library.want(404, "DELETE /v1/collections/none", "", "Idempotency-Key", "refused")
	other.want(404, "PATCH /v1/collections/news", `{"title": "Mine"}`)
	operator.want(200, "PUT /v1/hosts/example.test", `{"delay_ms": 5, "connections": 1}`)

	if got := library.trail(""); !slices.Equal(got, want) {
		t.Errorf("the trail is\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	if got := operator.trail("&tenant=library&who=Ada"); !slices.Equal(got, slices.DeleteFunc(slices.Clone(want), func(line string) bool { return !strings.HasPrefix(line, "Ada") })) {
		t.Errorf("Ada's part is %q", got)
	}
	if got := other.trail("&tenant=library"); !slices.Equal(got, want[:1]) {
		t.Errorf("another tenant sees %q", got)
	}
	if all, future := operator.trail("&since=1d"), operator.trail("&since=9999-01-01"); len(all) != len(want)+2 || len(future) > 0 {
		t.Errorf("the operator sees %q, and %q in the future", all, future)
	}
	whole := string(operator.want(200, "GET /v1/audit", "").raw)
	if strings.Contains(whole, "hunter2") || strings.Contains(whole, token["token"].(string)) || !strings.Contains(whole, `"access=unlisted"`) || !strings.Contains(whole, `"subject":"`+crawl[len("/v1/"):]) {
		t.Errorf("the trail has a secret, or does not say what was published or made: %s", whole)
	}
	library.as(library.want(201, "POST /v1/tokens", `{"name": "Bo", "role": "curator"}`).json["token"]).want(403, "GET /v1/audit", "")
	for _, query := range []string{"since=lately", "cursor=x", "limit=0"} {
		library.want(422, "GET /v1/audit?"+query, "")
	}
}

func TestARowNamesWhatItsCallIsAboutAndNotWhatElseHasChanged(t *testing.T) {
	cluster, operator := start(t)
	library := operator.as(cluster.Tenant(t, "library"))
	operator.want(200, "PATCH /v1/tenants/library", `{"max_running": 1}`)
	change := func(status int, call, body, subject string) (made string) {
		t.Helper()
		id := library.want(status, call, body).json["id"]
		made = fmt.Sprint("crawls/", id)
		row := library.want(200, "GET /v1/audit?limit=1", "").json["events"].([]any)[0].(map[string]any)
		if want := cmp.Or(subject, made); row["subject"] != want {
			t.Errorf("the row of %s is about %v, want %s", call, row["subject"], want)
		}
		return made
	}
	for _, name := range []string{"old", "new"} {
		change(201, "POST /v1/collections", `{"name": "`+name+`"}`, "collections/"+name)
	}
	schedule := library.want(201, "POST /v1/schedules", `{"cron": "0 0 29 2 *", "crawl": `+endless+`}`).json["id"]
	change(201, fmt.Sprint("POST /v1/schedules/", schedule, "/run"), "", "")

	// That run gives way to each of these, or is overtaken in the queue.
	crawl := change(201, "POST /v1/crawls", `{"seeds": ["http://slow.test/100000/1"], "collection": "old"}`, "")
	change(200, "POST /v1/"+crawl+"/suspend", "", crawl)
	change(200, "POST /v1/"+crawl+"/resume", "", crawl)
	upload := change(201, "POST /v1/imports?collection=old", "WARC/1.0\r\nWARC-Type: warcinfo\r\nContent-Length: 0\r\n\r\n\r\n\r\n", "")

	change(200, "PATCH /v1/"+crawl, `{"collection": "new"}`, crawl)
	change(200, "POST /v1/"+crawl+"/cancel", "", crawl)
	change(204, "DELETE /v1/"+crawl, "", crawl)
	change(204, "DELETE /v1/imports/"+path.Base(upload), "", upload)
	change(204, "DELETE /v1/collections/old", "", "collections/old")
}

func TestUsageHasWhatCrawlsHaveSavedAlsoOnceTheyAreDeleted(t *testing.T) {
	cluster, operator := start(t)
	library, other := operator.as(cluster.Tenant(t, "=library")), operator.as(cluster.Tenant(t, "other"))
	library.want(201, "POST /v1/collections", `{"name": "news"}`)
	want := map[string][2]float64{}
	for _, collection := range []string{"news", ""} {
		request := localtest.Hasty(localtest.Seed("site.test", 3+len(collection)))
		request.Collection = collection
		body, _ := json.Marshal(request)
		crawl := library.submit(string(body))
		progress := library.awaitFinished(crawl)
		want[collection] = [2]float64{progress["saved"].(float64), progress["bytes"].(float64)}
		if collection != "" {
			library.want(204, "DELETE "+crawl, "")
		}
	}
	got := map[string][2]float64{}
	for _, row := range library.want(200, "GET /v1/usage?by=collection&from=2000-01&to=9000-01-31", "").json["usage"].([]any) { // The month may have ended meanwhile.
		u := row.(map[string]any)
		sum := got[u["collection"].(string)]
		got[u["collection"].(string)] = [2]float64{sum[0] + u["pages"].(float64), sum[1] + u["new_bytes"].(float64)}
	}
	if fmt.Sprint(got) != fmt.Sprint(want) || want["news"][0] == 0 {
		t.Errorf("the usage is %v, want %v", got, want)
	}
	other.want(200, "GET /v1/usage?tenant=%3Dlibrary", "").has(t, `{"usage": [], "next": null}`)
	operator.want(200, "GET /v1/usage?to=2000-01", "").has(t, `{"usage": []}`)
	for _, file := range []answer{operator.want(200, "GET /v1/usage?format=csv", ""), operator.want(200, "GET /v1/usage", "", "Accept", "text/csv")} {
		rows, err := csv.NewReader(strings.NewReader(string(file.raw))).ReadAll()
		if err != nil || len(rows) < 2 || strings.Join(rows[0], ",") != "month,tenant,pages,new_bytes,stored_byte_days,slot_seconds,browser_seconds" || rows[1][1] != "'=library" {
			t.Errorf("the CSV is %q: %v", rows, err)
		}
	}
	for _, query := range []string{"from=January", "to=2027-13", "from=2027-02&to=2027-01", "by=crawl", "cursor=!"} {
		library.want(422, "GET /v1/usage?"+query, "")
	}
}

func TestUsageAndTrailOutlastTheirTenant(t *testing.T) {
	cluster, operator := start(t)
	library := operator.as(cluster.Tenant(t, "library"))
	library.want(201, "POST /v1/collections", `{"name": "news"}`)
	var table strings.Builder
	for i := range 1500 { // more than one transaction takes
		fmt.Fprintf(&table, "http://site.test/%d\n", i)
	}
	library.want(200, "PUT /v1/collections/news/sites?preview=true", "url\n"+table.String())
	library.want(200, "PUT /v1/collections/news/sites", "url\n"+table.String())
	body, _ := json.Marshal(localtest.Hasty(localtest.Seed("site.test", 3)))
	crawl := library.submit(string(body))
	progress := library.awaitFinished(crawl)
	operator.want(204, "DELETE /v1/tenants/library?confirm=library", "")
	localtest.Eventually(t, "its crawl is gone", func() bool {
		a, err := operator.try("GET "+crawl, "")
		return err == nil && a.StatusCode == 404
	})
	if pages, bytes := operator.used("pages"), operator.used("new_bytes"); pages != progress["saved"] || bytes != progress["bytes"] {
		t.Errorf("the usage has %v pages and %v bytes, and the crawl had %v", pages, bytes, progress)
	}
	want := []string{
		"operator POST /v1/tenants 201", "library POST /v1/collections 201", "library PUT /v1/collections/news/sites 200",
		"library POST /v1/crawls 201", "operator DELETE /v1/tenants/library 204",
	}
	if got := operator.trail("&tenant=library"); !slices.Equal(got, want) {
		t.Errorf("the trail is %q, want %q", got, want)
	}
}
