package partition

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// This file decides whether a failure is a URL's or its host's, and what follows for each.
//
// The best test would be a page that the host has served before, but a saved page is never
// fetched again. So a URL keeps its error only if these rules all fail to clear it:
//
//   - A URL is tried again only once its host has answered another request, the control. That is
//     a pending page, or robots.txt if there is none. So no outage costs a URL more than one try.
//   - robots.txt is asked for right after a failure, so that it meets the same trouble. A page is asked
//     for after a rest, so that it gets the one request that a rate limit may allow.
//   - Failures that turn out to have been the host's give all its URLs more tries.
//   - A last try waits until the crawl has no other work, and until a host that refuses requests has had a rest.

const (
	// So many bad pages may well be the last of a crawl. More are likelier to mean an outage.
	fewPages = 5

	// Bad pages come in runs, so each probe is taken from twice as far down the host's queue.
	// The pages in between wait in memory, so that stops once the crawl has maxSkipped in hand.
	maxSkipped = 4096

	// Hosts that are likely dead rest for this long for each host in trouble, so that a
	// crawl with thousands of them does not spend its slots on probes.
	probeGap = 100 * time.Millisecond
)

func (p *Partition) webDown() bool { return p.cfg.WebDown != nil && p.cfg.WebDown() }

// excuses reports whether a request that has just failed may have done so for our own lack of a route.
// One that began during an outage can time out after it.
func (p *Partition) excuses(h *host) bool { return h.inOutage || p.webDown() }

// AnsweredSite returns the origin of a seed that has answered the crawl, or "".
func (p *Partition) AnsweredSite() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, seed := range p.spec.Seeds[:min(len(p.spec.Seeds), maxFailedAtOnce)] {
		url, err := weburl.Normalize(seed)
		if err == nil && p.history.hasAnswered(weburl.Origin(url)) {
			return weburl.Origin(url)
		}
	}
	return ""
}

// seedKey is the name under which history remembers that an origin has served a seed, and not only redirected it.
func seedKey(origin string) string { return origin + " seed" }

// applyOutcomes applies what a visit's requests have shown about their host. It goes by the end of
// the visit, since results come later and in any order: a borrower first stores its pages.
func (p *Partition) applyOutcomes(now time.Time, h *host, v *visit, tried int, f *wire.Failure) {
	answered := tried
	if f.GetHasResult() {
		answered--
	}
	for _, t := range v.tasks[:answered] {
		if t.lookup == nil { // A lookup is judged when it has its rules.
			if v.probe && t.tries > 0 {
				h.passed += minTries // The host was down, and now it is back.
			}
			h.speedUp(t.gapIfServed)
			p.hostAnswered(now, h, weburl.Origin(t.item.URL), v.id, v.probe)
		}
	}
	if f == nil || f.Kind == wire.Failure_LOCAL {
		return
	}
	t := v.tasks[answered]
	if !f.HasResult {
		p.takeBack(v.loan, v.taskID(answered))
		p.changes.results++
	}
	switch {
	case t.lookup != nil:
		p.lookupFailed(now, t, f)
	case f.HasResult: // It was the last try, and its response is saved.
	case p.pageFailed(now, t, f, v.probe):
		p.fail(now, t, crawl.FailFetch, f.Error)
	}
}

func (p *Partition) hostAnswered(now time.Time, h *host, origin string, visitID int64, probe bool) {
	p.history.noteAnswer(origin)
	p.queue.answeredAt, h.answerID = now, max(h.answerID, visitID)
	if h.gap > 0 {
		h.quietUntil = now.Add(h.quiet(p.spec.Politeness.Delay()))
	}
	if h.troubled() && !probe || h.hostHealth == (hostHealth{}) {
		return
	}
	if !h.failedAt.IsZero() {
		h.recover()
		h.failure, h.overdue, h.givenUp = failures{}, false, ""
	}
	p.remember(now, h)
}

// remember has the next commit hold what is known of a host.
func (p *Partition) remember(now time.Time, h *host) {
	record := h.encode()
	if at := h.lastTriesAt(); !at.IsZero() {
		record.LastTriesUnixMs = at.UnixMilli()
	}
	p.history.noteTrouble(h.name, record)
	if h.hostHealth != (hostHealth{}) {
		h.waitUntil(now) // hostMemory counts from here.
	}
}

// notePassed learns from a page that is served although it had failed. It goes by the
// result, and not by the end of the visit, so that the lesson is committed with the page.
func (p *Partition) notePassed(now time.Time, t *task, result *wire.Result) {
	if t.tries > 0 && !capture.IsTrouble(int(result.Status)) && !result.Truncated {
		t.host.passed++
		p.remember(now, t.host)
	}
}

