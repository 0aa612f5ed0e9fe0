package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestARetryKeepsAHostWhoseOnlyListedSeedWasExcluded(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, other := n.openWithSection(0), n.openWithSection(0)
		n.links(o, "/", "/section", other.url("/story/1"))
		n.links(o, "/section", other.url("/story/2"))
		n.edit(func() { o.broken = map[string]int{"/section": 403} })
		var list struct{ ID string }
		n.call("POST /v1/seed-lists", o.url("/")+"\n"+other.url("/drafts")+"\n", &list)
		var c, retry api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seed_list": %q, "scope": {"kind": "host", "exclude": ["/drafts"]}}`, list.ID), &c)
		n.ended(c)
		n.wantAskedFor(other, "/story/1", true)
		n.edit(func() { o.broken = nil })
		n.call("POST /v1/crawls/"+c.ID+"/retry", "", &retry)
		n.ended(retry)
		n.wantAskedFor(other, "/story/2", true)
		n.wantAskedFor(other, "/drafts", false)
		var report struct {
			Total  struct{ Failed int }
			Errors []struct{ URL string } `json:"latest_errors"`
		}
		if n.call("GET /v1/crawls/"+c.ID+"/report?top=10", "", &report); report.Total.Failed != 1 || len(report.Errors) != 1 || retry.SeedCount != 1 {
			t.Errorf("the report has %+v, and the retry has %d seeds", report, retry.SeedCount)
		}
	})
}

func TestARetryKeepsAFolderWhoseListedSeedTheCrawlNeverCameTo(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, slow := n.openWithSection(0), n.open(outlet{latency: 20 * second})
		n.links(o, "/section", slow.url("/folder99/more"), slow.url("/unlisted/more"))
		n.edit(func() { o.broken = map[string]int{"/section": 404} })
		seeds := o.url("/section") + "\n"
		for i := range 100 {
			seeds += slow.url(fmt.Sprintf("/folder%d/", i)) + "\n"
		}
		var list struct{ ID string }
		n.call("POST /v1/seed-lists", seeds, &list)
		var c, retry api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seed_list": %q, "scope": {"kind": "prefix"}}`, list.ID), &c)
		n.await("it has saved some", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Saved > 3 })
		n.call("POST /v1/crawls/"+c.ID+"/cancel", "", nil)
		n.ended(c)
		n.wantAskedFor(slow, "/folder99/", false)
		n.edit(func() { o.broken = nil })
		n.call("POST /v1/crawls/"+c.ID+"/retry", fmt.Sprintf(`{"urls": [%q]}`, o.url("/section")), &retry)
		n.ended(retry)
		n.wantAskedFor(slow, "/folder99/more", true)
		n.wantAskedFor(slow, "/unlisted/more", false)
	})
}

func TestACancelledCrawlKnowsTheListedSeedsThatItNeverCameTo(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{articles: 40, latency: 20 * second})
		var seeds string
		for _, path := range stories(1, 30) {
			seeds += o.url(path) + "\n"
		}
		var list struct{ ID string }
		n.call("POST /v1/seed-lists", seeds, &list)
		var c api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seed_list": %q, "scope": {"kind": "page"}}`, list.ID), &c)
		n.await("it has saved some", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Saved > 0 })
		n.call("POST /v1/crawls/"+c.ID+"/cancel", "", nil)
		count := func() int {
			return len(strings.Fields(n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/seeds", "").Body.String()))
		}
		if got := count(); got != 30 {
			n.Fatalf("with its list it knows %d seeds", got)
		}
		n.call("DELETE /v1/seed-lists/"+list.ID, "", nil)
		time.Sleep(time.Hour)
		var breach error
		if got := count(); got != 30 {
			breach = fmt.Errorf("it knows %d of 30 seeds", got)
		}
		knownbug.Shows(t, "2048", breach)
	})
}
