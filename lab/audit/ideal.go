package audit

import (
	"container/heap"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// hasIdeal reports whether the plan alone says how long the crawl should take.
func (s *story) hasIdeal() bool {
	return s.predictable() && !s.site.Dead() && s.Plan.MustEnd() && s.Plan.MaxFrontier == 0 && len(s.Plan.Actions) == 0 &&
		s.Plan.How != workload.Retry && !s.Plan.Impatient() && !s.Skipped
}

// ideal is how long the crawl would take if nothing held it back but its own politeness, and the
// latency and outage of its site. Each URL is fetched as soon as it is known and a connection is
// rested. Other crawls do not exist, and what is never served takes no time.
func (s *story) ideal() time.Duration {
	var (
		rested   = map[int][]time.Duration{} // by host: when each connection can next be used
		queue    = &knownURLs{{ref: web.Seed}}
		end      time.Duration
		children []web.Ref
	)
	for pages := 0; queue.Len() > 0 && (s.Plan.MaxPages == 0 || pages < s.Plan.MaxPages); pages++ {
		url := heap.Pop(queue).(knownURL)
		rest := s.Plan.Delay
		if !s.Plan.IgnoreRobots {
			rest = max(rest, s.site.SiteOf(url.ref).CrawlDelay())
		}
		connections := rested[url.ref.Host()]
		if connections == nil {
			connections = make([]time.Duration, s.Plan.Connections)
			if !s.Plan.IgnoreRobots {
				for i := range connections {
					connections[i] = s.answeredAt(url.ref, url.since)
				}
				connections[0] += rest // it fetched robots.txt
			}
			rested[url.ref.Host()] = connections
		}
		next := slices.Index(connections, slices.Min(connections))
		done := s.answeredAt(url.ref, max(url.since, connections[next]))
		connections[next], end = done+rest, max(end, done)
		children = s.site.Children(children[:0], url.ref)
		for _, child := range children {
			if !s.forbidden(child) && !s.site.NeverServed(child) {
				heap.Push(queue, knownURL{child, done})
			}
		}
	}
	return end
}

// answeredAt is the earliest that a URL which is wanted at t can have arrived. Both are counted from the submission.
func (s *story) answeredAt(ref web.Ref, t time.Duration) time.Duration {
	site := s.site.SiteOf(ref)
	from, until := site.Outage()
	knownAddress := site.Trouble >= web.NameFails && from > 0
	if from <= t && t < until && !knownAddress {
		t = until
	}
	return t + site.Latency(s.Submit.Sent+t-s.usage.siteBorn)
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
