package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// The contract's terms for a host that many sites embed, and for an address that many hosts share.
const (
	widensAtDomains      = 8
	domainsPerConnection = 2
	addressConnections   = 8
	holdAfterTrouble     = 30 * time.Second
)

// A commons is something that several crawls use together: a site that they are all seeded
// at, a third party that their sites embed, or an address.
type commons struct {
	name   string
	site   *web.Graph
	crawls []*story
	spans  []span // in order of start, for each host
	// evidence is when a page of each further domain that embeds this third party was first served.
	evidence []time.Duration
}

// gatherParties notes who embeds each third party. It needs the stories to be prepared.
func (a *auditor) gatherParties() {
	a.parties = map[int]*commons{}
	for _, crawls := range a.sites {
		site, served := crawls[0].site, map[int]time.Duration{0: never} // when each front page first was
		for _, s := range crawls {
			s.embedders = map[int]*commons{}
			for host, at := range s.frontPages() {
				served[host] = min(cmp.Or(served[host], never), at)
				for party := range site.Parties(host) {
					own := cmp.Or(s.embedders[party], &commons{})
					own.evidence, s.embedders[party] = append(own.evidence, at), own
				}
			}
			for _, own := range s.embedders {
				slices.Sort(own.evidence)
			}
		}
		embedded := map[int]bool{}
		for host, at := range served {
			for number, graph := range site.Parties(host) {
				party := cmp.Or(a.parties[number], &commons{name: graph.Name, site: graph})
				if !embedded[number] {
					party.crawls = append(party.crawls, crawls...)
				}
				party.evidence, a.parties[number], embedded[number] = append(party.evidence, at), party, true
			}
		}
	}
	for _, party := range a.parties {
		slices.Sort(party.evidence)
	}
}

// frontPages returns when the front page of each of the crawl's domains was first asked for and answered.
func (s *story) frontPages() map[int]time.Duration {
	served := map[int]time.Duration{}
	for _, r := range s.requests {
		host := r.Ref.Host()
		if _, known := served[host]; !known && r.Ref == web.NewRef(web.Page, s.site.DomainOf(host), 0) {
			served[host] = r.End
		}
	}
	return served
}

// termsAtHost is boldestAt for one host. At a third party that may be widened, a crawl has a connection for each of its sites that embeds it.
func (s *story) termsAtHost(host int) boldestTerms {
	own, party := s.embedders[host], s.auditor.parties[host]
	if own == nil {
		return s.boldestAt
	}
	return func(t time.Duration) workload.Terms {
		terms := s.boldestAt(t)
		terms.Connections = max(terms.Connections, min(own.domains(t), party.earned(t)))
		return terms
	}
}

// earned is how many connections the evidence at t allows. It is zero for a host that may not be widened.
func (c *commons) earned(t time.Duration) int {
	if !c.popular(t) || c.site.CrawlDelayS > 0 {
		return 0
	}
	return c.domains(t) / domainsPerConnection
}

func (c *commons) popular(t time.Duration) bool { return c.domains(t) >= widensAtDomains }

func (c *commons) domains(t time.Duration) int {
	n, _ := slices.BinarySearch(c.evidence, t)
	return n
}

// checkCommons checks all that crawls use together, and returns the load on the third parties and addresses.
func (a *auditor) checkCommons() (loads []Load) {
	each(a.sites, a.checkSharedSite)
	addresses := map[int]*commons{}
	for _, s := range a.stories {
		addressOf := func(host int) *commons {
			number := s.site.ServerOf(host)
			if number == 0 || !a.Workload.DNS {
				return nil
			}
			if addresses[number] == nil {
				addresses[number] = &commons{name: fmt.Sprint("address ", number), site: s.site}
			}
			address := addresses[number]
			if n := len(address.crawls); n == 0 || address.crawls[n-1] != s {
				address.crawls = append(address.crawls, s)
			}
			return address
		}
		addressOf(0)
		for _, r := range s.spans() {
			user := a.parties[r.ref.Host()]
			if !r.ref.ThirdParty() {
				user = addressOf(r.ref.Host())
			}
			if user != nil {
				user.spans = append(user.spans, r)
			}
		}
	}
	for _, party := range a.parties {
		sortByStart(party.spans)
		a.checkCrawlDelay(party.crawls, party.spans)
		loads = append(loads, a.checkWidth(party, a.boldestOf(party.crawls), party.earned))
	}
	for _, address := range addresses {
		sortByStart(address.spans)
		// One site's outage says nothing of its address, and rests belong to hosts.
		for i := range address.spans {
			address.spans[i].refused = false
		}
		least := func(time.Duration) workload.Terms { return workload.Terms{Connections: addressConnections} }
		loads = append(loads, a.checkWidth(address, least, func(time.Duration) int { return mostWidth }))
	}
	slices.SortFunc(loads, func(a, b Load) int { return cmp.Or(b.Requests-a.Requests, cmp.Compare(a.Name, b.Name)) })
	const mostLoads = 5000 // A registry has millions of addresses.
	return loads[:min(len(loads), mostLoads)]
}