// pageFailed settles a failed request for a page, or for the robots.txt that it waited for.
// It reports whether that was the page's last try. If not, the page waits for its next.
func (p *Partition) pageFailed(now time.Time, t *task, f *wire.Failure, probe bool) (last bool) {
	h := t.host
	// If a site that has answered takes no connection, the fault is not this page's.
	unreachable := f.Kind == wire.Failure_UNREACHABLE && p.history.hasAnswered(weburl.Origin(t.item.URL))
	// Nor is it if the site asks to be left alone. That works only once, since a page might always ask.
	postponed := f.RetryAfter && !t.postponed
	t.postponed = t.postponed || postponed
	blameless := unreachable || postponed || p.excuses(h)

	// A site that closes an idle connection as the first request arrives looks like a page that hangs up.
	// The second request, which has a new connection, tells them apart: if it is answered, the first was no try.
	if t.dropped && f.Status != 0 {
		t.tries = 0
	}
	t.dropped = f.Kind == wire.Failure_DROPPED

	retried := t.tries > 0 && !probe && !blameless
	if retried || t.tries == 0 && !blameless {
		t.tries++
	}
	if retried && t.tries >= h.tries() {
		return true
	}
	t.failedID = p.lastID
	t.due = now.Add(retryIn(t.tries, f.Status))
	if f.Kind == wire.Failure_OVERLOADED && !h.troubled() {
		// A page that is refused again may simply be bad, so that counts only once it is served.
		// But more than a few such pages, at a host whose failures pass, would use up their tries meanwhile.
		if !retried || h.tries() > minTries && t.tries <= minTries && h.failedAgain() >= fewPages {
			h.slowDown(now)
		} else {
			t.gapIfServed = h.widerGap()
		}
	}
	p.history.noteTries(t.item.URL, t.tries)
	p.queue.putBack(t)
	if retried {
		p.remember(now, h)
	} else {
		p.hostFailed(now, h, t.item.Entry, f)
	}
	return false
}

// holdsLastTries reports whether a host's last tries should wait. While the crawl has other work that costs no
// time, and the trouble may pass or show itself. But no more URLs wait than the head can count tries for.
func (p *Partition) holdsLastTries(now time.Time, h *host) bool {
	if len(h.retries) == 0 || !h.takesNew() || h.limit != "" || len(p.history.tries) >= maxTried || p.queue.tasks >= maxTasks {
		return false
	}
	// Under a rate limit they go one at a time, since each that is served earns the others more tries.
	mayBeLimited := h.gap > 0 && (h.lent > 0 || now.Before(h.quietUntil))
	return mayBeLimited || p.queue.busyHosts > 0 || h.hasMoreThanLastTries()
}

// hostFailed begins or continues a host's trouble, after a request for the sake of page.
func (p *Partition) hostFailed(now time.Time, h *host, page crawl.Entry, f *wire.Failure) {
	origin := weburl.Origin(page.URL)
	if len(h.failure.origins) == 0 { // It is this holder's first failure there.
		p.queue.troubledAt = now
	}
	h.fail(now, time.Duration(f.ElapsedNs), p.standing(page, f), p.excuses(h))
	if !slices.Contains(h.failure.origins, origin) {
		h.failure.origins = append(h.failure.origins, strings.Clone(origin))
	}
	h.failure.detail = f.Error
	h.failure.count++
	if strings.HasPrefix(f.Error, robotsError) {
		h.failure.robots = h.failure.count
	}
	p.remember(now, h)
	p.scheduleProbe(now, h)

	// A name that vanishes after its site has answered is more likely a passing fault of DNS.
	if f.Kind == wire.Failure_NO_SUCH_NAME && h.standing <= wire.HostStanding_SILENT_SEED && !h.excused {
		h.givenUp = crawl.FailHost
	}
}

// standing is that of a page's site, after a failure.
func (p *Partition) standing(page crawl.Entry, f *wire.Failure) wire.HostStanding {
	switch {
	case p.history.hasAnswered(weburl.Origin(page.URL)):
		return wire.HostStanding_ANSWERED
	case p.frontier.Stats().Crowded: // Then the other hosts would have to wait too.
		return wire.HostStanding_STRANGER
	case !page.IsSeed() && f.Status != http.StatusTooManyRequests: // One that limits our rate is alive, and worth a wait.
		return wire.HostStanding_STRANGER
	case page.IsSeed() && f.Status != 0 && !p.spec.Retry.WasEmbed(page):
		return wire.HostStanding_FAILING_SEED
	}
	return wire.HostStanding_SILENT_SEED
}

