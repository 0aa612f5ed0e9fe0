package faulttest

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

// To the nodes, a year in which they are off is a clock that is a year ahead when they start.
func TestAClockThatIsAheadFromTheStartPrunesNoRunEarly(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		var s api.Schedule
		n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "* * * * *", "keep_days": 0.01, "crawl": {"seeds": [%q]}}`, n.open(outlet{listed: 1, articles: 1}).url("/")), &s)
		n.await("there is a run", func() bool { n.call("GET /v1/schedules/"+s.ID, "", &s); return s.LastCrawl != nil })
		n.call("PATCH /v1/schedules/"+s.ID, `{"cron": "@yearly"}`, nil)
		run := n.ended(api.Crawl{ID: *s.LastCrawl})
		isPruned := func() bool { return n.ask(&n.api, "GET /v1/crawls/"+run.ID, "").Code == http.StatusNotFound }
		n.kills["w0"]()
		n.kills["c0"]()
		time.Sleep(366 * 24 * time.Hour)
		n.restart("c0")
		n.restart("w0")
		if time.Sleep(5 * time.Minute); isPruned() {
			t.Error("a run that is to stay for 14 minutes has gone after 5")
		}
		n.await("it is pruned", isPruned)
	})
}
