package gate

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

// oneSite returns a cluster whose web has a single host, and audits it at the end.
func oneSite(t *testing.T, cfg simConfig, site site) *sim {
	cfg.workers = max(cfg.workers, 5)
	s := newSim(cfg)
	s.addSite("a", site)
	s.run(10 * ms)
	t.Cleanup(func() {
		if err := s.audit(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func (s *sim) crawl(p Policy) *simCrawl {
	return s.add(simCrawl{Policy: p, hosts: []string{"a"}, pages: endless})
}

// busy is the part of what the limits allow that the crawls made of a span.
func (s *sim) busy(c *simCrawl, p Policy, from, to time.Duration) float64 {
	return s.requests(c, from, to) * float64(s.sites["a"].latency+p.Delay) / float64(p.Connections) / float64(to-from)
}

func TestFiftyCrawlsTakeTurnsByWeight(t *testing.T) {
	for _, p := range []Policy{{Connections: 1, Delay: 100 * ms}, {Connections: 4, Delay: 100 * ms}, {Connections: 1}, {Connections: 8}} {
		t.Run(fmt.Sprint(p.Connections, "x", p.Delay), func(t *testing.T) {
			s := oneSite(t, simConfig{seed: 1, workers: 10}, site{latency: 20 * ms})
			total := 0.0
			for i := range 50 {
				p.Weight = []int{1, 2, 3, 5, 20}[i%5]
				total += float64(p.Weight)
				s.crawl(p)
			}
			s.after(100*second, func() { s.kill(s.workers[3], 0) })
			s.after(200*second, func() { s.replaceLeader(second, 0) })
			span := 20 * time.Minute / time.Duration(p.Connections)
			span = max(span, 4*time.Minute)
			s.run(span)

			worst := 0.0
			for _, c := range s.crawls {
				got := s.requests(c, 0, span) / (float64(len(s.log)) * float64(c.Weight) / total)
				if worst = max(worst, math.Abs(got-1)); got < 0.9 || got > 1.15 {
					t.Errorf("%s of weight %d got %.2f of its turns", c.name, c.Weight, got)
				}
			}
			busy := s.busy(nil, p, 0, span)
			if busy < 0.93 {
				t.Errorf("the host was %.1f%% busy", 100*busy)
			}
			t.Logf("%.1f%% busy, worst crawl %.1f%% off its weight, %.2f calls a request", 100*busy, 100*worst, float64(s.calls)/float64(len(s.log)))
		})
	}
}

func TestWeightsHoldForCrawlsThatParseBetweenPages(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	light := s.add(simCrawl{Policy: Policy{1, 1, 100 * ms}, hosts: []string{"a"}, pages: endless, chain: true})
	heavy := s.add(simCrawl{Policy: Policy{4, 1, 100 * ms}, hosts: []string{"a"}, pages: endless, chain: true})
	s.run(time.Minute)
	if ratio := s.requests(heavy, 0, s.now) / s.requests(light, 0, s.now); ratio < 3.8 || ratio > 4.2 {
		t.Errorf("four times the weight got %.2f times the turns", ratio)
	}
}

// The bold crawl's connections come free every 302 ms. If they did so all at once, the
// heavy one, which is ready after 781 ms, would wait until 906.
func TestCrawlWithALongerRestGetsItsTurns(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	bold, timid := Policy{1, 3, 282 * ms}, Policy{100, 3, 761 * ms}
	s.crawl(bold)
	s.run(2 * second)
	c := s.crawl(timid)
	s.run(time.Minute)
	own, all := s.busy(c, timid, 5*second, s.now), s.busy(nil, bold, 5*second, s.now)
	t.Logf("it made %.3f of the requests that it may, and all %.3f", own, all)
	if own < 0.95 || all < 0.97 {
		t.Error("too few")
	}
}

// These crawls need two thirds of the host's time. A round trip for each request would take the rest.
func TestSlowMessagesDoNotSwampAPopularHost(t *testing.T) {
	for _, oneWay := range []time.Duration{ms, 25 * ms, 50 * ms} {
		s := oneSite(t, simConfig{seed: 1, oneWay: oneWay}, site{latency: 72 * ms})
		for i := range 1000 {
			c := simCrawl{Policy: Policy{1 + i%10, 1, 100 * ms}, hosts: []string{"a"}, pages: 7}
			s.after(s.between(0, 1760*second), func() { s.add(c) })
		}
		s.run(time.Hour)
		done := map[string]time.Duration{}
		for _, r := range s.log {
			done[r.crawl] = r.end
		}
		var starts, lives []time.Duration
		for _, c := range s.crawls {
			starts, lives = append(starts, s.start(c)), append(lives, done[c.name]-c.arrived)
		}
		slices.Sort(starts)
		slices.Sort(lives)
		t.Logf("messages of up to %v: start p99 %v; finished after p50 %v, p99 %v", oneWay, starts[989], lives[500], lives[989])
		if starts[989] > 2*second || lives[500] > 5*second {
			t.Error("too slow")
		}
	}
}

func TestExclusiveHostCostsNoCalls(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	p := Policy{1, 4, 100 * ms}
	c := s.crawl(p)
	s.run(time.Minute)
	if s.calls != 1 || s.start(c) > 2*ms || s.busy(c, p, 0, s.now) < 0.99 {
		t.Errorf("%d calls, first request after %v, %.3f busy", s.calls, s.start(c), s.busy(c, p, 0, s.now))
	}
}

func TestHostIsExclusiveAgainWhenTheOthersHaveGone(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	s.crawl(Policy{1, 1, 100 * ms})
	s.add(simCrawl{Policy: Policy{1, 1, 100 * ms}, hosts: []string{"a"}, pages: 5})
	s.run(10 * second)
	before := s.calls
	if s.run(time.Minute); s.calls != before {
		t.Errorf("%d calls for a host that one crawl wants", s.calls-before)
	}
}

func TestNewcomerGoesFirst(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 100 * ms})
	for range 20 {
		s.crawl(Policy{1000, 1, second})
	}
	s.run(time.Minute)
	c := s.crawl(Policy{1, 1, second})
	if s.run(time.Minute); s.start(c) > 1200*ms {
		t.Errorf("first request after %v, more than one turn", s.start(c))
	}
}

func TestNobodyKeepsAHostFromOthers(t *testing.T) {
	for name, tc := range map[string]struct {
		rival simCrawl
		fault func(*sim)
		want  float64
	}{
		"a huge delay":    {rival: simCrawl{Policy: Policy{1000, 1, time.Hour}}, want: 0.97},
		"throttled":       {rival: simCrawl{Policy: Policy{1000, 1, 100 * ms}, throttled: true}, want: 0.97},
		"out of slots":    {rival: simCrawl{Policy: Policy{1000, 1, 100 * ms}, starved: true}, want: 0.9},
		"a silent worker": {rival: simCrawl{Policy: Policy{1000, 1, 5 * second}}, want: 0.95, fault: func(s *sim) { s.cut(s.workers[0], time.Hour) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t, simConfig{}, site{latency: 20 * ms})
			tc.rival.hosts, tc.rival.pages = []string{"a"}, endless
			s.add(tc.rival)
			s.run(second)
			p := Policy{1, 1, 100 * ms}
			c := s.crawl(p)
			if tc.fault != nil {
				s.after(second, func() { tc.fault(s) })
			}
			s.run(5 * time.Minute)
			busy := s.busy(c, p, c.arrived, s.now)
			if busy < tc.want {
				t.Errorf("the other crawl ran at %.1f%%", 100*busy)
			}
			t.Logf("the other crawl ran at %.1f%%", 100*busy)
		})
	}
}

func TestOperatorCapsAHostThatIsGrantedExclusively(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 100 * ms})
	bold, capped := Policy{1, 8, 0}, Policy{1, 2, 400 * ms}
	c := s.crawl(bold)
	for _, step := range []struct {
		policy HostPolicy
		want   Policy
	}{{HostPolicy{Connections: 2, Delay: 400 * ms}, capped}, {HostPolicy{}, bold}} {
		s.run(second)
		s.leader().gate.SetHostPolicy(s.time(), "a", step.policy)
		s.tickGate(s.leader())
		s.run(21 * second)
		if busy := s.busy(c, step.want, s.now-20*second, s.now); busy < 0.95 || busy > 1.05 {
			t.Errorf("under %+v the crawl ran at %.2f of %+v", step.policy, busy, step.want)
		}
	}
}

