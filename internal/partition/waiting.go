package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/trouble"
)

// maxSearched bounds the hosts among which awaitedURL looks, since a giant is asked for it every second.
const maxSearched = 256

// waitsForHosts reports whether hosts that fail, or have yet to answer, are all that the crawl has.
func (p *hosts) waitsForHosts(now time.Time) bool {
	q := &p.queue
	// A host's first request is for robots.txt, or else for a seed, and may hang for a long time.
	onlyFirstRequests := q.lent > 0 && (*p.reserved == 0 || p.counts.Saved == 0)
	if onlyFirstRequests && now.Sub(q.answeredAt) > trouble.FirstRetry {
		return true
	}
	return q.inPhase[working] == q.putOffHosts && q.putOffHosts+q.inPhase[resting]+q.inPhase[overdue]+int(q.window.troubled()) > 0
}

// awaitedURL names one URL for which such a crawl waits. It takes the first in the alphabet, so that the answer does not flicker.
func (p *hosts) awaitedURL() (first string) {
	consider := func(url string) {
		if first == "" || url < first {
			first = url
		}
	}
	searched := 0
	for _, h := range p.queue.hosts {
		if searched++; searched > maxSearched {
			break
		}
		if h.blockedBy != nil {
			consider(weburl.Origin(h.blockedBy.item.URL) + robotsPath)
		}
		for _, v := range h.visits {
			consider(v.tasks[0].item.URL)
		}
		for _, t := range h.trouble.Retries {
			if origin := weburl.Origin(t.item.URL); h.trouble.FailsAtRobots() && !t.allowed {
				consider(origin + robotsPath)
			} else {
				consider(t.item.URL)
			}
		}
	}
	return example(first)
}
