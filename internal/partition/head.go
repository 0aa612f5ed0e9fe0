package partition

// A HEAD, like any test of a host, has a visit to itself and no task. So it obeys
// politeness like other requests, but has no result, and is in no count and no archive.

import (
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire"
)

// testTimeout bounds the wait for a server that never answers HEAD.
const testTimeout = 10 * time.Second

// A hostTest is a request that is made for the sake of a URL that has failed.
type hostTest struct {
	kind   trouble.Test
	url    string
	failed crawl.Entry
}

// chooseTest returns the test that is due at a host, or nil.
func (p *triage) chooseTest(now time.Time, h *host, turn *gate.Turn) *hostTest {
	plan := h.plan(now)
	if plan.Test == trouble.NoTest || turn.EmbedsOnly {
		return nil
	}
	t := h.trouble.Retries[plan.Retry]
	if rules := p.robots.Get(weburl.Origin(t.item.URL)); rules != nil {
		p.permits.obeyDelay(now, h, rules) // This may be a new holder's first request.
	}
	if p.table.SetCrawlDelay(now, h.name, h.crawlDelay); turn.EmbedDelay < h.crawlDelay {
		return nil
	}
	test := &hostTest{plan.Test, t.Control(), t.item.Entry}
	served := test.url
	switch {
	case test.kind == trouble.FreshTest:
		served = t.FreshControl()
		test.url = withFreshQuery(served, now)
	case test.kind == trouble.PathTest && t.Page().MayBeAtFault():
		test.url = freshSibling(t.FreshControl(), now)
	case test.kind == trouble.PathTest: // A gateway may have another server for the page's folder.
		test.url = freshSibling(t.item.URL, now)
	}
	switch {
	case test.kind == trouble.RobotsTest && p.permits.robotsBind(t.item.Entry):
		test.url = weburl.Origin(t.item.URL) + robotsPath
	case test.kind == trouble.RobotsTest:
		h.trouble.RobotsTestPassed()
		return nil
	case !p.isStillAllowed(served), !p.isStillAllowed(test.url):
		h.trouble.HeadShowedNothing()
		return nil
	}
	return test
}

func withFreshQuery(url string, now time.Time) string {
	separator := "?"
	if strings.Contains(url, "?") {
		separator = "&"
	}
	return url + separator + "fairshare-check=" + strconv.FormatInt(now.UnixMicro(), 36)
}

func freshSibling(url string, now time.Time) string {
	path, _, _ := strings.Cut(weburl.RequestURI(url), "?")
	path = strings.TrimSuffix(path, "/")
	return weburl.Origin(url) + path[:max(strings.LastIndexByte(path, '/'), 0)] + "/fairshare-check-" + strconv.FormatInt(now.UnixMicro(), 36)
}

// isStillAllowed reports whether a URL that was served is known not to have been excluded or forbidden since.
func (p *triage) isStillAllowed(url string) bool {
	if excluded, known := p.permits.excludedAtOnce(url); excluded || !known {
		return false
	}
	e, uri := p.robots.Get(weburl.Origin(url)), weburl.RequestURI(url)
	if e == nil || !p.permits.obeysRobots() {
		return true
	}
	return e.Rules.Steps(len(uri)) <= p.exclusions.steps && e.Rules.Allows(uri)
}

func (p *triage) startTest(now time.Time, l *loan, turn *gate.Turn, h *host, test *hostTest) *wire.Visit {
	v, lent := p.lender.newVisit(now, l, turn, h)
	v.Visit, v.test = h.trouble.BeginTest(now, test.kind, h.gap), test
	*p.lastID++
	lent.Tasks = []*wire.Task{{
		Id: *p.lastID, Url: test.url, Path: test.failed.Path, Seed: test.failed.Seed,
		Head: true, Robots: test.kind == trouble.RobotsTest, Fresh: test.kind >= trouble.FreshTest, Retry: true, TimeoutNs: int64(testTimeout),
	}}
	p.hosts.hostChanged(now, h)
	return lent
}

func (p *triage) testEnded(now time.Time, h *host, v *visit, end *wire.VisitEnd) {
	f := end.Failure
	failed := f != nil && f.Kind != wire.Failure_LOCAL
	switch {
	case f == nil && len(end.Answers) == 0:
		return // It was not made, or was cut short.
	case v.test.kind == trouble.RobotsTest && failed:
		h.trouble.RobotsTestFailed(now, p.describeFailure(v.test.failed, f, v.inOutage))
	case v.test.kind == trouble.RobotsTest:
		h.trouble.RobotsTestPassed()
	case failed:
		h.trouble.HeadFailed(now, p.describeFailure(v.test.failed, f, v.inOutage))
		if f.Kind == wire.Failure_OVERLOADED {
			p.refused(now, h)
		}
	case f == nil && trouble.Vouches(end.Answers[0], v.test.failed):
		for _, t := range h.trouble.HeadServed(now, v.Visit, v.test.url) {
			p.rememberTries(t)
		}
	case f == nil && (end.Answers[0] == wire.Answer_CACHED_PAGE || end.Answers[0] == wire.Answer_CACHED_FILE):
		h.trouble.HeadMayBeCached(v.test.kind)
	default:
		h.trouble.HeadShowedNothing()
	}
	p.remember(now, h)
	p.changes.results++
}
