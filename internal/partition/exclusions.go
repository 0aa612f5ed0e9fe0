package partition

// Every URL is checked against the crawl's exclusions just before it is lent, since they can change.
// That happens under the partition's lock and outside the crawl's turns at the CPU, where it could
// starve other crawls. So each visit pays for only a little matching. If more is needed, the host
// waits until CheckExclusions has done it, in the crawl's own time.

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// stepsPerVisit take 2 ms at worst, and are enough for a dozen URLs and ordinary patterns.
const stepsPerVisit = 200_000

type exclusions struct {
	steps    int     // that are left for matching under the lock
	waiting  []*host // for CheckExclusions
	checking bool    // Tick has asked for CheckExclusions, and that has not ended
	sweeping bool    // the last URL that it checked was excluded, so many more may be
}

// excludedAtOnce matches a URL against the exclusions, if there are steps left for that.
func (p *Partition) excludedAtOnce(url string) (excluded, known bool) {
	return crawl.Matcher{Cache: p.cfg.Patterns}.MatchWithin(&p.exclusions.steps, p.terms.Scope.Exclusions(), []byte(url))
}

// checkExcluded gives a page up if it is excluded. It postpones one of which that is not known yet.
func (p *Partition) checkExcluded(now time.Time, t *task) verdict {
	excluded, known := t.excluded, t.checkedUnder == p.terms.Scope.Exclusions().ID()
	if !known {
		excluded, known = p.excludedAtOnce(t.item.URL)
	}
	t.awaited = !known
	switch {
	case !known:
		t.host.unchecked = true
		p.exclusions.waiting = append(p.exclusions.waiting, t.host)
		p.cfg.Wake()
		return postponed
	case excluded:
		p.fail(now, t, crawl.FailExcluded, "")
		return givenUp
	}
	return allowed
}

// needsCheck reports, once, that the holder must call CheckExclusions.
func (e *exclusions) needsCheck() bool {
	needed := len(e.waiting) > 0 && !e.checking
	e.checking = e.checking || needed
	return needed
}

// CheckExclusions does the matching that hosts wait for, without the lock. It calls proceed
// before each URL, and stops for good if that reports false.
func (p *Partition) CheckExclusions(clock func() time.Time, matcher crawl.Matcher, proceed func() bool) {
	for {
		h, tasks, patterns := p.nextUnchecked()
		if h == nil {
			return
		}
		excluded := make([]bool, len(tasks))
		for i, t := range tasks {
			if !proceed() {
				return
			}
			excluded[i] = matcher.Match(patterns, []byte(t.item.URL))
		}
		p.noteChecked(clock(), h, tasks, excluded, patterns)
	}
}

// nextUnchecked returns a host that waits, and its next pages. It returns nil if there is none.
func (p *Partition) nextUnchecked() (*host, []*task, crawl.Patterns) {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := &p.exclusions
	if len(e.waiting) == 0 || p.closed {
		e.checking = false
		return nil, nil, crawl.Patterns{}
	}
	h := e.waiting[0]
	e.waiting = e.waiting[1:]
	if e.sweeping && p.queue.tasks < maxSkipped && p.queue.hosts[h.name] == h {
		p.takeFromFrontier(h, maxFailedAtOnce)
	}
	var tasks []*task
	patterns := p.terms.Scope.Exclusions()
	for _, t := range h.pages[:min(len(h.pages), maxFailedAtOnce)] {
		if t.checkedUnder != patterns.ID() {
			tasks = append(tasks, t)
		}
	}
	return h, tasks, patterns
}

func (p *Partition) noteChecked(now time.Time, h *host, tasks []*task, excluded []bool, patterns crawl.Patterns) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, t := range tasks {
		t.checkedUnder, t.excluded, p.exclusions.sweeping = patterns.ID(), excluded[i], excluded[i]
	}
	h.unchecked = false
	if !p.closed && p.queue.hosts[h.name] == h {
		p.hostChanged(now, h)
	}
}
