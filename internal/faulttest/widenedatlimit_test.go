package faulttest

import (
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestAnEmbedThatIsNoLongerExcludedIsFetchedEvenAtALimit(t *testing.T) {
	t.Parallel()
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

func TestACancelWarnsOfTheEmbedsThatSavedPagesLack(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const embeds = 100
		o := n.open(outlet{shared: embeds, latency: 2 * second})
		c := n.submit(o, `"scope": {"kind": "page"}`)
		n.await("it has saved some embeds", func() bool {
			n.call("GET /v1/crawls/"+c.ID, "", &c)
			return c.Progress.Saved > 5
		})
		if len(c.Warnings) > 0 {
			t.Errorf("while it runs it warns %+v", c.Warnings)
		}
		n.call("POST /v1/crawls/"+c.ID+"/cancel", "", nil)
		c = n.ended(c)
		if w := c.Warnings; len(w) != 1 || w[0].Code != crawl.WarnEmbedsLeft || w[0].Count != c.Pending || c.Pending < embeds/2 || w[0].Example == "" {
			t.Errorf("with %d pending it warns %+v", c.Pending, w)
		}
		if again := n.crawl(o, `"scope": {"kind": "page"}`); again.Pending > 0 || len(again.Warnings) > 0 {
			t.Errorf("the advice leaves %d pending, and %+v", again.Pending, again.Warnings)
		}
	})
}