func sortByStart(spans []span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
}

// checkSharedSite holds all crawls of a site together to the boldest of those that want it.
func (a *auditor) checkSharedSite(crawls []*story) {
	if len(crawls) < 2 {
		return
	}
	var spans []span
	for _, s := range crawls {
		spans = append(spans, slices.DeleteFunc(s.spans(), func(r span) bool { return r.ref.ThirdParty() })...)
	}
	for host := range byHost(spans) {
		a.checkRests("the politeness of all crawls together", host, a.boldestOf(crawls))
		a.checkCrawlDelay(crawls, host)
	}
}

// boldestOf is the rule of the boldest among those crawls that are running at the time.
func (a *auditor) boldestOf(crawls []*story) boldestTerms {
	var longest time.Duration // a rest that began under a bolder crawl's terms may end under them
	for _, s := range crawls {
		longest = max(longest, s.Plan.Delay)
	}
	return func(t time.Duration) workload.Terms {
		bold := workload.Terms{Delay: never}
		for _, s := range crawls {
			if s.Submit.Sent-a.Log.ClockError <= t && t <= s.wanted+takesEffect+min(longest, takesEffect) {
				bold = bold.Boldest(s.boldestAt(t))
			}
		}
		return bold
	}
}

// checkCrawlDelay holds the crawls that obey robots.txt to a host's Crawl-delay, all together.
func (a *auditor) checkCrawlDelay(crawls []*story, host []span) {
	pages := slices.DeleteFunc(slices.Clone(host), func(r span) bool {
		return r.ref.Class() == web.Robots || r.story.Plan.IgnoreRobots || r.story.site.SiteOf(r.ref).CrawlDelayS == 0
	})
	boldest := a.boldestOf(crawls)
	checkRule(Robots, "Crawl-delay, with all crawls together", pages, mostConnections, func(t time.Duration) (int, time.Duration) {
		return boldest(t).Connections, pages[0].story.site.SiteOf(pages[0].ref).CrawlDelay()
	})
}

// mostWidth is more connections than any run reaches.
const mostWidth = 4096

// A ceiling follows the most connections that the contract can have allowed so far. The log
// does not show when a connection was added, so it rises whenever one could have been.
type ceiling struct {
	width, peak        int           // peak is the most that were seen in use
	rose, held, halved time.Duration // when it last rose, until when it may not, and when it was last halved
	troubles           []time.Duration
}

// advance applies what has happened up to t.
func (c *ceiling) advance(t time.Duration, least, earned int) {
	for len(c.troubles) > 0 && c.troubles[0]+takesEffect <= t {
		trouble := c.troubles[0]
		if trouble >= c.halved+holdAfterTrouble {
			// Connections are added only while crawls wait, so there were hardly more than were seen in use.
			c.width, c.halved = (min(c.width, c.peak+c.peak/4+2)+1)/2, trouble
			c.held = trouble + holdAfterTrouble
		}
		c.troubles = c.troubles[1:]
	}
	c.rose = max(c.rose, c.held-time.Second)
	seconds := max(0, t-c.rose) / time.Second
	c.rose += seconds * time.Second
	c.width = max(least, min(earned, c.width+int(seconds)))
}

