package server_test

import (
	"strings"
	"testing"
)

func TestChangingATokenRecallsItsDownloadLinks(t *testing.T) {
	cluster, operator := start(t)
	thief, stranger := operator.as(cluster.Tenant(t, "library")), operator.as("")
	crawl := thief.submit(endless)
	link := func(u user) string {
		return "GET " + u.want(200, "POST "+crawl+"/download-link", "").json["url"].(string)
	}

	stolen := link(thief)
	stranger.want(200, stolen, "")
	library := operator.as(operator.want(200, "POST /v1/tenants/library/token", "").json["token"])
	stranger.want(401, stolen, "")

	fresh := link(library)
	stranger.want(200, fresh, "")
	operator.want(204, "DELETE /v1/tenants/library/token", "")
	stranger.want(401, fresh, "")
	stranger.want(200, link(operator), "")
}

func TestListOfHugeCrawlsComesInPagesOfBoundedSize(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector, on one thread, its megabytes of JSON starve the ledger")
	}
	cluster, operator := start(t)
	tenant := operator.as(operator.want(201, "POST /v1/tenants", `{"name": "hoarder", "max_running": 0}`).json["token"])
	seed := `"http://a.test/` + strings.Repeat("x", 1000) + `"`
	const crawls = 20
	for range crawls {
		tenant.submit(`{"seeds": [` + strings.Repeat(seed+",", 1000) + seed + `]}`)
	}
	listed := map[any]bool{}
	for cursor := any(""); cursor != nil; {
		page := operator.as(cluster.Token).want(200, "GET /v1/crawls?limit=1000&cursor="+cursor.(string), "")
		if len(page.raw) > 10<<20 {
			t.Fatalf("one reply has %d MiB", len(page.raw)>>20)
		}
		for _, c := range page.json["crawls"].([]any) {
			listed[c.(map[string]any)["id"]] = true
		}
		cursor = page.json["next"]
	}
	if len(listed) != crawls {
		t.Errorf("%d of %d crawls were listed", len(listed), crawls)
	}
}
