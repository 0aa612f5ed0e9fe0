package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/fairshare/lab/web"
)

// A Range is a number to be drawn: "7"; "10..1000", where each order of magnitude is
// as likely as another; or "zipf 10..1000", where twice as much is half as likely to be exceeded.
type Range struct {
	Low, High int
	Zipf      bool
}

// UnmarshalYAML reads a Range.
func (r *Range) UnmarshalYAML(node *yaml.Node) error {
	text, zipf := strings.CutPrefix(node.Value, "zipf ")
	first, second, _ := strings.Cut(text, "..")
	low, err1 := strconv.Atoi(first)
	high, err2 := strconv.Atoi(cmp.Or(second, first))
	if err1 != nil || err2 != nil || low < 0 || high < low || low == 0 && high > 0 {
		return fmt.Errorf("%q is not N, LOW..HIGH or zipf LOW..HIGH, with LOW above zero", node.Value)
	}
	*r = Range{low, high, zipf}
	return nil
}

func (r Range) draw(random *rand.Rand) int {
	if r.Low == r.High {
		return r.Low
	}
	low, high, u := float64(r.Low), float64(r.High+1), random.Float64()
	if r.Zipf {
		return min(r.High, int(low/(1-u*(1-low/high))))
	}
	return min(r.High, int(low*math.Pow(high/low, u)))
}

// popular picks one of n things, the kth about 1/k as often as the first.
func popular(random *rand.Rand, n int) int { return Range{Low: 1, High: n}.draw(random) - 1 }

// Terms are the settings of a crawl that can change while it runs.
type Terms struct {
	Weight, Connections int
	Delay               time.Duration
	EmbedDelay          Setting // in milliseconds; Delay unless it is given
	MaxSlots            int     // zero is no limit
}

// The contract's default politeness.
const defaultDelay, defaultEmbedDelayMS = time.Second, 30

// LeastRest is the shortest rest after a response.
func (t Terms) LeastRest() time.Duration {
	if t.EmbedDelay.Given {
		return time.Duration(t.EmbedDelay.Value) * time.Millisecond
	}
	return t.Delay
}

// Boldest returns the terms with the more connections and the shorter rests of both.
func (t Terms) Boldest(other Terms) Terms {
	least := min(t.LeastRest(), other.LeastRest())
	t.Connections, t.Delay = max(t.Connections, other.Connections), min(t.Delay, other.Delay)
	t.EmbedDelay = Setting{least < t.Delay, int(least.Milliseconds())}
	return t
}

// With returns the terms after a Patch.
func (t Terms) With(a Action) Terms {
	if a.Weight.Given {
		t.Weight = a.Weight.Value
	}
	if a.Connections.Given {
		t.Connections = a.Connections.Value
	}
	if a.DelayMS.Given {
		t.Delay, t.EmbedDelay = time.Duration(a.DelayMS.Value)*time.Millisecond, Setting{}
	}
	if a.MaxSlots.Given {
		t.MaxSlots = a.MaxSlots.Value
	}
	return t
}

// A Crawl is one crawl of a plan. Limits of zero are left unset.
type Crawl struct {
	Name, Group string
	At          time.Duration
	Tenant      int
	Site        web.Site
	Terms
	IgnoreRobots                         bool
	Exclude                              []string
	MaxPages, MaxFrontier                int
	HostPatienceS                        int
	FetchTimeoutMS, MaxBodyBytes         int
	MaxPagesPerHost, MaxBytesPerHost     int
	MaxPagesPerDomain, MaxBytesPerDomain int
	SeedList                             bool
	LateSeeds                            time.Duration
	Follows, How                         string // the name of an earlier crawl, and one of the ways to follow it
	Run, Runs                            int    // which of its schedule's runs it is, from 0, and how many there are
	Actions                              []Action
	Background                           bool
	Sampled                              bool // its archive is downloaded and checked
}

// MustEnd reports whether the crawl has to come to an end without the run's help.
func (c Crawl) MustEnd() bool {
	return !c.Background && (!c.Site.Endless() || c.MaxPages > 0 || c.MaxFrontier > 0 || c.LimitsHosts())
}

