package audit

import (
	"container/heap"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/web"
)

// ideal is how long the crawl would take if nothing but the site's latency and the politeness
// held it back. Each URL is fetched as soon as it is known and a connection is rested.
func (s *story) ideal() time.Duration {
	var (
		rest     = s.rest(s.Plan.Delay)
		rested   = map[int][]time.Duration{} // by host: when each connection can next be used
		queue    = &knownURLs{{ref: web.Seed}}
		end      time.Duration
		children []web.Ref
	)
	latency := func(t time.Duration) time.Duration { return s.site.Latency(s.Submit.Sent + t - s.usage.siteBorn) }
	for pages := 0; queue.Len() > 0 && (s.Plan.MaxPages == 0 || pages < s.Plan.MaxPages); pages++ {
		url := heap.Pop(queue).(knownURL)
		connections := rested[url.ref.Host()]
		if connections == nil {
			connections = make([]time.Duration, s.Plan.Connections)
			if !s.Plan.IgnoreRobots {
				for i := range connections {
					connections[i] = url.since + latency(url.since)
				}
				connections[0] += rest // it fetched robots.txt
			}
			rested[url.ref.Host()] = connections
		}
		next := slices.Index(connections, slices.Min(connections))
		start := max(url.since, connections[next])
		done := start + latency(start)
		connections[next], end = done+rest, max(end, done)
		children = s.site.Children(children[:0], url.ref)
		for _, child := range children {
			if !s.forbidden(child) {
				heap.Push(queue, knownURL{child, done})
			}
		}
	}
	return end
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
