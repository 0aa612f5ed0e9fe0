package web

import (
	"math"
	"net/url"
	"testing"

	"golang.org/x/net/publicsuffix"
)

func TestARegistrysHostsAreDomainsThatItsNamesAndLinksAgreeOn(t *testing.T) {
	g := Site{Name: "uk", Registry: Dead | Erring | Addresses | Farms, Hosts: 20_000, Pages: 3, ThirdParties: 1}.Graph()
	seen, sizes, dead := map[Ref]bool{Seed: true}, map[string]int{}, 0
	for queue := []Ref{Seed}; len(seen) < 400_000 && len(queue) > 0; queue = queue[1:] {
		r := queue[0]
		if g.Locate(g.URL(r)) != r || g.Status(r) != 200 {
			t.Fatalf("%s is not what it says, or has the status %d", g.URL(r), g.Status(r))
		}
		if parsed, _ := url.Parse(g.URL(r)); r.Class() == Page && r.Number() == 0 {
			domain, _ := publicsuffix.EffectiveTLDPlusOne(parsed.Host)
			if sizes[domain]++; g.HostIsDead(r) {
				dead++
			}
		}
		for _, child := range g.Children(nil, r) {
			if seen[child] {
				t.Fatalf("%s has two parents", g.URL(child))
			}
			seen[child], queue = true, append(queue, child)
		}
	}
	farms := 0
	for _, hosts := range sizes {
		if hosts > 1 {
			farms++
		}
	}
	if len(sizes) != g.Hosts || farms != g.Hosts/farmEvery || math.Abs(float64(dead)/float64(g.Hosts)-0.348) > 0.02 {
		t.Errorf("%d domains, of which %d are farms and %d dead", len(sizes), farms, dead)
	}
}
