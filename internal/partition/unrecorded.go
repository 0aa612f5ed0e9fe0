package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// unrecordedBackoff is how long a URL waits after a worker could not send its request,
// or keep its response.
const unrecordedBackoff = trouble.OwnRetry

// retryUnrecorded makes a page wait, ever longer, for a worker that has room for it. That is no fault of the page, so it never fails.
func (p *triage) retryUnrecorded(now time.Time, t *task) {
	if t.lookup != nil {
		p.retryLater(now, t)
		return
	}
	t.failures.Defer(now.Add(wait.Backoff(t.unrecorded, unrecordedBackoff, trouble.MaxRest)))
	t.unrecorded++
	p.rememberTries(t)
	p.queue.putBack(t)
}

// retryLater makes a task wait after trouble of the worker's own, which costs it no try.
func (p *triage) retryLater(now time.Time, t *task) {
	if t.lookup == nil {
		t.failures.Defer(now.Add(unrecordedBackoff))
		p.queue.putBack(t)
		return
	}
	h := p.permits.endLookup(t)
	h.trouble.Pause(now.Add(unrecordedBackoff))
	p.hosts.hostChanged(now, h)
}