func TestAFinalDotMakesNoOtherHost(t *testing.T) {
	for name, tc := range map[string]struct {
		policy HostPolicy
		crawls [][]string
	}{
		"the operator's setting": {HostPolicy{Connections: 1, Delay: 5 * second}, [][]string{{"a."}}},
		"two crawls":             {crawls: [][]string{{"a"}, {"a."}}},
		"one crawl":              {crawls: [][]string{{"a", "a."}}},
		"one beside a bolder":    {crawls: [][]string{{"a", "a."}, {"a"}, {"a."}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t, simConfig{}, site{latency: 20 * ms, policy: tc.policy})
			s.addSite("a.", site{latency: 20 * ms})
			for i, hosts := range tc.crawls {
				s.add(simCrawl{Policy: Policy{1, 1, second >> i}, hosts: hosts, pages: 20})
			}
			if s.run(3 * time.Minute); !s.crawls[0].finished() {
				t.Errorf("only %v were fetched", s.crawls[0].fetched)
			}
			for _, r := range s.log { // for the audit
				r.host = "a"
			}
			for _, c := range s.crawls {
				c.hosts, c.fetched["a"] = []string{"a"}, c.pages
			}
		})
	}
}

func TestLongRestsOutliveWorkerAndLeader(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms, retryAfter: 10 * time.Minute, refuses: 1})
	s.crawl(Policy{1, 1, second})
	s.run(5 * second)
	s.kill(s.workers[0], 0)
	s.replaceLeader(second, 0)
	s.run(10 * second)
	s.crawl(Policy{1, 1, 0})
	s.run(10 * time.Minute)
	if len(s.log) != 2 {
		t.Errorf("%d requests, want one before the Retry-After and one after", len(s.log))
	}
}

