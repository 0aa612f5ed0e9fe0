package partition

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// What a troubled site can answer, beside a status.
const (
	reset      = 0
	noSuchName = -1
	timeOut    = -2  // after 10 s, or the task's time-out
	hang       = -3  // for a minute, or for the task's time-out
	dropped    = -4  // a reset, which at a first try looks like the closing of an idle connection
	unreadable = -5  // an answer beyond our bounds
	brokenOff  = 206 // a good response that ends too soon
)

const step = 10 * time.Millisecond

// A troubledWeb runs a crawl's visits as a worker would, with requests that take time and overlap.
type troubledWeb struct {
	*bench
	began   time.Time
	latency time.Duration
	address string // of all hosts. Without one they need no lookup, as under --connect-to
	// status answers a request. Only a 200 for a page reaches bench.site, for its links.
	status func(url string, at time.Duration) int
	// refusesHead makes the sites answer every HEAD with 405. Otherwise status answers it, as it would a GET.
	refusesHead bool
	// answer takes the place of answerTo, if it is set.
	answer func(*wire.Task) wire.Answer
	// latencyOf takes the place of latency, if it is set.
	latencyOf func(url string) time.Duration
	// addressOf takes the place of address, if it is set.
	addressOf func(url string) string
	// retryAfter comes with every 429.
	retryAfter time.Duration
	// everySecond may disturb the crawl, after its commit.
	everySecond func(at time.Duration)
	// everyStep follows each step's results, if it is set.
	everyStep func()

	running []*runningVisit
	log     []loggedRequest
}

type loggedRequest struct {
	url    string
	at     time.Duration
	status int
	head   bool
}

func (r loggedRequest) String() string {
	return fmt.Sprintf("(%v %s%s %d)", r.at, map[bool]string{true: "HEAD "}[r.head], strings.TrimPrefix(r.url, "http://h0.test"), r.status)
}

type runningVisit struct {
	*wire.Visit
	tried   int
	answers []wire.Answer
	open    *loggedRequest // nil while it rests
	until   time.Time
}

func newTroubledWeb(t *testing.T, connections int, delayMS int64, configure func(*crawl.Spec)) *troubledWeb {
	b := newBench(t, func(s *crawl.Spec) {
		s.Scope.Kind, s.Politeness.Connections, s.Politeness.DelayMS = crawl.ScopeAny, connections, delayMS
		if configure != nil {
			configure(s)
		}
	})
	return &troubledWeb{bench: b, began: b.now, latency: 5 * step, everySecond: func(time.Duration) {}}
}

func (w *troubledWeb) elapsed() time.Duration { return w.now.Sub(w.began) }

// crash loses what is running and uncommitted.
func (w *troubledWeb) crash() {
	w.running = nil
	w.takeOver()
}

// crawl runs until the crawl ends, and returns how long it took.
func (w *troubledWeb) crawl(limit time.Duration) time.Duration {
	w.t.Helper()
	for w.ending == nil {
		if w.elapsed() > limit {
			w.t.Fatalf("the crawl has not ended after %v: %v", limit, w.log[max(len(w.log)-60, 0):])
		}
		w.tick()
	}
	return w.elapsed()
}

func (w *troubledWeb) tick() {
	w.advance(step)
	w.running = slices.DeleteFunc(w.running, w.proceed)
	if w.everyStep != nil {
		w.everyStep()
	}
	for len(w.running) < 256 {
		v, _, _ := w.p.Lend(w.now)
		if v == nil {
			break
		}
		w.running = append(w.running, &runningVisit{Visit: v})
	}
	if w.elapsed()%time.Second == 0 {
		if w.commit(); w.ending == nil {
			w.everySecond(w.elapsed())
		}
	}
}

// proceed takes a visit one step further, and reports whether it has ended.
func (w *troubledWeb) proceed(v *runningVisit) bool {
	if w.now.Before(v.until) {
		return false
	}
	address := w.address
	if w.addressOf != nil {
		address = w.addressOf(v.Tasks[0].Url)
	}
	if v.Locate && address != "" || v.Scout {
		w.p.EndVisit(w.now, &wire.VisitEnd{Visit: v.Id, Address: address})
		return true
	}
	task, latency := v.Tasks[v.tried], w.latency
	if w.latencyOf != nil {
		latency = w.latencyOf(task.Url)
	}
	if task.Head && !task.Robots && w.refusesHead {
		w.p.EndVisit(w.now, &wire.VisitEnd{Visit: v.Id, Answers: []wire.Answer{wire.Answer_OTHER}})
		return true
	}
	if v.open == nil {
		v.open = &loggedRequest{task.Url, w.elapsed(), w.status(task.Url, w.elapsed()), task.Head}
		w.log = append(w.log, *v.open)
		switch v.open.status {
		case timeOut:
			latency = cmp.Or(time.Duration(task.TimeoutNs), 10*time.Second)
		case hang:
			latency = cmp.Or(time.Duration(task.TimeoutNs), time.Minute)
		}
		v.until = w.now.Add(latency)
		return false
	}
	request, failure := *v.open, w.failure(task, *v.open)
	if failure == nil && (task.Head || !task.Robots) {
		answer := answerTo
		if w.answer != nil {
			answer = w.answer
		}
		v.answers = append(v.answers, answer(task))
	}
	if !task.Head && (failure == nil || failure.HasResult) {
		v.tried++
		defer w.deliver(task, request.status)
	}
	v.open, v.until = nil, w.now.Add(time.Duration(v.DelayNs))
	if failure == nil && !task.Head && v.tried < len(v.Tasks) {
		return false
	}
	end := &wire.VisitEnd{Visit: v.Id, Tried: int32(v.tried), LatencyNs: int64(latency), Failure: failure, Answers: v.answers}
	if request.status == 429 && w.retryAfter > 0 {
		end.RetryAfterNs, failure.RetryAfter = int64(w.retryAfter), true
	}
	w.p.EndVisit(w.now, end)
	return true
}

