package faulttest

import (
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func TestAnEmbedThatIsNoLongerExcludedIsFetchedEvenAtALimit(t *testing.T) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{shared: 100, latency: 2 * second})
		c := n.submit(o, `"scope": {"exclude": ["shared-7.jpg"]}, "limits": {"max_bytes": 10000}`)
		n.await("it is beyond its limit", func() bool { return n.timesAsked(o, "/shared-30.jpg") > 0 })
		n.call("PATCH /v1/crawls/"+c.ID, `{"scope": {"exclude": []}}`, nil)
		n.ended(c)
		if n.timesAsked(o, "/shared-7.jpg") == 0 {
			t.Error("the crawl has ended without a picture that it no longer excludes")
		}
	})
}
