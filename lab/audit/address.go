package audit

// This file has what an address that hosts share lets its crawls have. It goes by the
// operator's ceiling and the sites' log alone, and never by the width that the cluster chose.

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
)

type address struct {
	number   int
	crawls   []*story
	answers  []answer // in order of their ends
	halvings []halving
	widths   []record.WidthChange // only to be shown
}

// An answer is a request to an address, as the sites logged it.
type answer struct {
	start, end    time.Duration
	site, host    int
	open          int // requests at its end, with itself
	refused, slow bool
}

// A halving is one that the address gave cause for.
type halving struct {
	at   time.Duration
	peak int // the most requests that had been open until then
}

// gatherAddresses leaves out a registry's, whose crawls are owed as much as if each host had its own.
func (a *auditor) gatherAddresses() {
	byNumber := map[int]*address{}
	for _, s := range a.stories {
		if number := s.site.Server; number != 0 && a.Workload.DNS {
			if byNumber[number] == nil {
				byNumber[number] = &address{number: number}
				a.addresses = append(a.addresses, byNumber[number])
			}
			s.address = byNumber[number]
			s.address.crawls = append(s.address.crawls, s)
		}
	}
	stalls := map[string][]web.Stall{}
	for _, stall := range a.Log.Stalls {
		stalls[stall.Server] = append(stalls[stall.Server], stall)
	}
	each(a.addresses, func(d *address) {
		d.readLog(stalls)
		d.findHalvings()
	})
	slices.SortStableFunc(a.addresses, func(a, b *address) int { return len(b.answers) - len(a.answers) })
}

// unseenWait is for how long a request will on average have waited, if its server first saw it on waking from a stall.
func unseenWait(stalls []web.Stall, seen time.Duration) time.Duration {
	const waking = 50 * time.Millisecond
	i := sort.Search(len(stalls), func(i int) bool { return stalls[i].Until+waking >= seen })
	if i == len(stalls) || seen < stalls[i].Until-waking {
		return 0
	}
	return (stalls[i].Until - stalls[i].From) / 2
}

// readLog takes each server's stalls, in order.
func (d *address) readLog(stalls map[string][]web.Stall) {
	const noise = 25 * time.Millisecond // shorter times vary as much with the lab's machine
	var starts []time.Duration
	for _, s := range d.crawls {
		own := stalls[s.servedBy()]
		for _, r := range s.requests {
			if r.Ref.ThirdParty() || r.Aborted {
				continue
			}
			usual := max(noise, s.site.LatencyOf(r.Ref.Class(), 0))
			starts = append(starts, r.Start)
			d.answers = append(d.answers, answer{
				start: r.Start, end: r.End, site: int(r.Site), host: r.Ref.Host(),
				refused: r.Status == 429 || r.Status == 503, slow: unseenWait(own, r.Start)+r.End-r.Start >= 2*usual,
			})
		}
	}
	slices.Sort(starts)
	slices.SortFunc(d.answers, func(a, b answer) int { return cmp.Compare(a.end, b.end) })
	for i := range d.answers {
		begun, _ := slices.BinarySearch(starts, d.answers[i].end)
		d.answers[i].open = begun - i
	}
}

// findHalvings takes one to be due when two of the hosts refuse within ten seconds, since one site's trouble is its own. One is
// also due once, when most answers have taken twice their sites' usual time for five seconds. None is due during another's hold.
// A host that goes on refusing counts again only if most hosts refuse. Slowness counts again only where a halving can help.
func (d *address) findHalvings() {
	const latest, slowFor, ignoredFor = 16, 5 * time.Second, 10 * time.Minute
	var (
		refusal    = answer{end: -never}
		slow, peak int
		slowAt     = never // when a halving for slowness falls due
		wasSlow    bool
		held       time.Duration
		ignored    time.Duration // until when slowness is
		canHelp    = slices.ContainsFunc(d.crawls, func(s *story) bool { return s.site.Cores > 0 })
		hosts      = map[[2]int]bool{}
		refusing   = map[[2]int]bool{}
	)
	for i, r := range d.answers {
		host := [2]int{r.site, r.host}
		if hosts[host] = true; !r.refused {
			delete(refusing, host)
		} else if refusing[host] {
			r.refused = 2*len(refusing) > len(hosts)
		} else {
			refusing[host] = true
		}
		if r.slow {
			slow++
		}
		if i >= latest && d.answers[i-latest].slow {
			slow--
		}
		isSlow := 2*slow > latest
		if !isSlow {
			slowAt = never
		} else if !wasSlow {
			slowAt = r.end + slowFor
		}
		refuses := r.refused && r.end < refusal.end+aftermath && (r.site != refusal.site || r.host != refusal.host)
		staysSlow := r.slow && r.end >= max(slowAt, ignored) // The cluster's own silence shows nothing.
		if peak = max(peak, r.open); r.end >= held && (refuses || staysSlow) {
			if !refuses && !canHelp {
				ignored = r.end + ignoredFor
			}
			d.halvings, held, slowAt = append(d.halvings, halving{r.end, peak}), r.end+holdAfterTrouble, never
		}
		if wasSlow = isSlow; r.refused {
			refusal = r
		}
	}
}

