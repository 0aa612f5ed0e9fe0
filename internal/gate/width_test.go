package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

var polite = Policy{Weight: 1, Connections: 1, Delay: second}

func ownDomain(i int) string { return fmt.Sprintf("www.site%d.test", i) }

// embedders starts n crawls, a gap apart, whose sites each embed some files of host "a".
func (s *sim) embedders(n int, gap time.Duration, files int, site func(int) string) {
	for i := range n {
		s.after(time.Duration(i)*gap, func() {
			s.add(simCrawl{Policy: polite, hosts: []string{"a"}, pages: files, embedder: site(len(s.crawls))})
		})
	}
}

// peak is the most requests that began within a second, between two times. With rests of a
// second, each needed a connection of its own.
func (s *sim) peak(from, to time.Duration) (most int) {
	first := 0
	for i, r := range s.log {
		for s.log[first].start+second <= r.start {
			first++
		}
		if from+second <= r.start && r.start < to {
			most = max(most, i-first+1)
		}
	}
	return most
}

// lives returns how long the crawls that came after a time took, in order. It is never for those that did not finish.
func (s *sim) lives(after time.Duration) (lives []time.Duration) {
	last := map[string]time.Duration{}
	for _, r := range s.log {
		last[r.crawl] = r.end
	}
	for _, c := range s.crawls {
		if c.arrived >= after && c.finished() {
			lives = append(lives, last[c.name]-c.arrived)
		} else if c.arrived >= after {
			lives = append(lives, never)
		}
	}
	slices.Sort(lives)
	return lives
}

// slowdown is how many times its site's latency a request took on average.
func (s *sim) slowdown() (mean float64) {
	for _, r := range s.log {
		mean += float64(r.end-r.start) / float64(s.sites[r.host].latency) / float64(len(s.log))
	}
	return mean
}

func (s *sim) count(which func(*request) bool) int {
	return len(slices.DeleteFunc(slices.Clone(s.log), func(r *request) bool { return !which(r) }))
}

func TestRegisteredDomain(t *testing.T) {
	for host, want := range map[string]string{
		"www.example.org": "example.org", "example.org.": "example.org", "a.b.example.co.uk": "example.co.uk",
		"a.farm.test": "farm.test", "a.github.io": "github.io", "a.blogspot.com": "blogspot.com",
		"a.b.compute.amazonaws.com": "amazonaws.com", "bucket.s3.amazonaws.com": "amazonaws.com",
		"localhost": "", "co.uk": "", "127.0.0.1": "", "[::1]": "", "": "",
	} {
		if got := registeredDomain(host); got != want {
			t.Errorf("%q is in %q, want %q", host, got, want)
		}
	}
}

// Ten crawls a second want a host that one connection lets take one request a second.
func TestHostThatManySitesEmbedHoldsNoCrawlUp(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 50 * ms})
	s.embedders(3000, 100*ms, 2, ownDomain)
	s.after(4*time.Minute, func() { s.replaceLeader(second, 0) })
	s.run(6 * time.Minute)
	if lives := s.lives(150 * second); p99(lives) > 4*second {
		t.Errorf("once the host was wide, and through a change of leader, crawls took %v at p99", p99(lives))
	}
	if robots := s.count(func(r *request) bool { return r.robots }); robots > 50 {
		t.Errorf("robots.txt was fetched %d times", robots)
	}
}

// Alone, each of these crawls would need four seconds.
func TestARushAtAHostThatNobodyHasAskedYetIsSoonOver(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	s.embedders(40, 670*ms, 3, func(i int) string { return fmt.Sprintf("site%d.test", i) })
	s.run(2 * time.Minute)
	if lives := s.lives(0); lives[len(lives)-1] > 30*second {
		t.Errorf("the slowest crawl took %v", lives[len(lives)-1])
	}
}

func TestWhatWidensAHost(t *testing.T) {
	everyCrawl := func(name string, limit int) func(string) (string, int) {
		return func(crawl string) (string, int) { return fmt.Sprintf(name, crawl), limit }
	}
	for name, tc := range map[string]struct {
		site     site
		embedder func(int) string
		tenant   func(string) (string, int)
		maxWidth int
		want     int
	}{
		"forty domains":              {embedder: ownDomain, want: 20},
		"eight domains":              {embedder: func(i int) string { return ownDomain(i % 8) }, want: 4},
		"seven domains":              {embedder: func(i int) string { return ownDomain(i % 7) }, want: 1},
		"free subdomains":            {embedder: func(i int) string { return fmt.Sprintf("s%d.github.io", i) }, want: 1},
		"seeds and links":            {embedder: func(int) string { return "" }, want: 1},
		"Crawl-delay":                {site: site{crawlDelay: second}, embedder: ownDomain, want: 1},
		"the operator's cap":         {embedder: ownDomain, maxWidth: 6, want: 6},
		"the operator's host policy": {site: site{policy: HostPolicy{Connections: 3}}, embedder: ownDomain, want: 3},
		"the operator's widening":    {site: site{policy: HostPolicy{Connections: 12, Widen: true}}, embedder: func(int) string { return "" }, want: 12},
		"one limited tenant":         {embedder: ownDomain, tenant: everyCrawl("one%.0s", 5), want: 5},
		"many limited tenants":       {embedder: ownDomain, tenant: everyCrawl("of %s", 1), want: 20},
	} {
		t.Run(name, func(t *testing.T) {
			tc.site.latency = 20 * ms
			s := oneSite(t, simConfig{maxWidth: tc.maxWidth}, tc.site)
			if tc.tenant != nil {
				s.leader().gate.Tenant = tc.tenant
			}
			s.embedders(40, 0, endless, tc.embedder)
			s.run(3 * time.Minute)
			if got := s.peak(0, s.now); got != tc.want {
				t.Errorf("%d connections, want %d", got, tc.want)
			}
		})
	}
}

