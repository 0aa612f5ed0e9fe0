package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestPreviewCountsTheQueueWithOrWithoutAHolder(t *testing.T) {
	cluster, operator := start(t)
	library := operator.as(cluster.Tenant(t, "library"))
	var seeds []string
	for day := range 30 {
		seeds = append(seeds, fmt.Sprintf(`"http://a.test/%s/%d"`, []string{"calendar", "news", "news"}[day%3], day))
	}
	// After robots.txt it rests for an hour, so every seed stays in the queue.
	crawl := library.submit(`{"politeness": {"delay_ms": 3600000}, "seeds": [` + strings.Join(seeds, ",") + `]}`)
	localtest.Eventually(t, "its start is timed and its queue committed", func() bool {
		starts := operator.want(200, "GET /v1/cluster/promises", "").json["starts"].(map[string]any)
		return starts["count"] == 1.0 && library.want(200, "GET "+crawl, "").json["pending"] == 30.0
	})
	preview := "POST " + crawl + "/exclusion-preview"
	library.want(200, preview, `{"pattern": "/calendar/"}`).has(t, `{"pending": 30, "examined": 30, "matching": 10}`)

	library.want(200, "POST "+crawl+"/suspend", "")
	localtest.Eventually(t, "nobody holds it", func() bool {
		return strings.Contains(string(library.want(200, "GET "+crawl+"/partitions", "").raw), `"worker":null`)
	})
	library.want(200, preview, `{"pattern": "calendar/27$"}`).has(t, `{"matching": 1, "examples": ["http://a.test/calendar/27"]}`)
	library.want(200, preview, `{"pattern": "nothing"}`).has(t, `{"matching": 0, "examples": []}`)
	library.want(422, preview, `{"pattern": "("}`)
	library.want(200, "POST "+crawl+"/cancel", "")
	library.want(409, preview, `{"pattern": "x"}`)
}
