package share

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// A crawl without connections to spare loses by each loan and each move.
func TestATenantsManySmallCrawlsDoNotPushAnothersCrawlOffItsHolder(t *testing.T) {
	p := plannerOf(64, "a", "b")
	demands := []*wire.Demand{ownedBy("victim", wants("wide", 1, 16))}
	for i := range 30 {
		demands = append(demands, ownedBy("crowd", wants(fmt.Sprint(i), 1, 2)))
	}
	for now := 0.0; now < 10; now += reportInterval {
		obey(p, now, holds("a", demands...), holds("b"))
		if home := grantFor(p, "a", "wide").GetSlots(); home < 16 || p.byCrawl["wide"].successor != nil {
			t.Fatalf("after %v s, %.1f of its 16 slots are on its holder, and the moves are %v", now, home, p.Grants("a").Moves)
		}
	}
	for i := range 30 {
		if slots := booked(p, fmt.Sprint(i)); slots < 2-negligible {
			t.Errorf("crawl %d of the crowd is booked %.1f of its 2 slots", i, slots)
		}
	}
}
