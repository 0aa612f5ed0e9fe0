package gate

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestTheTablesOfACrawlsPartsShareItsPolitenessAtAHost(t *testing.T) {
	s := newSim(simConfig{seed: 1, workers: 3})
	s.addSite("a", site{latency: 100 * ms})
	s.add(simCrawl{Policy: Policy{1, 8, 0}, hosts: []string{"a"}, pages: endless}) // So the host itself bears far more.
	var parts []*simCrawl
	for n := range 3 {
		parts = append(parts, s.add(simCrawl{name: string(wire.PartID("giant", n+1)), Policy: Policy{10, 1, 900 * ms}, hosts: []string{"a"}, pages: endless}))
	}
	s.run(time.Minute)
	sum := 0.0
	for _, part := range parts {
		if sum += s.requests(part, 0, s.now); s.requests(part, 0, s.now) == 0 {
			t.Errorf("%s had no turn", part.name)
		}
	}
	if sum > 61 || sum < 45 {
		t.Errorf("the parts made %.0f requests in a minute, where one crawl may make 60", sum)
	}
}

func TestACrawlGainsNothingAtACrowdedAddressByHavingParts(t *testing.T) {
	s, names := oneAddress(t, 100, site{latency: 200 * ms})
	s.leader().gate.MaxWidth = 8
	whole, divided := s.add(simCrawl{Policy: polite, hosts: names[:20], pages: endless}), 0.0
	for n := 1; n <= 4; n++ {
		s.add(simCrawl{name: string(wire.PartID("giant", n)), Policy: polite, hosts: names[20*n : 20*n+20], pages: endless})
	}
	s.run(3 * time.Minute)
	for _, part := range s.crawls[1:] {
		divided += s.requests(part, time.Minute, s.now)
	}
	if ratio := divided / s.requests(whole, time.Minute, s.now); ratio < 0.85 || ratio > 1.15 {
		t.Errorf("the divided crawl made %.2f times the requests of the whole one", ratio)
	}
}
