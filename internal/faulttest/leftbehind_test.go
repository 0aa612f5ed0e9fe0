package faulttest

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestAPageThatHasFailedDoesNotWaitBehindWhatIsNew(t *testing.T) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(1)
		n.edit(func() { o.broken["/story/1"] = 403 })
		n.crawl(o, onlyNew)
		n.edit(func() { delete(o.broken, "/story/1") })
		n.links(o, "/", "/today")
		n.links(o, "/today", stories(1, 80)...)
		n.crawl(o, onlyNew+`, "limits": {"max_pages": 40}`)
		n.wantWhole(o, 1, 1)
	})
}

func TestABacklogIsNotQueuedBeyondARunsLimit(t *testing.T) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "limits": {"max_pages": 16}`
		o := n.openWithSection(400)
		n.crawl(o, watch)
		var breach error
		if c := n.crawl(o, watch); c.Progress.Discovered > 200 {
			breach = fmt.Errorf("a run of 16 pages has queued %d URLs", c.Progress.Discovered)
		}
		knownbug.Shows(n.T, "256", breach)
	})
}
