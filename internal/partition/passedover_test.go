package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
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
	var breach error
	if left := 1 + pages - len(rounds); left > 0 && len(b.head.Position.Warnings) == 0 {
		breach = fmt.Errorf("%d pages were passed over without a warning", left)
	}
	knownbug.MayShow(t, "669", breach)
}
