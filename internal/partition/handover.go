package partition

// A hand-over stops the crawl, so it goes ahead only while commits do. It has three steps: the visits wind down, an
// ordinary commit saves their pages, and a commit that needs no store releases the partition. If an upload hangs
// before the last step, here or at a borrower, the crawl fetches on, and tries again when that one has landed.

import (
	"maps"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// A commit hangs if it takes so much longer than twice the usual.
	hangsAfter = timing.SilentAfter
	// handOverPoll is how often that is looked at while a hand-over is wanted.
	handOverPoll = hangsAfter / 8
)

// A handOver is the order to leave, and how far that has come.
type handOver struct {
	wanted    bool
	successor string
	attempt

	// If borrowers do not store their pages in time, the next attempt waits for those, and then has twice the patience.
	unstored      map[int64]*loan // by task
	borrowersHung int
}

type attempt struct {
	leaving    bool      // the visits are winding down
	quietSince time.Time // when the last had ended
	saved      bool      // a commit has begun since then
}

// commitTimes tell a commit that hangs from a store that is always slow.
type commitTimes struct {
	began       time.Time // of the one that is on its way; zero if none is
	last, usual time.Duration
}

func (c *commitTimes) landed(now time.Time) {
	took := now.Sub(c.began)
	c.began, c.last, c.usual = time.Time{}, took, min(took, c.last)
}

func (c *commitTimes) late(now time.Time, by time.Duration) bool {
	return !c.began.IsZero() && now.Sub(c.began) > 2*c.usual+by
}

// HandOver has a coming commit release the partition to successor, or to any worker if that is empty.
func (p *Partition) HandOver(now time.Time, successor string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.departure.handOver.wanted, p.departure.handOver.successor = true, successor
	p.departure.checkEnding(now)
	p.cfg.Wake()
}

// CommitHangs reports whether a commit has been on its way for much longer than is usual.
func (p *Partition) CommitHangs(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.departure.commits.late(now, hangsAfter)
}

// reviewHandOver decides whether the visits should wind down just now.
func (p *departure) reviewHandOver(now time.Time) {
	switch {
	case !p.handOver.wanted:
	case !p.handOver.leaving:
		maps.DeleteFunc(p.handOver.unstored, func(task int64, l *loan) bool { return l.tasks[task] == nil })
		p.handOver.leaving = len(p.handOver.unstored) == 0 && !p.commits.late(now, handOverPoll) && !p.hasSilentBorrower(now)
	case p.commits.late(now, hangsAfter), p.hasSilentBorrower(now):
		p.handOver.attempt = attempt{}
	case len(p.queue.turns) > 0:
	case p.handOver.quietSince.IsZero():
		p.handOver.quietSince = now
	case p.queue.lent > len(p.local.tasks) && now.Sub(p.handOver.quietSince) > 2*p.commits.usual+hangsAfter<<p.handOver.borrowersHung:
		p.handOver.attempt, p.handOver.unstored = attempt{}, map[int64]*loan{}
		p.handOver.borrowersHung++
		for _, l := range p.loans {
			for task := range l.tasks {
				p.handOver.unstored[task] = l
			}
		}
	}
}

// hasSilentBorrower reports whether winding down would probably have to wait for a loan to expire.
func (p *departure) hasSilentBorrower(now time.Time) bool {
	for _, l := range p.loans {
		if len(l.tasks) > 0 && now.Sub(l.heard) > timing.ExchangeEvery*3/2 {
			return true
		}
	}
	return false
}

// savesFirst reports whether the commit that could be the last should only save a hand-over's pages.
func (p *departure) savesFirst() bool {
	first := p.releases() && !p.handOver.saved && p.hasResults()
	p.handOver.saved = p.handOver.saved || first
	return first
}

// releases reports whether a running crawl's partition is leaving for another holder. That one can
// redo what the frontier has done in the background, so only results are worth a wait for the store.
func (p *departure) releases() bool {
	ending, _ := p.ending()
	return p.handOver.leaving && p.run && ending == wire.Ending_RELEASE
}

func (p *departure) hasResults() bool { return p.changes.results > 0 || p.changes.bytes > 0 }
