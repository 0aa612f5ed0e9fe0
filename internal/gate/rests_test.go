package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// article is a crawl with the default politeness, whose pages each have so many embeds.
func article(embeds int, hosts ...string) simCrawl {
	return simCrawl{Policy: polite, embedDelay: 30 * ms, embeds: embeds, hosts: hosts, pages: endless}
}

// manySites returns a cluster without sites, and audits it at the end.
func manySites(t *testing.T, seed uint64) *sim {
	s := newSim(simConfig{seed: seed, workers: 5, inventories: true})
	t.Cleanup(func() {
		if err := s.audit(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	})
	return s
}

// pagesOf counts those that a crawl, or all if it is nil, has begun.
func (s *sim) pagesOf(c *simCrawl) (n float64) {
	for _, r := range s.log {
		if r.page && (c == nil || r.crawl == c.name) {
			n++
		}
	}
	return n
}

// mostWithin is the most requests that began in any span of that length.
func (s *sim) mostWithin(span time.Duration) (most int) {
	first := 0
	for i, r := range s.log {
		for s.log[first].start+span <= r.start {
			first++
		}
		most = max(most, i-first+1)
	}
	return most
}

func TestEmbedsGoInBetweenPages(t *testing.T) {
	for _, tc := range []struct {
		latency, eachPage time.Duration
		embeds, crawls    int
	}{
		{10 * ms, 37 * 40 * ms, 36, 1}, {10 * ms, 37 * 40 * ms, 36, 3},
		{10 * ms, 1010 * ms, 5, 1}, {10 * ms, 1010 * ms, 5, 3},
		{100 * ms, 6 * 400 * ms, 5, 1}, {second, 6 * 2 * second, 5, 2},
	} {
		s := oneSite(t, simConfig{}, site{latency: tc.latency, steady: true})
		for range tc.crawls {
			s.add(article(tc.embeds, "a"))
		}
		s.run(10 * time.Minute)
		if pace := s.pagesOf(nil) * float64(tc.eachPage) / float64(s.now); pace < 0.95 || pace > 1.05 {
			t.Errorf("%+v: they had %.2f of that pace", tc, pace)
		}
	}
}

func TestPagesGoByWeightWhileEmbedsFillTheTimeBetween(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 10 * ms})
	light, heavy := article(0, "a"), article(0, "a")
	light.Weight, heavy.Weight = 10, 30
	first, second, filler := s.add(light), s.add(heavy), s.add(article(endless, "a"))
	s.run(10 * time.Minute)
	if ratio := s.pagesOf(second) / s.pagesOf(first); ratio < 2.7 || ratio > 3.3 || s.pagesOf(nil) < 520 || s.requests(filler, 0, s.now) < 10_000 {
		t.Errorf("%.0f and %.0f pages, beside %.0f embeds", s.pagesOf(first), s.pagesOf(second), s.requests(filler, 0, s.now))
	}
}

func TestCrawlsWithFullRestsGainNothingFromAQuickOne(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 10 * ms})
	for range 20 {
		s.add(simCrawl{Policy: polite, embeds: 30, hosts: []string{"a"}, pages: endless})
	}
	quick := s.add(article(endless, "a"))
	s.run(time.Minute)
	if others := s.requests(nil, 0, s.now) - s.requests(quick, 0, s.now); others > 60 || others < 45 {
		t.Errorf("they made %.0f requests in a minute", others)
	}
}

func TestARefusalBringsFullRestsForItsTenantAndThenForAll(t *testing.T) {
	s := oneSite(t, simConfig{inventories: true}, site{latency: 10 * ms})
	visit := func(owner string, refused bool) (quick bool) {
		c := article(20, "a")
		c.pages, c.owner, c.forbidden = 6, tenant(owner), refused
		began := s.now
		s.add(c)
		s.run(20 * second)
		s.replaceLeader(second, 0) // Only a note can tell the next gate.
		s.run(10 * second)
		return s.log[len(s.log)-1].start < began+3*second
	}
	got := []bool{visit("a", true), visit("a", false), visit("b", false), visit("b", true), visit("c", false)}
	s.run(fullRestsFor + noteSlack)
	if got = append(got, visit("a", false)); !slices.Equal(got, []bool{false, false, true, false, false, true}) {
		t.Errorf("the crawls were quick: %v", got)
	}
	if g := s.leader().gate; len(g.refusals)+len(g.refused) > 0 {
		t.Errorf("%d refusals outlast their time", len(g.refusals))
	}
}

