package gate

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

// oneAddress returns a cluster and some hosts that share an address, and audits it at the end.
func oneAddress(t *testing.T, hosts int, like site) (*sim, []string) {
	s := oneSite(t, simConfig{}, site{})
	var names []string
	for i := range hosts {
		like.address = "192.0.2.1"
		names = append(names, fmt.Sprint("host", i))
		s.addSite(names[i], like)
	}
	return s, names
}

func TestAddressThatIsNotCrowdedCostsNoCallsForFetches(t *testing.T) {
	for hosts, p := range map[int]Policy{1: {1, 64, 100 * ms}, 8: polite} {
		s, names := oneAddress(t, hosts, site{latency: 20 * ms})
		c := s.add(simCrawl{Policy: p, hosts: names, pages: endless})
		s.run(second)
		calls := s.calls
		s.run(time.Minute)
		want := float64(hosts*p.Connections) * float64(time.Minute) / float64(20*ms+p.Delay)
		if got := s.requests(c, s.now-time.Minute, s.now); s.calls != calls || s.start(c) > 25*ms || got < 0.98*want {
			t.Errorf("%d hosts: %d calls for %.0f of %.0f requests, the first after %v", hosts, s.calls-calls, got, want, s.start(c))
		}
	}
}

func TestWeakServerWithManySitesIsHardlySlowed(t *testing.T) {
	for name, weak := range map[string]*server{
		"it serves twenty a second": {cores: make([]time.Duration, 4)},
		"it refuses beyond twenty":  {limit: 20},
	} {
		t.Run(name, func(t *testing.T) {
			s, names := oneAddress(t, 200, site{latency: 200 * ms, server: weak})
			for _, name := range names {
				s.add(simCrawl{Policy: polite, hosts: []string{name}, pages: endless})
			}
			s.after(5*time.Minute, func() { s.replaceLeader(second, 0) })
			s.run(10 * time.Minute)
			refused, rate := float64(s.count(func(r *request) bool { return r.overloaded }))/float64(len(s.log)), float64(len(s.log))/s.now.Seconds()
			t.Logf("%.1f requests a second, %.2f times as slow, %.1f%% refused", rate, s.slowdown(), 100*refused)
			if rate < 10 || s.slowdown() > 1.5 || refused > 0.02 {
				t.Error("too little or too much")
			}
		})
	}
}

func TestWeakServerIsSparedHoweverManyTenantsShareIt(t *testing.T) {
	for _, tenants := range []int{2, 10, 200} {
		for name, weak := range map[string]*server{"serves": {cores: make([]time.Duration, 4)}, "refuses beyond": {limit: 20}} {
			s, names := oneAddress(t, 200, site{latency: 200 * ms, server: weak})
			for i, name := range names {
				s.add(simCrawl{Policy: polite, hosts: []string{name}, pages: endless, owner: tenant(fmt.Sprint(min(i, tenants-1)))})
			}
			s.run(5 * time.Minute)
			refused, rate := float64(s.count(func(r *request) bool { return r.overloaded }))/float64(len(s.log)), float64(len(s.log))/s.now.Seconds()
			t.Logf("%d tenants, and it %s twenty a second: %.1f a second, %.2f times as slow, %.1f%% refused", tenants, name, rate, s.slowdown(), 100*refused)
			if rate < 10 || s.slowdown() > 1.5 || refused > 0.02 {
				t.Error("too little or too much")
			}
		}
	}
}

// The sites differ in their latencies as real ones do, and one of them is always overloaded.
func TestPlatformHoldsNoCrawlUp(t *testing.T) {
	s, names := oneAddress(t, 300, site{})
	s.addSite("down", site{latency: 20 * ms, address: "192.0.2.1", server: &server{limit: 1}})
	s.add(simCrawl{Policy: Policy{1, 1, 100 * ms}, hosts: []string{"down"}, pages: endless})
	for i, name := range names {
		s.sites[name].latency = scale(250*ms, math.Exp(0.7*s.rng.NormFloat64()))
		s.after(time.Duration(i)*2*second, func() { s.add(simCrawl{Policy: polite, hosts: []string{name}, pages: 40}) })
	}
	s.run(12 * time.Minute)
	ends := map[string]time.Duration{}
	for _, r := range s.log {
		ends[r.crawl] = r.end
	}
	for _, c := range s.crawls[1:] {
		if alone, took := 40*(s.sites[c.hosts[0]].latency+second), ends[c.name]-c.arrived; took > alone*11/10 {
			t.Errorf("%s took %v, and %v alone", c.name, took, alone)
		}
	}
}

