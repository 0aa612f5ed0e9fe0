package partition

import (
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	robotsPath         = "/robots.txt"
	robotsError        = "robots.txt: " // begins the text of a lookup's failure
	RobotsRedirects    = 5              // are followed, as RFC 9309 asks
	robotsLifetime     = 24 * time.Hour
	unansweredLifetime = time.Minute
)

// A lookup is the search for one origin's rules, through any redirects.
type lookup struct {
	origin    string
	page      crawl.Entry // for whose sake it began
	waiting   *task       // that page, until it has failed
	host      *host       // blocked meanwhile
	probe     bool        // it began while the host was in trouble
	redirects int
	cookies   bool // one of its requests has had some
}

// wantsSitemaps reports whether the lookup is for a site that the crawl explores. It is not, if
// the crawl came there for an embed. A nil lookup wants none.
func (l *lookup) wantsSitemaps() bool { return l != nil && l.page.WantsSitemaps() }

func (p *permits) obeysRobots() bool { return p.spec.Politeness.ReadsRobots() }

// robotsBind reports whether robots.txt decides on a URL.
func (p *permits) robotsBind(page crawl.Entry) bool {
	return p.obeysRobots() && (p.spec.Politeness.Robots == crawl.RobotsObey || !p.budget.isEmbed(page))
}

// ignoreRobots ends all that robots.txt has set going: its lookups, its delays, and trouble that was the file's alone.
func (p *permits) ignoreRobots(now time.Time) {
	for _, v := range p.queue.turns {
		if v.test == nil && v.tasks[0].lookup != nil {
			v.loan.cut = append(v.loan.cut, v.id)
		}
	}
	for _, h := range p.queue.hosts {
		if h.trouble.IgnoreRobots(now) {
			p.triage.remember(now, h)
		}
		h.crawlDelay = 0
		p.table.ForgetCrawlDelay(now, h.name)
		p.cancelLookups(now, h)
	}
}

// checkRobots checks a page against its origin's rules, and starts a lookup if
// they are not known. That lookup then has the page.
func (p *permits) checkRobots(now time.Time, t *task) verdict {
	origin := weburl.Origin(t.item.URL)
	e := p.robots.Get(origin)
	if e != nil {
		p.obeyDelay(now, t.host, e) // also from rules that have expired, so that the next ones can lower it
	}
	if !e.Serves(t.item.Entry) || now.After(e.Expires) {
		e = p.othersRobots(now, t)
	}
	if e == nil {
		p.beginLookup(now, t)
		return lookingUp
	}
	p.obeyDelay(now, t.host, e)
	uri := weburl.RequestURI(t.item.URL)
	steps := e.Rules.Steps(len(uri))
	if steps > p.exclusions.steps {
		p.awaitCheck(t.host, e)
		return postponed
	}
	p.exclusions.steps -= steps
	return p.applyRobots(now, t, e, e.Rules.Allows(uri))
}

// applyRobots acts on what the rules say of a page.
func (p *permits) applyRobots(now time.Time, t *task, e *robotstxt.Entry, allows bool) verdict {
	if !allows {
		if !e.Guessed {
			p.hosts.noteEmbed(now, t.host, t.item.Entry, false)
		}
		p.tally.fail(now, t, e.Why, e.Detail)
		return givenUp
	}
	t.allowed = true
	return allowed
}

// obeyDelay keeps a host to the longest Crawl-delay of its origins. Only the origin that asked for that can lower it.
func (p *permits) obeyDelay(now time.Time, h *host, e *robotstxt.Entry) {
	delay := e.Rules.CrawlDelay()
	if delay < h.crawlDelay && e.Origin == h.delayOrigin && !e.Guessed {
		h.crawlDelay = 0
		p.table.ForgetCrawlDelay(now, h.name)
	}
	if delay > h.crawlDelay && p.obeysRobots() {
		h.crawlDelay, h.delayOrigin = delay, e.Origin
		p.table.SetCrawlDelay(now, h.name, delay)
	}
}

// beginLookup begins a lookup for the origin of a page. The host's pages wait for it.
func (p *permits) beginLookup(now time.Time, t *task) {
	h := t.host
	l := &lookup{origin: weburl.Origin(t.item.URL), page: t.item.Entry, waiting: t, host: h, probe: h.trouble.InTrouble()}
	h.blocked, h.blockedBy = true, t
	h.sought = l.origin
	p.queueLookup(now, l, l.origin+robotsPath)
}

// queueLookup queues the next request of a lookup, at whichever host it has led to.
func (p *permits) queueLookup(now time.Time, l *lookup, url string) *host {
	h := p.hosts.host(now, weburl.Host(url))
	t := p.queue.newTask(h, frontier.Item{Entry: crawl.Entry{URL: url, Depth: l.page.Depth}})
	t.lookup = l
	p.queue.putBack(t)
	return h
}

// endLookup drops the latest request of a lookup, and returns the host that it had blocked.
func (p *permits) endLookup(t *task) *host {
	p.hosts.drop(t)
	l := t.lookup
	l.host.blocked, l.host.blockedBy = false, nil
	if l.waiting != nil {
		l.host.pages = slices.Insert(l.host.pages, 0, l.waiting)
	}
	return l.host
}

