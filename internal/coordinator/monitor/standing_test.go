package monitor

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func TestACrawlThatWaitsForItsAddressIsToldItsPosition(t *testing.T) {
	o := NewObserver(nil, nil)
	o.standings.Store(&rpc.StandingsReply{AtAddresses: map[string]int32{"waiting": 7}})
	for id, want := range map[string]int{"waiting": 7, "fetching": 0} {
		got := o.Standing(ledger.Crawl{ID: id, Record: &wire.CrawlRecord{State: string(crawl.Running)}, Head: &wire.Head{}})
		if got.Position != want || (got.Limit == crawl.ByAddress) != (want > 0) {
			t.Errorf("%s has the limit %q and the position %d", id, got.Limit, got.Position)
		}
	}
}
