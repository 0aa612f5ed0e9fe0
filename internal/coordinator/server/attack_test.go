package server_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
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

func TestNoSlipOfAKeyMakesAPatternForEverything(t *testing.T) {
	_, operator := start(t)
	path := operator.submit(endless)
	for _, slip := range []string{``, `/calendar/|`, `|/calendar/`, `(a|)`, `/?`, `(?i)`, `a*b*`, `(jpg|png|)$`, `^(a|)`, `.*(a|).*`, `^(a|).*$`} {
		operator.want(422, "PATCH "+path, `{"scope": {"exclude": ["x", "`+slip+`"]}}`)
		operator.want(422, "POST /v1/crawls", `{"seeds": ["http://a.test/"], "scope": {"include": ["`+slip+`"]}}`)
	}
	operator.want(200, "PATCH "+path, `{"scope": {"exclude": ["/a(b|)", "^$", "/x?$", "^(a|)$", "^[^?]*$", ".*(a|)b"]}}`)
	operator.want(200, "PATCH "+operator.submit(endless), `{"scope": {"exclude": ["^", "^.*$", ".", "(?s).*"]}}`)
	operator.want(200, "PATCH "+operator.submit(endless), `{"scope": {"exclude": [".*"]}}`) // Each of the three ends its crawl.
}

func TestBodyOfCountlessFaultsIsRefusedBeforeItIsDecoded(t *testing.T) {
	cluster, operator := start(t)
	tenant := operator.as(cluster.Tenant(t, "a"))
	for _, item := range []string{`1,`, `{},`, `[],`, `null,`, `"",`} {
		body := `{"seeds": [` + strings.Repeat(item, 150_000) + `""]}`
		if a := tenant.want(400, "POST /v1/crawls", body); !strings.Contains(string(a.raw), "too many values") {
			t.Errorf("of many %s it says %.200s", item, a.raw)
		}
	}
	tenant.want(400, "POST /v1/crawls", `{`+strings.Repeat(`"a": "",`, 2000)+`"b": ""}`)
	tenant.want(201, "POST /v1/crawls", `{"seeds": [`+strings.Repeat(`"http://a.test/?\\\"[1]:{",`, 2000)+`"http://a.test/"]}`)
}

func TestAnswersAreCountedWhateverTheCallerAccepts(t *testing.T) {
	_, operator := start(t)
	for _, accept := range []string{"json", "application/x+json"} {
		// Only this type is counted, since downloads are not.
		if got := operator.want(200, "GET /v1/me", "", "Accept", accept).Header.Get("Content-Type"); got != "application/json" {
			t.Errorf("Accept: %s gets %s", accept, got)
		}
	}
}

func TestSeedsAfterTheFirstObjectAreNotDroppedInSilence(t *testing.T) {
	_, operator := start(t)
	operator.want(422, "POST "+operator.submit(endless)+"/seeds", `{"seeds": ["http://a.test/"]}`+"\n"+`{"seeds": ["http://b.test/"]}`)
}

func TestRecalledLinkEndsItsDownloadsAndNeverTakesItsTenantsTurns(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	film := make([]byte, 16<<20) // more than a socket holds
	rand.Read(film)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(film) }))
	defer site.Close()
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	operator := user{t, cluster.URL, cluster.Token}
	library := operator.as(cluster.Tenant(t, "library"))
	crawl := library.submit(`{"seeds": ["http://a.test/"], "politeness": {"robots": "ignore"}}`)
	cluster.Await(t, filepath.Base(crawl))
	link := cluster.URL + library.want(200, "POST "+crawl+"/download-link", "").json["url"].(string)
	var stalled io.Reader
	for range 64 {
		resp, err := http.Get(link)
		if err != nil || resp.StatusCode != 200 {
			t.Fatal(resp, err)
		}
		defer resp.Body.Close()
		stalled = resp.Body
	}
	library.want(200, "GET "+crawl+"/log", "")

	library = operator.as(operator.want(200, "POST /v1/tenants/library/token", "").json["token"])
	localtest.Eventually(t, "the old link's downloads have all ended", func() bool {
		return bytes.Contains(operator.want(200, "GET /metrics", "").raw, []byte(`fairshare_api_calls_total{operation="download-warc",status="200"} 64`))
	})
	if _, err := io.Copy(io.Discard, stalled); err == nil {
		t.Error("the recalled link has delivered the whole archive")
	}
	operator.as("").want(200, "GET "+library.want(200, "POST "+crawl+"/download-link", "").json["url"].(string), "")
}

func TestWhatOnlyLooksLikeASettingIsRefused(t *testing.T) {
	_, operator := start(t)
	// A client that copies a crawl would otherwise archive the site's login page.
	operator.want(422, "POST /v1/crawls", `{"seeds": ["http://a.test/"], "headers": {"Authorization": "[redacted]"}}`)
	// The URL standard would drop the breaks, and make one seed of them all.
	for _, text := range []string{"http://a.test/\rhttp://b.test/\r", "# ours\rhttp://a.test/\nhttp://b.test/\n", "http://a.test/\tThe Gazette\nhttp://b.test/"} {
		operator.want(200, "POST /v1/seed-lists/preview", text).has(t, `{"seeds": ["http://a.test/", "http://b.test/"]}`)
	}
}
