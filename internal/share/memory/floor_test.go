package memory

import (
	"testing"
)

func TestALightCrawlMayFetchBesideAHeavyOneThatFillsTheWorker(t *testing.T) {
	for _, tenant := range []string{"heavy", "other"} {
		tree := withCeiling(40 << 20)
		light := tree.open(tenant, 1)
		tree.open("heavy", 1000).Charge(Records, 100<<20)
		if tree.Divide(); !light.MayFetch() {
			t.Errorf("a crawl of %s that holds nothing is stopped", tenant)
		}
	}
}
