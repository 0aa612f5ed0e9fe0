package audit

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// Shares are worked out afresh for every tick, and windows slide by one.
const tick = 500 * time.Millisecond

// usage holds, for each tick of a crawl's life, the mean number of slots that it had,
// could have used, and was owed.
type usage struct {
	first             int
	got, demand, owed []float32
	stake             []float32 // the part that it would be owed of one more slot
	foreign           []float32 // the part of got and demand that is at third parties
	siteBorn          time.Duration
	roundTrip         time.Duration              // for which each request holds its slot beyond what the site sees
	shared            bool                       // another crawl wanted its site at the same time
	turns             struct{ got, due float64 } // slot-ticks at that site, and its part of what all there got
	worst             window                     // of five minutes
}

// A window is a stretch of a crawl's life, and the fraction of its share that it got in that.
type window struct {
	from     time.Duration
	fraction float64
	judged   bool
}

func tickOf(t time.Duration) int   { return int(t / tick) }
func timeOf(n int) time.Duration   { return time.Duration(n) * tick }
func (u *usage) covers(n int) bool { return n >= u.first && n < u.first+len(u.got) }

// spread adds slots held from one time to another to the ticks that they fall in.
func (u *usage) spread(series []float32, from, to time.Duration, slots float64) {
	for n := max(u.first, tickOf(from)); n <= tickOf(to) && u.covers(n); n++ {
		series[n-u.first] += float32(slots * float64(min(to, timeOf(n+1))-max(from, timeOf(n))) / float64(tick))
	}
}

// predictable reports whether the crawl's pace can be worked out from its site's name: a site
// without latency has no slot-time to speak of, and a hostile one may be slowed.
func (s *story) predictable() bool {
	// A large robots.txt is lawful. It takes more of them than a worker has memory to make an attack.
	const hostileRobotsKB = 512_000
	return s.site.Kind == web.Ordinary && s.site.Hosts*s.site.RobotsKB < hostileRobotsKB && s.site.LatencyMS > 0
}

// modelled reports whether the crawl's demand is known. It is not while a site's trouble makes
// the crawl rest. Any other crawl is taken to want what it got, and is not judged.
func (s *story) modelled() bool {
	return s.predictable() && s.site.Trouble == web.Well && s.site.LimitPerSecond == 0 && s.site.Cores == 0 && !s.site.Registry.Has(web.Dead|web.Erring) &&
		!s.isBlocked() && !s.Plan.LimitsHosts() && s.Plan.LateSeeds == 0 && s.Plan.How != workload.Retry
}

func (s *story) measureUsage() {
	if s.ID == "" {
		return
	}
	from, to := s.Submit.Sent, min(s.wantedUntil(), s.auditor.End)
	if paused, ok := s.firstStatus(func(status record.Status) bool { return status.State == record.Paused }); ok {
		to = min(to, paused.Received)
	}
	if len(s.Statuses) > 0 && s.Statuses[0].State == record.Queued || s.isAttacker() && s.Refusals > 0 {
		from = to // it is owed nothing until it is let in
		if len(s.requests) > 0 {
			from = s.requests[0].Start
		}
	}
	u := &s.usage
	ticks := max(0, tickOf(to)-tickOf(from)+1)
	u.first, u.got, u.demand, u.owed = tickOf(from), make([]float32, ticks), make([]float32, ticks), make([]float32, ticks)
	u.stake, u.foreign = make([]float32, ticks), make([]float32, ticks)
	for _, r := range s.requests {
		u.spread(u.got, r.Start, r.End+u.roundTrip, 1)
		if r.Ref.ThirdParty() {
			u.spread(u.foreign, r.Start, r.End+u.roundTrip, 1)
		}
	}
	copy(u.demand, u.foreign) // a third party's turns are judged by stretch, not by share
	if !s.modelled() {
		copy(u.demand, u.got)
		return
	}
	s.replayDemand(from, to)
	for _, h := range s.halts() {
		for n := max(u.first, tickOf(h.stop.Sent)); n <= tickOf(h.resume.Received) && u.covers(n); n++ {
			u.demand[n-u.first] = 0
		}
	}
}

// A backlog counts the URLs that a crawl has been told of and has not yet been served.
// Each URL has one parent, so it is enough to count children.
type backlog struct {
	byHost      map[int]int
	connections int
	usable      int // connections that have a URL to fetch, over all hosts
}

func (b *backlog) add(host, urls int) {
	b.usable -= min(b.connections, max(0, b.byHost[host]))
	b.byHost[host] += urls
	b.usable += min(b.connections, max(0, b.byHost[host]))
}