// timeout bounds a task's fetch, unless it is zero. An embed's host that has never answered gets
// only its patience for robots.txt, since one that hangs would hold up every crawl that embeds it.
// A last probe that follows at once is shorter still, since the whole crawl is waiting for it.
func (p *Partition) timeout(now time.Time, t *task) time.Duration {
	switch l := t.lookup; {
	case l == nil || p.history.hasAnswered(l.origin):
	case t.host.overdue && now.Sub(t.host.failedAt) < timing.WebDownWithin:
		return timing.WebDownWithin - minRest
	case l.page.IsEmbed():
		return strangerPatience
	}
	return 0
}

// scheduleProbe sets the time of the next probe of a host in trouble. A host becomes overdue only by a
// failure under this holder, and there is a probe just as its patience ends.
func (p *Partition) scheduleProbe(now time.Time, h *host) {
	rest, left := h.rest(), h.patienceLeft(p.spec.Limits.HostPatience())
	h.overdue = left <= 0 && len(h.failure.origins) > 0
	if !h.excused && (h.overdue || h.standing == wire.HostStanding_STRANGER) {
		rest = max(rest, time.Duration(p.queue.inPhase[resting]+p.queue.inPhase[overdue])*probeGap)
	}
	if !h.excused && !h.overdue {
		rest = min(rest, left)
	}
	if h.tasks == len(h.retries) && p.frontier.Queued(h.name) == 0 && p.robotsMayProbe(now, h) {
		rest = firstRest // It is the control of the page that has just failed.
	}
	h.notBefore = h.failedAt.Add(rest)
}

// rescheduleProbes applies a new host_patience_s, and new exclusions, to the hosts in trouble.
func (p *Partition) rescheduleProbes(now time.Time) {
	for _, h := range p.queue.hosts {
		if h.troubled() {
			p.scheduleProbe(now, h)
			if p.retriesExcluded(h) {
				h.notBefore = now
			}
			p.hostChanged(now, h)
		}
	}
}

// retriesExcluded reports whether the page that has waited longest for a retry is known to be excluded now.
func (p *Partition) retriesExcluded(h *host) bool {
	if len(h.retries) == 0 {
		return false
	}
	excluded, _ := p.excludedAtOnce(h.retries[0].item.URL)
	return excluded
}

// chooseProbe returns the page with which to probe a host. It returns nil if
// it has queued a request for robots.txt instead, or if there is nothing to ask for.
func (p *Partition) chooseProbe(now time.Time, h *host, local bool) *task {
	switch {
	case p.queue.tasks < maxSkipped:
		p.takeFromFrontier(h, min(1<<min(h.failures-1, 12), maxSkipped/4))
	case len(h.retries) == 0 || h.standing == wire.HostStanding_ANSWERED:
		p.takeFromFrontier(h, 1)
	}
	switch {
	case len(h.pages) > 0:
		return takeAt(&h.pages, len(h.pages)-1)
	case len(h.holderOnly) > 0 && local:
		return takeAt(&h.holderOnly, 0)
	case len(h.retries) == 0:
		return nil
	case p.robotsMayProbe(now, h):
		p.beginLookup(now, h, h.retries[0].item.Entry, nil)
		return nil
	}
	return takeAt(&h.retries, 0)
}

// robotsMayProbe reports whether robots.txt should stand in for pages that have all failed. In a
// long outage it is only every third request. It is weak evidence, as many sites serve it while they
// are down. So it is not believed at first if more than a few pages have failed in a row, or if
// the whole crawl may hang on the page.
func (p *Partition) robotsMayProbe(now time.Time, h *host) bool {
	itsTurn := h.failure.robots == 0 || h.failure.count > h.failure.robots+1
	if !itsTurn || h.ready > 0 || len(h.retries) == 0 || h.standing != wire.HostStanding_ANSWERED {
		return false
	}
	doubtful := h.failedInARow() > fewPages || p.mayHangOn(h.retries[0].item.Entry)
	return !doubtful || h.charged+now.Sub(h.failedAt) >= min(seedPatience, p.spec.Limits.HostPatience()/2)
}

// mayHangOn reports whether a page is likely to be the only way on: it is its site's first seed, or
// the next link of a chain, which is so when every page that the crawl has saved lies on the way to it.
func (p *Partition) mayHangOn(page crawl.Entry) bool {
	if p.spec.Retry.WasSeed(page) {
		return !p.history.hasAnswered(seedKey(weburl.Origin(page.URL)))
	}
	return !page.IsEmbed() && page.Depth > 1 && max(int64(page.Depth), int64(len(page.Path))) >= p.counts.Saved
}

