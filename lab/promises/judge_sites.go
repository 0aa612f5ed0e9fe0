//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

const (
	obeyWithin = 2.0   // seconds, for an order
	tolerance  = 0.003 // for two machines' timers
)

// closed is the earliest time at which the client can have closed the request: a site notices late that it went away.
func (h *Hit) closed() float64 {
	if h.Gone {
		return max(h.T0, h.T1-0.1)
	}
	return h.T1
}

// heldUntil is like closed, but ends a slow request 2 s after its worker was frozen or cut off from the sites.
// What a frozen worker has begun is excused, and a site cannot hear that one which is cut off has hung up.
// But a worker that has thawed knows what it has open, so a freeze is no excuse for its own next request.
func (j *judge) heldUntil(h, next *Hit) float64 {
	until := h.closed()
	for i := 0; i < len(j.Faults) && until > h.T0+obeyWithin; i++ {
		f := j.Faults[i]
		cut := f.Name == "blind-worker" || f.Name == "cut-worker-from-all"
		if f.T0 > h.T0 && f.T1 > f.T0+obeyWithin && slices.Contains(f.Late, h.From) && (cut || next.From != h.From) {
			until = min(until, f.T0+obeyWithin)
		}
	}
	return until
}

func numbers(values []string) (list []int) {
	for _, v := range values {
		n, _ := strconv.Atoi(v)
		list = append(list, n)
	}
	return list
}

// boldest is the most that the crawl may have been allowed for a request that a site saw at this time.
func (c *life) boldest(at float64) (conns int, rest float64) {
	from := at - obeyWithin - 1
	return slices.Max(numbers(c.possible("conns", from, at))), float64(slices.Min(numbers(c.possible("delay", from, at)))) / 1000
}

// crowd tests that, as each request comes, fewer than so many others are open or have rested too little.
func (j *judge) crowd(promise int, who any, hits []*Hit, bound func(*Hit) (most int, rest float64)) {
	var recent []*Hit
	for _, hit := range hits {
		most, rest := bound(hit)
		if j.late(hit) {
			continue
		}
		recent = slices.DeleteFunc(recent, func(h *Hit) bool { return h.T1 < hit.T0-2 })
		busy, last := 0, hit
		for _, h := range recent {
			if j.heldUntil(h, hit)+rest-tolerance > hit.T0 {
				busy, last = busy+1, h
			}
		}
		if busy >= most {
			j.check(promise, false, "%v may have %d with rests of %.2f s, but %v came with %d open or resting, the last %v until %.3f (gone: %v)", who, most, rest, hit, busy, last, last.T1, last.Gone)
		} else {
			j.checked[promise]++
		}
		recent = append(recent, hit)
	}
}

func groupBy(hits []*Hit, key func(*Hit) string) map[string][]*Hit {
	groups := map[string][]*Hit{}
	for _, hit := range hits {
		groups[key(hit)] = append(groups[key(hit)], hit)
	}
	return groups
}

func byHost(h *Hit) string { return hostOf(h.URL) }

// judgeRequests holds what the sites saw of one crawl against its scope, its limits and its orders.
func (j *judge) judgeRequests(c *life) {
	var scope map[string]bool
	if c.Pages != endless {
		scope = c.scope()
	}
	for _, hit := range c.hits {
		if site, name, _ := split(hit.URL); !isRobots(hit.URL) {
			j.check(42, scope[hit.URL] || scope == nil && site == c.Site && name == "p", "%v fetched %v, which is out of its scope", c, hit)
			j.check(40, name != "secret", "%v fetched %v, which robots.txt forbids", c, hit)
		}
		if j.late(hit) {
			continue
		}
		states := c.possible("state", hit.T0-obeyWithin, hit.T0)
		j.check(28, slices.Contains(states, "active"), "%v fetched %v, over 2 s after the answer that made it %v", c, hit, states)
		// A cancel's 2 s run from its answer, which may come 2 s after others can see the state.
		if c.end.State == "finished" || j.strict {
			j.check(28, hit.T0 < c.endedAt+obeyWithin, "%v fetched %v, over 2 s after it was shown as %s at %.3f", c, hit, c.end.State, c.endedAt)
		}
		if c.excludedLater(hit.URL) {
			j.check(26, hit.T0 < c.writes["exclude"][1].Ack+obeyWithin, "%v fetched %v, which it had excluded by %.3f", c, hit, c.writes["exclude"][1].Ack)
		}
	}
	for _, hits := range groupBy(c.hits, byHost) {
		j.crowd(37, c, hits, func(h *Hit) (int, float64) { return c.boldest(h.T0) })
		if c.CrawlDelay > 0 {
			pages := slices.DeleteFunc(slices.Clone(hits), func(h *Hit) bool { return isRobots(h.URL) })
			j.crowd(40, c, pages, func(*Hit) (int, float64) { return 1, float64(c.CrawlDelay) })
		}
	}
	if c.MaxSlots > 0 || len(c.writes["slots"]) > 1 {
		j.crowd(35, c, c.hits, func(h *Hit) (int, float64) {
			if slots := numbers(c.possible("slots", h.T0-obeyWithin, h.T0)); slices.Min(slots) > 0 {
				return slices.Max(slots), 0
			}
			return math.MaxInt, 0
		})
	}
	writes := c.writes["state"]
	for i, w := range writes {
		by := w.Ack + obeyWithin
		if c.Kind == "ordered" && i > 0 && w.value == "active" && writes[i-1].value == "suspended" && j.quiet(w.T0, by) && !c.ordered(w.Ack, by) &&
			slices.ContainsFunc(c.reads, func(r read) bool {
				return r.Group == w.group && r.State == "running" && r.Discovered-r.Saved-r.Failed > 20
			}) {
			j.check(28, slices.ContainsFunc(c.hits, func(h *Hit) bool { return h.T0 > w.T0 && h.T0 < by }), "%v was resumed by %.3f, and fetched nothing for 2 s", c, w.Ack)
		}
	}
}

