package gate

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"
)

type timedChange struct {
	at time.Duration
	WidthChange
}

// changed returns the changes of widths that had one of the reasons.
func (s *sim) changed(reasons ...Reason) []timedChange {
	return slices.DeleteFunc(slices.Clone(s.changes), func(c timedChange) bool { return !slices.Contains(reasons, c.Reason) })
}

func (s *sim) halvings() []timedChange { return s.changed(Slow, Strained, Refused) }

// platform returns a cluster of eight tenants, and a function that starts crawls of further sites at one address.
func platform(t *testing.T, seed uint64) (s *sim, start func(n int, like site, c simCrawl) []*simCrawl) {
	s = manySites(t, seed)
	s.tenants = []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	return s, func(n int, like site, c simCrawl) (crawls []*simCrawl) {
		for range n {
			c.hosts, like.address = []string{fmt.Sprint("host", len(s.sites))}, "192.0.2.1"
			s.addSite(c.hosts[0], like)
			crawls = append(crawls, s.add(c))
		}
		return crawls
	}
}

// slowWhile returns a shape that makes all answers so many times as slow while slow says so.
func slowWhile(factor time.Duration, slow func() bool) func(time.Duration, bool, int) time.Duration {
	return func(work time.Duration, _ bool, _ int) time.Duration {
		if slow() {
			return factor * work
		}
		return work
	}
}

func TestAServerThatNeverSlowsDownIsNeverHalved(t *testing.T) {
	type starter = func(int, site, simCrawl) []*simCrawl
	quickIf := func(quick func(page bool, fetched int) bool) site {
		return site{latency: 400 * ms, shape: func(work time.Duration, page bool, fetched int) time.Duration {
			if quick(page, fetched) {
				return work / 13
			}
			return work
		}}
	}
	for name, begin := range map[string]func(*sim, starter){
		"cached front pages": func(_ *sim, start starter) {
			start(40, quickIf(func(_ bool, fetched int) bool { return fetched < 2 }), article(0))
		},
		"one tenant's cached front pages": func(s *sim, start starter) {
			start(4, site{latency: 30 * ms}, article(0))
			s.tenants = []string{"own"}
			start(30, quickIf(func(_ bool, fetched int) bool { return fetched < 2 }), article(0))
		},
		"quick sites that never have to wait, beside slow ones that do": func(s *sim, start starter) {
			heavy := article(0)
			heavy.Weight = 5
			s.tenants = []string{"quick"}
			start(4, site{latency: 30 * ms}, heavy)
			s.tenants = []string{"slow"}
			s.after(2*second, func() { start(30, quickIf(func(_ bool, fetched int) bool { return fetched < 2 }), article(0)) })
		},
		"small crawls of quick sites, beside a crawl of many slow ones": func(s *sim, start starter) {
			s.every(200*ms, func() bool { return start(1, site{latency: 30 * ms}, simCrawl{Policy: polite, pages: 2}) != nil })
			broad := simCrawl{Policy: polite, pages: endless}
			for i := range 100 {
				broad.hosts = append(broad.hosts, fmt.Sprint("slow", i))
				s.addSite(broad.hosts[i], site{latency: 800 * ms, address: "192.0.2.1"})
			}
			s.after(5*second, func() { s.add(broad) })
		},
		"quick pictures": func(_ *sim, start starter) {
			start(40, quickIf(func(page bool, _ int) bool { return !page }), article(5))
		},
		"pages of two sorts": func(s *sim, start starter) {
			start(12, quickIf(func(bool, int) bool { return s.chance(0.4) }), article(0))
		},
		"slower sites after quick ones": func(s *sim, start starter) {
			start(12, site{latency: 40 * ms}, simCrawl{Policy: polite, pages: 8})
			s.after(8*second, func() { start(60, site{latency: 400 * ms}, article(0)) })
		},
		"small crawls of all kinds of site": func(s *sim, start starter) {
			s.every(300*ms, func() bool {
				start(1, site{latency: scale(200*ms, math.Exp(s.rng.NormFloat64())), noise: 0.5}, simCrawl{Policy: polite, pages: pick(s, 2, 3, 10, 40)})
				return true
			})
		},
		// Together these take a quarter of the time, and come in bursts.
		"a machine that stands still now and then": func(s *sim, start starter) {
			var until time.Duration
			s.every(100*ms, func() bool {
				if s.now%(20*second) < 10*second && s.chance(0.4) {
					until = max(until, s.now+pick(s, 50*ms, 50*ms, 50*ms, 100*ms, 400*ms))
				}
				return true
			})
			for range 60 {
				start(1, site{latency: s.between(50*ms, 800*ms), shape: func(work time.Duration, _ bool, _ int) time.Duration {
					return work + max(until-s.now, 0)
				}}, article(2))
			}
		},
		"a stall of three seconds in every minute": func(s *sim, start starter) {
			start(40, site{latency: 100 * ms, shape: func(work time.Duration, _ bool, _ int) time.Duration {
				return work + max(3*second-(s.now+45*second)%time.Minute, 0)
			}}, article(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				s, start := platform(t, seed)
				begin(s, start)
				s.after(100*second, func() { s.replaceLeader(second, 0) })
				s.run(3 * time.Minute)
				if trials := s.changed(Trial); len(s.halvings()) > 0 || len(trials) > 2 {
					t.Errorf("seed %d: %v", seed, s.changes)
				}
			}
		})
	}
}

