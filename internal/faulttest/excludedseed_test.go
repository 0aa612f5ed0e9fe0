package faulttest

import (
	"fmt"
	"testing"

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
		var breach error
		if n.timesAsked(other, "/story/2") == 0 {
			breach = fmt.Errorf("the retry has not asked for %s", other.url("/story/2"))
		}
		knownbug.Shows(t, "2296", breach)
	})
}
