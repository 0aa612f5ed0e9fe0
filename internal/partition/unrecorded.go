package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// unrecordedBackoff is how long a URL waits after a worker could not send its request,
// or keep its response.
const unrecordedBackoff = 5 * time.Second

// retryUnrecorded makes a page wait, ever longer, for a worker that has room for it. A page
// may be larger than any disk, so it fails once those waits add up to the host's patience.
func (p *Partition) retryUnrecorded(now time.Time, t *task) {
	if t.lookup != nil {
		p.retryLater(now, t)
		return
	}
	var waited time.Duration
	for i := range t.unrecorded {
		waited += wait.Backoff(i, unrecordedBackoff, trouble.MaxRest)
	}
	if t.unrecorded >= trouble.MinTries && waited >= p.spec.Limits.HostPatience() {
		p.fail(now, t, crawl.FailFetch, "no worker has had the disk for it")
		return
	}
	t.failures.Defer(now.Add(wait.Backoff(t.unrecorded, unrecordedBackoff, trouble.MaxRest)))
	t.unrecorded++
	p.rememberTries(t)
	p.queue.putBack(t)
}

// retryLater makes a task wait after trouble of the worker's own, which costs it no try.
func (p *Partition) retryLater(now time.Time, t *task) {
	if t.lookup == nil {
		t.failures.Defer(now.Add(unrecordedBackoff))
		p.queue.putBack(t)
		return
	}
	h := p.endLookup(t)
	h.trouble.Pause(now.Add(unrecordedBackoff))
	p.hostChanged(now, h)
}