func TestCrowdedAddressIsDividedAmongCrawlsAndNotHosts(t *testing.T) {
	s, names := oneAddress(t, 100, site{latency: 200 * ms})
	s.leader().gate.MaxWidth = 8
	giant := s.add(simCrawl{Policy: polite, hosts: names[2:], pages: endless})
	s.run(30 * second)
	small := s.add(simCrawl{Policy: polite, hosts: names[:2], pages: endless})
	s.run(2 * time.Minute)
	rate := func(c *simCrawl) float64 { return s.requests(c, small.arrived, s.now) / 120 }
	if s.start(small) > second || rate(small) < 0.75*2/1.2 || rate(small)+rate(giant) < 0.95*8/1.2 {
		t.Errorf("the small crawl started after %v, and made %.1f requests a second beside %.1f", s.start(small), rate(small), rate(giant))
	}
}

func TestNewCrawlStartsAtOnceAtACrowdedAddress(t *testing.T) {
	s, names := oneAddress(t, 120, site{latency: 200 * ms})
	s.leader().gate.MaxWidth = 8
	for _, name := range names[:100] {
		s.add(simCrawl{Policy: Policy{10, 1, second}, hosts: []string{name}, pages: endless})
	}
	s.run(time.Minute)
	for _, name := range names[100:] {
		s.add(simCrawl{Policy: polite, hosts: []string{name}, pages: endless})
		s.run(3 * second)
	}
	s.run(5 * time.Minute)
	var light, heavy float64
	for i, c := range s.crawls {
		if i < 100 {
			heavy += s.requests(c, time.Minute, s.now) / 100
			continue
		}
		light += s.requests(c, time.Minute, s.now) / 20
		if s.start(c) > 1500*ms {
			t.Errorf("%s started after %v", c.name, s.start(c))
		}
	}
	if light > heavy/10+1.5 {
		t.Errorf("crawls of weight 1 made %.1f requests each, and those of weight 10 made %.1f", light, heavy)
	}
}

// More crawls of one page arrive than the address can serve.
func TestNewCrawlsCannotTakeAllOfACrowdedAddress(t *testing.T) {
	s, names := oneAddress(t, 620, site{latency: second})
	s.leader().gate.MaxWidth = 8
	for _, name := range names[:20] {
		s.add(simCrawl{Policy: Policy{10, 1, 0}, hosts: []string{name}, pages: endless})
	}
	s.run(30 * second)
	for _, name := range names[20:] {
		s.add(simCrawl{Policy: Policy{1, 1, 0}, hosts: []string{name}, pages: 1})
		s.run(50 * ms)
	}
	var before, during float64
	for _, c := range s.crawls[:20] {
		before, during = before+s.requests(c, 10*second, 30*second), during+s.requests(c, s.now-20*second, s.now)
	}
	if during < before/(addressWidth+2) {
		t.Errorf("the older crawls made %.0f requests in 20 s, and %.0f before the new ones came", during, before)
	}
}

// Even all the new crawls at once would leave the older ones ten thirteenths.
func TestOlderCrawlsKeepTheirShareOfAnAddressBesideAStreamOfNewOnes(t *testing.T) {
	s, names := oneAddress(t, 620, site{latency: 3 * second})
	s.leader().gate.MaxWidth = 8
	for _, name := range names[:20] {
		s.add(simCrawl{Policy: Policy{100, 1, 0}, hosts: []string{name}, pages: endless})
	}
	s.run(30 * second)
	for _, name := range names[20:] {
		s.add(simCrawl{Policy: Policy{1, 1, 0}, hosts: []string{name}, pages: 1})
		s.run(window / 600)
	}
	var older float64
	for _, c := range s.crawls[:20] {
		older += s.requests(c, s.now-window, s.now)
	}
	if part := older / s.requests(nil, s.now-window, s.now); part < 0.9*2000/(2000+600) {
		t.Errorf("they had %.0f%% of its requests", 100*part)
	}
}

