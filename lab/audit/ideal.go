package audit

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// hasIdeal reports whether the plan alone says how long the crawl should take.
func (s *story) hasIdeal() bool {
	return s.predictable() && !s.site.Dead() && s.site.Registry == 0 && s.Plan.MustEnd() && s.Plan.MaxFrontier == 0 && len(s.Plan.Actions) == 0 &&
		s.Plan.How != workload.Retry && !s.Plan.Impatient() && !s.Skipped && !s.isRendered()
}

// isRendered reports whether the crawl also waits for a browser, of which ideal knows nothing.
func (s *story) isRendered() bool {
	return s.auditor.Workload.Cluster.Renderers > 0 && s.site.Scripts+s.site.Built > 0
}

// ideal is how long the crawl would take if nothing held it back but its own politeness, and the
// latency and outage of its site. Each URL is fetched as soon as it is known and a connection is
// rested. Other crawls do not exist, and what is never served takes no time.
func (s *story) ideal() time.Duration {
	var (
		hosts    = map[int][]idealConnection{}
		queue    = &knownURLs{{ref: web.Seed}}
		refused  = s.firstRefusals()
		end      time.Duration
		children []web.Ref
	)
	for pages := 0; queue.Len() > 0 && (s.Plan.MaxPages == 0 || pages < s.Plan.MaxPages); {
		url := heap.Pop(queue).(knownURL)
		site, host := s.site.SiteOf(url.ref), url.ref.Host()
		var floor time.Duration
		if !s.Plan.IgnoreRobots {
			floor = site.CrawlDelay()
		}
		rest := func(class web.Class, done time.Duration) time.Duration {
			if first, ok := refused[host]; ok && done > first {
				return max(floor, s.Plan.Delay, waryRest)
			}
			return max(floor, restAfter(s.Plan.Terms, site.LatencyOf(class, s.Submit.Sent+done-s.usage.siteBorn)))
		}
		connections := hosts[host]
		if connections == nil {
			connections = make([]idealConnection, s.Plan.Connections)
			if !s.Plan.IgnoreRobots {
				for i := range connections {
					connections[i].rested = s.answeredAt(web.NewRef(web.Robots, host, 0), url.since)
				}
				connections[0].rested += rest(web.Robots, connections[0].rested)
			}
			hosts[host] = connections
		}
		c := &connections[slices.Index(connections, slices.MinFunc(connections, func(a, b idealConnection) int { return cmp.Compare(a.rested, b.rested) }))]
		if url.ref.IsPage() && c.forPage > max(url.since, c.rested) { // Embeds may go in between.
			heap.Push(queue, knownURL{url.ref, c.forPage})
			continue
		}
		done := s.answeredAt(url.ref, max(url.since, c.rested))
		c.rested, end, pages = done+rest(url.ref.Class(), done), max(end, done), pages+1
		if url.ref.IsPage() {
			c.forPage = done + s.Plan.Delay
		}
		children = s.site.Children(children[:0], url.ref)
		for _, child := range children {
			if !s.forbidden(child) && !s.site.NeverServed(child) {
				heap.Push(queue, knownURL{child, done})
			}
		}
	}
	return end
}

// An idealConnection says when it can next be used, and when for a page.
type idealConnection struct{ rested, forPage time.Duration }

// firstRefusals says by host when the crawl first met one, counted from its submission. Its rests are full from then on.
func (s *story) firstRefusals() map[int]time.Duration {
	first := map[int]time.Duration{}
	for _, r := range slices.Backward(s.requests) {
		if r.Status == 429 || r.Status == 503 {
			first[r.Ref.Host()] = r.End - s.Submit.Sent
		}
	}
	return first
}

// answeredAt is the earliest that a URL which is wanted at t can have arrived. Both are counted from the submission.
func (s *story) answeredAt(ref web.Ref, t time.Duration) time.Duration {
	site := s.site.SiteOf(ref)
	from, until := site.Outage()
	knownAddress := site.Trouble >= web.NameFails && from > 0
	if from <= t && t < until && !knownAddress {
		t = until
	}
	return t + site.LatencyOf(ref.Class(), s.Submit.Sent+t-s.usage.siteBorn)
}

type knownURL struct {
	ref   web.Ref
	since time.Duration
}

// knownURLs is a heap, earliest first.
type knownURLs []knownURL

func (q knownURLs) Len() int      { return len(q) }
func (q knownURLs) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *knownURLs) Push(x any)   { *q = append(*q, x.(knownURL)) }

func (q knownURLs) Less(i, j int) bool {
	return q[i].since < q[j].since || q[i].since == q[j].since && q[i].ref < q[j].ref
}

func (q *knownURLs) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