// judgeHosts looks at all crawls together.
func (j *judge) judgeHosts() {
	hits := sortedBy(j.Hits, func(h *Hit) float64 { return h.T0 })
	hosts := groupBy(hits, byHost)
	for _, host := range slices.Sorted(maps.Keys(hosts)) {
		var users []*life
		for id := range groupBy(hosts[host], func(h *Hit) string { return h.Crawl }) {
			if c := j.lives[id]; c != nil {
				users = append(users, c)
			}
		}
		if host == guardedHost {
			j.crowd(50, host, hosts[host], func(*Hit) (int, float64) { return 1, guardedRestMs / 1000.0 })
		} else if len(users) > 1 {
			j.crowd(38, host, hosts[host], func(h *Hit) (most int, rest float64) {
				most, rest = 1, 1
				for _, c := range users {
					if c.born < h.T0 && c.endedAt > h.T0-obeyWithin-1 {
						conns, delay := c.boldest(h.T0)
						most, rest = max(most, conns), min(rest, delay)
					}
				}
				if host == thirdPartyHost { // docs/site-owners.md widens it
					most = max(most, len(users)/2)
				}
				return most, rest
			})
		}
		for _, told := range hosts[host] {
			// The documents excuse a worker that dies or is cut off before it can pass the word on.
			if told.RetryAfter > 0 && !told.Gone && j.undisturbed(told.T1-5, told.T1+obeyWithin) {
				i := slices.IndexFunc(hosts[host], func(h *Hit) bool {
					return h.T0 > told.T1+obeyWithin && h.T0 < told.T1+float64(told.RetryAfter)-tolerance && !j.late(h)
				})
				j.check(40, i < 0, "%s said Retry-After: %d at %.3f, and got %v", host, told.RetryAfter, told.T1, hosts[host][max(i, 0)])
			}
		}
	}
	most := j.Setup.Slots + int(math.Ceil(2*math.Sqrt(float64(j.Setup.Slots))))
	for worker, own := range groupBy(hits, func(h *Hit) string { return h.From }) {
		j.crowd(35, "worker "+worker, own, func(*Hit) (int, float64) { return most, 0 })
	}
}

func percentile(values []float64, p float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[int(math.Ceil(p*float64(len(values))))-1]
}