func answerTo(task *wire.Task) wire.Answer {
	if strings.HasSuffix(task.Url, ".png") {
		return wire.Answer_FILE
	}
	return wire.Answer_PAGE
}

func (w *troubledWeb) failure(task *wire.Task, r loggedRequest) *wire.Failure {
	f := &wire.Failure{Status: int32(max(r.status, 0)), HasResult: task.LastTry && r.status > 0 && r.status != 429, ElapsedNs: int64(w.elapsed() - r.at)}
	switch r.status {
	case 200:
		return nil
	case 429, 503:
		f.Kind = wire.Failure_OVERLOADED
	case brokenOff:
		f.Broke = &wire.Break{Got: int64(r.at), Missing: 2 * int64(r.at)} // never at the same place
	case timeOut:
		f.Kind = wire.Failure_UNREACHABLE
	case unreadable:
		f.Unreadable = true
	case noSuchName:
		f.Kind = wire.Failure_NO_SUCH_NAME
	case dropped:
		if !task.Retry {
			f.Kind = wire.Failure_DROPPED
		}
	}
	return f
}

func (w *troubledWeb) deliver(task *wire.Task, status int) {
	result, record := &wire.Result{Task: task.Id}, []byte("\nerror "+task.Url+"\n")
	if status == 200 {
		result, record = w.fetch(task)
	}
	result.Status = int32(status)
	w.p.Deliver(w.now, result, pack.Run{Records: record}, nil)
}

func (w *troubledWeb) requests(matches func(loggedRequest) bool) []loggedRequest {
	return slices.DeleteFunc(slices.Clone(w.log), func(r loggedRequest) bool { return !matches(r) })
}

// want checks how many pages were archived as their site serves them, each once, and how many URLs failed.
func (w *troubledWeb) want(pages int, failed int64) {
	w.t.Helper()
	archived, got := w.archived(), w.head.Position
	for url, times := range archived {
		if times != 1 {
			w.t.Errorf("%s is archived %d times", url, times)
		}
	}
	if len(archived) != pages || got.Failed != failed || got.Saved+got.Failed != got.Discovered || len(w.p.triage.history.tries) > 0 {
		w.t.Errorf("%d pages archived, want %d, and %d failed: %v", len(archived), pages, failed, got)
	}
}

// index is a site whose seed links to the URLs.
func index(hop crawl.Hop, urls ...string) func(*wire.Task) *wire.Result {
	return func(task *wire.Task) *wire.Result {
		if task.Url == "http://h0.test/0" {
			return linking(hop, urls...)
		}
		return &wire.Result{}
	}
}

func numbered(format string, n int) (urls []string) {
	for i := range n {
		urls = append(urls, fmt.Sprintf(format, i+1))
	}
	return urls
}

// chain is a site on which each page links only to the next, so only one is ever pending.
func chain(pages int) func(*wire.Task) *wire.Result {
	return func(task *wire.Task) *wire.Result {
		var n int
		if _, err := fmt.Sscanf(task.Url, "http://h0.test/%d", &n); err != nil || n == pages-1 {
			return &wire.Result{}
		}
		return linking(crawl.HopLink, fmt.Sprint("http://h0.test/", n+1))
	}
}

func isRobots(url string) bool { return strings.HasSuffix(url, robotsPath) }

func statusIf(condition bool, status int) int {
	if condition {
		return status
	}
	return 200
}

