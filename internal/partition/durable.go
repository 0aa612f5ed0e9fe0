package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/wire"
)

// A durable is a part whose state outlives the holder, in the crawl's log. The partition treats all of them alike.
// Invariant: Restore, given a checkpoint and the entries after it, rebuilds what Take has put into them.
type durable interface {
	// Restore is called once, when the frontier is open.
	Restore(now time.Time, position *wire.Position, log []*wire.LogEntry)
	// Take gives a commit what has changed since the last one, or everything if the commit is a checkpoint.
	Take(c *PendingCommit)
	// Size is the memory, in bytes, that the part does not charge to the crawl's account itself.
	Size() int64
	// Idle reports whether the part has no work that the frontier lacks, and that must be done before the crawl finishes.
	Idle(stats frontier.Stats) bool
}

// durables lists them in the order in which they are restored. intake and carryover may admit links, which needs those before them.
func (p *Partition) durables() []durable {
	return []durable{&p.permits, &p.chains, &p.triage, &p.jars, &p.results, &p.intake, &p.carryover, &p.division}
}

func (c *PendingCommit) isCheckpoint() bool { return c.keep == 0 }

func (p *permits) Restore(_ time.Time, _ *wire.Position, log []*wire.LogEntry) {
	for _, entry := range log {
		p.robots.Restore(entry.Robots)
	}
}
func (p *permits) Take(c *PendingCommit)    { c.robots = p.robots.Take(c.isCheckpoint()) }
func (p *permits) Size() int64              { return 0 }
func (p *permits) Idle(frontier.Stats) bool { return true }

func (p *chains) Restore(now time.Time, _ *wire.Position, log []*wire.LogEntry) {
	for _, entry := range log {
		p.redirects.restore(now, entry.Redirects)
	}
	if p.redirects.owedAnswers {
		p.mailLetter(frontier.EveryBucket, &wire.Letter{Kind: wire.Letter_FORGOTTEN})
	}
}

func (p *chains) Take(c *PendingCommit) {
	p.sendLetters()
	c.redirects = p.redirects.commit(c.isCheckpoint())
}
func (p *chains) Size() int64 { return int64(p.redirects.size()) }

// Idle asks only about targets that may wait for another partition's redirects. hasNothingToFetch asks about held redirects.
func (p *chains) Idle(frontier.Stats) bool { return !p.isDivided() || p.redirects.waits() == 0 }

func (p *triage) Restore(_ time.Time, position *wire.Position, log []*wire.LogEntry) {
	p.history = newHistory(position.GetTries(), log)
	p.history.controls.Inherit(p.spec.Retry.Served)
}
func (p *triage) Take(c *PendingCommit)    { c.hosts = p.history.take(c.isCheckpoint()) }
func (p *triage) Size() int64              { return int64(p.history.size()) }
func (p *triage) Idle(frontier.Stats) bool { return true }

func (p *jars) Restore(_ time.Time, _ *wire.Position, log []*wire.LogEntry) {
	for _, entry := range log {
		p.restoreCookies(entry.Cookies)
	}
}

func (p *jars) Take(c *PendingCommit) {
	c.cookies = append(p.cookies.Take(c.isCheckpoint()), p.innerCookies.Take(c.isCheckpoint())...)
}
func (p *jars) Size() int64 {
	return int64(p.cookies.Size() + p.innerCookies.Size() + len(p.sampledHosts)*sampledHostSize + p.queue.newcomersBytes)
}
func (p *jars) Idle(frontier.Stats) bool { return true }

func (p *results) Restore(_ time.Time, _ *wire.Position, log []*wire.LogEntry) { p.restoreContent(log) }
func (p *results) Take(c *PendingCommit)                                       { c.novelty = p.content.tracker.Take(c.isCheckpoint()) }
func (p *results) Size() int64                                                 { return p.content.size() + int64(len(p.signing)*signingSiteBytes) }
func (p *results) Idle(frontier.Stats) bool                                    { return true }

func (p *intake) Restore(_ time.Time, position *wire.Position, log []*wire.LogEntry) {
	p.renders = rendering.Open(p.rendered, p.cfg.Memory, log)
	p.rereads = reread.Open(p.frontier, p.spec.Scope, position, log, p.noteWayToSitemaps)
	p.noteCommitted(position)
	p.reviewScope(p.terms.Scope.Listed())
}

// noteCommitted lets renders and rereadings read the archive up to a commit. That of a divided crawl has it only once the root says so.
func (p *intake) noteCommitted(position *wire.Position) {
	if !p.isDivided() {
		p.rereads.Readable(position)
		p.renders.Readable(position)
	}
}

func (p *intake) Take(c *PendingCommit) {
	c.renders, c.sweep = p.renders.BeginCommit(c.isCheckpoint(), p.cfg.NewName), p.takeSweep(c.frontier)
}
func (p *intake) Size() int64 { return 0 }
func (p *intake) Idle(stats frontier.Stats) bool {
	return len(p.lateLinks) == 0 && p.renders.Len() == 0 && p.rereads.Idle(stats)
}

func (p *carryover) Restore(_ time.Time, _ *wire.Position, log []*wire.LogEntry) {
	p.restoreBacklog(log)
}
func (p *carryover) Take(c *PendingCommit) {
	c.held, c.notes = p.backlog.take(c.isCheckpoint()), p.backlog.notes.take(c.isCheckpoint())
}
func (p *carryover) Size() int64              { return int64(p.backlog.size()) }
func (p *carryover) Idle(frontier.Stats) bool { return !p.awaitsBacklog() }
