package pipeline

// This file tells a site's answer from its trouble, and describes both to the crawl's holder.

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

// answerOf says what a good answer shows of its host.
func answerOf(x *fetch.Exchange) wire.Answer {
	own, cached := wire.Answer_FILE, wire.Answer_CACHED_FILE
	switch {
	case crawl.IsRefusal(x.Status) && x.Status != http.StatusUnauthorized: // That asks for a password, at any pace.
		return wire.Answer_FORBIDDEN
	case x.Status/100 != 2, x.Live:
		own, cached = wire.Answer_OTHER, wire.Answer_CACHED
	case strings.Contains(strings.ToLower(x.Header("Content-Type")), "html"):
		own, cached = wire.Answer_PAGE, wire.Answer_CACHED_PAGE
	}
	if x.MayBeCached() {
		return cached
	}
	return own
}

// answerToTest is answerOf for a task that only tests its host. No cache should have a copy for a fresh URL.
// A site that does not know it has read it, just as one that serves a page. But a redirect is often a gateway's.
func answerToTest(x *fetch.Exchange, task *wire.Task) wire.Answer {
	switch {
	case !task.Fresh:
		return answerOf(x)
	case x.SaysCached():
		return wire.Answer_CACHED
	case x.Status/100 == 2, x.Status == http.StatusNotFound:
		return wire.Answer_PAGE
	}
	return wire.Answer_OTHER
}

// showsTrouble tells a site's passing trouble from its answer. Part of a robots.txt is
// no answer, since the rules that are missing would count as permission.
func showsTrouble(x *fetch.Exchange, task *wire.Task, limits crawl.Limits) bool {
	switch {
	case crawl.IsTrouble(x.Status):
		return true
	case x.Live, task.Robots && x.Status/100 != 2, capture.RedirectTarget(x) != "":
		return false // Its head says all.
	case task.Robots && lacksNoRule(x):
		return false
	case x.Truncated == "" && x.CodingBreaksOff():
		x.Truncated = fetch.TruncatedDisconnect
	}
	return brokeOff(x, task, limits) && !breaksAt(x, task.Broke)
}

// lacksNoRule reports whether a robots.txt ends with a whole line, and is too few bytes short of its length to forbid anything more.
func lacksNoRule(x *fetch.Exchange) bool {
	if missing := x.Missing(); missing == 0 || missing >= int64(len("Disallow:")) || x.Header("Content-Encoding") != "" || x.BodySize() > robots.MaxBytes {
		return false
	}
	body, err := io.ReadAll(x.Body())
	return err == nil && (len(body) == 0 || body[len(body)-1] == '\n')
}

// brokeOff is false for a body that one of the crawl's own limits cut short, which would only be cut short again.
func brokeOff(x *fetch.Exchange, task *wire.Task, limits crawl.Limits) bool {
	switch x.Truncated {
	case fetch.TruncatedDisconnect, fetch.TruncatedOther:
		return true
	case fetch.TruncatedTime:
		return task.Robots || limits.FetchTimeoutMS == nil
	}
	return false
}

// breaksAt reports whether a body broke off at the same place as before. That is counted from either
// end, since a page whose length is always named wrongly may vary.
func breaksAt(x *fetch.Exchange, before *wire.Break) bool {
	if before == nil {
		return false
	}
	return x.BodySize() == before.Got || x.Missing() == before.Missing && (before.Missing > 0 || x.EndsItsPage())
}

// badResponse describes a response that shows trouble. It is saved only at the URL's last try,
// and never if it is a 429, which says nothing about the page.
func (p *Pipeline) badResponse(v *visit, r *response) *wire.Failure {
	failure := &wire.Failure{Error: fmt.Sprint("status ", r.Status), Status: int32(r.Status)}
	if r.Truncated != "" {
		failure.Error += ", incomplete: " + r.Truncated
	}
	if !crawl.IsTrouble(r.Status) && !r.task.Robots {
		failure.Broke = &wire.Break{Got: r.BodySize(), Missing: r.Missing()}
	}
	retryAfter := r.RetryAfter()
	if r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable && retryAfter == 0 {
		failure.Kind = wire.Failure_OVERLOADED // 503 is what nginx's rate limits answer
	}
	if retryAfter > 0 {
		v.end.RetryAfterNs = int64(retryAfter)
		p.shared.cfg.RetryAfter(weburl.Host(r.task.Url), v.lastEnd.Add(retryAfter))
	}
	failure.RetryAfter = retryAfter > 0
	failure.HasResult = r.task.LastTry && r.Status != http.StatusTooManyRequests && (r.task.Postponed || !failure.RetryAfter)
	if failure.HasResult {
		p.capture(r)
	} else {
		r.Close()
		r.disk.Release()
	}
	return failure
}

// noResponse describes a request that got no response. If the cause lies in this worker, the URL also gets a result.
func (p *Pipeline) noResponse(task *wire.Task, err error) *wire.Failure {
	failure := &wire.Failure{Error: wire.ErrorText(fetch.Explain(err))}
	switch fetch.CauseOf(err) {
	case fetch.NoAnswer, fetch.ResolverFailed:
		failure.Kind, failure.Unsent = wire.Failure_UNREACHABLE, errors.Is(err, fetch.ErrSilent)
		if errors.Is(err, fetch.ErrTunnelRefused) { // Waiting will not help, unless the site has been well before.
			failure.Kind = wire.Failure_NO_SUCH_NAME
		}
	case fetch.BadAnswer:
		_, failure.Unreadable = errors.AsType[fetch.Unreadable](err)
		if errors.Is(err, fetch.ErrCertificate) { // Waiting will not help either, unless the site has been well before.
			failure.Kind = wire.Failure_NO_SUCH_NAME
		}
	case fetch.Dropped:
		failure.Kind = wire.Failure_DROPPED
	case fetch.NoSuchName:
		failure.Kind = wire.Failure_NO_SUCH_NAME
	case fetch.Local:
		failure.Kind, failure.HasResult = wire.Failure_LOCAL, !task.Head
		failure.Unsent = localOutcome(err) != wire.Outcome_UNRECORDED
		if failure.HasResult {
			p.report(&wire.Result{Task: task.Id, Outcome: localOutcome(err), Error: failure.Error})
		}
	}
	return failure
}

func localOutcome(err error) wire.Outcome {
	switch {
	case errors.Is(err, fetch.ErrRefused):
		return wire.Outcome_REFUSED
	case errors.Is(err, fetch.ErrSpool):
		return wire.Outcome_UNRECORDED
	}
	return wire.Outcome_UNSENT
}