func TestAServerThatSlowsDownIsHalvedOnceForThirtySeconds(t *testing.T) {
	for name, pictures := range map[string]time.Duration{"quick pictures": 30 * ms, "slow pictures": 300 * ms} {
		t.Run(name, func(t *testing.T) {
			s, start := platform(t, 1)
			slower := slowWhile(3, func() bool { return s.now > time.Minute })
			start(12, site{latency: 300 * ms, shape: func(work time.Duration, page bool, _ int) time.Duration {
				if !page {
					work = pictures
				}
				return slower(work, page, 0)
			}}, article(3))
			s.run(15 * time.Minute)
			halvings := s.halvings()
			if len(halvings) != 1 || halvings[0].at > 72*second || len(s.changed(DidNotHelp)) != 1 {
				t.Fatal(s.changes)
			}
			at := halvings[0].at
			if held, later := s.requests(nil, at+3*second, at+30*second)/27, s.requests(nil, at+time.Minute, at+2*time.Minute)/60; held > 0.75*later {
				t.Errorf("%.1f requests a second while it was halved, and %.1f later", held, later)
			}
		})
	}
}

func TestAHalvingThatDidNotHelpIsNotRepeatedButARefusalCounts(t *testing.T) {
	s, start := platform(t, 1)
	machine := &server{}
	start(40, site{latency: 200 * ms, server: machine, shape: slowWhile(4, func() bool { return s.now%time.Minute > 40*second })}, article(0))
	s.after(150*second, func() { s.replaceLeader(second, 0) })
	if s.run(5 * time.Minute); len(s.halvings()) != 1 {
		t.Fatal(s.changes)
	}
	machine.limit = 1
	if s.run(2 * second); len(s.changed(Refused)) == 0 {
		t.Error(s.changes)
	}
}

func TestOneTenantThatAloneIsSlowIsNarrowedAloneAndOnce(t *testing.T) {
	s, start := platform(t, 1)
	others := start(8, site{latency: 200 * ms}, article(0))
	s.tenants = []string{"slow"}
	start(30, site{latency: 200 * ms, shape: slowWhile(4, func() bool { return s.now > time.Minute })}, article(0))
	s.run(5 * time.Minute)
	if halvings := s.halvings(); len(halvings) != 1 || halvings[0].Tenant != "slow" {
		t.Error(s.changes)
	}
	for _, c := range others {
		if got := s.requests(c, time.Minute, 2*time.Minute); got < 0.95*60/1.2 {
			t.Errorf("%s made %.0f requests in that minute", c.name, got)
		}
	}
}

