package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// newsPage adds a crawl of robots.txt, one page and so many embeds.
func (s *sim) newsPage(host, owner string, embeds int) *simCrawl {
	c := article(embeds, host)
	c.pages, c.owner = 2+embeds, tenant(owner)
	return s.add(c)
}

// life is how long a crawl took until the end of its latest request.
func (s *sim) life(c *simCrawl) time.Duration {
	for _, r := range slices.Backward(s.log) {
		if r.crawl == c.name && c.finished() {
			return r.end - c.arrived
		}
	}
	return never
}

// Alone the page takes 3.3 s. Beside another crawl it may also wait for the second that follows that one's page.
func TestAPageIsHardlySlowerBesideACrawlOfItsSite(t *testing.T) {
	for _, host := range []string{"a", "neighbour"} {
		for _, owner := range []string{"library", "other"} {
			for _, weight := range []int{1, 100} {
				s := manySites(t, 1)
				s.addSite("a", site{latency: 10 * ms, address: "server"})
				s.addSite("neighbour", site{latency: 10 * ms, address: "server"})
				large := article(36, host)
				large.Weight, large.owner = weight, tenant(owner)
				s.add(large)
				for range 3 {
					s.run(10*second + s.between(0, 2*second))
					page := s.newsPage("a", "library", 78)
					if s.run(5 * second); !page.finished() {
						t.Errorf("beside a crawl of %s at %q, of weight %d, it has made %d requests", owner, host, weight, page.fetched["a"])
					}
				}
			}
		}
	}
}

func TestANewcomerGoesFirstForAHundredRequests(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 10 * ms})
	older := s.add(article(endless, "a"))
	s.run(time.Minute)
	page := s.newsPage("a", "library", 1000)
	s.run(time.Minute)
	run, longest := 0, 0
	for _, r := range s.log {
		if run++; r.crawl == older.name {
			run = 0
		}
		longest = max(longest, run)
	}
	own, other := s.requests(page, page.arrived, s.now), s.requests(older, page.arrived, s.now)
	if longest < 90 || longest > headStart || own > 1.05*other {
		t.Errorf("it made %d requests in a row, and then %.0f in all beside %.0f", longest, own, other)
	}
}

// Each newcomer comes as the last one ends, so the crawl that stays is owed half of the host.
func TestAStreamOfNewcomersLeavesACrawlItsShare(t *testing.T) {
	for _, tenants := range []int{1, 1000} {
		for _, embeds := range []int{30, 98} {
			s := oneSite(t, simConfig{}, site{latency: 10 * ms})
			older := s.add(article(endless, "a"))
			s.run(time.Minute)
			var latest *simCrawl
			s.every(10*ms, func() bool {
				if latest == nil || latest.finished() {
					latest = s.newsPage("a", fmt.Sprint("tenant", len(s.crawls)%tenants), embeds)
				}
				return true
			})
			s.run(window)
			if got := 2 * s.requests(older, time.Minute, s.now) / s.requests(nil, time.Minute, s.now); got < 0.9 {
				t.Errorf("beside pages of %d embeds from %d tenants, it had %.0f%% of its share", embeds, tenants, 100*got)
			}
		}
	}
}

func TestOneTenantsNewcomersLeaveAnotherItsHeadStart(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 10 * ms})
	s.add(article(endless, "a"))
	s.every(4*second, func() bool { return s.newsPage("a", "eager", 78) != nil })
	s.run(window)
	page := s.newsPage("a", "library", 78)
	if s.run(time.Minute); s.life(page) > 6*second {
		t.Errorf("it took %v", s.life(page))
	}
}