// BenchmarkFeedback reports how much of what a server could bear it is asked for, and how much
// slower that makes it. Those without cores bear anything, and only have noisy latencies.
func BenchmarkFeedback(b *testing.B) {
	for _, hosts := range []int{1, 200} {
		for _, tc := range []struct {
			latency time.Duration
			cores   int
			noise   float64
		}{{250 * ms, 1, 0}, {200 * ms, 4, 0}, {200 * ms, 4, 0.7}, {500 * ms, 8, 0}, {50 * ms, 2, 0}, {50 * ms, 0, 0.7}, {250 * ms, 0, 0.7}} {
			b.Run(fmt.Sprintf("hosts=%d/latency=%v/cores=%d/noise=%v", hosts, tc.latency, tc.cores, tc.noise), func(b *testing.B) {
				for b.Loop() {
					var slowdowns, loads []float64
					for seed := range uint64(5) {
						s := newSim(simConfig{seed: seed, workers: 5})
						like := site{latency: tc.latency, noise: tc.noise, address: "x", server: &server{cores: make([]time.Duration, tc.cores)}}
						for i := range 200 {
							host := fmt.Sprint("host", i%hosts)
							s.addSite(host, like)
							s.after(s.between(0, 10*second), func() {
								s.add(simCrawl{Policy: polite, hosts: []string{host}, pages: endless, embedder: ownDomain(i)})
							})
						}
						s.leader().gate.MaxWidth = 100
						s.run(10 * time.Minute)
						bears := 100 / (tc.latency + second).Seconds()
						if tc.cores > 0 {
							bears = float64(tc.cores) / tc.latency.Seconds()
						}
						slowdowns, loads = append(slowdowns, s.slowdown()), append(loads, s.requests(nil, s.now/2, s.now)/(s.now/2).Seconds()/bears)
					}
					b.ReportMetric(slices.Max(slowdowns), "worst-slowdown")
					b.ReportMetric(100*slices.Min(loads), "least-%load")
				}
			})
		}
	}
}

func TestSlowLookupCostsACrawlNoTurn(t *testing.T) {
	r := newRig()
	first, second := r.open("a", polite), r.open("b", polite)
	r.want(first, 1, 9)
	r.want(second, 1, 9)
	r.sync()
	turn := r.next(first)
	r.pass(3 * time.Second)
	first.Located(r.now, turn.Host, "192.0.2.1")
	r.want(first, 1, 9)
	first.End(r.now, turn, time.Time{})
	r.sync()
	if turn := r.next(first); turn == nil || turn.Locate {
		t.Errorf("after the lookup its turn is %+v", turn)
	}
}

func TestAddressKeepsItsWidthWhileManyHostsAreEmbedded(t *testing.T) {
	s, names := oneAddress(t, 20, site{latency: 20 * ms})
	s.add(simCrawl{Policy: polite, hosts: names, pages: endless})
	s.run(30 * second)
	for i := range 2 * maxWidths {
		s.after(time.Duration(i)*ms, func() { s.leader().gate.width(fmt.Sprint("cdn", i), 1, "") })
	}
	s.run(20 * second)
	if got := s.peak(s.now-3*second, s.now); got < 19 {
		t.Errorf("%d connections", got)
	}
}

func TestHalvedAddressReturnsToEightUnderAnyCap(t *testing.T) {
	weak := &server{limit: 2}
	s, names := oneAddress(t, 20, site{latency: 20 * ms, server: weak})
	s.leader().gate.MaxWidth = 1
	s.add(simCrawl{Policy: polite, hosts: names, pages: endless})
	s.run(20 * second)
	weak.limit = 0
	s.run(2 * time.Minute)
	if halved, later := s.peak(15*second, 20*second), s.peak(20*second, s.now); halved > 2 || later != 8 {
		t.Errorf("%d connections while the server refused, and then %d", halved, later)
	}
}