// judgeAdmission counts, ten times a second, the crawls that surely ran and those that may have.
func (j *judge) judgeAdmission() {
	const step, all = 0.1, ""
	ticks := int(j.Calls[len(j.Calls)-1].T1/step) + 200
	tick := func(t float64) int { return int(min(math.Ceil(t/step), float64(ticks))) }
	surely, maybe, alive := map[string][]int{}, map[string][]int{}, map[string][]int{}
	add := func(counts map[string][]int, tenant string, from, to float64, n int) {
		for _, key := range []string{all, tenant} {
			if counts[key] == nil {
				counts[key] = make([]int, ticks+1)
			}
			for i := tick(from); i < tick(to); i++ {
				counts[key][i] += n
			}
		}
	}
	for _, c := range j.lives {
		add(alive, c.Tenant, c.born-step, min(c.endedAt, c.gone)+step, 1)
		add(maybe, c.Tenant, c.born-step, min(c.endedAt, c.gone)+step, 1)
		for state, counts := range map[string]map[string][]int{"running": surely, "queued": maybe, "suspended": maybe, "paused": maybe} {
			for _, s := range c.stretches(state) {
				add(counts, c.Tenant, s[0], s[1], map[bool]int{true: 1, false: -1}[state == "running"])
			}
		}
	}
	for _, s := range j.Spans {
		add(alive, s.Tenant, s.T0-step, s.T1+step, 1)
		add(maybe, s.Tenant, s.T0-step, s.T1+step, 1)
	}
	limit := func(tenant string) int {
		if tenant == all {
			return j.Setup.MaxRunning
		} else if n := j.Setup.Tenants[tenant].Running; n > 0 {
			return n
		}
		return math.MaxInt
	}
	peak := func(counts []int, from, to float64) int {
		if counts == nil {
			return 0
		}
		return slices.Max(counts[tick(from) : tick(to)+1])
	}
	roomBy := func(counts map[string][]int) func(c *life, from, to float64, self int) bool {
		return func(c *life, from, to float64, self int) bool {
			return peak(counts[all], from, to)-self+1 < limit(all) && peak(counts[c.Tenant], from, to)-self < limit(c.Tenant) // one more is never listed
		}
	}
	room := roomBy(maybe)
	for tenant, counts := range surely {
		most := slices.Max(counts)
		j.check(36, most <= limit(tenant), "%d crawls of %q ran at %.1f, and the most is %d", most, tenant, float64(slices.Index(counts, most))*step, limit(tenant))
	}
	refusals := 0
	for _, call := range j.Calls {
		if call.Op == "submit" && call.Status == 429 && j.Setup.Tenants[call.As].Queued > 0 && alive[call.As] != nil {
			refusals++
			j.check(36, peak(alive[call.As], call.T0, call.T1) >= j.Setup.Tenants[call.As].Queued, "%v was refused with room in the queue: %s", call, call.Text)
		}
	}

	queued := 0
	for _, c := range j.lives {
		spans := c.stretches("queued")
		queued += min(1, len(spans))
		for _, s := range spans {
			for from := s[0]; from+3 < s[1]; from++ {
				if j.quiet(from, from+3) && !j.check(36, !room(c, from, from+3, 0), "%v stayed queued for 3 s from %.1f, with room to run", c, from) {
					break
				}
			}
		}
	}
	j.figure("%d crawls; at most %d were seen to run at once, of %d; %d were queued, and %d POSTs refused", len(j.lives), slices.Max(append(surely[all], 0)), limit(all), queued, refusals)
	j.judgeStarts(room, roomBy(alive))
}

// A claim is an endless crawl, or all of one tenant's.
type claim struct {
	name           string
	weight, demand float64
	got, owed      []float64 // in each second
	owedOfAll      []float64 // if no fault had taken a slot away
}