// No site is asked often enough to be compared with itself.
func TestAWeakServerIsSparedByCrawlsOfOnePageEach(t *testing.T) {
	s, start := platform(t, 1)
	weak := site{latency: 200 * ms, server: &server{cores: make([]time.Duration, 4)}}
	s.every(80*ms, func() bool { return start(1, weak, simCrawl{Policy: polite, embedDelay: 30 * ms, pages: 2}) != nil })
	s.run(4 * time.Minute)
	if rate := float64(len(s.log)) / s.now.Seconds(); rate < 10 || s.slowdown() > 2 || len(s.changed(Strained)) == 0 {
		t.Errorf("%.1f requests a second, %.2f times as slow: %v", rate, s.slowdown(), s.changes)
	}
}

func TestAWidenedHostIsNotHalvedWhenCrawlsOfItsQuickFilesEnd(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 30 * ms})
	s.tenants = []string{"a", "b", "c"}
	for i := range 60 {
		c := simCrawl{Policy: polite, hosts: []string{"a"}, pages: 30, embedder: ownDomain(i)}
		if i%3 == 0 {
			c.pages, c.hangs = endless, 400*ms
		}
		s.add(c)
	}
	if s.run(4 * time.Minute); len(s.halvings()) > 0 {
		t.Error(s.changes)
	}
}

func TestCrawlsThatWaitForTheirAddressHavePositions(t *testing.T) {
	s, start := platform(t, 1)
	s.leader().gate.MaxWidth = 8
	crawls := start(60, site{latency: 200 * ms}, simCrawl{Policy: polite, pages: 3})
	s.run(2 * second)
	positions, taken := s.leader().gate.Positions(s.time()), map[int32]bool{}
	var waiting []*simCrawl
	for _, c := range crawls {
		if at := positions[c.name]; s.requests(c, 0, s.now) == 0 {
			if at < 1 || at > 60 || taken[at] {
				t.Errorf("%s has not started, and is at %d", c.name, at)
			}
			waiting, taken[at] = append(waiting, c), true
		}
	}
	s.run(time.Minute)
	slices.SortFunc(waiting, func(a, b *simCrawl) int { return int(positions[a.name] - positions[b.name]) })
	if len(waiting) < 40 || s.start(waiting[5]) >= s.start(waiting[20]) || s.start(waiting[20]) >= s.start(waiting[39]) {
		t.Errorf("%d waited, and did not start in their order", len(waiting))
	}
	if left := s.leader().gate.Positions(s.time()); len(left) > 0 || len(s.leader().gate.lines) > 0 {
		t.Errorf("%v are left", left)
	}
}

func TestARefusalBringsASecondsRestToAFastCrawlAndItsTenantsNext(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 10 * ms})
	fast := simCrawl{Policy: Policy{1, 1, 50 * ms}, hosts: []string{"a"}, pages: 5, owner: tenant("refused"), forbidden: true}
	s.add(fast)
	s.run(4100 * ms)
	fast.forbidden = false
	s.add(fast)
	s.run(time.Minute)
	for i, r := range s.log[1:] {
		if rest := r.start - s.log[i].end; rest < second {
			t.Errorf("request %d came after a rest of %v", i+1, rest)
		}
	}
	fast.pages = endless
	s.run(10 * time.Minute)
	last := s.add(fast)
	if s.run(10 * second); len(s.log) < 10 || s.requests(last, 0, s.now) < 150 {
		t.Errorf("ten minutes later a crawl made %.0f requests in 10 s", s.requests(last, 0, s.now))
	}
}

