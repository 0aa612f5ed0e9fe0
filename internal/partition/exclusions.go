package partition

// Every URL is checked against the crawl's exclusions just before it is lent, since they can change.
// That happens under the partition's lock and outside the crawl's turns at the CPU, where it could
// starve other crawls. So each visit pays for only a little matching. If more is needed, the host
// waits until CheckExclusions has done it, in the crawl's own time. The same holds for the rules of robots.txt.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/web/robots"
)

// stepsPerVisit take 2 ms at worst, and are enough for a dozen URLs and ordinary patterns.
const stepsPerVisit = 200_000

// Hosts that wait keep their rules, which might otherwise leave the cache each time. Beyond this the crawl begins no visits.
const maxWaitingRulesBytes = 2 * robots.MaxBytes

// The seeds that were excluded are matched again in rounds of about a visit's steps, with this rest between them.
const seedReviewRest = 50 * time.Millisecond

type exclusions struct {
	nextReview time.Time // of excluded seeds

	rulesBytes int     // that the waiting hosts keep
	steps      int     // that are left for matching under the lock
	waiting    []*host // for CheckExclusions
	checking   bool    // Tick has asked for CheckExclusions, and that has not ended
	sweeping   bool    // the last URL that it checked was excluded, so many more may be
}

// excludedAtOnce matches a URL against the exclusions, if there are steps left for that.
func (p *permits) excludedAtOnce(url string) (excluded, known bool) {
	return crawl.Matcher{Cache: p.cfg.Patterns}.MatchWithin(&p.exclusions.steps, p.terms.Scope.Exclusions(), []byte(url))
}

// checkExcluded gives a page up if it is excluded. It postpones one of which that is not known yet.
func (p *permits) checkExcluded(now time.Time, t *task) verdict {
	excluded, known := t.excluded, t.checkedUnder == p.terms.Scope.Exclusions().ID()
	if !known {
		excluded, known = p.excludedAtOnce(t.item.URL)
	}
	t.awaited = !known
	switch {
	case !known:
		p.awaitCheck(t.host, nil)
		return postponed
	case excluded:
		if way := p.rereads.BestWay(t.item.Entry); t.lookup == nil && t.checkKey == 0 {
			p.frontier.SetAside(way)
		}
		p.tally.fail(now, t, crawl.FailExcluded, "")
		return givenUp
	}
	return allowed
}

// seemsExcluded matches a URL outside any visit. If that takes more than a visit's steps, it leaves the URL to checkExcluded.
func (p *permits) seemsExcluded(url string) (excluded bool, steps int) {
	left := stepsPerVisit
	excluded, known := crawl.Matcher{Cache: p.cfg.Patterns}.MatchWithin(&left, p.terms.Scope.Exclusions(), []byte(url))
	if !known {
		return false, stepsPerVisit
	}
	return excluded, stepsPerVisit - left
}

// reviewExcludedSeeds brings back some of the seeds whose exclusion has been lifted. It returns when to go on, or zero.
func (p *permits) reviewExcludedSeeds(now time.Time) time.Time {
	stats, e := p.frontier.Stats(), &p.exclusions
	if !stats.Reviewing {
		return time.Time{}
	}
	if now.Before(e.nextReview) {
		return e.nextReview
	}
	spent := 0
	isExcluded := func(url string) bool {
		excluded, steps := p.seemsExcluded(url)
		spent += steps
		return excluded
	}
	for n := 0; n < maxFailedAtOnce && spent < stepsPerVisit && stats.Throttled == "" && p.frontier.ReviewSeed(isExcluded); n++ {
	}
	e.nextReview = now.Add(seedReviewRest)
	return e.nextReview
}

// awaitCheck makes a host wait for CheckExclusions. Unless rules is nil, that matches its pages against them too.
func (p *permits) awaitCheck(h *host, rules *robotstxt.Entry) {
	if h.rules == nil && rules != nil {
		h.rules = rules
		p.exclusions.rulesBytes += rules.Size()
	}
	if !h.unchecked {
		h.unchecked = true
		p.exclusions.waiting = append(p.exclusions.waiting, h)
		p.cfg.Wake()
	}
}

// needsCheck reports, once, that the holder must call CheckExclusions.
func (e *exclusions) needsCheck() bool {
	needed := len(e.waiting) > 0 && !e.checking
	e.checking = e.checking || needed
	return needed
}

// A check is the matching that one host waits for.
type check struct {
	host     *host
	patterns crawl.Patterns
	tasks    []*task
	excluded []bool // for each of tasks

	rules  *robotstxt.Entry
	allows map[*task]bool // has the pages that the rules are for
}

// CheckExclusions does the matching that hosts wait for, without the lock. It calls proceed
// before each URL, and stops for good if that reports false.
func (p *Partition) CheckExclusions(clock func() time.Time, matcher crawl.Matcher, proceed func() bool) {
	for c := p.nextUnchecked(clock()); c != nil; c = p.nextUnchecked(clock()) {
		for _, t := range c.tasks {
			if !proceed() {
				return
			}
			c.excluded = append(c.excluded, matcher.Match(c.patterns, []byte(t.item.URL)))
		}
		for t := range c.allows {
			if !proceed() {
				return
			}
			c.allows[t] = c.rules.Rules.AllowsYielding(weburl.RequestURI(t.item.URL), matcher.Yield)
		}
		p.noteChecked(clock(), c)
	}
}

// nextUnchecked returns the check of the next pages of a host that waits. It returns nil if there is none.
func (p *Partition) nextUnchecked(now time.Time) *check {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := &p.permits.exclusions
	if len(e.waiting) == 0 || p.departure.closed {
		e.checking = false
		return nil
	}
	h := e.waiting[0]
	e.waiting = e.waiting[1:]
	if e.sweeping && p.hosts.mayTakeAhead() && p.hosts.queue.hosts[h.name] == h {
		p.hosts.takeFromFrontier(now, h, maxFailedAtOnce)
	}
	c := &check{host: h, patterns: p.terms.Scope.Exclusions(), rules: h.rules, allows: map[*task]bool{}}
	for _, t := range h.pages[:min(len(h.pages), maxFailedAtOnce)] {
		if t.checkedUnder != c.patterns.ID() {
			c.tasks = append(c.tasks, t)
		}
		if c.rules != nil && !t.allowed && weburl.Origin(t.item.URL) == c.rules.Origin {
			c.allows[t] = false
		}
	}
	return c
}

func (p *Partition) noteChecked(now time.Time, c *check) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h, e := c.host, &p.permits.exclusions
	for i, t := range c.tasks {
		t.checkedUnder, t.excluded, e.sweeping = c.patterns.ID(), c.excluded[i], c.excluded[i]
	}
	h.unchecked = false
	if c.rules != nil {
		h.rules, e.rulesBytes = nil, e.rulesBytes-c.rules.Size()
	} else if h.rules != nil { // They came during this check.
		p.permits.awaitCheck(h, nil)
	}
	p.cfg.Wake()
	if p.departure.closed || p.hosts.queue.hosts[h.name] != h {
		return
	}
	h.pages = slices.DeleteFunc(h.pages, func(t *task) bool {
		allows, checked := c.allows[t]
		if !checked || !p.permits.robotsBind(t.item.Entry) || !c.rules.Serves(t.item.Entry) {
			return false
		}
		e.sweeping = !allows || t.excluded
		return p.permits.applyRobots(now, t, c.rules, allows) == givenUp
	})
	p.hosts.hostChanged(now, h)
	p.departure.checkEnding(now) // Those may have been the last URLs.
}
