package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// used sums one field of the caller's usage over all months.
func (u user) used(field string) (sum float64) {
	u.t.Helper()
	for _, row := range u.want(200, "GET /v1/usage", "").json["usage"].([]any) {
		sum += row.(map[string]any)[field].(float64)
	}
	return sum
}

func TestUsageHasTheTimeOfSlowAnswersAndOfBusyScripts(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-time.After(400 * time.Millisecond) // The site is that slow, so a busy machine can only add to the times.
		w.Header().Set("Content-Type", "text/html")
		fmt.Fprint(w, `<p>News<script>let n = 0; for (let i = 0; i < 1e7; i++) n += i; document.title = n</script>`)
	}))
	t.Cleanup(site.Close)
	cluster := localtest.StartRendering(t, "*="+site.Listener.Addr().String())
	operator := user{t, cluster.URL, cluster.Token}
	for render, wantsBrowser := range map[string]bool{"all": true, "off": false} {
		tenant := operator.as(cluster.Tenant(t, render))
		tenant.awaitFinished(tenant.submit(`{"seeds": ["http://` + render + `.test/"], "render": "` + render + `"}`))
		if slots, browsers := tenant.used("slot_seconds"), tenant.used("browser_seconds"); slots < 0.3 || (browsers > 0) != wantsBrowser {
			t.Errorf("with render %s, it has %v slot-seconds and %v browser-seconds", render, slots, browsers)
		}
	}
}

func TestAnImportCountsItsCapturesAndItsStorage(t *testing.T) {
	long.AndWithRace(t)
	cluster, operator := start(t)
	c := cluster.Finished(t, localtest.Hasty(localtest.Seed("site.test", 5)))
	library := operator.as(cluster.Tenant(t, "library"))
	library.want(201, "POST /v1/collections", `{"name": "old"}`)
	upload := library.want(201, "POST /v1/imports?collection=old", string(operator.want(200, "GET /v1/crawls/"+c.ID+"/warc", "").raw))
	progress := library.awaitFinished(fmt.Sprint("/v1/crawls/", upload.json["id"]))
	localtest.Eventually(t, "the storage's count", func() bool { return library.used("stored_byte_days") > 0 })
	library.want(204, fmt.Sprint("DELETE /v1/imports/", upload.json["id"]), "")
	if pages, bytes := library.used("pages"), library.used("new_bytes"); pages < 5 || pages != progress["saved"] || bytes != progress["bytes"] {
		t.Errorf("the usage has %v pages and %v bytes, and the import %v", pages, bytes, progress)
	}
}