// cancelLookups ends the lookups that wait for a turn at a host.
func (p *permits) cancelLookups(now time.Time, h *host) {
	for len(h.lookups) > 0 {
		p.hosts.hostChanged(now, p.endLookup(takeAt(&h.lookups, 0)))
	}
}

// cancelIfNeedless ends a lookup if its page has been excluded since it began, or robots.txt is now ignored, and
// reports whether it did. If the host has other pages, the next of them begins a new one.
func (p *permits) cancelIfNeedless(now time.Time, t *task) bool {
	l := t.lookup
	if excluded, _ := p.excludedAtOnce(l.page.URL); !excluded && p.robotsBind(l.page) {
		return false
	}
	p.hosts.hostChanged(now, p.endLookup(t))
	return true
}

// lookupFailed settles a failed request of a lookup. Wherever redirects have led it, the
// failure is that of the host whose rules were sought, and of the page that waits for them.
func (p *permits) lookupFailed(now time.Time, t *task, f *wire.Failure, inOutage bool) {
	if !p.robotsBind(t.lookup.page) {
		p.hosts.hostChanged(now, p.endLookup(t))
		return
	}
	l, old := t.lookup, p.robots.Get(t.lookup.origin)
	if old.Serves(l.page) && !old.Guessed {
		p.abandonLookup(now, t, crawl.FailFetch, f.Error) // The page can go by the old rules.
		return
	}
	detail := f.Error
	f.Error = robotsError + detail
	p.shareFailure(now, l, f)
	if p.triage.pageFailed(now, l.waiting, trouble.Visit{Probe: l.probe}, p.triage.describeFailure(l.page, f, inOutage)) {
		p.abandonLookup(now, t, crawl.FailFetch, detail) // The host is well, but not at this scheme or port.
		return
	}
	l.waiting = nil
	p.hosts.hostChanged(now, p.endLookup(t))
}

// lookupAnswered continues a lookup with the response to one of its requests.
func (p *permits) lookupAnswered(now time.Time, t *task, result *wire.Result) {
	if result.Status >= http.StatusInternalServerError {
		p.abandonLookup(now, t, crawl.FailRobots, http.StatusText(int(result.Status)))
		return
	}
	rules, ok := robots.AllowAll(), true // for too many redirects
	if len(result.RobotsRules) > 0 {
		rules, ok = robots.Decode(result.RobotsRules)
	}
	if !ok {
		p.abandonLookup(now, t, crawl.FailRobots, "a worker sent rules that cannot be read")
		return
	}
	l := t.lookup
	if result.RobotsRedirect != "" && l.redirects < RobotsRedirects {
		p.hosts.drop(t)
		l.redirects++
		p.hosts.hostChanged(now, p.queueLookup(now, l, result.RobotsRedirect))
		return
	}
	p.triage.robotsServed(now, l)
	page := l.page
	if len(result.Links) > 0 {
		from := page
		from.URL = t.item.URL
		p.intake.addLinks(from, result.Links)
	}
	p.frontier.NoteFetched(page, l.origin+robotsPath)
	p.rereads.Saved(crawl.Entry{URL: l.origin + robotsPath}, result.Task, p.intake.leftOut(page, result.Skips))
	e := &robotstxt.Entry{Origin: l.origin, Rules: rules, Expires: now.Add(robotsLifetime), Why: crawl.FailRobots}
	e.ForEmbeds = !l.wantsSitemaps() && result.Status < http.StatusMultipleChoices
	if p.speaksForOthers(l, result.Status) {
		p.table.OfferRobots(now, l.host.name, e.Encode())
	}
	p.finishLookup(now, t, e)
	p.robots.Log(e)
}

// abandonLookup ends a lookup that could not reach the file. The rules that were
// known before stay in force; without any, RFC 9309 forbids everything.
func (p *permits) abandonLookup(now time.Time, t *task, why crawl.Skip, detail string) {
	e := robotstxt.Entry{Origin: t.lookup.origin, Rules: robots.DenyAll(), Why: why, Detail: robotsError + detail, Guessed: true}
	if old := p.robots.Get(e.Origin); old.Serves(t.lookup.page) && !old.Guessed {
		e = *old
	}
	e.Expires = now.Add(unansweredLifetime)
	p.finishLookup(now, t, &e)
}

func (p *permits) finishLookup(now time.Time, t *task, e *robotstxt.Entry) {
	p.robots.Put(e)
	h := p.endLookup(t)
	p.obeyDelay(now, h, e)
	// Settle the pages that waited now: by the host's next turn the rules may
	// have left the cache or expired, and the crawl would never get further.
	h.pages = slices.DeleteFunc(h.pages, func(t *task) bool {
		if t.allowed || weburl.Origin(t.item.URL) != e.Origin {
			return false
		}
		return p.robotsBind(t.item.Entry) && e.Serves(t.item.Entry) && p.checkRobots(now, t) == givenUp
	})
	p.hosts.hostChanged(now, h)
}
