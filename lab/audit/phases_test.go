package audit

import (
	"math"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

func TestPhasesPutALossDownToTheTakeover(t *testing.T) {
	m := newModel(4, time.Minute)
	m.crawl(workload.Crawl{Group: "small", Site: web.Site{Name: "one", Pages: 40, LatencyMS: 100}}, 100*ms)
	p := Judge(&m.Run).Phases
	if len(p.Lost) != 1 {
		t.Fatalf("%d crawls have phases", len(p.Lost))
	}
	for name, got := range map[string][2]float64{
		"starting": {p.Starting[0], 0.010}, "fetching": {p.Fetching[0], takeoverTakes.Seconds()}, "ending": {p.Ending[0], 0.005}, "all": {p.Lost[0], 3.015},
	} {
		if math.Abs(got[0]-got[1]) > 1e-6 {
			t.Errorf("%s lost %v s, not %v", name, got[0], got[1])
		}
	}
	if p.Last["fetching (small, at a fault)"] != 1 {
		t.Errorf("the last crawls: %v", p.Last)
	}
}
