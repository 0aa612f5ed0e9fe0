package gate

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// storm runs random crawls of a few random sites through a minute of faults.
func storm(seed uint64, b bug) *sim {
	return newSim(simConfig{seed: seed, workers: 4, bug: b}).storm()
}

func (s *sim) storm() *sim {
	s.loss, s.remote, s.oneWay = pick(s, 0, 0.01, 0.05), pick(s, 0, 0.3), pick(s, ms, 10*ms)
	var hosts []string
	for i := range 6 {
		site := site{latency: pick(s, 20*ms, 100*ms, 400*ms, 2*second)}
		switch s.rng.IntN(6) {
		case 0:
			site.crawlDelay = pick(s, 500*ms, 3*second)
		case 1:
			site.retryAfter, site.refuses = pick(s, 4*second, 15*second), 0.03
		case 2:
			site.policy = HostPolicy{Connections: pick(s, 1, 3), Delay: pick(s, 0, 700*ms)}
		}
		if s.mixed && s.chance(0.3) {
			site.bans = 0.02
		}
		hosts = append(hosts, fmt.Sprint("host", i))
		s.addSite(hosts[i], site)
	}
	for range 10 {
		c := simCrawl{
			Policy: Policy{pick(s, 1, 3, 1000), pick(s, 1, 1, 2, 8), pick(s, 0, 100*ms, second, second, 4*second)},
			hosts:  slices.Compact([]string{pick(s, hosts...), pick(s, hosts...)}),
			pages:  pick(s, 3, 20, 60), chain: s.chance(0.3),
		}
		if s.mixed {
			c.embedDelay, c.embeds = pick(s, 0, 30*ms, 30*ms, 200*ms), pick(s, 0, 2, 12)
			if c.embedDelay >= c.Delay { // It names one delay, which stays both when that is changed.
				c.embedDelay = 0
			}
		}
		s.after(s.between(0, 40*second), func() { s.add(c) })
	}
	for range 14 {
		s.after(s.between(0, time.Minute), s.strike)
	}
	s.runUntilFinished()
	return s
}

// runUntilFinished runs for at least a minute, and at most an hour.
func (s *sim) runUntilFinished() {
	s.run(time.Minute)
	for s.now < time.Hour && slices.ContainsFunc(s.crawls, func(c *simCrawl) bool { return !c.finished() }) {
		s.run(10 * second)
	}
}

func (s *sim) strike() {
	w := pick(s, s.workers...)
	switch s.rng.IntN(7) {
	case 0:
		s.kill(w, pick(s, 0, leaseTTL))
	case 1:
		s.replaceLeader(s.between(0, 2*second), pick(s, 0, 3*second))
	case 2: // the leader dies with a worker, or just as it has ended the worker's lease
		s.kill(w, pick(s, 0, leaseTTL))
		s.after(pick(s, 0, leaseTTL), func() { s.replaceLeader(s.between(0, second), 0) })
	case 3:
		s.cut(w, s.between(0, 8*second))
	default:
		if len(s.crawls) > 0 {
			s.move(pick(s, s.crawls...), pick(s, 0, 300*ms, 5*second), pick(s, 0, second))
		}
	}
}

// FAIRSHARE_GATE_SEEDS sets the number of storms.
func TestPolitenessHoldsThroughFaults(t *testing.T) {
	judgeStorms(t, func(seed uint64) *sim { return storm(seed, bug{}) })
}

// mixedStorm has crawls with short rests, pages with embeds, and sites that refuse some requests.
func mixedStorm(seed uint64, b bug) *sim {
	s := newSim(simConfig{seed: seed, workers: 4, bug: b, mixed: true})
	s.tenants = []string{"a", "b", "c"}
	return s.storm()
}

func TestPolitenessHoldsForPagesAndEmbedsThroughFaults(t *testing.T) {
	judgeStorms(t, func(seed uint64) *sim { return mixedStorm(seed, bug{}) })
}

func judgeStorms(t *testing.T, storm func(seed uint64) *sim) {
	seeds, err := strconv.ParseUint(cmp.Or(os.Getenv("FAIRSHARE_GATE_SEEDS"), "40"), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	requests := 0
	for seed := range seeds {
		s := storm(seed)
		requests += len(s.log)
		if err := s.audit(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		for _, c := range s.crawls {
			if !c.finished() {
				t.Errorf("seed %d: %s is stuck at %v of %d pages", seed, c.name, c.fetched, c.pages)
			}
		}
		s.run(crawlDelayMemory + time.Minute)
		if g := s.leader().gate; len(g.hosts)+len(g.crawls)+len(g.addresses) > 0 {
			t.Errorf("seed %d: the gate still knows %d hosts, %d crawls and %d addresses", seed, len(g.hosts), len(g.crawls), len(g.addresses))
		}
		for _, w := range s.workers {
			if n := len(w.agent.tables); n > 0 {
				t.Errorf("seed %d: %s still has %d tables", seed, w.lease, n)
			}
		}
	}
	t.Logf("%d storms, %d requests", seeds, requests)
}

func spoilReports(spoil func(*wire.GateReport)) bug {
	return bug{request: func(req *wire.GateRequest) {
		for _, table := range req.Tables {
			for _, r := range table.Reports {
				spoil(r)
			}
		}
	}}
}

func expectBreach(t *testing.T, storm func(uint64, bug) *sim, b bug) {
	for seed := range uint64(200) {
		if err := storm(seed, b).audit(); err != nil {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Error("no storm showed a breach")
}

func TestAuditCatchesPlantedBugs(t *testing.T) {
	orders := func(spoil func(*wire.GateOrder)) bug {
		return bug{reply: func(reply *wire.GateReply) {
			for _, o := range reply.Orders {
				spoil(o)
			}
		}}
	}
	for name, b := range map[string]bug{
		"a new gate does not relearn":                   {skipRelearning: true},
		"a new gate ignores lost leases":                {forgetLastLeave: true},
		"a new gate ignores the notes":                  {dropNotes: true},
		"rests are not reported":                        spoilReports(func(r *wire.GateReport) { r.Ends = nil }),
		"open turns do not carry over":                  spoilReports(func(r *wire.GateReport) { r.Open = 0 }),
		"Retry-After stays with its crawl":              spoilReports(func(r *wire.GateReport) { r.Hold = 0 }),
		"Crawl-delay stays with its crawl":              spoilReports(func(r *wire.GateReport) { r.CrawlDelay = 0 }),
		"an exclusive grant does not wait for the rest": orders(func(o *wire.GateOrder) { o.Wait = 0 }),
		"exclusive grants are not capped":               orders(func(o *wire.GateOrder) { o.Cap = nil }),
	} {
		t.Run(name, func(t *testing.T) { expectBreach(t, storm, b) })
	}
	spoilEnds := func(spoil func(*wire.GateEnd)) bug {
		return spoilReports(func(r *wire.GateReport) {
			for _, e := range r.Ends {
				spoil(e)
			}
		})
	}
	for name, b := range map[string]bug{
		"pages pass for embeds":          spoilEnds(func(e *wire.GateEnd) { e.Page = false }),
		"the server's time is lost":      spoilEnds(func(e *wire.GateEnd) { e.Took = 0 }),
		"open pages do not carry over":   spoilReports(func(r *wire.GateReport) { r.OpenPages = 0 }),
		"a refusal stays with its crawl": spoilReports(func(r *wire.GateReport) { r.Refused = 0 }),
	} {
		t.Run(name, func(t *testing.T) { expectBreach(t, mixedStorm, b) })
	}
}
