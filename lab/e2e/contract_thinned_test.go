package e2e

// This test is of the runs that keep_days has thinned, as it did before format 15.

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// publicPages returns what the public gets for each good capture of a collection, by its link.
func (u user) publicPages(collection string) map[string]string {
	pages := map[string]string{}
	for line := range strings.Lines(string(u.cited(collection, "/cdx?output=json&filter==status:200&url=news.test/*").body)) {
		var c struct{ URL, Timestamp string }
		if err := json.Unmarshal([]byte(line), &c); err != nil {
			u.Fatalf("%q: %v", line, err)
		}
		link := "/" + c.Timestamp + "id_/" + c.URL
		pages[link] = string(u.cited(collection, link).body)
	}
	return pages
}

func (u user) addedPages(collection string) (added []string) {
	var list struct {
		Changes   []struct{ URL, After string }
		Unindexed int `json:"unindexed_crawls"`
	}
	eventually(u.T, "the collection is indexed", func() bool {
		list.Unindexed = 1
		return json.Unmarshal(u.poll("/v1/collections/"+collection+"/changes?kind=added").body, &list) == nil && list.Unindexed == 0
	})
	for _, c := range list.Changes {
		added = append(added, c.URL+" "+c.After)
	}
	return added
}

func (u user) runOf(schedule string) string {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Links have whole seconds.
	id := u.call(201, "POST", schedule+"/run", "").text("id")
	eventually(u.T, "the run has finished", func() bool { return u.poll("/v1/crawls/"+id).text("state") == "finished" })
	return id
}

func (u user) pruneAll(schedule string) {
	u.call(200, "PATCH", schedule, `{"keep_days": 0.00001}`)
	eventually(u.T, "no run is listed", func() bool {
		return strings.Contains(string(u.poll("/v1/crawls?schedule="+strings.TrimPrefix(schedule, "/v1/schedules/")).body), `"crawls":[]`)
	})
	u.call(200, "PATCH", schedule, `{"keep_days": null}`)
}

func TestRunsThatFormat14HasThinnedKeepAllThatTheyHad(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]string{"copies": `"dedup": false`, "a chain of revisits": `"dedup": true`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			upgradeThinnedRuns(t, settings)
		})
	}
}

func upgradeThinnedRuns(t *testing.T, settings string) {
	web := newInternet(t)
	var edition atomic.Int64
	seed := web.site("news.test", routes{
		"/": func(w http.ResponseWriter, r *http.Request) {
			html(fmt.Sprint("<a href=/minutes>Edition</a> ", edition.Add(1)))(w, r)
		},
		"/minutes": html(fmt.Sprint(rand.New(rand.NewPCG(1, 1)).Perm(5000))),
	})
	var schedule string
	var runs, added []string
	var had map[string]string
	u, _ := upgradeEagerly(t, 14, web, func(u user) {
		u.call(201, "POST", "/v1/collections", `{"name": "news", "access": "public"}`)
		u.submit(seed, hasty, `"collection": "news", "scope": {"kind": "page"}`).until("finished") // The starting point lacks the minutes.
		made := u.call(201, "POST", "/v1/schedules", fmt.Sprintf(`{"cron": "@yearly", %s, "crawl": {"seeds": [%q], %s}}`, settings, seed, hasty))
		schedule = "/v1/schedules/" + made.text("id")
		for range 4 {
			runs = append(runs, u.runOf(schedule))
			u.call(200, "PATCH", "/v1/crawls/"+runs[len(runs)-1], `{"collection": "news"}`)
		}
		u.pruneAll(schedule)
		eventually(t, "the runs are thinned", func() bool {
			had = u.publicPages("news")
			return len(had) == 5+1 && !slices.ContainsFunc(runs, func(id string) bool { return len(u.storeFiles("warc", id, "listing-*")) == 0 })
		})
		added = u.addedPages("news")
	})
	wantAll := func(collection, when string) {
		t.Helper()
		var has map[string]string
		eventually(t, collection+" has all its pages "+when, func() bool {
			has = u.publicPages(collection)
			maps.DeleteFunc(has, func(link, _ string) bool { return had[link] == "" })
			return maps.Equal(has, had)
		})
	}
	wantAll("news", "after the upgrade")
	u.call(200, "PATCH", schedule, `{"crawl": {"collection": "news"}}`)
	runs = append(runs, u.runOf(schedule), u.runOf(schedule))
	u.pruneAll(schedule)
	if now := u.addedPages("news"); len(added) > 0 || len(now) > 0 {
		t.Errorf("the added pages were %v, and are %v", added, now)
	}
	wantAll("news", "after more runs are pruned")
	if had = u.publicPages("news"); len(had) != 6+4 {
		t.Fatalf("%d captures are left", len(had))
	}

	u.call(204, "DELETE", schedule, "")
	u.call(409, "DELETE", "/v1/collections/news", "")
	u.call(201, "POST", "/v1/collections", `{"name": "renamed", "access": "public"}`)
	var listed, pruned struct{ Crawls []struct{ ID string } }
	for path, into := range map[string]any{"": &listed, "&pruned=true": &pruned} {
		if err := json.Unmarshal(u.call(200, "GET", "/v1/crawls?collection=news"+path, "").body, into); err != nil {
			t.Fatal(err)
		}
	}
	if len(pruned.Crawls) != len(runs) {
		t.Fatalf("the pruned runs are %v, and not %v", pruned.Crawls, runs)
	}
	for _, c := range append(pruned.Crawls, listed.Crawls...) {
		u.call(200, "PATCH", "/v1/crawls/"+c.ID, `{"collection": "renamed"}`)
	}
	u.call(204, "DELETE", "/v1/collections/news", "")
	wantAll("renamed", "once they are moved")

	u.call(204, "DELETE", "/v1/crawls/"+runs[0], "") // In a chain, it has the original of the minutes.
	maps.DeleteFunc(had, func(_, page string) bool { return strings.HasSuffix(page, "</a> 2") })
	u.call(204, "DELETE", "/v1/crawls/"+runs[2], "")
	maps.DeleteFunc(had, func(_, page string) bool { return strings.HasSuffix(page, "</a> 4") })
	eventually(t, "those runs are examined", func() bool {
		return len(u.storeFiles("warc", runs[2], "*.warc.gz")) == 0 && !strings.Contains(string(u.poll("/v1/me").body), "unexamined")
	})
	wantAll("renamed", "once two runs are erased")
	u.call(204, "DELETE", "/v1/collections/renamed?erase_pruned=true", "")
	u.call(204, "DELETE", "/v1/crawls/"+listed.Crawls[0].ID, "")
	eventually(t, "the runs' room is free", func() bool { return strings.Contains(string(u.poll("/v1/me").body), `"bytes":0`) })
}
