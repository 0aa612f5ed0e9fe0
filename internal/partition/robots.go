package partition

import (
	"bytes"
	"container/list"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/frontier"
	"github.com/harborlight/fairshare/internal/robots"
	"github.com/harborlight/fairshare/internal/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	robotsPath         = "/robots.txt"
	robotsRedirects    = 5 // as RFC 9309 asks
	robotsLifetime     = 24 * time.Hour
	unansweredLifetime = time.Minute

	robotsCacheBytes = 12 << 20
	// The log keeps the rules of a crawl's most recent hosts, so that a new holder
	// neither spends a turn on robots.txt nor forgets a Crawl-delay.
	robotsLoggedBytes = 128 << 10
	robotsEntryBytes  = 200 // beside the rules themselves
)

// A lookup is the search for one origin's rules, through any redirects.
type lookup struct {
	origin    string
	page      string // for whose sake it began
	host      *host  // blocked meanwhile
	redirects int
}

// robotsEntry is what is known of an origin's robots.txt.
type robotsEntry struct {
	origin  string
	rules   *robots.Rules
	expires time.Time

	// Why the URLs that the rules forbid have failed.
	why    crawl.Skip
	detail string
	// guessed rules stand in for a file that could not be had.
	guessed bool
}

func (e *robotsEntry) size() int {
	return robotsEntryBytes + len(e.origin) + len(e.detail) + e.rules.Size()
}

func (e *robotsEntry) encode() *wire.RobotsRules {
	return &wire.RobotsRules{Origin: e.origin, Rules: e.rules.Encode(), ExpiresUnix: e.expires.Unix()}
}

// A RobotsPool divides a worker's memory for robots.txt equally among the crawls
// that need more than their log keeps.
type RobotsPool struct {
	limitBytes int64
	large      atomic.Int64
}

// NewRobotsPool returns a pool of about limitBytes.
func NewRobotsPool(limitBytes int64) *RobotsPool { return &RobotsPool{limitBytes: limitBytes} }

func (p *RobotsPool) part() int {
	return int(max(robotsLoggedBytes, min(p.limitBytes/max(1, p.large.Load()), robotsCacheBytes)))
}

// robotsCache forgets the origins that were used longest ago.
type robotsCache struct {
	pool     *RobotsPool
	large    bool // and counted so in the pool
	byOrigin map[string]*list.Element
	recent   list.List
	bytes    int
}

func newRobotsCache(pool *RobotsPool) *robotsCache {
	return &robotsCache{pool: pool, byOrigin: map[string]*list.Element{}}
}

func (c *robotsCache) get(origin string) *robotsEntry {
	element := c.byOrigin[origin]
	if element == nil {
		return nil
	}
	c.recent.MoveToFront(element)
	return element.Value.(*robotsEntry)
}

func (c *robotsCache) put(e *robotsEntry) {
	if old := c.byOrigin[e.origin]; old != nil {
		c.remove(old)
	}
	c.byOrigin[e.origin] = c.recent.PushFront(e)
	c.bytes += e.size()
	if !c.large && c.bytes > robotsLoggedBytes {
		c.large = true
		c.pool.large.Add(1)
	}
	c.trim()
}

// trim keeps the cache to its part, which shrinks as other crawls come to need theirs.
func (c *robotsCache) trim() {
	for c.large && c.bytes > c.pool.part() && c.recent.Len() > 1 {
		c.remove(c.recent.Back())
	}
}

func (c *robotsCache) free() {
	if c.large {
		c.large = false
		c.pool.large.Add(-1)
	}
}

func (c *robotsCache) remove(element *list.Element) {
	e := c.recent.Remove(element).(*robotsEntry)
	delete(c.byOrigin, e.origin)
	c.bytes -= e.size()
}

// checkpoint returns what the log should keep, for restore.
func (c *robotsCache) checkpoint() []*wire.RobotsRules {
	var kept []*wire.RobotsRules
	size := 0
	for element := c.recent.Front(); element != nil; element = element.Next() {
		e := element.Value.(*robotsEntry)
		if size += e.size(); size > robotsLoggedBytes {
			break
		}
		if !e.guessed {
			kept = append(kept, e.encode())
		}
	}
	slices.Reverse(kept)
	return kept
}

func (c *robotsCache) restore(logged []*wire.RobotsRules) {
	for _, r := range logged {
		if rules, ok := robots.Decode(r.Rules); ok { // or they are fetched again
			c.put(&robotsEntry{origin: r.Origin, rules: rules, expires: time.Unix(r.ExpiresUnix, 0), why: crawl.FailRobots})
		}
	}
}