func TestShortRestsDoNotMultiplyAtAnAddress(t *testing.T) {
	for seed, hosts := range []int{2, 5, 40} {
		s := manySites(t, uint64(seed))
		s.maxWidth, s.leader().gate.MaxWidth = addressWidth, addressWidth
		for i := range hosts {
			s.addSite(fmt.Sprint("h", i), site{latency: 10 * ms, steady: true, address: "shared"})
			s.add(article(100, fmt.Sprint("h", i)))
		}
		s.run(time.Minute)
		calm := s.requests(nil, 0, s.now) / 60
		for _, c := range s.crawls {
			if got := s.requests(c, 0, s.now) / 60; got < calm/float64(hosts)/3 {
				t.Errorf("%d hosts: %s had %.1f of %.1f requests a second", hosts, c.name, got, calm)
			}
		}
		for range 10 {
			s.after(s.between(0, time.Minute), s.strike)
		}
		s.run(90 * second)
		if most := s.mostWithin(10 * second); most > 10*(addressWidth+25) || calm < 20 {
			t.Errorf("%d hosts: %.1f requests a second, and at most %d in ten", hosts, calm, most)
		}
	}
}

// A host's last request leaves it without users, and the quick connection must rest after that one too.
func TestShortRestsDoNotMultiplyAtAnAddressWhoseHostsHaveFewFiles(t *testing.T) {
	for _, files := range []int{1, 2, 5} {
		s := manySites(t, uint64(files))
		s.maxWidth, s.leader().gate.MaxWidth = addressWidth, addressWidth
		c := article(files)
		for i := range 300 {
			c.hosts = append(c.hosts, fmt.Sprint("h", i))
			s.addSite(c.hosts[i], site{latency: ms, steady: true, address: "shared"})
		}
		c.pages = 1 + files
		crawl := s.add(c)
		s.run(3 * time.Minute)
		if most := s.mostWithin(second); most > addressWidth+34 || !crawl.finished() {
			t.Errorf("with %d files each, the hosts had %d requests in a second, and %d in all", files, most, len(s.log))
		}
	}
}

func TestShortRestsDoNotMultiplyAtAWidenedHost(t *testing.T) {
	const width = 10
	s := manySites(t, 1)
	s.addSite("a", site{latency: 10 * ms, steady: true, policy: HostPolicy{Connections: width, Widen: true}})
	for range 30 {
		s.add(article(endless, "a"))
	}
	s.run(time.Minute)
	calm := s.requests(nil, 30*second, s.now) / 30
	for range 10 {
		s.after(s.between(0, time.Minute), s.strike)
	}
	s.run(90 * second)
	if most := s.mostWithin(10 * second); most > 10*(width+25) || calm < 0.9*(width-1+25) {
		t.Errorf("%.1f requests a second, and at most %d in ten", calm, most)
	}
}

func TestACrawlUsesAConnectionForEachOfItsSitesAtAWidenedHost(t *testing.T) {
	for _, tc := range []struct {
		sites      int
		embedDelay time.Duration
		site       site
		least      float64 // requests a second, in the end
		most       float64
	}{
		{sites: 1000, least: 75, most: 80},
		{sites: 1000, embedDelay: 30 * ms, least: 85, most: 105},
		{sites: 20, least: 9, most: 10},
		{sites: 7, least: 0.9, most: 1},
		{sites: 1000, embedDelay: 30 * ms, site: site{crawlDelay: second}, least: 0.9, most: 1},
	} {
		s := manySites(t, 1)
		s.maxWidth, s.leader().gate.MaxWidth = 80, 80
		tc.site.latency = 20 * ms
		s.addSite("a", tc.site)
		s.add(simCrawl{Policy: polite, embedDelay: tc.embedDelay, embedder: "site0.test", sites: tc.sites, hosts: []string{"a"}, pages: endless})
		s.after(40*second, func() { s.kill(s.crawls[0].holding.worker, 0) })
		s.after(60*second, func() { s.replaceLeader(second, 0) })
		s.run(150 * second)
		if rate := s.requests(nil, s.now-50*second, s.now) / 50; rate < tc.least || rate > tc.most {
			t.Errorf("%d sites, embed delay %v: %.1f requests a second", tc.sites, tc.embedDelay, rate)
		}
	}
}