// reviewOverdue gives up overdue hosts if the crawl has nothing else to do, or no memory for
// more. Otherwise it lets them be probed. It returns when to look again, or zero.
func (p *Partition) reviewOverdue(now time.Time) time.Time {
	q := &p.queue
	if len(q.overdue) == 0 || !p.stopBy.IsZero() {
		return time.Time{}
	}
	mayGiveUp := !p.webDown()
	if !mayGiveUp {
		q.webDownAt = now
	}
	for mayGiveUp && len(q.overdue) > 0 && p.frontier.Stats().Crowded {
		p.giveUp(now, q.overdue[0], crawl.FailHost)
	}
	if !mayGiveUp || q.inPhase[working]+q.inPhase[resting] > 0 {
		for len(q.overdue) > 0 && !q.overdue.next().After(now) {
			p.hostChanged(now, q.overdue[0])
		}
		return now.Add(minRest) // Nothing says when the web is back.
	}
	if !p.frontier.AllReported() {
		p.frontier.Hurry()
		return now.Add(probeGap)
	}
	for len(q.overdue) > 0 {
		if !p.concludeOverdue(now, q.overdue[0]) {
			return now.Add(probeGap)
		}
	}
	return time.Time{}
}

// concludeOverdue gives a host its last probe, or gives it up after that. The holder must have reached the web just
// before that probe and again after it, since a short cut of our own route can go unnoticed. It reports false if it must wait.
func (p *Partition) concludeOverdue(now time.Time, h *host) bool {
	q, last := &p.queue, h.failure.lastProbe
	reachedSince := func(then time.Time) bool { return p.cfg.WebReachedSince == nil || p.cfg.WebReachedSince(then, h.name) }
	// Much may have changed if the crawl has worked since the probe. And an answer
	// from another host at about the same time may have used up a rate limit that they share.
	var margin time.Duration
	if h.standing == wire.HostStanding_SILENT_SEED && p.counts.Saved > 0 {
		margin = minTries * minRest
	}
	quietAt := q.answeredAt.Add(margin)
	if last.IsZero() || h.failedAt.Before(last) || h.failedAt.Before(quietAt) || last.Before(q.webDownAt) {
		if now.Before(quietAt) || !reachedSince(now.Add(-minRest/2)) {
			return false
		}
		h.failure.lastProbe, h.notBefore = now, now
		p.hostChanged(now, h)
		return true
	}
	if now.Before(last.Add(margin)) || now.Before(q.troubledAt.Add(timing.WebDownWithin)) || !reachedSince(h.failedAt) {
		return false
	}
	p.giveUp(now, h, crawl.FailHost)
	return true
}

// giveUp has refresh fail the host's URLs, a few at a time.
func (p *Partition) giveUp(now time.Time, h *host, why crawl.Skip) {
	h.givenUp = why
	if why == crawl.FailEmbedWait {
		p.cancelLookups(now, h)
	}
	if p.queue.hosts[h.name] == h {
		p.hostChanged(now, h)
	}
}

// abandonURLs fails some of the URLs of a host that was given up, and returns how many.
// It ends at a URL that the reason does not cover, which gets its own chance.
func (p *Partition) abandonURLs(now time.Time, h *host) (abandoned int) {
	p.takeFromFrontier(h, maxFailedAtOnce)
	for _, list := range []*[]*task{&h.pages, &h.holderOnly, &h.retries} {
		*list = slices.DeleteFunc(*list, func(t *task) bool {
			if !h.abandons(t.item.Entry) {
				return false
			}
			abandoned++
			p.fail(now, t, h.givenUp, h.failure.detail)
			return true
		})
	}
	if len(h.pages)+len(h.holderOnly)+len(h.retries) > 0 {
		h.failures, h.overdue, h.givenUp, h.notBefore = 0, false, "", now
	}
	return abandoned
}

// abandons reports whether the reason for which the host was given up covers a URL.
// Trouble covers only the schemes and ports that have failed.
func (h *host) abandons(e crawl.Entry) bool {
	if h.givenUp == crawl.FailEmbedWait {
		return e.IsEmbed()
	}
	return slices.Contains(h.failure.origins, weburl.Origin(e.URL))
}

// waitsForHosts reports whether hosts that fail, or have yet to answer, are all that the crawl has.
func (p *Partition) waitsForHosts(now time.Time) bool {
	q := &p.queue
	// A host's first request is for robots.txt, or else for a seed, and may hang for a long time.
	if q.lent > 0 && (p.reserved == 0 || p.counts.Saved == 0) && now.Sub(q.answeredAt) > firstRetry {
		return true
	}
	return q.inPhase[working] == 0 && q.inPhase[resting]+q.inPhase[overdue] > 0
}