func (b *backlog) setConnections(n int) {
	if n == b.connections {
		return
	}
	b.connections, b.usable = n, 0
	for _, urls := range b.byHost {
		b.usable += min(n, max(0, urls))
	}
}

// replayDemand follows the log through the site's graph.
func (s *story) replayDemand(now, end time.Duration) {
	b := backlog{byHost: map[int]int{}}
	for seed := range s.Plan.Seeds {
		b.add(seed.Host(), 1)
	}
	advance := func(to time.Duration) {
		for to = min(to, end); now < to; {
			next, terms := min(to, timeOf(tickOf(now)+1)), s.termsAt(now)
			b.setConnections(terms.Connections)
			slots := float64(b.usable) * s.duty(now)
			if terms.MaxSlots > 0 {
				slots = min(slots, float64(terms.MaxSlots))
			}
			s.usage.spread(s.usage.demand, now, next, slots)
			now = next
		}
	}
	byEnd := slices.SortedFunc(slices.Values(s.requests), func(a, b web.Request) int { return cmp.Compare(a.End, b.End) })
	served := newRefSet()
	var children []web.Ref
	for _, r := range byEnd {
		if r.Aborted || r.Ref.ThirdParty() || r.Ref.Class() >= web.Robots || int(r.Status) != s.site.Status(r.Ref) || !served.add(r.Ref) {
			continue
		}
		if advance(r.End); served.size == int64(s.Plan.MaxPages) {
			return
		}
		b.add(r.Ref.Host(), -1)
		children = s.site.Children(children[:0], r.Ref)
		for _, child := range children {
			if !s.forbidden(child) && !s.site.NeverServed(child) && !child.ThirdParty() && (!s.Plan.SeedList || child.Class() != web.Page || child.Number() > 0) {
				b.add(child.Host(), 1)
			}
		}
	}
	advance(end)
}

// duty is the part of the time for which one of the crawl's connections may have a request open.
func (s *story) duty(t time.Duration) float64 {
	terms := s.termsAt(t)
	if s.rest(terms.Delay) == 0 || !s.modelled() {
		return 1
	}
	page, file := s.site.Latency(t-s.usage.siteBorn), s.site.LatencyOf(web.Image, t-s.usage.siteBorn)
	withRest := func(took time.Duration) float64 { return float64(took + s.rest(restAfter(terms, took))) }
	files, trip := s.site.FilesPerPage(), float64(s.usage.roundTrip)
	trips := (1 + files) * trip
	cycle := max(withRest(page)+files*withRest(file)+trips, float64(page+s.rest(terms.Delay))+trip)
	return (float64(page) + files*float64(file) + trips) / cycle
}

// rest is what the crawl's delay comes to, given the site's robots.txt.
func (s *story) rest(delay time.Duration) time.Duration {
	if s.Plan.IgnoreRobots {
		return delay
	}
	return max(delay, s.site.CrawlDelay())
}

// A claim is a crawl's stake in something to be divided during one tick.
type claim struct {
	story                *story // nil for a crawl of an attack
	tenant               int
	i                    int // the tick, within the story's usage
	weight, demand, part float64
}

// divide sets each claim's part to its weighted max-min share of capacity, within its tenant's total weight.
func (a *auditor) divide(claims []claim, capacity float64) {
	if t := a.Workload.Tenants; t.TotalWeight > 0 || t.Attacker != "" {
		a.keepToTotals(claims, capacity)
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.demand/a.weight, b.demand/b.weight) })
	var weights float64
	for _, c := range claims {
		weights += c.weight
	}
	for i := range claims {
		c := &claims[i]
		c.part = min(c.demand, capacity*c.weight/weights)
		capacity, weights = capacity-c.part, weights-c.weight
	}
}

// noteStakes records who would get any slots beyond the capacity: the crawls that want more, by weight.
func noteStakes(claims []claim) {
	var weights float64
	for _, c := range claims {
		if c.part < c.demand {
			weights += c.weight
		}
	}
	for _, c := range claims {
		if c.part < c.demand {
			c.story.usage.stake[c.i] = float32(c.weight / weights)
		}
	}
}

// eachTick calls do with the claims of the crawls that live in each tick.
func eachTick(stories []*story, do func(n int, claims []claim)) {
	waiting := slices.SortedFunc(slices.Values(stories), func(a, b *story) int { return a.usage.first - b.usage.first })
	var (
		living []*story
		claims []claim
	)
	for n := 0; len(waiting)+len(living) > 0; n++ {
		for ; len(waiting) > 0 && waiting[0].usage.first <= n; waiting = waiting[1:] {
			living = append(living, waiting[0])
		}
		living, claims = slices.DeleteFunc(living, func(s *story) bool { return !s.usage.covers(n) }), claims[:0]
		for _, s := range living {
			i := n - s.usage.first
			claims = append(claims, claim{story: s, i: i, tenant: s.Plan.Tenant, weight: float64(s.termsAt(timeOf(n)).Weight), demand: float64(s.usage.demand[i])})
		}
		do(n, claims)
	}
}