// LimitsHosts reports whether the crawl has a limit for each host, or for each domain.
func (c Crawl) LimitsHosts() bool {
	return c.MaxPagesPerHost+c.MaxBytesPerHost+c.MaxPagesPerDomain+c.MaxBytesPerDomain > 0
}

// Impatient reports whether the crawl is told to give its site up before the site's outage ends.
func (c Crawl) Impatient() bool { return 0 < c.HostPatienceS && c.HostPatienceS < c.Site.TroubleForS }

// Seeds yields the URLs that the crawl starts from.
func (c Crawl) Seeds(yield func(web.Ref) bool) {
	for host := 0; host == 0 || c.SeedList && host < c.Site.Hosts; host++ {
		if !yield(c.Site.FrontDoor(host)) {
			return
		}
	}
}

// random returns a generator of its own for each purpose, so that changing one group leaves the others as they were.
func (w *Workload) random(purpose string) *rand.Rand {
	return rand.New(rand.NewPCG(w.Seed, xxh3.HashString(purpose)))
}

// Plan draws the crawls, in order of submission.
func (w *Workload) Plan() ([]Crawl, error) {
	var plan []Crawl
	for _, g := range w.Groups {
		random := w.random("group " + g.Name)
		for i, at := range g.arrivals(random, w.Duration) {
			siteNumber := i
			if g.Sites > 0 {
				siteNumber = popular(random, g.Sites)
			}
			siteName := fmt.Sprintf("%s%d-%d", cmp.Or(g.Pool, g.Name), siteNumber, w.Seed)
			c := g.crawl(random)
			c.Name, c.At = fmt.Sprintf("%s-%d", g.Name, i), at
			c.Site = g.Site.draw(siteName, w.random("site "+siteName))
			c.Site.Port = w.Port
			c.Tenant = popular(random, max(1, w.Tenants.Count))
			if g.Attacker {
				c.Tenant = w.Tenants.AttackerNumber()
			}
			c.Sampled = random.Float64() < w.Watch.Sample
			if err := c.Site.Check(); err != nil {
				return nil, fmt.Errorf("group %s: %w", g.Name, err)
			}
			plan = g.appendChain(plan, c)
		}
	}
	slices.SortStableFunc(plan, func(a, b Crawl) int { return cmp.Compare(a.At, b.At) })
	return plan, nil
}

// appendChain appends a crawl, and those that follow it.
func (g Group) appendChain(plan []Crawl, c Crawl) []Crawl {
	first := c.Name
	plan = append(plan, c)
	for i, how := range slices.Concat(g.Then, slices.Repeat([]string{Scheduled}, max(0, g.Runs-1))) {
		c.Name, c.Follows, c.How = fmt.Sprintf("%s-%s%d", first, how, i+1), c.Name, how
		switch how {
		case Scheduled:
			c.Run++
		case Retry:
			c.HostPatienceS = 0
		}
		plan = append(plan, c)
	}
	return plan
}

func (g Group) arrivals(random *rand.Rand, end time.Duration) []time.Duration {
	var times []time.Duration
	for i := range g.Count {
		times = append(times, g.At+max(0, g.Until-g.At)/time.Duration(g.Count)*time.Duration(i))
	}
	for at := g.At; g.PerMinute > 0; {
		at += time.Duration(random.ExpFloat64() / g.PerMinute * float64(time.Minute))
		if at >= cmp.Or(g.Until, end) {
			break
		}
		times = append(times, at)
	}
	return times
}