func TestAnOutageLosesNoPageAndCostsTheHostFewRequests(t *testing.T) {
	const pages = 400
	for name, c := range map[string]struct {
		site         func(*wire.Task) *wire.Result
		connections  int
		from         time.Duration
		status       int
		robotsStayUp bool
	}{
		"503":                             {site: tree(pages, 1), connections: 8, from: time.Second, status: 503},
		"16 connections":                  {site: tree(pages, 1), connections: 16, from: time.Second, status: 502},
		"resets":                          {site: tree(pages, 1), connections: 1, from: time.Second, status: reset},
		"time-outs":                       {site: tree(pages, 1), connections: 4, from: time.Second, status: timeOut},
		"a name that vanishes":            {site: tree(pages, 1), connections: 1, from: time.Second, status: noSuchName},
		"robots.txt from the start":       {site: tree(pages, 1), connections: 1, status: 500},
		"the only URL left":               {site: chain(pages), connections: 1, from: time.Second, status: 503},
		"pages fail, robots.txt does not": {site: tree(pages, 1), connections: 1, from: 3 * time.Second, status: 500, robotsStayUp: true},
	} {
		for _, length := range []time.Duration{5 * time.Second, 5 * time.Minute} {
			for _, crashEvery := range []time.Duration{time.Hour, 23 * time.Second} {
				t.Run(fmt.Sprint(name, " for ", length, ", a crash every ", crashEvery), func(t *testing.T) {
					w, end := newTroubledWeb(t, c.connections, 0, nil), c.from+length
					w.site = c.site
					w.status = func(url string, at time.Duration) int {
						return statusIf(c.from <= at && at < end && !(c.robotsStayUp && isRobots(url)), c.status)
					}
					w.everySecond = func(at time.Duration) {
						if at%crashEvery == 0 {
							w.crash()
						}
					}
					w.crawl(time.Hour)
					w.want(pages, 0)
					failed := len(w.requests(func(r loggedRequest) bool { return r.status != 200 }))
					resumed := w.requests(func(r loggedRequest) bool { return r.at >= end && !isRobots(r.url) })[0].at - end
					t.Logf("%d requests failed, and it resumed after %v", failed, resumed)
					if failed == 0 || failed > 30 || resumed > max(length, 10*time.Second) {
						t.Fail()
					}
				})
			}
		}
	}
}

// The last holder may have made the quick probes while it could not commit.
func TestANewHolderThatFindsAHostDownMakesNoQuickProbes(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = tree(100, 1)
	w.status = func(_ string, at time.Duration) int { return statusIf(at > time.Second && at < 12*time.Second, 503) }
	w.everySecond = func(at time.Duration) {
		if at == time.Second {
			w.crash()
		}
	}
	w.crawl(time.Minute)
	w.want(100, 0)
	if failed := w.requests(func(r loggedRequest) bool { return r.status != 200 }); len(failed) > 6 || failed[1].at-failed[0].at < trouble.MinRest {
		t.Errorf("the probes were %v", failed)
	}
}

// The page is the first to be asked for when the host is back, so it meets each outage that follows.
func TestOutagesThatAllBeginAtOnePageDoNotUseUpItsTries(t *testing.T) {
	for name, site := range map[string]func(*wire.Task) *wire.Result{"the only page": chain(3), "one of many": tree(200, 1)} {
		t.Run(name, func(t *testing.T) {
			w, outages, downUntil := newTroubledWeb(t, 1, 1000, nil), 0, time.Duration(0)
			w.site = site
			w.status = func(url string, at time.Duration) int {
				if url == "http://h0.test/2" && at >= downUntil && outages < 5 {
					outages, downUntil = outages+1, at+20*time.Second
				}
				return statusIf(at < downUntil, 502)
			}
			w.crawl(time.Hour)
			if w.archived()["http://h0.test/2"] != 1 || outages != 5 {
				t.Errorf("it is not archived after %d outages", outages)
			}
		})
	}
}

func TestASeedIsWaitedForWhileOnlyItsRobotsFileIsServed(t *testing.T) {
	for until, pages := range map[time.Duration]int{90 * time.Second: 10, 280 * time.Second: 10, time.Hour: 0} {
		w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Limits.HostPatienceS = 290 })
		w.site = tree(10, 1)
		w.status = func(url string, at time.Duration) int { return statusIf(at < until && !isRobots(url), 503) }
		w.crawl(5 * time.Minute)
		w.want(pages, int64(1-pages/10))
	}
}

func TestAPageOnWhichTheWholeCrawlHangsIsWaitedForLikeASeed(t *testing.T) {
	redirected := func(task *wire.Task) *wire.Result {
		if task.Url == "http://h0.test/0" {
			return linking(crawl.HopRedirect, "http://h0.test/1")
		}
		return chain(10)(task)
	}
	for name, c := range map[string]struct {
		site   func(*wire.Task) *wire.Result
		downAt string
	}{"the target of a seed's redirect": {redirected, "/1"}, "early in a chain": {chain(10), "/2"}, "late in a chain": {redirected, "/8"}} {
		t.Run(name, func(t *testing.T) {
			w := newTroubledWeb(t, 1, 1000, nil)
			w.site, w.refusesHead = c.site, true
			w.status = func(url string, at time.Duration) int {
				return statusIf(strings.HasSuffix(url, c.downAt) && at < 90*time.Second, 503)
			}
			w.crawl(5 * time.Minute)
			w.want(10, 0)
		})
	}
}

func TestALastTryWaitsWhileOtherHostsHaveWork(t *testing.T) {
	w := newTroubledWeb(t, 1, 1000, nil)
	w.site = index(crawl.HopEmbed, append(numbered("http://h0.test/%d", 60), "http://images.test/a.png")...)
	w.status = func(url string, at time.Duration) int {
		return statusIf(strings.HasSuffix(url, ".png") && at < 55*time.Second, 502)
	}
	w.crawl(70 * time.Second)
	w.want(62, 0)
}

func TestSixPagesInARowOutweighARobotsFileThatIsServed(t *testing.T) {
	w := newTroubledWeb(t, 1, 1000, nil)
	w.site = index(crawl.HopLink, numbered("http://h0.test/%d", 6)...)
	w.status = func(url string, at time.Duration) int {
		return statusIf(2*time.Second < at && at < 100*time.Second && !isRobots(url), 503)
	}
	w.crawl(5 * time.Minute)
	w.want(7, 0)
}