// divideAddress lowers the demands of an address's crawls to their parts of it.
func (a *auditor) divideAddress(d *address) {
	var (
		ceiling = float64(max(addressConnections, a.Workload.Cluster.MaxWidth()))
		width   = ceiling
		due     = d.halvings
		held    time.Duration
	)
	eachTick(d.crawls, func(n int, claims []claim) {
		var wanted float64
		for i, c := range claims {
			claims[i].demand = max(0, c.demand-float64(c.story.usage.foreign[c.i])) * c.story.connectionsPerSlot(timeOf(n))
			wanted += claims[i].demand
		}
		if len(due) > 0 && due[0].at < timeOf(n) {
			// It is half of all that the crawls could have used, even if the cluster had let them have less.
			width = math.Ceil(min(width, max(addressConnections, wanted, float64(due[0].peak))) / 2)
			held, due = due[0].at+holdAfterTrouble, due[1:]
		} else if timeOf(n) >= held {
			width = min(ceiling, width+tick.Seconds())
		}
		if wanted <= width {
			return
		}
		a.divide(claims, width)
		for _, c := range claims {
			c.story.usage.demand[c.i] -= float32((c.demand - c.part) / c.story.connectionsPerSlot(timeOf(n)))
		}
	})
}

// connectionsPerSlot is more than one, since a request keeps its connection to an address during its rest, for up to a second.
func (s *story) connectionsPerSlot(t time.Duration) float64 {
	if !s.predictable() {
		return 1
	}
	took := s.site.Latency(t - s.usage.siteBorn)
	rest := min(s.rest(restAfter(s.termsAt(t), took)), time.Second)
	return 1 + float64(rest)/float64(took+s.usage.roundTrip)
}

// crowdedAt reports whether more hosts wanted the address than it has connections to begin with.
func (d *address) crowdedAt(t time.Duration) bool {
	hosts := 0
	for _, s := range d.crawls {
		if s.Submit.Sent <= t && t <= s.wanted {
			if hosts += max(1, s.site.Hosts); hosts > addressConnections {
				return true
			}
		}
	}
	return false
}

// An AddressStory is what the sites saw at an address. Its series have a figure for every addressStep.
type AddressStory struct {
	Number      int       `json:"number"`
	Crawls      int       `json:"crawls"`
	Missed      int       `json:"missed"`    // their shares
	ServedBy    string    `json:"served_by"` // one of the lab's servers
	Requests    []int     `json:"requests"`
	MostOpen    []int     `json:"most_open"`
	DueHalvings []float64 `json:"due_halvings"`
	Widths      []string  `json:"widths"` // the cluster's own word
}

const addressStep = 20 * time.Second

func (d *address) story(end time.Duration) AddressStory {
	steps := int(end/addressStep) + 1
	story := AddressStory{Number: d.number, Crawls: len(d.crawls), Requests: make([]int, steps), MostOpen: make([]int, steps)}
	for _, s := range d.crawls {
		if story.ServedBy = cmp.Or(story.ServedBy, s.servedBy()); s.missedShare() {
			story.Missed++
		}
	}
	for _, r := range d.answers {
		if i := int(r.end / addressStep); i < steps {
			story.Requests[i]++
			story.MostOpen[i] = max(story.MostOpen[i], r.open)
		}
	}
	for _, h := range d.halvings {
		story.DueHalvings = append(story.DueHalvings, math.Round(h.at.Seconds()))
	}
	for _, w := range d.widths {
		story.Widths = append(story.Widths, showWidth(w))
	}
	return story
}