func (g Group) crawl(r *rand.Rand) Crawl {
	c := Crawl{
		Group: g.Name, Background: g.Background, IgnoreRobots: g.IgnoreRobots, Exclude: g.Exclude, Actions: g.Actions,
		Terms: Terms{
			Weight: max(1, g.Weight.draw(r)), Connections: max(1, g.Connections.draw(r)),
			Delay: time.Duration(g.DelayMS.draw(r)) * time.Millisecond, MaxSlots: g.MaxSlots.draw(r),
		},
		MaxPages: g.MaxPages.draw(r), MaxFrontier: g.MaxFrontier.draw(r),
		FetchTimeoutMS: g.FetchTimeoutMS.draw(r), MaxBodyBytes: g.MaxBodyBytes.draw(r), HostPatienceS: g.HostPatienceS.draw(r),
		MaxPagesPerHost: g.MaxPagesPerHost.draw(r), MaxBytesPerHost: g.MaxBytesPerHost.draw(r), SeedList: g.SeedList,
		MaxPagesPerDomain: g.MaxPagesPerDomain.draw(r), MaxBytesPerDomain: g.MaxBytesPerDomain.draw(r),
		LateSeeds: g.LateSeeds, Runs: g.Runs,
	}
	if g.DefaultPoliteness {
		c.Delay, c.EmbedDelay = defaultDelay, Setting{true, defaultEmbedDelayMS}
	}
	return c
}

func (s Site) draw(name string, r *rand.Rand) web.Site {
	trouble, _ := web.ParseTrouble(s.Trouble) // Parse has checked these words
	registry, _ := web.ParseRegistry(s.Registry)
	party, _ := web.PartyNamed(s.Embeds)
	return web.Site{
		Name: name, Kind: web.Kind(s.Kind), Registry: registry,
		Pages: s.Pages.draw(r), Hosts: s.Hosts.draw(r), Uneven: s.Uneven.draw(r), EndlessHosts: s.EndlessHosts.draw(r),
		KB: s.KB.draw(r), Links: s.Links.draw(r), Fresh: s.Fresh.draw(r), TLS: s.TLS.draw(r),
		LatencyMS: s.LatencyMS.draw(r), SlowAfterMS: s.SlowAfterMS.draw(r), SlowMS: s.SlowMS.draw(r),
		Redirects: s.Redirects.draw(r), Private: s.Private.draw(r), Images: s.Images.draw(r), Sitemap: s.Sitemap.draw(r), Flaky: s.Flaky.draw(r), RobotsKB: s.RobotsKB.draw(r),
		CrawlDelayS: s.CrawlDelayS.draw(r), LimitConnections: s.LimitConnections.draw(r), LimitDelayMS: s.LimitDelayMS.draw(r),
		LimitPerSecond: s.LimitPerSecond.draw(r), KBPerSecond: s.KBPerSecond.draw(r), Failing: s.Failing.draw(r), DeadHosts: s.DeadHosts.draw(r),
		Embeds: party, EmbeddedFiles: s.EmbeddedFiles.draw(r),
		Trouble: trouble, TroubleAfterS: s.TroubleAfterS.draw(r), TroubleForS: s.TroubleForS.draw(r),
		Encoding: s.Encoding.draw(r), NameMS: s.NameMS.draw(r), Server: s.Server.draw(r), Cores: s.Cores.draw(r), ThirdParties: s.ThirdParties.draw(r),
		CachedFront: s.CachedFront.draw(r), Posted: s.Posted.draw(r), Clicked: s.Clicked.draw(r),
		Scripts: s.Scripts.draw(r), Built: s.Built.draw(r), Changing: s.Changing.draw(r), RealWeight: s.RealWeight.draw(r), FileKB: s.FileKB.draw(r),
	}
}

// Schedule returns the listed faults and the random ones, in order.
func (w *Workload) Schedule() []Fault {
	faults, random := slices.Clone(w.Faults), w.random("faults")
	for at := w.Random.At; len(w.Random.Choices) > 0; {
		f := w.Random.Choices[random.IntN(len(w.Random.Choices))]
		f.At = at + time.Duration((0.5+random.Float64())*float64(w.Random.Gap))
		if at = f.At + f.For; at >= cmp.Or(w.Random.Until, w.Duration) {
			break
		}
		faults = append(faults, f)
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

// Cuts reports whether any fault cuts the link of TheStore, of TheResolver, or else of a worker.
func (w *Workload) Cuts(whose string) bool {
	return slices.ContainsFunc(w.Schedule(), func(f Fault) bool {
		if f.Target == TheStore || f.Target == TheResolver {
			return f.Target == whose
		}
		return f.OnLink() && whose == "worker"
	})
}