func TestOwnDelaySurvivesSuspension(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	c := s.crawl(Policy{1, 1, time.Hour})
	s.run(second)
	s.move(c, time.Minute, 0)
	s.after(30*second, func() { s.replaceLeader(second, 0) })
	s.run(90 * time.Minute)
	if len(s.log) != 2 || s.log[1].start < s.log[0].end+time.Hour {
		t.Errorf("%d requests in an hour and a half, the last at %v", len(s.log), s.log[len(s.log)-1].start)
	}
}

func TestCleanLeaderChangeCostsANewCrawlNoRest(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	s.replaceLeader(0, 0)
	s.run(3 * second)
	c := s.crawl(Policy{1, 1, 20 * second})
	if s.run(second); s.start(c) > 2*ms {
		t.Errorf("first request after %v", s.start(c))
	}
}

func TestNewGateWaitsForEveryLease(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	s.cut(s.workers[4], 10*second)
	s.replaceLeader(0, 0)
	c := s.crawl(Policy{1, 1, second})
	s.run(5 * second)
	if got := unheardLeases(s.leader().gate); !slices.Equal(got, []string{s.workers[4].lease}) || s.start(c) != never {
		t.Errorf("unheard: %v; first request after %v", got, s.start(c))
	}
	if s.run(6 * second); s.start(c) == never {
		t.Error("no request although every lease has been heard")
	}
}

func unheardLeases(g *Gate) (leases []string) {
	for lease, s := range g.sessions {
		if s.unheard {
			leases = append(leases, lease)
		}
	}
	return leases
}

func TestDemandOfASharedHostFollowsTheWeights(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: second})
	for _, weight := range []int{1, 3, 12} {
		s.crawl(Policy{weight, 4, second})
	}
	s.run(time.Minute)
	for _, c := range s.crawls {
		want := 2 * float64(c.Weight) / 16
		if got, _ := c.holding.table.Demand(c.holding.time()); math.Abs(got/want-1) > 0.15 {
			t.Errorf("weight %d: demand %.3f, want %.3f", c.Weight, got, want)
		}
	}
}

// BenchmarkRotation reports how well fifty crawls share a host for a minute: how
// busy they keep it, and what part of its weighted turns the lightest fifth gets
// after a leader change has erased the rotation's history.
func BenchmarkRotation(b *testing.B) {
	for _, oneWay := range []time.Duration{ms, 10 * ms} {
		for _, delay := range []time.Duration{0, 100 * ms, second} {
			b.Run(fmt.Sprintf("transit=%v/delay=%v", oneWay, delay), func(b *testing.B) {
				for b.Loop() {
					s := newSim(simConfig{workers: 10, oneWay: oneWay})
					s.addSite("a", site{latency: 20 * ms})
					p := Policy{Connections: 1, Delay: delay}
					for i := range 50 {
						p.Weight = []int{1, 2, 3, 5, 20}[i%5]
						s.crawl(p)
					}
					s.run(5 * time.Minute)
					s.replaceLeader(0, 0)
					s.run(2 * second)
					from, calls := s.now, s.calls
					s.run(time.Minute)
					all, light := s.requests(nil, from, s.now), 0.0
					for i := 0; i < 50; i += 5 {
						light += s.requests(s.crawls[i], from, s.now)
					}
					b.ReportMetric(100*s.busy(nil, p, from, s.now), "%busy")
					b.ReportMetric(100*light/(all/31), "%light")
					b.ReportMetric(float64(s.calls-calls)/all, "calls/request")
				}
			})
		}
	}
}

// The bold crawl is waiting for its turn when it stops, and its worker cannot tell the gate.
// Those that remain each ask for one connection, so the host must see no more.
func TestCrawlThatStopsUnheardWhileItWaitsEmboldensNobody(t *testing.T) {
	for _, cut := range []time.Duration{0, 5 * second} {
		t.Run(fmt.Sprint("cut for ", cut), func(t *testing.T) {
			s := newSim(simConfig{seed: 1, workers: 10})
			s.addSite("a", site{latency: 100 * ms})
			bold := s.crawl(Policy{Weight: 1, Connections: 8})
			for range 9 {
				s.crawl(Policy{Weight: 1000, Connections: 1})
			}
			s.run(20 * second)
			if len(bold.holding.visits) > 0 {
				t.Fatal("the bold crawl should be waiting")
			}
			s.cut(bold.holding.worker, cut)
			bold.holding.close()
			stopped := s.now
			s.run(10 * second)

			most, last := 0, stopped
			for i, r := range s.log {
				open := 1 + len(slices.DeleteFunc(slices.Clone(s.log[max(0, i-20):i]), func(p *request) bool { return p.end <= r.start }))
				if r.start > stopped+wantSlack && open > 1 {
					most, last = max(most, open), r.start
				}
			}
			if most > 0 {
				t.Errorf("the host had up to %d connections, where each crawl that wants it has 1, until %v after the bold one stopped", most, last-stopped)
			}
		})
	}
}