func TestHostIsWidenedOnlyWhileCrawlsWait(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	s.embedders(40, 5*second, 1, ownDomain)
	s.run(4 * time.Minute)
	from := s.now
	s.embedders(40, 0, endless, ownDomain)
	s.run(5 * second)
	if got := s.peak(from, s.now); got < 3 || got > 7 {
		t.Errorf("%d connections five seconds after a crowd came", got)
	}
}

func TestEvidenceExpiresAfterADay(t *testing.T) {
	r := newRig()
	embed := func(from, to int) {
		table := r.open("c", polite)
		for i := from; i < to; i++ {
			table.Embedded(r.now, "a", ownDomain(i), true)
		}
		r.sync()
		r.pass(linger)
	}
	ceiling := func() int {
		h := r.gate.host("a")
		r.gate.reviewEvidence(h)
		return r.gate.ceiling(h, r.gate.widths["a"])
	}
	embed(0, 10)
	r.pass(12 * time.Hour)
	embed(2, 10)
	embed(10, 12)
	for _, want := range []int{6, 5} {
		if got := ceiling(); got != want {
			t.Errorf("a ceiling of %d, want %d", got, want)
		}
		r.pass(12*time.Hour - linger)
		r.gate.Notes(r.now)
	}
	r.pass(time.Minute)
	if note, listed := r.gate.Notes(r.now)["width/a"]; len(r.gate.widths) > 0 || !listed || note != nil {
		t.Errorf("%d widths are left, and the note is %v", len(r.gate.widths), note)
	}
}

func TestWidthsAreBounded(t *testing.T) {
	r := newRig()
	table := r.open("c", polite)
	for i := range maxWidths + 100 {
		table.Embedded(r.now, fmt.Sprint("cdn", i), "site.test", true)
	}
	r.pass(linger)
	for i := range 2000 {
		r.gate.hearEvidence(&remoteTable{crawl: "c"}, &wire.GateReport{Host: "a", Embeds: []*wire.GateEmbed{{Domain: uint32(i), Fetched: true}}})
	}
	if widths, domains := len(r.gate.widths), len(r.gate.widths["a"].embedders); widths != maxWidths || domains != 2*DefaultMaxWidth {
		t.Errorf("%d widths, and %d domains for one", widths, domains)
	}
}

func TestHalvingLastsThirtySecondsAndOutlastsTheLeader(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	s.embedders(40, 0, endless, ownDomain)
	s.run(2 * time.Minute)
	s.sites["a"].server = &server{limit: 1}
	s.run(second)
	s.sites["a"].server = nil
	trouble := s.now
	s.after(second, func() { s.replaceLeader(second, 0) })
	s.run(time.Minute)
	before, held, after := s.peak(0, trouble), s.peak(trouble, trouble+29*second), s.peak(trouble+45*second, s.now)
	if before != 20 || held != 10 || after != 20 {
		t.Errorf("%d connections before the 429s, %d after them, and %d in the end", before, held, after)
	}
}

func TestWeakHostIsNotOverrun(t *testing.T) {
	for name, weak := range map[string]site{
		"it serves four a second":  {latency: 250 * ms, server: &server{cores: make([]time.Duration, 1)}},
		"it refuses beyond twelve": {latency: 50 * ms, server: &server{limit: 12}},
	} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t, simConfig{}, weak)
			s.embedders(100, 500*ms, endless, ownDomain)
			s.run(10 * time.Minute)
			refused, rate := float64(s.count(func(r *request) bool { return r.overloaded }))/float64(len(s.log)), float64(len(s.log))/s.now.Seconds()
			t.Logf("%.1f requests a second, %.2f times as slow, %.1f%% refused", rate, s.slowdown(), 100*refused)
			if rate < 2 || s.slowdown() > 2 || refused > 0.01 {
				t.Error("too little or too much")
			}
		})
	}
}

