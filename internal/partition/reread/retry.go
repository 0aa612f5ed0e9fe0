package reread

// Until some page lies at max_depth, a shorter way adds nothing to the crawl. But it may lead to a failure, whose retry must know
// how deep it may go. So a crawl with failures reads those ways at its end. Nothing else waits for that, so it spares the store.

import (
	"time"

	"github.com/harborlight/fairshare/internal/partition/frontier"
)

// It reads at least leastPace pages a second, and at most all of its pages in leastPassSeconds.
const leastPace, leastPassSeconds = 8, 60

// ExpectRetry says that a URL has gone wrong. Each holder must be told.
func (q *Queue) ExpectRetry() { q.expectsRetry = true }

// mindsShallower reports whether the items that are only shorter ways are to be read now.
func (q *Queue) mindsShallower(stats frontier.Stats) bool {
	return q.sweep.ReachedDepth || q.expectsRetry && stats.Exhausted && stats.Again == 0
}

// pace shortens a job that is only for a retry's sake, and delays the next.
func (q *Queue) pace(now time.Time, job *Job, stats frontier.Stats) {
	if q.sweep.ReachedDepth || stats.Again > 0 {
		return
	}
	perSecond := max(leastPace, q.committed.GetSaved()/leastPassSeconds)
	n := min(int64(len(job.Pages)), perSecond)
	job.items, job.Pages = job.items[:n], job.Pages[:n]
	q.notBefore = now.Add(time.Duration(n) * time.Second / time.Duration(perSecond))
}
