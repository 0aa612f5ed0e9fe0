package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

func tenant(name string) *wire.Owner { return &wire.Owner{Tenant: name, TotalWeight: 10} }

func TestLongDownloadGivesWayToAnotherCrawlAndStillCompletes(t *testing.T) {
	for _, owner := range []*wire.Owner{tenant("archive"), {Tenant: "without a total weight"}, tenant("small")} {
		s := oneSite(t, simConfig{}, site{})
		s.addSite("host", site{latency: 200 * ms})
		download := s.add(simCrawl{Policy: polite, hosts: []string{"host"}, pages: 1, owner: owner, hangs: 20 * time.Minute})
		s.run(time.Minute)
		small := s.add(simCrawl{Policy: polite, hosts: []string{"host"}, pages: 20, owner: tenant("small")})
		s.run(time.Minute)
		t.Logf("the small crawl started after %v, and has %d pages", s.start(small), small.fetched["host"])
		if s.start(small) > 3*second || !small.finished() {
			t.Errorf("%s kept the small crawl waiting", owner.Tenant)
		}
		rival := s.add(simCrawl{Policy: polite, hosts: []string{"host"}, pages: endless, owner: tenant("rival")})
		for !download.finished() && s.now < 3*time.Hour {
			s.run(time.Minute)
		}
		t.Logf("the download took %v, and the rival got %d pages", s.now, rival.fetched["host"])
		if !download.finished() {
			t.Errorf("a crawl that never ends kept the download of %s from completing", owner.Tenant)
		}
	}
}

func TestLongDownloadIsNotCutWhileItHarmsNoOtherCrawl(t *testing.T) {
	for name, other := range map[string]simCrawl{
		"its tenant has a second connection": {Policy: Policy{1, 2, second}, owner: tenant("archive")},
		"a second connection serves":         {Policy: Policy{1, 2, second}, owner: tenant("other")},
	} {
		s := oneSite(t, simConfig{}, site{})
		s.addSite("host", site{latency: 200 * ms})
		download := s.add(simCrawl{Policy: polite, hosts: []string{"host"}, pages: 1, owner: tenant("archive"), hangs: 5 * time.Minute})
		s.run(second)
		other.hosts, other.pages = []string{"host"}, endless
		s.add(other)
		if s.run(6 * time.Minute); s.requests(download, 0, s.now) != 1 {
			t.Errorf("it was cut although %s", name)
		}
	}
}

func TestLongDownloadsLeavePartOfAnAddressToOtherTenants(t *testing.T) {
	for _, hangs := range []time.Duration{shortestStay - second, time.Hour} {
		for _, delay := range []time.Duration{second, 5 * second} {
			t.Run(fmt.Sprint(hangs, "/", delay), func(t *testing.T) {
				s, names := oneAddress(t, 100, site{latency: 200 * ms})
				s.leader().gate.MaxWidth = addressWidth
				attacker := s.add(simCrawl{Policy: Policy{10, 1, 0}, hosts: names[2:], pages: endless, owner: tenant("attacker"), hangs: hangs})
				s.run(time.Minute)
				victim := s.add(simCrawl{Policy: Policy{1, 1, delay}, hosts: names[:2], pages: endless, owner: tenant("victim")})
				s.run(window)
				got, alone := s.requests(victim, 0, s.now), 2*float64(window)/float64(200*ms+delay)
				cuts := len(slices.DeleteFunc(slices.Clone(s.log), func(r *request) bool { return r.crawl != attacker.name || r.end-r.start >= hangs }))
				t.Logf("%.0f of %.0f requests, the first after %v; %d downloads were cut", got, alone, s.start(victim), cuts)
				if got < 0.9*alone || cuts > addressWidth/4 {
					t.Error("too few, or too many")
				}
			})
		}
	}
}

func TestLongDownloadsLeavePartOfAnAddressToTheirTenantsOtherCrawls(t *testing.T) {
	for _, crawls := range []int{1, 2, 4} {
		s, names := oneAddress(t, 9, site{latency: 200 * ms})
		s.leader().gate.MaxWidth = addressWidth
		for hosts := range slices.Chunk(names[1:], 8/crawls) {
			s.add(simCrawl{Policy: polite, hosts: hosts, pages: endless, owner: tenant("library"), hangs: time.Hour})
		}
		s.run(time.Minute)
		news := s.add(simCrawl{Policy: polite, hosts: names[:1], pages: endless, owner: tenant("library")})
		s.run(4 * window)
		if got, alone := s.requests(news, 0, s.now), float64(4*window)/float64(200*ms+polite.Delay); got < 0.9*alone {
			t.Errorf("beside %d crawls of downloads it made %.0f of %.0f requests", crawls, got, alone)
		}
	}
}

func TestATenantThatAsksForAHostIsNotChargedWithAnothersDownloads(t *testing.T) {
	s, names := oneAddress(t, 2, site{latency: 200 * ms})
	s.leader().gate.MaxWidth = addressWidth
	news := s.add(simCrawl{Policy: polite, hosts: names[:1], pages: endless, owner: tenant("newsroom")})
	s.run(2 * second)
	archive := s.add(simCrawl{Policy: Policy{1, 8, second}, hosts: names[1:], pages: 7, owner: tenant("archive")})
	s.run(100 * ms)
	archive.hangs = time.Hour // All but robots.txt.
	s.run(10 * second)
	films := s.add(simCrawl{Policy: polite, hosts: names[1:], pages: endless, owner: tenant("newsroom")})
	s.run(window)
	for _, c := range []*simCrawl{news, films} {
		if got, alone := s.requests(c, films.arrived, s.now), float64(window)/float64(200*ms+polite.Delay); got < 0.9*alone {
			t.Errorf("%s made %.0f of %.0f requests", c.name, got, alone)
		}
	}
}
