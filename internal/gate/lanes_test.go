package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// auditLanes holds each address to 8 connections, of which different hosts use only one for short rests.
// A request on any other holds its connection for the full rest, up to a second.
func (s *sim) auditLanes() error {
	quick := func(r *request) bool { return max(3*(r.end-r.start), r.shortest) < min(r.delay, second) }
	recent := map[string][]*request{}
	for _, r := range s.log {
		address := s.sites[r.host].address
		open := slices.DeleteFunc(recent[address], func(p *request) bool {
			if p.cut { // Its worker has died, and the gate takes its connection for a slow one.
				return p.end <= r.start
			}
			return p.end+min(max(3*(p.end-p.start), p.shortest), p.delay, second) <= r.start
		})
		if len(open) >= addressWidth && slices.ContainsFunc(open, func(p *request) bool { return p.host != r.host }) {
			return fmt.Errorf("%s at %v found %d connections open or resting", r.crawl, r.start, len(open))
		}
		if i := slices.IndexFunc(open, func(p *request) bool { return quick(p) && p.host != r.host }); i >= 0 && quick(r) {
			return fmt.Errorf("%s at %v is quick beside %s at %v", r.crawl, r.start, open[i].crawl, open[i].start)
		}
		recent[address] = append(open, r)
	}
	return nil
}

// laneStorm has crawls come and go at two addresses, so that those are by turns alone, crowded and full.
func laneStorm(seed uint64, b bug) *sim {
	s := newSim(simConfig{seed: seed, workers: 4, bug: b, inventories: true, maxWidth: addressWidth, quickStarts: seed%2 == 0})
	s.loss, s.remote, s.oneWay = pick(s, 0, 0.01, 0.05), pick(s, 0, 0.3), pick(s, ms, 10*ms, 25*ms)
	if s.chance(0.5) {
		s.tenants = []string{"a", "b", "c"}
	}
	var hosts []string
	for i := range 30 {
		hosts = append(hosts, fmt.Sprint("host", i))
		s.addSite(hosts[i], site{latency: pick(s, 5*ms, 20*ms, 100*ms, 400*ms), address: pick(s, "x", "x", "y")})
	}
	delay := pick(s, 300*ms, second, second, 2*second) // At a shared host the shortest would count, which the log does not show.
	for range pick(s, 8, 16, 30) {
		c := article(pick(s, 0, 0, 0, 3, 12), pick(s, hosts...))
		c.Connections, c.Delay, c.pages, c.chain = pick(s, 1, 1, 1, 2), delay, pick(s, 3, 20, 40), s.chance(0.3)
		s.after(s.between(0, 40*second), func() { s.add(c) })
	}
	for range 14 {
		s.after(s.between(0, time.Minute), s.strike)
	}
	s.runUntilFinished()
	return s
}

func TestPolitenessHoldsOnLanesThroughFaults(t *testing.T) {
	judgeStorms(t, func(seed uint64) *sim {
		s := laneStorm(seed, bug{})
		if err := s.auditLanes(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		return s
	})
}

// Each of these storms exceeds an address's rules unless the gate allows for what its name says.
func TestAnAddressCountsAllThatHoldsItsConnections(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"the other hosts that a new gate has heard of": {278, 729},
		"a grant that has had no report since":         {122, 1039},
		"the rests at a host that nobody wants":        {8, 74},
		"the turns of a parked claim":                  {490, 3141},
	} {
		for _, seed := range seeds {
			if err := laneStorm(seed, bug{}).auditLanes(); err != nil {
				t.Errorf("%s, seed %d: %v", name, seed, err)
			}
		}
	}
}

func spoilLanes(spoil func(*wire.GateLane)) bug {
	return bug{reply: func(reply *wire.GateReply) {
		for _, o := range reply.Orders {
			if o.Lane != nil {
				spoil(o.Lane)
			}
		}
	}}
}