func TestPagesThatAlwaysFailGetThreeTriesAndCostLittleTime(t *testing.T) {
	for name, bad := range map[string][]int{"spread": {5, 20, 35}, "in a row": {10, 11, 12, 13, 14}, "the last but one": {39}} {
		for _, status := range []int{500, 503, reset} {
			for _, delayMS := range []int64{0, 1000} {
				t.Run(fmt.Sprint(name, " ", status, " delay ", delayMS), func(t *testing.T) {
					urls := numbered("http://h0.test/%d", 40)
					isBad := func(url string) bool { return slices.Contains(bad, slices.Index(urls, url)+1) }
					well, w := newTroubledWeb(t, 1, delayMS, nil), newTroubledWeb(t, 1, delayMS, nil)
					well.site, w.site = index(crawl.HopLink, urls...), index(crawl.HopLink, urls...)
					well.status = func(string, time.Duration) int { return 200 }
					w.status = func(url string, _ time.Duration) int { return statusIf(isBad(url), status) }
					added := w.crawl(time.Hour) - well.crawl(time.Hour)
					failed := int64(0)
					if status == reset {
						failed = int64(len(bad))
					}
					w.want(41-len(bad), failed)
					tries := len(w.requests(func(r loggedRequest) bool { return isBad(r.url) }))
					t.Logf("%d tries added %v", tries, added)
					if tries != 3*len(bad) || added > 15*time.Second {
						t.Fail()
					}
				})
			}
		}
	}
}

// Neither another page nor a HEAD shows that their host is well, or else the host says that the fault is not theirs.
func TestPagesThatMayNotBeBadWaitForTheHostsPatienceAndNoLonger(t *testing.T) {
	long.AndWithRace(t)
	const patience = 10 * time.Minute
	for name, c := range map[string]struct {
		bad      []int
		statuses []int
	}{
		"the last":     {[]int{40}, []int{500, 503, 429, reset}},
		"the last few": {[]int{37, 38, 39, 40}, []int{500, 503, 429, reset}},
		"spread":       {[]int{5, 20, 35}, []int{429}},
		"in a row":     {[]int{10, 11, 12, 13, 14}, []int{429}},
	} {
		for _, status := range c.statuses {
			for _, length := range []time.Duration{patience, time.Hour} {
				for _, crashEvery := range []time.Duration{time.Hour, 7 * time.Second} {
					t.Run(fmt.Sprint(name, " ", status, " for ", length, ", a crash every ", crashEvery), func(t *testing.T) {
						urls := numbered("http://h0.test/%d", 40)
						w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Limits.HostPatienceS = int64(patience.Seconds()) })
						w.site, w.refusesHead = index(crawl.HopLink, urls...), status != 429
						w.status = func(url string, at time.Duration) int {
							return statusIf(at < length && slices.Contains(c.bad, slices.Index(urls, url)+1), status)
						}
						w.everySecond = func(at time.Duration) {
							if limit := w.p.Demand(w.now).Limit; at == 5*time.Minute && limit != string(crawl.ByHost) {
								t.Errorf("while it waits, its limit is %s", limit)
							}
							if at%crashEvery == 0 {
								w.crash()
							}
						}
						w.crawl(patience + 2*time.Minute)
						if length == patience {
							w.want(41, 0)
						} else if w.want(41-len(c.bad), int64(len(c.bad))); w.warnings()[crawl.WarnHostGivenUp] == "" {
							t.Errorf("it warns of %v", w.warnings())
						}
						if asked := len(w.requests(func(r loggedRequest) bool { return r.status != 200 })); asked > 20+trouble.MinTries*len(c.bad) {
							t.Errorf("%d requests failed", asked)
						}
					})
				}
			}
		}
	}
}

func TestPagesThatAreAlwaysRefusedDoNotStopTheOthers(t *testing.T) {
	const pages = 2000
	w := newTroubledWeb(t, 1, 100, func(s *crawl.Spec) { s.Limits.HostPatienceS = 60 })
	w.site = index(crawl.HopLink, numbered("http://h0.test/%d", pages)...)
	w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, "5"), 429) }
	t.Log(w.crawl(20 * time.Minute))
	w.want(1+pages*9/10, pages/10)
}

func TestPartOfAPageIsSavedWhenItsHostsPatienceIsOver(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Limits.HostPatienceS = 60 })
	w.status = func(url string, _ time.Duration) int { return statusIf(!isRobots(url), brokenOff) }
	if took, got := w.crawl(2*time.Minute), w.head.Position; took < time.Minute || got.Saved != 1 {
		t.Errorf("after %v: %v", took, got)
	}
}

func TestAFewPagesThatAlwaysFailCostTheirRetryTheHostsPatience(t *testing.T) {
	w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) {
		s.Limits.HostPatienceS = 15
		s.Retry, s.Seeds = crawl.Retry{Of: []string{"old"}, Seeds: s.Seeds, Links: 3}, numbered("http://h0.test/%d", 3)
	})
	w.status = func(url string, _ time.Duration) int { return statusIf(!isRobots(url), 503) }
	t.Log(w.crawl(25 * time.Second))
	w.want(0, 3)
}

