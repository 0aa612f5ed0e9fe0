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
	MaxSlots            int // zero is no limit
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
		t.Delay = time.Duration(a.DelayMS.Value) * time.Millisecond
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
	IgnoreRobots                 bool
	Exclude                      []string
	MaxPages, MaxFrontier        int
	FetchTimeoutMS, MaxBodyBytes int
	Actions                      []Action
	Background                   bool
	Sampled                      bool // its archive is downloaded and checked
}

// MustEnd reports whether the crawl has to come to an end without the run's help.
func (c Crawl) MustEnd() bool {
	return !c.Background && (!c.Site.Endless() || c.MaxPages > 0 || c.MaxFrontier > 0)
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
			c.Tenant = popular(random, max(1, w.Tenants.Count))
			c.Sampled = random.Float64() < w.Watch.Sample
			if err := c.Site.Check(); err != nil {
				return nil, fmt.Errorf("group %s: %w", g.Name, err)
			}
			plan = append(plan, c)
		}
	}
	slices.SortStableFunc(plan, func(a, b Crawl) int { return cmp.Compare(a.At, b.At) })
	return plan, nil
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
	return Crawl{
		Group: g.Name, Background: g.Background, IgnoreRobots: g.IgnoreRobots, Exclude: g.Exclude, Actions: g.Actions,
		Terms: Terms{
			Weight: max(1, g.Weight.draw(r)), Connections: max(1, g.Connections.draw(r)),
			Delay: time.Duration(g.DelayMS.draw(r)) * time.Millisecond, MaxSlots: g.MaxSlots.draw(r),
		},
		MaxPages: g.MaxPages.draw(r), MaxFrontier: g.MaxFrontier.draw(r),
		FetchTimeoutMS: g.FetchTimeoutMS.draw(r), MaxBodyBytes: g.MaxBodyBytes.draw(r),
	}
}

func (s Site) draw(name string, r *rand.Rand) web.Site {
	return web.Site{
		Name: name, Kind: web.Kind(s.Kind),
		Pages: s.Pages.draw(r), Hosts: s.Hosts.draw(r), Uneven: s.Uneven.draw(r),
		KB: s.KB.draw(r), Links: s.Links.draw(r), Fresh: s.Fresh.draw(r), TLS: s.TLS.draw(r),
		LatencyMS: s.LatencyMS.draw(r), SlowAfterMS: s.SlowAfterMS.draw(r), SlowMS: s.SlowMS.draw(r),
		Redirects: s.Redirects.draw(r), Private: s.Private.draw(r), Images: s.Images.draw(r), Flaky: s.Flaky.draw(r), RobotsKB: s.RobotsKB.draw(r),
		CrawlDelayS: s.CrawlDelayS.draw(r), LimitConnections: s.LimitConnections.draw(r), LimitDelayMS: s.LimitDelayMS.draw(r),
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
