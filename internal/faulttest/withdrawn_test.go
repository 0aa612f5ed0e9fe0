package faulttest

import (
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func TestARunThatLeavesWhileAnotherRunsLeavesExactlyWhatThatNeeds(t *testing.T) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.call("POST /v1/collections", `{"name": "other"}`, nil)
		o := n.open(outlet{listed: 1, images: 4, shared: 1, articles: 1})
		first := n.crawl(o, onlyNew)
		n.edit(func() { o.articles++ })
		n.submit(o, onlyNew+`, "politeness": {"delay_ms": 3000}`)
		n.await("it has read the collection", func() (has bool) { n.edit(func() { has = o.asked["/story/2"] > 0 }); return has })
		n.move(first, "other")
		if left := n.captures(o.url("/img/1-3.jpg")); len(left) > 0 {
			n.Errorf("a picture that nothing needs has the captures %v", left)
		}
		n.awaitCaptures(o.url("/story/2"), 1)
		n.await("its style is listed", func() bool { return len(n.captures(o.url("/site.css"))) > 0 })
		n.wantWhole(o, 2, 2)
	})
}