func TestARetryDoesNotWaitAnHourForAnEmbedsHostThatStillFails(t *testing.T) {
	w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) {
		s.Retry, s.Seeds = crawl.Retry{Of: []string{"old"}, Seeds: s.Seeds, Guests: 1}, []string{"http://images.test/a.png"}
	})
	w.status = func(string, time.Duration) int { return 503 }
	w.crawl(trouble.SeedPatience + 10*time.Second)
	w.want(0, 1)
}

// The gate forgets the address of a host that nobody wants for a few seconds, so each request then takes two turns.
func TestAHostWithALongGapIsStillAskedIfItsAddressMustBeLookedUp(t *testing.T) {
	for _, address := range []string{"", "192.0.2.1"} {
		w, served := newTroubledWeb(t, 1, 0, nil), -time.Hour
		w.site, w.address = tree(40, 1), address
		w.status = func(_ string, at time.Duration) int {
			if at < served+8*time.Second {
				return 429
			}
			served = at
			return 200
		}
		took := w.crawl(time.Hour)
		w.want(40, 0)
		late := w.requests(func(r loggedRequest) bool { return r.at > took/2 && r.status == 429 })
		if t.Log(took, len(late)); len(late) > 5 {
			t.Errorf("at %q it was not slowed: %v", address, late)
		}
	}
}

// The outage earns them ten tries, and each refusal of theirs would make the host's gap half as long again.
func TestPagesThatAlwaysFailDoNotSlowTheirHostEverMoreAfterAnOutage(t *testing.T) {
	w := newTroubledWeb(t, 1, 200, func(s *crawl.Spec) { s.Limits.HostPatienceS = 60 })
	w.site = index(crawl.HopLink, numbered("http://h0.test/%d", 20)...)
	w.refusesHead = true
	flaked := map[string]bool{}
	w.status = func(url string, at time.Duration) int {
		n := slices.Index(numbered("http://h0.test/%d", 20), url)
		first := !flaked[url]
		flaked[url] = true
		return statusIf(5*time.Second < at && at < 20*time.Second || n == 3 || n == 9 || first && n%5 == 0, 503)
	}
	t.Log(w.crawl(2 * time.Minute))
	w.want(19, 2) // They outlast all other pages, so nothing shows that they are bad.
}

func TestALongRunOfBadPagesIsNotTakenForAnOutage(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = index(crawl.HopLink, slices.Concat(numbered("http://h0.test/bad%d", 200), numbered("http://h0.test/good%d", 2000))...)
	w.status = func(url string, _ time.Duration) int { return statusIf(strings.Contains(url, "bad"), 500) }
	t.Log(w.crawl(10 * time.Minute))
	w.want(2001, 0)
}

func TestAHostThatLimitsItsRateIsSlowedAndLosesNoPage(t *testing.T) {
	for _, status := range []int{429, 503} {
		for _, perSecond := range []int{1, 4, 30} {
			for _, connections := range []int{1, 3, 16} {
				t.Run(fmt.Sprint(status, " beyond ", perSecond, " a second, connections ", connections), func(t *testing.T) {
					const pages = 400
					w := newTroubledWeb(t, connections, 0, nil)
					w.site = index(crawl.HopLink, numbered("http://h0.test/%d", pages-1)...)
					served := map[time.Duration]int{}
					w.status = func(_ string, at time.Duration) int {
						served[at/time.Second]++
						return statusIf(served[at/time.Second] > perSecond, status)
					}
					took := w.crawl(time.Hour)
					w.want(pages, 0)
					w.log = w.log[len(w.log)/2:]
					refused := len(w.requests(func(r loggedRequest) bool { return r.status != 200 }))
					t.Logf("it took %v, and %d of the last %d requests were refused", took, refused, len(w.log))
					if refused > len(w.log)/10 {
						t.Fail()
					}
				})
			}
		}
	}
}

func TestAHostThatLimitsItsRateLosesNoPageWhenTheHolderChanges(t *testing.T) {
	for _, status := range []int{429, 503} {
		for _, connections := range []int{1, 3, 16} {
			for _, every := range []time.Duration{2, 3, 5, 7, 11} {
				t.Run(fmt.Sprint(status, ", connections ", connections, ", a crash every ", every*time.Second), func(t *testing.T) {
					const pages = 200
					w := newTroubledWeb(t, connections, 0, nil)
					w.site = index(crawl.HopLink, numbered("http://h0.test/%d", pages-1)...)
					served := map[time.Duration]int{}
					w.status = func(_ string, at time.Duration) int {
						served[at/time.Second]++
						return statusIf(served[at/time.Second] > 4, status)
					}
					w.everySecond = func(at time.Duration) {
						if at%(every*time.Second) == 0 {
							w.crash()
						}
					}
					took := w.crawl(time.Hour)
					t.Logf("it took %v, and %d requests were refused", took, len(w.requests(func(r loggedRequest) bool { return r.status != 200 })))
					w.want(pages, 0)
				})
			}
		}
	}
}