// siteCapacity is the slots that a site may see in use: the most connections among those
// that want it, with the shortest rest. The two need not be the same crawl's.
func siteCapacity(claims []claim, t time.Duration) float64 {
	var connections, duty float64
	for _, c := range claims {
		if c.demand > 0 {
			own := c.story.duty(t)
			connections, duty = max(connections, c.demand/own), max(duty, own)
		}
	}
	return connections * duty
}

// divideSite lowers the demands of a site's crawls to their parts of it. It also notes how the
// slot-time that the site did see compares with a division by weight.
func (a *auditor) divideSite(crawls []*story, turns *Worst) {
	eachTick(crawls, func(n int, claims []claim) {
		var wanted, delivered float64
		for _, c := range claims {
			wanted, delivered = wanted+c.demand, delivered+float64(c.story.usage.got[c.i])
		}
		capacity := min(wanted, siteCapacity(claims, timeOf(n)))
		a.divide(claims, capacity)
		for _, c := range claims {
			c.story.usage.demand[c.i] = float32(c.part)
			c.story.usage.shared = c.story.usage.shared || len(claims) > 1
			if len(claims) > 1 && capacity > 0 && timeOf(n) >= a.Workload.Warmup {
				sum := &c.story.usage.turns
				sum.got, sum.due = sum.got+float64(c.story.usage.got[c.i]), sum.due+delivered*c.part/capacity
			}
		}
	})
	const enoughTurns = 20 // with fewer, one turn more or less says nothing
	for _, s := range crawls {
		if sum, latency := s.usage.turns, s.site.Latency(0); latency > 0 && !s.isAttacker() && sum.due*float64(tick) >= enoughTurns*float64(latency) {
			turns.add(sum.got/sum.due, s.Plan.Name, a.Workload.Warmup)
		}
	}
}

func (a *auditor) slotsAt(t time.Duration) float64 {
	if len(a.Capacity) == 0 {
		return 0
	}
	n := sort.Search(len(a.Capacity), func(i int) bool { return a.Capacity[i].Received > t })
	return float64(a.Capacity[max(0, n-1)].Slots)
}

// measureShares divides the cluster twice. Crawls are judged by what they are owed once a round trip for each request
// and the bounds of addresses are counted. The figures without those are kept for comparison, and the slots are checked by them.
func (a *auditor) measureShares(r *Report) {
	each(a.stories, func(s *story) { s.usage = usage{roundTrip: s.roundTrip()} })
	r.ShareFigures = a.divideCluster(a.addresses)
	for _, s := range a.stories {
		if len(s.requests) > 0 {
			r.RoundTrip.add(s.usage.roundTrip)
		}
		s.dues, s.usage = s.usage, usage{}
	}
	r.OldShares = a.divideCluster(nil)
}

// roundTrip is the median of what the sites measured for the crawl's requests.
func (s *story) roundTrip() time.Duration {
	if len(s.requests) == 0 {
		return 0
	}
	trips := make([]uint32, len(s.requests))
	for i, r := range s.requests {
		trips[i] = r.RoundTripUS
	}
	slices.Sort(trips)
	return time.Duration(trips[(len(trips)-1)/2]) * time.Microsecond
}