// Such a machine is often quicker after a halving, or during a trial, by chance.
func TestAMachineThatIsUnevenlySlowForMinutesIsHalvedOnce(t *testing.T) {
	for seed := range uint64(12) {
		s, start := platform(t, seed)
		var delay, until time.Duration
		start(60, site{latency: 150 * ms, shape: func(work time.Duration, _ bool, _ int) time.Duration {
			if s.now > until {
				delay, until = pick(s, 0, 300*ms, second, 3*second, 6*second), s.now+s.between(second, 6*second)
			}
			if s.now < 80*second || s.now > 4*time.Minute {
				return work
			}
			return work + delay
		}}, article(0))
		if s.run(5 * time.Minute); len(s.halvings()) > 1 {
			t.Errorf("seed %d: %v", seed, s.changed(Slow, Strained, DidNotHelp))
		}
	}
}

func TestOneTenantsSlowerSitesDoNotHalveAServerThatWasOnceStrained(t *testing.T) {
	s, start := platform(t, 1)
	weak := &server{cores: make([]time.Duration, 4)}
	small := simCrawl{Policy: polite, embedDelay: 30 * ms, pages: 2}
	s.every(80*ms, func() bool {
		start(1, site{latency: 200 * ms, server: weak}, small)
		return s.now < time.Minute
	})
	s.run(3 * time.Minute)
	before := len(s.halvings())
	start(12, site{latency: 200 * ms}, article(0))
	s.run(30 * second)
	s.tenants = []string{"slow"}
	start(200, site{latency: 2 * second}, simCrawl{Policy: polite, embedDelay: 30 * ms, pages: 4})
	if s.run(2 * time.Minute); len(s.changed(Strained)) == 0 || len(s.halvings()) > before {
		t.Error(s.changes)
	}
}

// The new gate first hears of the server when that is already strained.
func TestANewLeaderGoesOnSparingAWeakServer(t *testing.T) {
	for name, begin := range map[string]func() (*sim, int){
		"a host": func() (*sim, int) {
			s := oneSite(t, simConfig{}, site{latency: 250 * ms, server: &server{cores: make([]time.Duration, 1)}})
			s.embedders(100, 500*ms, endless, ownDomain)
			return s, 8
		},
		"an address": func() (*sim, int) {
			s, start := platform(t, 1)
			start(200, site{latency: 200 * ms, server: &server{cores: make([]time.Duration, 4)}}, article(0))
			return s, 29
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, strainedAt := begin()
			s.run(2 * time.Minute)
			widest := func() (most int) {
				for _, w := range s.leader().gate.widths {
					most = max(most, w.connections)
				}
				return most
			}
			for widest() > strainedAt-3 {
				s.run(100 * ms)
			}
			for widest() < strainedAt {
				s.run(100 * ms)
			}
			s.leader().gate.noteWidth(slices.Collect(maps.Values(s.leader().gate.widths))[0])
			s.run(heartbeat)
			s.replaceLeader(second, 0)
			s.changes = nil
			if s.run(30 * second); len(s.halvings()) == 0 || s.halvings()[0].From > strainedAt+6 {
				t.Error(s.changes)
			}
		})
	}
}

// Its answers come in bursts, with long silences between them.
func TestAServerThatTakesHalfAMinuteIsHalvedOnce(t *testing.T) {
	for _, sites := range []int{10, 16, 60} {
		for _, takes := range []time.Duration{10 * second, 25 * second, 40 * second} {
			s, start := platform(t, 1)
			start(sites, site{latency: 200 * ms, shape: func(work time.Duration, _ bool, _ int) time.Duration {
				if s.now > 40*second {
					return work + takes
				}
				return work
			}}, article(0))
			s.run(9 * time.Minute)
			if halvings := s.halvings(); len(halvings) != 1 || halvings[0].at > 46*second+2*takes || halvings[0].From > 50 {
				t.Errorf("%d sites that take %v: %v", sites, takes, s.changes)
			}
		}
	}
}