func TestAFlakyHostLosesNoPage(t *testing.T) {
	for seed := range uint64(10) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newTroubledWeb(t, 4, 0, nil)
		w.site = tree(500, 1)
		w.status = func(string, time.Duration) int { return statusIf(random.IntN(4) == 0, 502) }
		w.crawl(time.Hour)
		w.want(500, 0)
	}
}

func TestADeadImageHostCostsLittleTime(t *testing.T) {
	for name, c := range map[string]struct {
		origin string
		status int
		within time.Duration
	}{
		"refused":                    {"http://dead.test", reset, 13 * time.Second},
		"503":                        {"http://dead.test", 503, 13 * time.Second},
		"dropped packets":            {"http://dead.test", timeOut, 15 * time.Second},
		"silence":                    {"http://dead.test", hang, 75 * time.Second}, // No sooner can it be told from a slow host.
		"no such name":               {"http://dead.test", noSuchName, time.Second},
		"a dead port of a well host": {"https://h0.test", reset, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTroubledWeb(t, 1, 0, nil)
			w.site = index(crawl.HopEmbed, append(numbered(c.origin+"/%d.png", 500), "http://h0.test/good.png")...)
			w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasPrefix(url, c.origin), c.status) }
			w.everySecond = func(at time.Duration) {
				if limit := w.p.Demand(w.now).Limit; at == 5*time.Second && c.origin == "http://dead.test" && limit != string(crawl.ByHost) {
					t.Errorf("while it waits, its limit is %s", limit)
				}
			}
			w.crawl(c.within)
			w.want(2, 500)
			if len(w.log) > 20 {
				t.Errorf("%d requests", len(w.log))
			}
		})
	}
}

func TestASlowImageHostIsNotGivenUp(t *testing.T) {
	for _, latency := range []time.Duration{12 * time.Second, 55 * time.Second} {
		w := newTroubledWeb(t, 1, 0, nil)
		w.site = index(crawl.HopEmbed, numbered("http://images.test/%d.png", 3)...)
		w.latencyOf = func(url string) time.Duration {
			return map[bool]time.Duration{true: latency, false: step}[strings.Contains(url, "images")]
		}
		w.status = func(url string, _ time.Duration) int {
			return statusIf(slices.ContainsFunc(w.running, func(v *runningVisit) bool {
				timeout := time.Duration(v.Tasks[0].TimeoutNs)
				return v.Tasks[0].Url == url && 0 < timeout && timeout < w.latencyOf(url)
			}), hang)
		}
		w.crawl(10 * time.Minute)
		w.want(4, 0)
	}
}

func TestSilentImageHostsAreWaitedForTogetherAndOnlyAtTheEnd(t *testing.T) {
	const pages = 40
	w := newTroubledWeb(t, 1, 1000, nil)
	w.site = func(task *wire.Task) *wire.Result {
		result := chain(pages)(task)
		if !task.Robots {
			result.Links = append(result.Links, linking(crawl.HopEmbed, fmt.Sprintf("http://mute%d.test/a.png", task.Depth)).Links...)
		}
		return result
	}
	w.status = func(url string, _ time.Duration) int { return statusIf(strings.Contains(url, "mute"), hang) }
	w.everyStep = func() {
		for _, v := range w.running {
			if task := v.Tasks[0]; strings.Contains(task.Url, "mute") && task.TimeoutNs == 0 && w.p.counts.Saved < pages {
				t.Fatalf("%s may take a minute, after %d pages", task.Url, w.p.counts.Saved)
			}
		}
	}
	w.crawl(pages*time.Second + 90*time.Second)
	w.want(pages, pages)
}

func TestOneTimeOutDoesNotGiveAHostUp(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = index(crawl.HopEmbed, "http://images.test/a.png")
	w.status = func(url string, at time.Duration) int {
		return statusIf(strings.HasPrefix(url, "http://images.test") && at < 9*time.Second, timeOut)
	}
	w.crawl(time.Minute)
	w.want(2, 0)
}

func TestCutsOfOurRouteThatGoUnnoticedGiveNoHostUp(t *testing.T) {
	for _, status := range []int{timeOut, reset} {
		w := newTroubledWeb(t, 1, 0, nil)
		w.site = index(crawl.HopEmbed, "http://images.test/a.png")
		w.cut = func() bool { return w.elapsed() < 20*time.Second }
		w.status = func(url string, _ time.Duration) int {
			return statusIf(strings.Contains(url, "images") && w.cut(), status)
		}
		w.crawl(time.Minute)
		w.want(2, 0)
	}
}

