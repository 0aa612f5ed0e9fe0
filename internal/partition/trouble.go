package partition

import (
	"cmp"
	"math"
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
//   - A URL gets its last try only once its host has served another page, the control. An answer for
//     robots.txt shows nothing, since many sites serve it while they are down. Without a control the
//     host is in trouble, and the URL is its probe until the host's patience ends.
//   - A 429 spends no try. Nor does a 503, at a host that has been seen to limit its rate with that.
//   - A probe is made after a rest, so that it gets the one request that a rate limit may allow.
//   - Failures that turn out to have been the host's give all its URLs more tries. So does a robots.txt that fails with them.
//   - A last try waits until the crawl has no other work, and until a host that refuses requests has had a rest.

const (
	// So many pages that are refused again may well be bad ones. More are likelier to mean a rate limit.
	fewPages = 5

	// Bad pages come in runs, so each probe is taken from twice as far down the host's queue.
	// The pages in between wait in memory, so that stops once the crawl has maxSkipped in hand.
	maxSkipped = 4096

	// maxSpared is for how long a host in trouble is not probed with its last new page.
	maxSpared = 15 * time.Second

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
			if v.probe && (t.failures() > 0 || h.gap > 0 && h.failedInARow() > fewPages) {
				h.passed += minTries // The host was down, and now it is back.
			}
			h.speedUp(t.gapIfServed)
			p.noteControl(h, v.id)
			p.hostAnswered(now, h, weburl.Origin(t.item.URL), v.probe)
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
	case p.pageFailed(now, t, f, v.probe, f.Status == 0):
		p.fail(now, t, crawl.FailFetch, f.Error)
	}
}

// noteControl notes that a host has served a page in that visit.
func (p *Partition) noteControl(h *host, visitID int64) {
	before := h.answerID
	h.answerID = max(before, visitID)
	for _, t := range h.retries {
		if t.failedID >= before && h.answeredSince(t) {
			p.rememberTries(t)
		}
	}
}

// rememberTries has the next commit hold what is known of a page's failures.
func (p *Partition) rememberTries(t *task) {
	p.history.noteTries(t.item.URL, &wire.Tries{
		Spent: int32(t.tries), Refusals: int32(t.refusals), Unrecorded: int32(t.unrecorded),
		DueUnixMs: t.due.UnixMilli(), Controlled: t.host.answeredSince(t),
	})
}

// hostAnswered follows a good answer. Only a probe's ends the host's trouble.
func (p *Partition) hostAnswered(now time.Time, h *host, origin string, probe bool) {
	p.history.noteAnswer(origin)
	p.queue.answeredAt = now
	if h.gap > 0 {
		// A limit that has just let a request through may take as long for the next.
		took := min(now.Sub(cmp.Or(h.answeredAt, now)), maxGap)
		h.quietUntil = now.Add(max(h.quiet(p.spec.Politeness.Delay()), took))
	}
	h.answeredAt = now
	if h.troubled() && !probe || h.hostHealth == (hostHealth{}) {
		return
	}
	h.endTrouble()
	p.remember(now, h)
}

func (h *host) endTrouble() {
	if !h.failedAt.IsZero() {
		h.recover()
		h.failure, h.overdue, h.givenUp = failures{}, false, ""
	}
}

// remember has the next commit hold what is known of a host.
func (p *Partition) remember(now time.Time, h *host) {
	record := h.encode()
	if h.quietUntil.After(now) {
		record.LastTriesUnixMs = h.quietUntil.UnixMilli()
	}
	p.history.noteTrouble(h.name, record)
	if h.hostHealth != (hostHealth{}) {
		h.waitUntil(now) // hostMemory counts from here.
	}
}

// notePassed learns from a page that is served although it had failed. It goes by the
// result, and not by the end of the visit, so that the lesson is committed with the page.
func (p *Partition) notePassed(now time.Time, t *task, result *wire.Result) {
	if t.failures() > 0 && !capture.IsTrouble(int(result.Status)) && !result.Truncated {
		t.host.passed++
		t.host.limiting = t.host.limiting || t.tries >= minTries && t.gapIfServed > 0
		p.remember(now, t.host)
	}
}

// pageFailed settles a failed request for a page, or for the robots.txt that it waited for.
// It reports whether that was the page's last try, if it may be. If not, the page waits for its next.
func (p *Partition) pageFailed(now time.Time, t *task, f *wire.Failure, probe, mayBeLast bool) (last bool) {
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

	t.faulted = f.Kind != wire.Failure_OVERLOADED
	t.broken = f.Status != 0 && !capture.IsTrouble(int(f.Status))

	controlled := h.answeredSince(t)
	retried := t.failures() > 0 && !probe && !blameless && (controlled || !h.troubled() && p.onePageLeft(h))
	spared := probe && !blameless && t.tries > 0 && t.faulted && p.onePageLeft(h) // Only one try can follow that page.
	switch {
	case f.Status == http.StatusTooManyRequests, h.limiting && !t.faulted:
		t.refusals++
		t.refusedAt = cmp.Or(t.refusedAt, now)
		if retried && p.refusedTooLong(now, t) {
			return true
		}
	case retried && controlled && mayBeLast && h.isLastTry(t):
		return true
	case (retried || spared) && !h.isLastTry(t), t.tries == 0 && !blameless:
		t.tries++
	}
	t.asked, t.slow = t.asked+1, time.Duration(f.ElapsedNs) > firstRetry
	if h.overdue && t.mayBeBad() { // so that the next holder knows
		t.tries = max(t.tries, min(t.asked, minTries))
	}
	t.failedID = p.lastID
	t.due = now.Add(retryIn(t.failures(), f.Status))
	if f.Kind == wire.Failure_OVERLOADED && !h.troubled() {
		// A page that is refused again may simply be bad, so that counts only once it is served.
		// But more than a few such pages, at a host whose failures pass, would use up their tries meanwhile.
		if !retried || h.tries() > minTries && t.failures() <= minTries && h.failedAgain() >= fewPages {
			h.slowDown(now)
		} else {
			t.gapIfServed = h.widerGap()
		}
	}
	p.rememberTries(t)
	// A probe would use up the host's only other page, which is needed as the control.
	alone := t.failures() == 1 && t.mayBeBad() && !blameless && !h.troubled() && h.failedInARow() == 0 && p.onePageLeft(h) && p.history.hasAnswered(weburl.Origin(t.item.URL))
	p.queue.putBack(t)
	// Either no page can be spared to test the host, or the one that did has failed too.
	secondInARow := probe && h.failures == 1 && t.faulted && h.standing == wire.HostStanding_ANSWERED
	if alone || secondInARow || retried && !controlled && t.tries == minTries-1 && t.mayBeBad() {
		p.testSite(now, t)
	}
	if retried || alone {
		p.remember(now, h)
	} else {
		p.hostFailed(now, h, t.item.Entry, f)
	}
	return false
}

