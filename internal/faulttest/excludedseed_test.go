package faulttest

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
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
