package partition

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
)

func TestANewHolderWarnsOfThePagesThatTheLastOnePassedOver(t *testing.T) {
	const pages = 100
	b := newScriptedBench(t, pages, func(*crawl.Spec) {})
	idle := map[string]bool{}
	rounds := b.browsing(func(page string) []string {
		if idle[page] || len(idle) < rendering.CloseAfter {
			idle[page] = true
			return nil
		}
		return ownData(page)
	})
	for step := 0; int(b.head.Position.GetSaved())-b.p.renders.Len()-len(rounds) < 10 && step < 100_000; step++ {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
	b.takeOver()
	b.runToEnd()
	// A page whose round was lost with the first holder may be passed over by the second.
	if w, left := b.head.Position.Warnings, int64(1+pages-len(rounds)); len(w) != 1 || w[0].Code != string(crawl.WarnNotRendered) || w[0].Count < left || w[0].Count > left+rendering.MaxOpenPages {
		t.Errorf("%d pages were passed over, and it warns %v", left, w)
	}
}