func TestCrawlsWithLongDelaysKeepTheirOwnAndAMinuteTogether(t *testing.T) {
	s := oneSite(t, simConfig{inventories: true}, site{latency: 20 * ms})
	for range 3 {
		s.crawl(Policy{1, 1, time.Hour})
	}
	s.after(30*second, func() { s.replaceLeader(second, 0) })
	s.run(150 * time.Minute)
	if len(s.log) != 9 || s.calls > 2000 {
		t.Errorf("%d requests, for %d calls", len(s.log), s.calls)
	}
	var breach error
	if len(s.log) > 3 {
		breach = fmt.Errorf("%d requests, where one crawl would make 3", len(s.log))
	}
	knownbug.Shows(t, "165", breach)
}

func TestCrawlsThatFollowEachOtherRestAsOneWould(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Minute, time.Minute, 45 * second} {
		for _, newLeaders := range []int{0, 2} {
			s := oneSite(t, simConfig{inventories: true}, site{latency: 20 * ms})
			s.add(simCrawl{Policy: Policy{1, 1, 10 * time.Minute}, hosts: []string{"a"}, pages: 1})
			s.run(15 * second)
			for range newLeaders {
				s.replaceLeader(second, 0)
				s.run(10 * second)
			}
			for range 1 + newLeaders { // With several, the host is given out by tickets.
				s.add(simCrawl{Policy: Policy{1, 1, delay}, hosts: []string{"a"}, pages: 1})
			}
			if s.run(8 * time.Minute); len(s.log) != 2+newLeaders {
				t.Fatalf("delay %v, %d new leaders: %d requests", delay, newLeaders, len(s.log))
			}
			if rest, due := s.log[1].start-s.log[0].end, min(delay, maxOwnRest); rest < due || rest > due+second {
				t.Errorf("delay %v, %d new leaders: a rest of %v", delay, newLeaders, rest)
			}
			if s.run(time.Hour); len(s.leader().gate.hosts)+len(s.notes) > 0 {
				t.Errorf("%d hosts and %d notes outlast their rests", len(s.leader().gate.hosts), len(s.notes))
			}
		}
	}
}

func TestTheGateKeepsOnlyAMinuteOfACrawlsOwnDelay(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, 24 * time.Hour})
	r.want(table, 100, 1)
	r.sync()
	for turn := r.next(table); turn != nil; turn = r.next(table) {
		r.finish(table, turn, ms)
	}
	if r.pass(maxOwnRest); len(r.gate.hosts) > 0 {
		t.Errorf("the gate still knows %d hosts", len(r.gate.hosts))
	}
	r.want(table, 1, 1)
	if r.pass(23 * time.Hour); r.next(table) != nil {
		t.Error("the table has forgotten its rest")
	}
	if r.pass(time.Hour); r.next(table) == nil || len(table.entries) != 1 {
		t.Errorf("no turn after the rest, or %d hosts are kept", len(table.entries))
	}
}

func TestALeaseMayEndWhileATimidCrawlWantsAHostInTwoSpellings(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, time.Minute})
	for _, host := range []string{"a", "a.", "a.."} {
		table.Want(r.now, host, 9, 0)
	}
	r.sync()
	r.gate.Leave(r.now, "lease")
	if h := r.gate.hosts["a"]; h.users > 0 {
		t.Errorf("%d claims still want the host", h.users)
	}
}
