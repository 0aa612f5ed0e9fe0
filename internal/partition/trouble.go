package partition

// This file tells a host's machine for trouble how its requests have ended, and keeps what that concludes in the log.

import (
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire"
)

// AnsweredSite returns the origin of a seed that has answered the crawl, or "".
func (p *Partition) AnsweredSite() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, seed := range p.spec.Seeds[:min(len(p.spec.Seeds), maxFailedAtOnce)] {
		url, err := crawl.ParseSeed(seed)
		if err == nil && p.triage.history.hasAnswered(weburl.Origin(url)) {
			return weburl.Origin(url)
		}
	}
	return ""
}

// seedKey is the name under which history remembers that an origin has served a seed, and not only redirected it.
func seedKey(origin string) string { return origin + " seed" }

func (p *triage) troubleTerms() trouble.Terms {
	q := p.queue
	return trouble.Terms{Patience: p.allowance.HostPatience(), Troubled: q.inPhase[resting] + q.inPhase[overdue] + int(q.window.troubled())}
}

// applyOutcomes applies what a visit's requests have shown about their host. It goes by the end of
// the visit, since results come later and in any order: a borrower first stores its pages.
func (p *triage) applyOutcomes(now time.Time, h *host, v *visit, tried int, end *wire.VisitEnd) {
	if v.test != nil {
		p.testEnded(now, h, v, end)
		return
	}
	answered, f := tried, end.Failure
	if f.GetHasResult() {
		answered--
	}
	if answered > 0 && v.tasks[0].lookup == nil { // A lookup is judged when it has its rules.
		answers := make([]wire.Answer, answered)
		copy(answers, end.Answers)
		p.pagesServed(now, h, v, answers)
	}
	if f == nil || f.Kind == wire.Failure_LOCAL {
		return
	}
	t := v.tasks[answered]
	if !f.HasResult {
		p.lender.takeBack(v.loan, v.taskID(answered))
		p.changes.results++
	}
	switch {
	case t.lookup != nil:
		p.permits.lookupFailed(now, t, f, v.inOutage)
	case f.HasResult: // It was the last try, and its response is saved.
	case p.pageFailed(now, t, v.Visit, p.describeFailure(t.item.Entry, f, v.inOutage)):
		p.tally.fail(now, t, crawl.FailFetch, f.Error)
	}
}

// addressRefused settles a task whose host has no address that may be dialled. At a site that
// has answered, that is more likely a passing fault of DNS, like a name that vanishes.
func (p *triage) addressRefused(now time.Time, t *task, detail string) {
	f := &wire.Failure{Kind: wire.Failure_UNREACHABLE, Error: detail}
	switch {
	case p.standing(t.item.Entry, f) != wire.HostStanding_ANSWERED:
		p.tally.fail(now, t, crawl.FailRefused, detail)
	case t.lookup != nil:
		p.permits.lookupFailed(now, t, f, false)
	default: // That is never a page's own fault, and so not its last try.
		p.pageFailed(now, t, trouble.Visit{Probe: t.host.trouble.InTrouble()}, p.describeFailure(t.item.Entry, f, false))
	}
}

func (p *triage) pagesServed(now time.Time, h *host, v *visit, answers []wire.Answer) {
	for i, answer := range answers {
		page := v.tasks[i].item.Entry
		p.history.noteAnswer(weburl.Origin(page.URL))
		p.history.noteControl(p.history.controls.Offer(page, answer))
	}
	p.queue.answeredAt = now
	known := h.trouble.HasHistory() || h.paced
	p.paceAnswers(now, h, v, answers)
	for _, t := range h.trouble.Served(now, v.Visit, v.tasks[0].Page(), answers) {
		p.rememberTries(t)
	}
	if known {
		p.remember(now, h)
	}
}

// paceAnswers tells the gate of good answers from a host that it may have to slow, or may speed up again.
func (p *triage) paceAnswers(now time.Time, h *host, v *visit, answers []wire.Answer) {
	served := len(answers)
	if answers[served-1] == wire.Answer_FORBIDDEN {
		served--
	}
	if h.paced && served > 0 {
		h.gap = p.table.Served(now, h.name, served)
	}
	for _, t := range v.tasks[:served] {
		if t.refusedAt > 0 {
			h.paced, h.gap = true, p.table.RefusedEarlier(now, h.name, t.refusedAt)
		}
	}
	if served < len(answers) {
		h.paced = true
		p.table.Forbidden(now, h.name)
		h.trouble.Pause(now) // hostMemory counts from here.
	}
}

func (p *triage) refused(now time.Time, h *host) {
	h.paced, h.gap = true, p.table.Refused(now, h.name, h.trouble.Failures())
}

// robotsServed follows the good answer that ends a lookup.
func (p *triage) robotsServed(now time.Time, l *lookup) {
	p.history.noteAnswer(l.origin)
	p.queue.answeredAt = now
	if h := l.host; h.trouble.HasHistory() {
		h.trouble.RobotsServed(now, l.probe)
		p.remember(now, h)
	}
}

// notePassed learns from a page that is served although it had failed. It goes by the
// result, and not by the end of the visit, so that the lesson is committed with the page.
func (p *triage) notePassed(now time.Time, t *task, result *wire.Result) {
	if t.failures.Failed() && !crawl.IsTrouble(int(result.Status)) && !result.Truncated {
		// Hosts often share a limit, so what one has shown counts for the others that refuse requests.
		p.queue.limited = t.host.trouble.Passed(t.Page()) || p.queue.limited
		p.remember(now, t.host)
	}
}