// judgeShares divides, second by second, the live slots that finite crawls left among the endless ones.
func (j *judge) judgeShares() {
	const window, warmUp = 300, 10
	seconds := int(j.phases["drain"])
	installed := float64(j.Setup.Workers * j.Setup.Slots)
	others, total := make([]float64, seconds+1), make([]float64, seconds+1)
	spread := func(into []float64, hits []*Hit) {
		for _, h := range hits {
			for s := int(h.T0); s <= min(int(h.T1), seconds); s++ {
				into[s] += min(h.T1, float64(s+1)) - max(h.T0, float64(s))
			}
		}
	}
	spread(total, j.Hits)
	spread(others, slices.DeleteFunc(slices.Clone(j.Hits), func(h *Hit) bool { return h.Payload == "" })) // the scenes'
	claims := map[string]*claim{}
	for _, c := range j.lives {
		if c.Pages != endless {
			spread(others, c.hits)
			continue
		}
		k := claims[c.Tenant]
		if k == nil {
			k = &claim{name: c.Tenant, got: make([]float64, seconds+1), owed: make([]float64, seconds+1), owedOfAll: make([]float64, seconds+1)}
			claims[c.Tenant] = k
		}
		demand := float64(c.Hosts*c.Conns*c.LatencyMs) / float64(c.LatencyMs+c.DelayMs)
		if c.MaxSlots > 0 {
			demand = min(demand, float64(c.MaxSlots))
		}
		k.weight, k.demand = min(k.weight+float64(c.Weight), float64(j.Setup.Tenants[c.Tenant].TotalWeight)), k.demand+demand
		spread(k.got, c.hits)
	}
	modestFirst := sortedBy(slices.Collect(maps.Values(claims)), func(k *claim) float64 { return k.demand / k.weight })
	divide := func(slots float64, owe func(k *claim, slots float64)) {
		left, weights := max(0, slots), 0.0
		for _, k := range modestFirst {
			weights += k.weight
		}
		for _, k := range modestFirst {
			share := min(k.demand, left*k.weight/weights)
			owe(k, share)
			left, weights = left-share, weights-k.weight
		}
	}
	live, capacity := make([]float64, seconds+1), make([]float64, seconds+1)
	for s := range others {
		divide(max(installed, total[s])-others[s], func(k *claim, slots float64) { k.owedOfAll[s] = slots })
		j.during(float64(s), float64(s+1), func(p spell, part float64) { live[s] += p.slots * part })
		if capacity[s] = max(live[s], total[s]); total[s] >= live[s] {
			divide(total[s]-others[s], func(k *claim, slots float64) { k.owed[s] = slots })
			continue
		}
		// Spell by spell, or a crawl of small demand would be owed all of it for a second that was half an outage.
		j.during(float64(s), float64(s+1), func(p spell, part float64) {
			divide(p.slots*(1-others[s]/live[s]), func(k *claim, slots float64) { k.owed[s] += slots * part })
		})
	}
	sum := func(values []float64, from int) (n float64) {
		for _, v := range values[from : from+window] {
			n += v
		}
		return n
	}
	// worst is the lowest ratio in any five minutes that had no fault, or in any that had one.
	worst := func(calm bool, part, whole []float64) (ratio float64, at int) {
		ratio = never
		for from := int(j.phases["calm"]) + warmUp; from+window < seconds; from++ {
			if r := sum(part, from) / sum(whole, from); r < ratio && j.undisturbed(float64(from), float64(from+window)) == calm {
				ratio, at = r, from
			}
		}
		return ratio, at
	}
	report := func(label string, calm, judged bool, slots []float64, owed func(*claim) []float64) (busy float64) {
		if busy, _ = worst(calm, total, slots); busy == never {
			return busy
		}
		var line []string
		for _, k := range modestFirst {
			ratio, at := worst(calm, k.got, owed(k))
			if line = append(line, fmt.Sprintf("%s %.1f%%", k.name, 100*ratio)); judged {
				j.check(6, ratio >= 0.9, "%s, %s got %.1f slots of %.1f (%.1f%%) in the five minutes from %d", label, k.name, sum(k.got, at)/window, sum(owed(k), at)/window, 100*ratio, at)
			}
		}
		j.figure("worst five minutes' shares %s: %s; slots busy %.1f%%", label, strings.Join(line, ", "), 100*busy)
		return busy
	}
	all, owed := slices.Repeat([]float64{installed}, seconds+1), func(k *claim) []float64 { return k.owed }
	if busy := report("without faults", true, true, all, owed); busy != never {
		j.check(53, busy >= 0.9, "only %.1f%% of the slots were busy", 100*busy)
	}
	report("among faults, the old figure, with dead workers' slots (not judged)", false, false, all, func(k *claim) []float64 { return k.owedOfAll })
	if len(j.Changes) > 0 {
		report("among faults, of the live slots", false, j.strict, capacity, owed)
	}
}

// judgePeace counts the requests that a site got while it was down. They are promised to be about 15 in five minutes.
func (j *judge) judgePeace() {
	for _, c := range j.lives {
		if c.Kind != "outage" {
			continue
		}
		refused := slices.DeleteFunc(slices.Clone(c.hits), func(h *Hit) bool { return h.Status != 503 && h.Status != -1 })
		j.check(85, len(refused) <= 15, "%v sent %d requests to a site that was down for under half a minute", c, len(refused))
	}
}

// judgeMeans takes the last five minutes of the calm. The documents allow 2% over, or 7% beside slow requests.
func (j *judge) judgeMeans() {
	to := cmp.Or(j.phases["storm"], j.phases["drain"])
	from, over := to-300, 1.02
	if from < j.phases["calm"] {
		return
	} else if slices.Contains(j.Setup.With, "slow-giant") {
		over = 1.07
	}
	for worker, hits := range groupBy(j.Hits, func(h *Hit) string { return h.From }) {
		mean := 0.0
		for _, h := range hits {
			mean += max(0, min(h.closed(), to)-max(h.T0, from)) / (to - from)
		}
		j.check(102, mean <= over*float64(j.Setup.Slots), "worker %s had %.2f requests open on average, and has %d slots", worker, mean, j.Setup.Slots)
	}
}