func TestAuditCatchesPlantedBugsOfLanes(t *testing.T) {
	for name, b := range map[string]bug{
		"every lane has short rests": spoilLanes(func(l *wire.GateLane) { l.Held = 0 }),
		"nobody says that a request holds its connection": spoilReports(func(r *wire.GateReport) {
			for _, end := range r.Ends {
				end.Held = 0
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(200) {
				if laneStorm(seed, b).auditLanes() != nil {
					return
				}
			}
			t.Error("no storm showed a breach")
		})
	}
}

// neighbours returns a cluster in which so many crawls have a host each at one address, and pages without embeds.
func neighbours(t testing.TB, cfg simConfig, crawls int, delay time.Duration) *sim {
	cfg.workers, cfg.inventories = 5, true
	s := newSim(cfg)
	for i := range crawls {
		host := fmt.Sprint("host", i)
		s.addSite(host, site{latency: 75 * ms, address: "x"})
		c := article(0, host)
		c.Delay, c.owner = delay, tenant(host)
		s.after(s.between(0, 2*second), func() { s.add(c) })
	}
	s.run(30 * second)
	t.Cleanup(func() {
		if err := s.audit(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func TestHostsAtASharedAddressNeedNoLeaderForTheirTurns(t *testing.T) {
	for _, crawls := range []int{2, 8, 14} {
		s := neighbours(t, simConfig{oneWay: 40 * ms}, crawls, 200*ms)
		calls, from := s.calls, s.now
		s.run(time.Minute)
		calls = s.calls - calls
		s.replaceLeader(10*second, 0)
		s.run(20 * second)
		pace := s.requests(nil, from, s.now) / float64(crawls) * float64(275*ms) / float64(s.now-from)
		if t.Logf("%d crawls had %.3f of their pace, for %d calls", crawls, pace, calls); pace < 0.98 || calls > 61*len(s.workers) {
			t.Error("too slow, or too many")
		}
	}
}

func TestAnAddressThatSlowsDownRecallsItsLanes(t *testing.T) {
	s := neighbours(t, simConfig{}, 14, second)
	if held := s.leader().gate.addresses["x"].lanes.holders[pageLane]; len(held) != 14 {
		t.Fatalf("%d hosts have lanes", len(held))
	}
	for _, site := range s.sites {
		site.latency *= 3
	}
	s.run(10 * second)
	if got := s.requests(nil, s.now-5*second, s.now) / 5; got > 8 {
		t.Errorf("%.1f requests a second", got)
	}
}

// visit adds a crawl of robots.txt and one page with its embeds at the address, and returns how long that took.
func (s *sim) visit(embeds int) (start, whole time.Duration) {
	host := fmt.Sprint("host", len(s.crawls))
	s.addSite(host, site{latency: 20 * ms, address: "x"})
	c := article(embeds, host)
	c.pages, c.owner = 2+embeds, tenant(host)
	added := s.add(c)
	for !added.finished() && s.now < added.arrived+time.Minute {
		s.run(10 * ms)
	}
	return s.start(added), s.now - added.arrived
}

func TestAnArticleHasTheQuickConnectionBesideLanes(t *testing.T) {
	for _, crawls := range []int{1, 5, 14} {
		s := neighbours(t, simConfig{}, crawls, second)
		s.visit(36) // The address grows for it.
		s.run(5 * second)
		// A new name may wait for a rest, in case an earlier gate gave it out. Then each request takes 20 ms and a rest of 60.
		if start, whole := s.visit(36); start > 1100*ms || whole-start > 38*80*ms*11/10 {
			t.Errorf("beside %d crawls it started after %v, and took %v", crawls, start, whole)
		}
	}
}

// BenchmarkArticleAtASharedAddress reports how long a new crawl of one article takes to start and to end, on simulated time.
func BenchmarkArticleAtASharedAddress(b *testing.B) {
	for _, oneWay := range []time.Duration{ms, 40 * ms} {
		for _, crawls := range []int{1, 7, 8, 14} {
			for _, embeds := range []int{0, 5} {
				b.Run(fmt.Sprintf("oneWay=%v/neighbours=%d/theirEmbeds=%d", oneWay, crawls, embeds), func(b *testing.B) {
					for b.Loop() {
						var starts, wholes []time.Duration
						var requests, calls float64
						for seed := range uint64(20) {
							s := neighbours(b, simConfig{seed: seed, oneWay: oneWay}, crawls, second)
							for _, c := range s.crawls {
								c.embeds = embeds
							}
							for range 5 {
								s.run(s.between(5*second, 8*second))
								start, whole := s.visit(36)
								starts, wholes = append(starts, start), append(wholes, whole)
							}
							requests, calls = requests+float64(len(s.log))/s.now.Seconds()/20, calls+float64(s.calls)/s.now.Seconds()/20
						}
						slices.Sort(starts)
						slices.Sort(wholes)
						for unit, d := range map[string]time.Duration{"start-p50-ms": starts[50], "start-max-ms": starts[99], "end-p50-ms": wholes[50], "end-max-ms": wholes[99]} {
							b.ReportMetric(float64(d.Milliseconds()), unit)
						}
						b.ReportMetric(requests, "requests/s")
						b.ReportMetric(calls, "calls/s")
					}
				})
			}
		}
	}
}
