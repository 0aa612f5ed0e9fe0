package model

import (
	"os"
	"strconv"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/long"
)

// A rule is one that a variant of the protocol can lack.
type rule string

const (
	fence                    rule = "the ledger takes commits only under the latest token"
	reportsCommitted         rule = "a part reports only what it has committed"
	confirmsCommittedRecords rule = "the root confirms records only once it has committed them"
	confirmsCommittedCursors rule = "the root confirms links only once it has committed their receivers' cursors"
	grantsCommitted          rule = "the root grants only what it has committed"
	cursors                  rule = "a part takes each batch once, by its cursors and not just by its seen-set"
	emptyOutboxes            rule = "a crawl ends only with empty outboxes"
	fullCover                rule = "the idle parts cover all buckets"
	noOverlap                rule = "the idle parts do not overlap"
	inheritedCursors         rule = "a new part inherits the cursors"
	loweringVoidsGrants      rule = "a lower max_pages voids all grants"
	noCatchingUp             rule = "nobody catches up after a restore"
	epochs                   rule = "messages carry the ledger's epoch"

	floorBindsParts       rule = "a part names no new object below the floor"
	floorSparesAdoption   rule = "the root may adopt objects below the floor"
	partsMoveNothing      rule = "a part never moves a record to another object"
	collectsByParts       rule = "the collector keeps what the parts' logs name"
	collectsAtOneRevision rule = "the collector takes all heads at one revision"
	collectsBackedUp      rule = "the collector goes only by heads that the backup has"

	circlesAreEnded rule = "a wait for another part's redirect has an end"
	ownerKeepsLinks rule = "the part that owns a link keeps it while it is out of scope"
	scopeReachesAll rule = "a wider scope is confirmed only once every part has it"
	inheritedScope  rule = "a new part inherits the scope"
)

// brokenBy has the first seed that fails without each rule. The search only begins there, so it survives a change to the model.
var brokenBy = map[rule]uint64{
	fence:                    4,
	reportsCommitted:         8,
	confirmsCommittedRecords: 0,
	confirmsCommittedCursors: 20,
	grantsCommitted:          16,
	cursors:                  0,
	emptyOutboxes:            0,
	fullCover:                7,
	noOverlap:                12688,
	inheritedCursors:         3,
	loweringVoidsGrants:      41,
	noCatchingUp:             1,
	epochs:                   1,
	floorBindsParts:          107,
	floorSparesAdoption:      0,
	partsMoveNothing:         0,
	collectsByParts:          0,
	collectsAtOneRevision:    1,
	collectsBackedUp:         0,
	circlesAreEnded:          0,
	ownerKeepsLinks:          4,
	scopeReachesAll:          50,
	inheritedScope:           4,
}

// FAIRSHARE_SEEDS sets the number of runs.
func TestTheProtocolOfADividedCrawlLosesAndRepeatsNothing(t *testing.T) {
	runs, events := 200, map[string]int{}
	if asked, err := strconv.Atoi(os.Getenv("FAIRSHARE_SEEDS")); err == nil {
		runs = asked
	} else if long.Wanted() {
		runs = 2000
	}
	for seed := range uint64(runs) {
		if why := run(seed, "", events); why != "" {
			t.Fatalf("seed %d: %s", seed, why)
		}
	}
	t.Logf("%d runs had %v", runs, events)
	for _, event := range []string{"crashes", "replaced holders", "restores", "splits", "lowered limits", "ends at max_pages", "deleted objects", "held redirects"} {
		if events[event] == 0 {
			t.Errorf("no run had %s", event)
		}
	}
}

func TestTheProtocolFailsWithoutAnyOneOfItsRules(t *testing.T) {
	for without, first := range brokenBy {
		t.Run(string(without), func(t *testing.T) {
			t.Parallel()
			for seed := first; seed < first+100_000; seed++ {
				if why := run(seed, without, map[string]int{}); why != "" {
					t.Logf("seed %d: %s", seed, why)
					return
				}
			}
			t.Error("no run failed")
		})
	}
}