// describeFailure adds what the crawl knows to a failed request for the sake of page. One that began
// while we had no route may have timed out after that.
func (p *triage) describeFailure(page crawl.Entry, f *wire.Failure, beganInOutage bool) *trouble.Failure {
	return &trouble.Failure{
		Failure: f, Terms: p.troubleTerms(), Origin: weburl.Origin(page.URL), Standing: p.standing(page, f),
		Robots: strings.HasPrefix(f.Error, robotsError), Excused: beganInOutage || p.budget.webDown(), Resumed: *p.resumed,
	}
}

// standing is that of a page's site, after a failure.
func (p *triage) standing(page crawl.Entry, f *wire.Failure) wire.HostStanding {
	switch {
	case p.history.hasAnswered(weburl.Origin(page.URL)):
		return wire.HostStanding_ANSWERED
	case p.history.hasForgottenAnswers() && p.frontier.Used(weburl.Host(page.URL)).Bytes > 0:
		return wire.HostStanding_ANSWERED
	case !page.IsSeed() && f.Status != http.StatusTooManyRequests: // One that limits our rate is alive, and worth a wait.
		return wire.HostStanding_STRANGER
	case page.IsSeed() && f.Status != 0 && !p.spec.Retry.WasEmbed(page):
		return wire.HostStanding_FAILING_SEED
	}
	return wire.HostStanding_SILENT_SEED
}

// pageFailed settles a failed request for a page, or for the robots.txt that it waited for.
// It reports whether that was the page's last try. If not, the page waits for its next.
func (p *triage) pageFailed(now time.Time, t *task, v trouble.Visit, f *trouble.Failure) (last bool) {
	p.hosts.tryByHTTP(t, f.Failure)
	h := t.host
	h.hangs = time.Duration(f.ElapsedNs) > trouble.FirstRetry
	left := p.frontier.Queued(h.name) + int64(len(h.pages)+len(h.holderOnly))
	if h.spare != nil {
		left++
	}
	f.OneLeft, f.Cramped = left == 1, h.cramped || p.queue.tasks >= maxTasks
	verdict := h.trouble.Failed(now, v, t.Page(), f)
	for _, other := range h.trouble.TakeAsControl(now, v, t.Page(), f) {
		p.rememberTries(other)
	}
	switch {
	case verdict == trouble.Fail:
		return true
	case f.Kind != wire.Failure_OVERLOADED:
	case verdict == trouble.Rest:
		p.refused(now, h)
	case h.trouble.RefusesManyAgain(t.Page()):
		h.paced, h.gap = true, p.table.Refused(now, h.name, 1)
	default: // The page may simply be bad, so this slows its host only once it is served.
		t.refusedAt = max(h.gap, time.Nanosecond)
	}
	p.rememberTries(t)
	p.queue.putBack(t)
	p.remember(now, h)
	return false
}

// rememberTries has the next commit hold what is known of a page's failures.
func (p *triage) rememberTries(t *task) { p.history.noteTries(t.item.Key(), t.tries()) }

func (t *task) tries() *wire.Tries {
	record := t.failures.Record()
	record.Unrecorded = int32(t.unrecorded)
	return record
}

func (h *host) record(now time.Time) *wire.Trouble {
	record := h.trouble.Record(now)
	record.GapMs = h.gap.Milliseconds()
	return record
}

// remember has the next commit hold what is known of a host.
func (p *triage) remember(now time.Time, h *host) {
	p.history.noteTrouble(h.name, h.record(now))
	h.trouble.Pause(now) // hostMemory counts from here.
	if h.trouble.FirstFailedAt().Equal(now) {
		p.queue.troubledAt = now
	}
}

// restoreTrouble continues from what an earlier holder knew of a host.
func (p *triage) restoreTrouble(now time.Time, h *host, record *wire.Trouble) {
	h.trouble.Restore(now, record, p.troubleTerms())
	p.restorePace(now, h, record)
}

func (p *triage) restorePace(now time.Time, h *host, record *wire.Trouble) {
	h.trouble.Pause(now) // hostMemory counts from here.
	if record.Standing != wire.HostStanding_ANSWERED && !p.permits.obeysRobots() {
		h.trouble.EndRest(now) // It may have failed only at a robots.txt that no longer matters.
	}
	if record.GapMs > 0 {
		h.paced, h.gap = true, time.Duration(record.GapMs)*time.Millisecond
		p.table.RestoreGap(now, h.name, h.gap)
	}
}

// rescheduleProbes applies a new host_patience_s, and new exclusions, to the hosts in trouble.
func (p *triage) rescheduleProbes(now time.Time) {
	for _, h := range p.queue.hosts {
		if h.trouble.InTrouble() {
			h.trouble.Schedule(p.troubleTerms())
			if p.retriesExcluded(h) {
				h.trouble.EndRest(now)
			}
			p.hosts.hostChanged(now, h)
		}
	}
}

// retriesExcluded reports whether the page that has waited longest for a retry is known to be excluded now.
func (p *triage) retriesExcluded(h *host) bool {
	if len(h.trouble.Retries) == 0 {
		return false
	}
	excluded, _ := p.permits.excludedAtOnce(h.trouble.Retries[0].item.URL)
	return excluded
}
