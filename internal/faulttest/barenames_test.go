package faulttest

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestASeedWithoutASchemeThatHTTPHasServedDoesNotCountAsFailed(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		var c api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q]}`, o.host), &c)
		if c = n.ended(c); n.timesAsked(o, "/story/3") == 0 || len(c.Warnings) > 0 {
			n.Fatalf("it ended at %+v, and warns %+v", c.Progress, c.Warnings)
		}
		var breach error
		if c.Progress.Failed > 0 {
			breach = fmt.Errorf("progress.failed is %d, and the skips are %v", c.Progress.Failed, c.Skips)
		}
		knownbug.Shows(t, "2048", breach)
	})
}