func TestAHostIsGivenUpAfterItsPatienceHoweverOftenTheHolderChanges(t *testing.T) {
	for name, c := range map[string]struct {
		from, patience time.Duration
		status, pages  int
	}{
		"it has answered":                  {from: time.Second, status: reset, patience: 400 * time.Second},
		"a seed that never responds":       {status: reset, patience: 2 * time.Minute},
		"a seed that responds with errors": {status: 500, patience: 400 * time.Second},
	} {
		for _, crashEvery := range []time.Duration{time.Hour, 7 * time.Second} {
			t.Run(fmt.Sprint(name, ", a crash every ", crashEvery), func(t *testing.T) {
				w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Limits.HostPatienceS = 400 })
				w.site = tree(1000, 1)
				w.status = func(_ string, at time.Duration) int { return statusIf(at >= c.from, c.status) }
				w.everySecond = func(at time.Duration) {
					if at == time.Minute && w.p.Demand(w.now).Limit != string(crawl.ByHost) {
						t.Errorf("while it waits, its demand is %v", w.p.Demand(w.now))
					}
					if at%crashEvery == 0 {
						w.crash()
					}
				}
				took, got := w.crawl(c.patience+15*time.Second), w.head.Position
				if took < c.patience || got.Failed == 0 || !strings.HasPrefix(w.warnings()[crawl.WarnHostGivenUp], fmt.Sprint(got.Failed, " ")) {
					t.Errorf("after %v: %v", took, got)
				}
			})
		}
	}
}

func TestAHostIsNotGivenUpWhileTheCrawlHasOtherWork(t *testing.T) {
	w := newTroubledWeb(t, 1, 1000, nil)
	w.site = index(crawl.HopLink, slices.Concat(numbered("http://late.test/%d", 5), numbered("http://h0.test/%d", 100))...)
	w.status = func(url string, at time.Duration) int {
		return statusIf(strings.Contains(url, "late") && at < 100*time.Second, reset)
	}
	w.crawl(2 * time.Minute)
	w.want(106, 0)
}

func TestTimeWithoutTheWebUsesUpNoPatience(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = index(crawl.HopLink, numbered("http://h%d.test/", 20)...)
	w.status = func(url string, at time.Duration) int {
		status := timeOut
		if at > time.Minute {
			status = noSuchName
		}
		return statusIf(weburl.Host(url) != "h0.test" && at < 5*time.Minute, status)
	}
	w.everySecond = func(at time.Duration) { w.webDown = at > 12*time.Second && at < 5*time.Minute+5*time.Second }
	w.crawl(10 * time.Minute)
	w.want(21, 0)
	if len(w.log) > 21*30 {
		t.Errorf("%d requests", len(w.log))
	}
}

// A probe that is sent just before the web returns fails after it has, and shows nothing about its host.
func TestAProbeThatBeganDuringAnOutageGivesNoHostUp(t *testing.T) {
	for end := 40 * time.Second; end < 100*time.Second; end += time.Second {
		w := newTroubledWeb(t, 1, 0, nil)
		w.site = index(crawl.HopLink, "http://h1.test/")
		w.status = func(url string, at time.Duration) int {
			return statusIf(strings.Contains(url, "h1") && at < end, timeOut)
		}
		w.everySecond = func(at time.Duration) { w.webDown = at > 12*time.Second && at < end }
		w.crawl(5 * time.Minute)
		w.want(2, 0)
	}
}

func TestANewHolderGivesNoHostUpBeforeItCanKnowThatTheWebIsDown(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = index(crawl.HopLink, "http://h1.test/")
	w.status = func(url string, at time.Duration) int {
		status := timeOut
		if at > time.Second {
			status = reset
		}
		return statusIf(strings.Contains(url, "h1") && at < time.Minute, status)
	}
	w.everySecond = func(at time.Duration) {
		if at == 12*time.Second { // The host's patience is over, and nobody knows yet why it failed.
			w.crash()
		}
		w.webDown = at >= 15*time.Second && at < time.Minute
	}
	w.crawl(5 * time.Minute)
	w.want(2, 0)
}

func TestANewHolderDoesNotSitOutARestThatOneWithoutTheWebBuiltUp(t *testing.T) {
	const moved = 30 * time.Second
	w := newTroubledWeb(t, 1, 0, nil)
	w.status = func(_ string, at time.Duration) int { return statusIf(at < moved, reset) }
	w.everySecond = func(at time.Duration) {
		if w.webDown = 3*time.Second < at && at < moved; at == moved {
			w.crash()
		}
	}
	w.crawl(moved + 2*time.Second)
	w.want(1, 0)
}

func TestLoweringThePatienceEndsTheWait(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.status = func(string, time.Duration) int { return 500 }
	w.everySecond = func(at time.Duration) {
		if at == 10*time.Minute {
			w.spec.Limits.HostPatienceS = 60
			if err := w.p.Update(w.now, w.assignment()); err != nil {
				t.Fatal(err)
			}
		}
	}
	w.crawl(10*time.Minute + time.Second)
	w.want(0, 1)
}

func TestExcludingWhatFailsEndsTheWaitWithoutARequest(t *testing.T) {
	for name, c := range map[string]struct {
		fails func(url string) bool
		at    time.Duration
	}{
		"a page between its tries": {func(url string) bool { return strings.HasSuffix(url, "/1") }, 4 * time.Second},
		"a host that rests":        {func(string) bool { return true }, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			w, requests := newTroubledWeb(t, 1, 0, nil), 0
			w.site = chain(2)
			w.status = func(url string, _ time.Duration) int { return statusIf(len(w.log) >= 2 && c.fails(url), 500) }
			w.everySecond = func(at time.Duration) {
				if at == c.at {
					w.spec.Scope.Exclude, requests = []string{"."}, len(w.log)
					if err := w.p.Update(w.now, w.assignment()); err != nil {
						t.Fatal(err)
					}
				}
			}
			w.crawl(c.at + 6*time.Second)
			w.want(1, 1)
			if len(w.log) > requests {
				t.Errorf("it went on asking: %v", w.log[requests:])
			}
		})
	}
}

