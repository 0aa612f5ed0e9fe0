package faulttest

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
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
		if pages, found := n.captures(o.url("/")), n.findIndexed(searchNews+"levee*"); len(pages) != 4 || found.Total != 4 {
			t.Errorf("of 4 editions, %d can be replayed and %d are found", len(pages), found.Total)
		}
	})
}

func TestKeepDaysLeavesTheCopiesOfAnEditionThatScriptsBuilt(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.restart("r0")
		o := n.open(outlet{scripted: true})
		edition := func(number int) func() {
			return func() {
				o.edition = number
				o.special = map[string][2]string{"/": {"text/html", `<script src="/app.js"></script>`}, "/data/": {"application/json", fmt.Sprint("levee", number)}}
			}
		}
		n.pruneRuns(o, `"render": "all"`, edition(1), edition(1), edition(1), edition(2), edition(2), edition(2))
		if pages, found := n.captures(o.url("/")), n.findIndexed(searchNews+"levee*"); len(pages) != 6 || found.Total != 2 {
			t.Errorf("%d captures stay, and %d editions are found", len(pages), found.Total)
		}
	})
}

func TestKeepDaysLeavesTheEditionsThatDifferOnlyInAScriptsPicture(t *testing.T) {
	t.Parallel()
	for _, pictures := range [][]int{{1, 2, 3, 4}, {1, 1, 1, 1}} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			n.restart("r0")
			o := n.open(outlet{scripted: true})
			var editions []func()
			for _, picture := range pictures {
				editions = append(editions, func() {
					o.special = map[string][2]string{"/": {"text/html", `<script src="/app.js"></script>`}, "/data/": {"application/json", fmt.Sprintf("only the picture /cartoon-%d.jpg", picture)}}
				})
			}
			n.pruneRuns(o, `"render": "all"`, editions...)
			if pages := n.captures(o.url("/")); len(pages) != len(pictures) {
				t.Errorf("%d captures stay of the editions %v", len(pages), pictures)
			}
		})
	}
}