func (a *auditor) divideCluster(addresses []*address) (r ShareFigures) {
	for _, crawls := range a.sites {
		born := never
		for _, s := range crawls {
			if len(s.requests) > 0 {
				born = min(born, s.requests[0].Start)
			}
		}
		for _, s := range crawls {
			s.usage.siteBorn = born
		}
	}
	each(a.stories, (*story).measureUsage)
	for _, crawls := range a.sites {
		if len(crawls) > 1 {
			a.divideSite(crawls, &r.Turns)
		}
	}
	each(addresses, a.divideAddress)
	var busy, usable float64
	attacks := a.attackClaims()
	standstill := map[int]bool{} // ticks in which slots were owed, and no site had any request open
	eachTick(a.stories, func(n int, claims []claim) {
		claims = append(claims, attacks[n]...)
		a.divide(claims, a.slotsAt(timeOf(n)+tick/2))
		claims = slices.DeleteFunc(claims, func(c claim) bool { return c.story == nil })
		noteStakes(claims)
		if timeOf(n) >= a.Workload.Warmup && slices.ContainsFunc(claims, func(c claim) bool { return c.part >= 1 }) &&
			!slices.ContainsFunc(claims, func(c claim) bool { return c.story.usage.got[c.i] > 0 }) {
			standstill[n] = true
		}
		measured := timeOf(n) >= a.Workload.Warmup && timeOf(n+1) <= a.Workload.Duration
		for _, c := range claims {
			if c.story.usage.owed[c.i] = float32(c.part); measured && c.story.modelled() {
				busy, usable = busy+float64(c.story.usage.got[c.i]), usable+c.part
			}
		}
	})
	if usable > 0 {
		r.Busy = busy / usable
	}
	a.excess = a.delivered()
	for n := range a.excess {
		a.excess[n] -= a.slotsAt(timeOf(n) + tick/2)
	}
	r.StandstillSeconds = timeOf(len(standstill)).Seconds()
	always := func(time.Duration, float64) bool { return true }
	for _, s := range a.stories {
		if s.modelled() && !s.isAttacker() {
			s.usage.worst = s.slideWindow(longWindow, s.usage.owed, &r.Share5m, always)
			s.slideWindow(shortWindow, s.usage.owed, &r.Share30s, s.judgedBriefly())
			s.slideWindow(longWindow, s.usage.owedOutside(standstill), &r.Share5mRunning, always)
		}
	}
	return r
}

// owedOutside is what the crawl was owed if nothing was in the given ticks.
func (u *usage) owedOutside(ticks map[int]bool) []float32 {
	owed := slices.Clone(u.owed)
	for n := range ticks {
		if u.covers(n) {
			owed[n-u.first] = 0
		}
	}
	return owed
}

const shortWindow = 30 * time.Second

// judgedBriefly says in which short windows a crawl can be held to its share: it is owed
// a slot or more, its fetches take under two seconds, and it has not just lost its holder.
func (s *story) judgedBriefly() func(from time.Duration, owedSlots float64) bool {
	const recovering = 15 * time.Second
	hits := slices.DeleteFunc(slices.Clone(s.auditor.Faults), func(f record.Fault) bool { _, hit := s.hitBy(f); return !hit })
	return func(from time.Duration, owedSlots float64) bool {
		to := from + shortWindow
		return owedSlots >= 1 && max(s.site.Latency(from-s.usage.siteBorn), s.site.Latency(to-s.usage.siteBorn)) < 2*time.Second &&
			!slices.ContainsFunc(hits, func(f record.Fault) bool { return f.At < to && from < f.At+recovering })
	}
}

// A tally sums a crawl's usage, and the cluster's excess, over the ticks of a window.
type tally struct{ got, demand, owed, stake, excess float64 }

func (t *tally) add(s *story, due []float32, i int, sign float64) {
	u := &s.usage
	t.got += sign * float64(u.got[i])
	t.demand += sign * float64(u.demand[i])
	t.owed += sign * float64(due[i])
	t.stake += sign * float64(u.stake[i])
	t.excess += sign * s.auditor.excess[u.first+i]
}

// fraction is the part of its share that the crawl got. If the cluster went beyond its slots in the
// window, the share is of what was delivered, so that a burst cannot flatter it.
func (t *tally) fraction(ticks int) float64 {
	extra := min(t.excess*t.stake/float64(ticks), t.demand-t.owed)
	return t.got / (t.owed + max(0, extra))
}

// slideWindow finds the crawl's worst window among those in which it had work throughout.
func (s *story) slideWindow(long time.Duration, due []float32, worst *Worst, judged func(from time.Duration, owedSlots float64) bool) window {
	var (
		u, ticks  = &s.usage, tickOf(long)
		sum       tally
		length    int
		least     = math.Inf(1)
		leastFrom time.Duration
	)
	for i := range u.got {
		if u.demand[i] == 0 || timeOf(u.first+i) < s.auditor.Workload.Warmup || timeOf(u.first+i+1) > s.auditor.End {
			sum, length = tally{}, 0
			continue
		}
		sum.add(s, due, i, 1)
		length++
		if length > ticks {
			sum.add(s, due, i-ticks, -1)
		}
		from := timeOf(u.first + i + 1 - ticks)
		if length >= ticks && sum.owed > 0 && sum.fraction(ticks) < least && judged(from, sum.owed/float64(ticks)) {
			least, leastFrom = sum.fraction(ticks), from
		}
	}
	if math.IsInf(least, 1) {
		return window{}
	}
	worst.add(least, s.Plan.Name, leastFrom)
	return window{leastFrom, least, true}
}

// covered reports whether the crawl's share met its demand over its life.
func (u *usage) covered() bool {
	var demand, owed float64
	for i := range u.demand {
		demand, owed = demand+float64(u.demand[i]), owed+float64(u.owed[i])
	}
	return owed >= 0.99*demand
}