func TestCommittedTriesCountUnderTheNextHolder(t *testing.T) {
	const bad = "http://h0.test/bad"
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = index(crawl.HopLink, bad, "http://h0.test/good")
	w.status = func(url string, _ time.Duration) int { return statusIf(url == bad, reset) }
	w.everySecond = func(time.Duration) { w.crash() }
	w.crawl(time.Minute)
	w.want(2, 1)
	tries := w.requests(func(r loggedRequest) bool { return r.url == bad })
	if len(tries) != 3 || tries[1].at-tries[0].at < trouble.FirstRetry || tries[2].at-tries[1].at < 2*trouble.FirstRetry {
		t.Errorf("tries: %v", tries)
	}
}

// A holder sleeps until the time that Tick or Lend has named, unless it is woken.
func TestANewHolderIsWokenForARetryThatItFindsWhileLending(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, ignoringRobots)
	w.site = index(crawl.HopLink, numbered("http://h0.test/%d", 2)...)
	w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, "/1"), 429) }
	for w.head.Position.GetSaved() < 2 {
		w.tick()
	}
	w.crash()
	for range 100 {
		w.advance(step)
		tick, _ := w.p.Tick(w.now)
		woken := false
		w.p.cfg.Wake = func() { woken = true }
		w.p.Lend(w.now)
		if due := w.p.hosts.queue.alarms.next(); w.p.hosts.queue.tasks > 0 {
			if due.IsZero() || !woken && (tick.Next.IsZero() || tick.Next.After(due)) {
				t.Errorf("it sleeps until %v, and the retry is due at %v", tick.Next, due)
			}
			return
		}
	}
	t.Fatal("it has not come upon the page")
}

func TestTheTriesOfHundredsOfURLsCountUnderTheNextHolder(t *testing.T) {
	const hosts = 300
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = index(crawl.HopLink, slices.Concat(numbered("http://h%d.test/bad", hosts), numbered("http://h%d.test/good", hosts))...)
	w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, "bad"), reset) }
	w.everySecond = func(at time.Duration) {
		if at == 2*time.Second || at == 5*time.Second {
			w.crash()
		}
	}
	w.crawl(time.Minute)
	w.want(1+hosts, hosts)
	if tries := len(w.requests(func(r loggedRequest) bool { return r.status == reset })); tries != trouble.MinTries*hosts {
		t.Errorf("it made %d tries", tries)
	}
}

func TestRobotsFileThatRedirectsToADeadHostFailsItsOwn(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = func(*wire.Task) *wire.Result { return &wire.Result{RobotsRedirect: "http://dead.test/robots.txt"} }
	w.status = func(url string, _ time.Duration) int { return statusIf(strings.Contains(url, "dead"), reset) }
	w.crawl(3 * time.Minute)
	w.want(0, 1)
}

// The frontier here has room for 6,000 hosts in its window, and for as many that rest.
func TestDeadHostsKeepNoLiveOneWaitingAndAreHeldInBoundedMemory(t *testing.T) {
	long.AndWithRace(t)
	const live, dead = 100, 20_000
	synctest.Test(t, func(t *testing.T) {
		w := newTroubledWeb(t, 1, 0, nil)
		w.site = index(crawl.HopLink, slices.Concat(numbered("http://dead%d.test/a", dead), numbered("http://dead%d.test/b", dead), numbered("http://live%d.test/", live))...)
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.Contains(url, "dead"), reset) }
		most := 0
		for w.ending == nil && w.elapsed() < 5*time.Minute {
			w.tick()
			time.Sleep(step) // for the frontier's background work
			most = max(most, len(w.p.hosts.queue.hosts))
		}
		w.want(1+live, 2*dead)
		pages := w.requests(func(r loggedRequest) bool { return r.status == 200 })
		t.Logf("%d hosts at most, %d requests, the last page after %v, the end after %v", most, len(w.log), pages[len(pages)-1].at, w.elapsed())
		if most > dead*3/4 || len(w.log) > 3*dead || pages[len(pages)-1].at > time.Minute {
			t.Fail()
		}
	})
}

func TestAnIdleConnectionThatIsClosedCostsNoTryButHangingUpDoes(t *testing.T) {
	for _, answers := range [][]int{
		{dropped, 503, 503, 503}, {dropped, dropped, dropped}, {dropped, dropped, 503}, {503, dropped, 503},
	} {
		const page = "http://h0.test/1"
		w := newTroubledWeb(t, 1, 0, nil)
		w.site = index(crawl.HopLink, page, "http://h0.test/good")
		asked := func() int { return len(w.requests(func(r loggedRequest) bool { return r.url == page })) }
		w.status = func(url string, _ time.Duration) int {
			return statusIf(url == page, answers[min(asked(), len(answers)-1)])
		}
		if w.crawl(time.Minute); asked() != len(answers) {
			t.Errorf("a page that answers %v was asked for %d times", answers, asked())
		}
	}
}