// vetRobots holds a page against its origin's rules, and starts a lookup if
// they are not known.
func (p *Partition) vetRobots(now time.Time, t *task) verdict {
	origin := weburl.Origin(t.item.URL)
	e := p.robots.get(origin)
	if e == nil || now.After(e.expires) {
		t.host.blocked = true
		p.look(&lookup{origin: origin, page: t.item.URL, host: t.host}, origin+robotsPath)
		return postponed
	}
	p.obeyDelay(now, t.host, e.rules)
	if !e.rules.Allows(weburl.RequestURI(t.item.URL)) {
		p.fail(now, t, e.why, e.detail)
		return givenUp
	}
	t.vetted = true
	return allowed
}

func (p *Partition) obeyDelay(now time.Time, h *host, rules *robots.Rules) {
	if delay := rules.CrawlDelay(); delay > h.crawlDelay {
		h.crawlDelay = delay
		p.table.SetCrawlDelay(now, h.name, delay)
	}
}

// look queues the next request of a lookup, at whichever host it has led to.
func (p *Partition) look(l *lookup, url string) *host {
	h := p.queue.host(weburl.Host(url))
	t := p.queue.newTask(h, frontier.Item{Entry: crawl.Entry{URL: url}})
	t.lookup = l
	p.queue.putBack(t)
	return h
}

// callOff ends a lookup whose page has been excluded since it began, and reports whether
// it did. If the host has other pages, the next of them begins a new one.
func (p *Partition) callOff(now time.Time, t *task) bool {
	l := t.lookup
	if !p.terms.Scope.Excludes(l.page) {
		return false
	}
	p.queue.drop(t)
	l.host.blocked = false
	p.announce(now, l.host)
	return true
}

// answer continues a lookup with the response to one of its requests.
func (p *Partition) answer(now time.Time, t *task, result *wire.Result) {
	if result.Status >= http.StatusInternalServerError {
		p.unanswered(now, t, crawl.FailRobots, http.StatusText(int(result.Status)))
		return
	}
	rules, ok := robots.AllowAll(), true // for too many redirects
	if len(result.RobotsRules) > 0 {
		rules, ok = robots.Decode(result.RobotsRules)
	}
	if !ok {
		p.unanswered(now, t, crawl.FailRobots, "a worker sent rules that cannot be read")
		return
	}
	p.queue.drop(t)
	l := t.lookup
	if result.RobotsRedirect != "" && l.redirects < robotsRedirects {
		l.redirects++
		p.announce(now, p.look(l, result.RobotsRedirect))
		return
	}
	e := &robotsEntry{origin: l.origin, rules: rules, expires: now.Add(robotsLifetime), why: crawl.FailRobots}
	p.conclude(now, l, e)
	if p.robots.bytes <= robotsLoggedBytes {
		p.changes.robots = append(p.changes.robots, e.encode())
	}
}

// unanswered ends a lookup that could not reach the file. The rules that were
// known before stay in force; without any, RFC 9309 forbids everything.
func (p *Partition) unanswered(now time.Time, t *task, why crawl.Skip, detail string) {
	p.queue.drop(t)
	e := robotsEntry{origin: t.lookup.origin, rules: robots.DenyAll(), why: why, detail: "robots.txt: " + detail, guessed: true}
	if old := p.robots.get(e.origin); old != nil && !old.guessed {
		e = *old
	}
	e.expires = now.Add(unansweredLifetime)
	p.conclude(now, t.lookup, &e)
}

func (p *Partition) conclude(now time.Time, l *lookup, e *robotsEntry) {
	p.robots.put(e)
	h := l.host
	h.blocked = false
	p.obeyDelay(now, h, e.rules)
	// Settle the pages that waited now: by the host's next turn the rules may
	// have left the cache or expired, and the crawl would never get further.
	h.pages = slices.DeleteFunc(h.pages, func(t *task) bool {
		return !t.vetted && weburl.Origin(t.item.URL) == e.origin && p.vetRobots(now, t) == givenUp
	})
	p.announce(now, h)
}

// withoutRobotsFiles drops links to robots.txt, which is archived by its lookup
// and stays outside the crawl's counts.
func withoutRobotsFiles(links crawl.Links) crawl.Links {
	isRobots := func(url []byte) bool {
		return bytes.HasSuffix(url, []byte(robotsPath)) && bytes.Count(url, []byte("/")) == len("///")
	}
	found := false
	for url := range links.All() {
		if found = isRobots(url); found {
			break
		}
	}
	if !found {
		return links
	}
	var kept crawl.LinksBuilder
	for url, hop := range links.All() {
		if !isRobots(url) {
			kept.Add(url, hop)
		}
	}
	return kept.Links()
}
