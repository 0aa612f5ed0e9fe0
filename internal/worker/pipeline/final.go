package pipeline

// This file knows the requests that get no further try, whatever has come of them.

import (
	"errors"
	"net/http"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
)

// mayChange reports whether a task is a POST that would act again if it were sent again.
func (v *visit) mayChange(task *wire.Task) bool {
	return !task.Robots && !task.Head && v.terms.MayChange(partition.EntryOf(task))
}

// failForGood returns nil if a request that has got no response is to be tried again.
func (v *visit) failForGood(task *wire.Task, err error) *wire.Result {
	result := &wire.Result{Task: task.Id, Outcome: wire.Outcome_UNREADABLE}
	switch {
	case err == nil, task.Robots, task.Head:
		return nil
	case v.lastSent == task && v.mayChange(task):
		result.Error = partition.NotRepeated
	case errors.Is(err, fetch.ErrCertificate) && !v.terms.Trust.HasSeedAt(task.Url): // Its host may be well for all that has no secret.
		result.Error = wire.ErrorText(fetch.Explain(err))
	default:
		return nil
	}
	return result
}

// stands reports whether a response is saved although it shows trouble. With 429 or 503 a site says that it has done nothing.
func (v *visit) stands(r *response) bool {
	return r.Status != http.StatusTooManyRequests && r.Status != http.StatusServiceUnavailable && v.mayChange(r.task)
}