func TestHostThatHasStoppedAnsweringIsNotWidened(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	s.embedders(40, 5*second, 1, ownDomain)
	s.run(4 * time.Minute)
	s.sites["a"].latency = time.Hour
	from := s.now
	s.embedders(40, 0, endless, ownDomain)
	s.run(time.Minute)
	if got := s.requests(nil, from, s.now); got > 3 {
		t.Errorf("%.0f requests are hanging", got)
	}
}

func TestHostThatBecomesSlowerByItselfIsWidenedAgain(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 50 * ms})
	s.embedders(40, 0, endless, ownDomain)
	s.run(2 * time.Minute)
	s.sites["a"].latency = 200 * ms
	s.run(5 * time.Minute)
	if got := s.peak(s.now-time.Minute, s.now); got < 18 {
		t.Errorf("%d connections", got)
	}
}

// Nothing is ever fetched from this host but robots.txt, so it is never widened.
func TestHostThatForbidsEverythingHoldsNoCrawlUp(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 50 * ms, forbids: true})
	s.embedders(600, 100*ms, 1, ownDomain)
	s.run(61 * second)
	if unfinished := slices.Contains(s.lives(0), never); unfinished || len(s.log) > 20 || s.peak(0, s.now) > 1 {
		t.Errorf("%d requests, %d connections; unfinished crawls: %v", len(s.log), s.peak(0, s.now), unfinished)
	}
}

func TestNewcomersStarveNobody(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 50 * ms})
	for i := range 600 {
		s.after(time.Duration(i)*200*ms, func() { s.add(simCrawl{Policy: polite, hosts: []string{"a"}, pages: 2}) })
	}
	s.run(2 * time.Minute)
	if pages := s.count(func(r *request) bool { return !r.robots }); pages < len(s.log)*3/10 {
		t.Errorf("only %d of %d requests were for anything but a newcomer's robots.txt", pages, len(s.log))
	}
}

// wideStorm has sites embed three hosts, one of which says 429, and others share two
// addresses, through two minutes of faults.
func wideStorm(seed uint64, b bug) *sim {
	return newSim(simConfig{seed: seed, workers: 4, bug: b, inventories: true}).wideStorm()
}

func (s *sim) wideStorm() *sim {
	s.loss, s.remote, s.oneWay = pick(s, 0, 0.01, 0.05), pick(s, 0, 0.3), pick(s, ms, 10*ms)
	s.addSite("strong", site{latency: pick(s, 20*ms, 400*ms)})
	s.addSite("limited", site{latency: 50 * ms, server: &server{limit: pick(s, 6, 10)}})
	s.addSite("slowed", site{latency: 50 * ms, crawlDelay: pick(s, 0, 500*ms), retryAfter: 4 * second, refuses: pick(s, 0, 0.01)})
	for i := range 60 {
		c := simCrawl{
			Policy: Policy{pick(s, 1, 3), pick(s, 1, 1, 1, 2), pick(s, second, second, 2*second)},
			hosts:  []string{pick(s, "strong", "limited", "limited", "slowed")}, pages: pick(s, 3, 40), embedder: ownDomain(i % 50),
		}
		s.after(s.between(0, 40*second), func() { s.add(c) })
	}
	for i := range 40 {
		host := fmt.Sprint("host", i)
		s.addSite(host, site{latency: pick(s, 20*ms, 400*ms), address: pick(s, "x", "x", "x", "y")})
		s.after(s.between(0, 10*second), func() { s.add(simCrawl{Policy: polite, hosts: []string{host}, pages: pick(s, 2, 15)}) })
	}
	for range 14 {
		s.after(s.between(0, 2*time.Minute), s.strike)
	}
	s.run(time.Minute)
	s.runUntilFinished()
	return s
}

func TestPolitenessHoldsAtWidenedHostsAndAddresses(t *testing.T) {
	long.AndWithRace(t)
	for _, seed := range []uint64{1356, 1399, 1723} { // A new gate once filled an address that unheard leases were using.
		if err := wideStorm(seed, bug{}).audit(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	judgeStorms(t, func(seed uint64) *sim { return wideStorm(seed, bug{}) })
	// Under a cap, the audit of addresses has no slack for growth that did not happen.
	judgeStorms(t, func(seed uint64) *sim {
		return newSim(simConfig{seed: seed, workers: 4, inventories: true, maxWidth: 6}).wideStorm()
	})
}

func TestAuditCatchesPlantedBugsOfWidths(t *testing.T) {
	for name, b := range map[string]bug{
		"429 is not reported": spoilReports(func(r *wire.GateReport) { r.OverloadedAgo = 0 }),
		"a domain counts twice": spoilReports(func(r *wire.GateReport) {
			for _, e := range r.Embeds {
				r.Embeds = append(r.Embeds, &wire.GateEmbed{Domain: e.Domain + 1, Fetched: true})
			}
		}),
		"every host has an address of its own": spoilReports(func(r *wire.GateReport) {
			if r.Address != "" {
				r.Address = r.Host
			}
		}),
	} {
		t.Run(name, func(t *testing.T) { expectBreach(t, wideStorm, b) })
	}
}