// sparesLastPage reports whether a host in trouble is probed with pages that have failed, although it has one more. If they
// are bad, that page is needed as their control. By then they have failed for too long for the host to be merely flapping.
// Refusals do not count, since a slow rate limit would outlast that.
func (p *Partition) sparesLastPage(now time.Time, h *host) bool {
	if h.standing != wire.HostStanding_ANSWERED || !p.onePageLeft(h) {
		return false
	}
	return h.charged+now.Sub(h.failedAt) < min(maxSpared, p.spec.Limits.HostPatience()/2) && slices.ContainsFunc(h.retries, func(t *task) bool { return t.mayBeBad() && t.faulted })
}

// onePageLeft reports whether a host has exactly one page that is still to be asked for.
func (p *Partition) onePageLeft(h *host) bool {
	if h.control != nil {
		return p.frontier.Queued(h.name)+int64(len(h.pages)+len(h.holderOnly)) == 0
	}
	return p.frontier.Queued(h.name)+int64(len(h.pages)+len(h.holderOnly)) == 1
}

// refusedTooLong reports whether a page must make room at a host that has served others between its refusals.
func (p *Partition) refusedTooLong(now time.Time, t *task) bool {
	crowded := len(t.host.retries)+1 >= maxHostRefused || t.host.cramped || p.queue.tasks >= maxTasks
	return crowded && t.refusals >= maxTries && now.Sub(t.refusedAt) > p.spec.Limits.HostPatience()
}

// holdsLastTries reports whether a host's last tries should wait. While the crawl has other work that costs no
// time, and the trouble may pass or show itself. But no more URLs wait than the log can count tries for.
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
	h.failure.detail, h.failure.robots = f.Error, strings.HasPrefix(f.Error, robotsError)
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
	if h.standing == wire.HostStanding_ANSWERED && len(h.retries) == 1 && h.tasks == 1 && p.frontier.Queued(h.name) == 0 {
		rest = max(rest, firstRetry) // The probe is the page that has just failed.
	}
	if !h.excused && !h.overdue {
		rest = min(rest, left)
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

// chooseProbe returns the page with which to probe a host. It returns nil if there is nothing to ask for.
func (p *Partition) chooseProbe(now time.Time, h *host, local bool) *task {
	switch {
	case p.mayTakeAhead():
		p.takeFromFrontier(now, h, min(1<<min(h.failures-1, 12), maxSkipped/4))
	case len(h.retries) == 0 || h.standing == wire.HostStanding_ANSWERED:
		p.takeFromFrontier(now, h, 1)
	}
	switch {
	case p.sparesLastPage(now, h):
	case len(h.pages) > 1 && h.ready == 0: // The very last page is the likeliest to lie beyond the run, and so the best control.
		return takeAt(&h.pages, len(h.pages)-2)
	case len(h.pages) > 0:
		return takeAt(&h.pages, len(h.pages)-1)
	case len(h.holderOnly) > 0 && local:
		return takeAt(&h.holderOnly, 0)
	case len(h.retries) == 0:
		return nil
	case h.overdue && h.owesTries():
		return takeAt(&h.retries, slices.IndexFunc(h.retries, (*task).isOwedTries))
	}
	return takeAt(&h.retries, slices.Index(h.retries, slices.MinFunc(h.retries, h.compareAsProbes)))
}

// owesTries reports whether a host has only a few pages left, which may all be bad, and some have not had a bad page's tries.
func (h *host) owesTries() bool {
	return h.standing == wire.HostStanding_ANSWERED && !h.failure.robots && h.newPages() == 0 && !h.loading &&
		len(h.retries) <= maxHostRetries && slices.ContainsFunc(h.retries, (*task).isOwedTries)
}

// compareAsProbes puts first the pages that have not failed during this trouble, and of those the ones that have failed
// least. The others take turns. A new holder comes to the same order, so a bad page does not remain the only probe.
func (h *host) compareAsProbes(a, b *task) int {
	rank := func(t *task) int {
		if h.answeredSince(t) {
			return t.tries
		}
		return math.MaxInt
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), a.due.Compare(b.due))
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
	if last.IsZero() || h.failedAt.Before(last) || h.failedAt.Before(quietAt) || last.Before(q.webDownAt) || h.owesTries() {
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
	p.takeFromFrontier(now, h, maxFailedAtOnce)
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
	return q.inPhase[working] == q.putOffHosts && q.putOffHosts+q.inPhase[resting]+q.inPhase[overdue] > 0
}
