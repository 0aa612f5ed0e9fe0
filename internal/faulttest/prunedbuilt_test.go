package faulttest

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestKeepDaysLeavesEachEditionThatScriptsBuilt(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.restart("r0")
		o := n.open(outlet{scripted: true})
		edition := func() {
			o.edition++
			o.special = map[string][2]string{
				"/":      {"text/html", `<script src="/app.js"></script>`},
				"/data/": {"application/json", fmt.Sprint("levee", o.edition)},
			}
		}
		n.pruneRuns(o, `"render": "all"`, edition, edition, edition, edition)
		if data := n.publicBodies(o.url("/data/")); data != "levee1levee2levee3levee4" {
			t.Errorf("the public gets only %q of the script's data", data)
		}
		var breach error
		if pages, found := n.captures(o.url("/")), n.findIndexed(searchNews+"levee*"); len(pages) != 4 || found.Total != 4 {
			breach = fmt.Errorf("of 4 editions, %d can be replayed and %d are found", len(pages), found.Total)
		}
		knownbug.Shows(t, "2401", breach)
	})
}