func TestRestsAtOtherHostsFillAnAddressToo(t *testing.T) {
	s, names := oneAddress(t, 9, site{latency: 20 * ms})
	for i, name := range names {
		s.after(time.Duration(i/8)*200*ms, func() { s.add(simCrawl{Policy: polite, hosts: []string{name}, pages: 1}) })
	}
	s.run(3 * second)
	if len(s.log) != 9 || s.log[8].start < second {
		t.Errorf("%d requests, the last at %v", len(s.log), s.log[len(s.log)-1].start)
	}
}

// Otherwise a broad crawl would look up all its hosts before it fetched from any.
func TestHostThatWasJustLookedUpGoesBeforeThoseThatWereNot(t *testing.T) {
	r := newRig()
	table := r.open("c", polite)
	r.want(table, 100, 1)
	r.sync()
	first := r.next(table)
	r.pass(ms)
	table.Located(r.now, first.Host, "192.0.2.1")
	table.Want(r.now, first.Host, 1, 0)
	table.End(r.now, first, time.Time{})
	r.sync()
	if turn := r.next(table); turn.Host != first.Host || turn.Locate {
		t.Errorf("the next turn is %+v", turn)
	}
}

// Anyone can point names at an address, and have another server answer for them.
func TestOneTenantsTroubleNarrowsAnAddressForNoOther(t *testing.T) {
	for name, attack := range map[string]site{
		"its sites refuse":    {latency: 20 * ms, server: &server{limit: 5}},
		"its sites slow down": {latency: 20 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			s, names := oneAddress(t, 76, site{latency: 100 * ms, noise: 0.5})
			s.leader().gate.MaxWidth = 8
			victim := s.add(simCrawl{Policy: Policy{1, 1, 0}, hosts: names[:16], pages: endless, owner: tenant("victim")})
			s.run(10 * second)
			attack.address = "192.0.2.1"
			for _, name := range names[16:] {
				s.addSite(name, attack)
			}
			s.add(simCrawl{Policy: Policy{1, 1, 0}, hosts: names[16:], pages: endless, owner: tenant("attacker")})
			s.run(20 * second)
			for _, name := range names[16:] {
				s.sites[name].latency *= 5
			}
			s.run(40 * second)
			got, half := s.requests(victim, s.now-30*second, s.now)/30, 0.4*s.requests(victim, 5*second, 10*second)/5
			if t.Logf("the victim made %.0f requests a second, and %.0f is nearly half of what it made alone", got, half); got < half {
				t.Error("too few")
			}
		})
	}
}

func TestSitesThatAreDownDoNotKeepNarrowingTheirAddress(t *testing.T) {
	s, names := oneAddress(t, 9, site{latency: 200 * ms})
	var crawls []*simCrawl
	for _, name := range names {
		crawls = append(crawls, s.add(simCrawl{Policy: polite, hosts: []string{name}, pages: endless}))
	}
	s.run(time.Minute)
	for _, name := range names[:3] {
		s.sites[name].server = &server{limit: -1}
	}
	s.run(5 * time.Minute)
	for _, c := range crawls[3:] {
		if got, alone := s.requests(c, time.Minute, s.now), 300/1.2; got < 0.9*alone {
			t.Errorf("%s made %.0f of %.0f requests", c.name, got, alone)
		}
	}
}

func TestAFewSitesThatAreDownDoNotNarrowAnAddressForABroadCrawl(t *testing.T) {
	s, names := oneAddress(t, 2000, site{latency: 200 * ms})
	s.leader().gate.MaxWidth = 8
	for i := 0; i < len(names); i += 10 {
		s.sites[names[i]].server = &server{limit: -1}
	}
	c := s.add(simCrawl{Policy: polite, hosts: names, pages: endless})
	s.run(2 * time.Minute)
	if got, all := s.requests(c, time.Minute, s.now), 8*60/1.2; got < 0.8*all {
		t.Errorf("it made %.0f of %.0f requests", got, all)
	}
}
