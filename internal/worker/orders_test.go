package worker

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// On a starved worker, borrowers' calls may be served long before the holding's own
// goroutine runs. Here that never does.
func TestOutdatedHoldingLendsNothingBeforeItsOwnLoopHasRun(t *testing.T) {
	for name, reply := range map[string]*wire.RenewReply{
		"current":   {},
		"cancelled": {Removed: []string{"c"}},
		"patched":   {Newer: map[string]int64{"c": 2}},
	} {
		t.Run(name, func(t *testing.T) {
			withTenure(t, [3]time.Duration{}, func(t *testing.T, tenure *tenure, _ *storetest.Store) {
				h := readyToLend(t, tenure)
				defer h.partition.Load().Free(time.Now())
				stopOutdated(map[string]*holding{"c": h}, reply)
				visits := h.exchange(&wire.ExchangeRequest{Crawl: "c", Loan: "l", Sequence: 1, Want: 1}).Visits
				if want := name == "current"; len(visits) > 0 != want || h.informed() != want {
					t.Errorf("it lent %d visits, and may begin requests: %v", len(visits), h.informed())
				}
			})
		})
	}
}

// readyToLend returns a holding that has a URL, its host, and a lease that is known to lend.
func readyToLend(t *testing.T, tenure *tenure) *holding {
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{"http://a.test/"}
	a := &wire.Assignment{Crawl: "c", Version: 1, Run: true, Head: &wire.Head{Token: 1}}
	a.Spec, _ = json.Marshal(spec)
	h := newHolding(tenure, a)
	p, err := h.load(t.Context(), a)
	if err != nil {
		t.Fatal(err)
	}
	h.partition.Store(p)
	tenure.lendable(time.Now())
	time.Sleep(time.Second)
	if _, err := p.Tend(time.Now()); err != nil {
		t.Fatal(err)
	}
	g := gate.New(time.Now(), 1, []string{tenure.lease}, time.Time{})
	tenure.agent.Deliver(time.Now(), g.Handle(time.Now(), tenure.agent.Request(time.Now(), 1)))
	return h
}