// checkWidth holds the requests to a third party or an address to the least rule, or to the ceiling if that is higher.
func (a *auditor) checkWidth(c *commons, least boldestTerms, earned func(time.Duration) int) Load {
	load := Load{Name: c.name, Crawls: len(c.crawls), Requests: len(c.spans)}
	load.Fragile = c.site.Cores > 0 || c.crawls[0].site.ThirdParties == 0
	if load.OfRegistry = slices.ContainsFunc(c.crawls, func(s *story) bool { return s.site.Registry != 0 }); load.OfRegistry {
		load.Fragile = false
	}
	if len(c.spans) == 0 {
		return load
	}
	// The first connection may be added at once, and so the clock starts a second early.
	bound := ceiling{rose: c.spans[0].start - time.Second, halved: -never, troubles: a.troubles(c.spans)}
	var earlier tail
	var pace haste
	for _, r := range c.spans {
		terms := least(r.start)
		connections := terms.Connections
		bound.advance(r.start, connections, earned(r.start))
		// One more may seem to be in use, since a connection is added and used at different moments.
		allowed := bound.width
		if earned(r.start) > allowed {
			allowed++
		}
		inUse := earlier.inUse(r.start, terms) + 1
		if connections > 0 && r.end >= r.start && inUse > allowed {
			r.story.breach(Politeness, "made %d connections busy or resting at %s, where all crawls together could have %d: %s was asked for at %s",
				inUse, c.name, allowed, r.story.site.URL(r.ref), at(r.start))
		}
		if pace.exceeds(r, allowed) {
			r.story.breach(Politeness, "multiplied the short rest at %s, which had %d requests within a full rest, and a width of %d: %s was asked for at %s",
				c.name, len(pace.starts), allowed, r.story.site.URL(r.ref), at(r.start))
		}
		earlier = append(earlier, r)
		bound.peak = max(bound.peak, inUse)
		load.add(r)
	}
	load.Connections = bound.peak
	load.PerSecond = float64(len(c.spans)) / (c.spans[len(c.spans)-1].start - c.spans[0].start + time.Second).Seconds()
	return load
}

// troubles returns when a host certainly gave cause to halve its connections: it answered 429
// or 503, or every answer for ten seconds took three times as long as when it is idle. It
// leaves out what a fault may have kept the cluster from hearing.
func (a *auditor) troubles(spans []span) (times []time.Duration) {
	lastQuick := spans[0].start
	for _, r := range spans {
		if r.slowdown() < 3 {
			lastQuick = r.start
		}
		unheard := slices.ContainsFunc(a.Faults, func(f record.Fault) bool { return (f.At - r.end).Abs() < aftermath })
		if !unheard && (r.refused || r.start > lastQuick+aftermath) {
			times = append(times, r.end)
		}
	}
	slices.Sort(times)
	return times
}

// slowdown is how many times longer the request took than if its server had been idle. Only a
// server with few Cores slows down; all else is the noise of the lab's machine.
func (r span) slowdown() float64 {
	site := r.story.site.SiteOf(r.ref)
	if site.Cores == 0 {
		return 1
	}
	return max(1, float64(r.end-r.start)/float64(site.LatencyOf(r.ref.Class(), 0)))
}

// A Load is what all crawls together asked of a third party or of an address.
type Load struct {
	Name        string  `json:"name"`
	Crawls      int     `json:"crawls"`
	Requests    int     `json:"requests"`
	Robots      int     `json:"robots"` // requests for robots.txt
	Refused     int     `json:"refused"`
	PerSecond   float64 `json:"per_second"`
	Connections int     `json:"connections"` // the most that were busy or resting; at an address, busy
	Slowdown    Sample  `json:"slowdown"`
	Fragile     bool    `json:"-"` // the workload put it there to see how it is treated
	OfRegistry  bool    `json:"-"`
}

func (l *Load) add(r span) {
	l.Slowdown = append(l.Slowdown, r.slowdown())
	if r.ref.Class() == web.Robots {
		l.Robots++
	}
	if r.refused {
		l.Refused++
	}
}

// printCommons shows the busiest, and the fragile.
func (r *Report) printCommons(p *printer) {
	const busiest = 6
	for i, l := range r.Loads {
		if i >= busiest && !l.Fragile || l.Crawls < 4 && !l.OfRegistry {
			continue
		}
		line := fmt.Sprintf("%d crawls, %.1f requests a second, up to %d connections, %d%% robots.txt", l.Crawls, l.PerSecond, l.Connections, 100*l.Robots/max(1, l.Requests))
		if l.Refused > 0 {
			line += fmt.Sprintf(", %s refused", showPart(float64(l.Refused)/float64(l.Requests)))
		}
		if l.Slowdown.Quantile(1) > 1 {
			line += fmt.Sprintf(", %.2f times as slow (p99 %.2f)", l.Slowdown.Mean(), l.Slowdown.Quantile(0.99))
		}
		p.row("  "+l.Name, "%s", line)
	}
	if len(r.Loads) > 0 {
		for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
			p.sample("stretch, "+name, r.Groups[name].Stretch, showRatio)
		}
	}
}
