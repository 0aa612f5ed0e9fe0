package ledger

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxRecoveries bounds the news that nobody has taken.
const maxRecoveries = 1 << 14

// News is what the mirror has seen happen, for monitoring. Every coordinator sees
// every commit, so it is about the whole cluster, and costs the workers nothing.
type News struct {
	Saved, Failed, Bytes int64
	Takeovers            int64 // tokens issued after a partition's first
	Regressions          int64 // heads whose counts or token fell; the promises allow none
	Recoveries           []Recovery
}

// A Recovery lasts from the last renewal of a lease that then expired to the next
// page that one of its crawls saves. One coordinator's clock times both.
type Recovery struct {
	Crawl, Worker string
	From, To      time.Time
}

// noteLoss begins a recovery for each crawl of a lease that has ended, unless the
// crawl has yet to recover from an earlier loss.
func (s *state) noteLoss(lease *leaseState) {
	for id, c := range s.held(lease.Lease.Id) {
		if c.recovery == nil && c.state() == crawl.Running {
			c.recovery = &Recovery{Crawl: id, Worker: lease.Lease.Name, From: lease.heard}
		}
	}
}

// noteHead compares a crawl's next head with the one that it has.
func (s *state) noteHead(now time.Time, c *crawlState, head *wire.Head) {
	if c.head == nil || head == nil {
		return
	}
	n, from, to := &s.news, c.head.Position, head.Position
	saved, failed, bytes := to.GetSaved()-from.GetSaved(), to.GetFailed()-from.GetFailed(), to.GetArchiveBytes()-from.GetArchiveBytes()
	if min(saved, failed, bytes, to.GetDiscovered()-from.GetDiscovered(), head.Token-c.head.Token) < 0 {
		n.Regressions++
		return
	}
	n.Saved, n.Failed, n.Bytes = n.Saved+saved, n.Failed+failed, n.Bytes+bytes
	if c.head.Token > 0 && head.Token > c.head.Token {
		n.Takeovers++
	}
	if c.recovery != nil && saved > 0 {
		if c.recovery.To = now; len(n.Recoveries) < maxRecoveries {
			n.Recoveries = append(n.Recoveries, *c.recovery)
		}
		c.recovery = nil
	}
}

// TakeNews returns what has happened since the last call.
func (l *Ledger) TakeNews() (news News) {
	l.mirror.mu.Lock()
	defer l.mirror.mu.Unlock()
	news, l.mirror.state.news = l.mirror.state.news, News{}
	return news
}

// Progress is a running crawl's counts.
type Progress struct {
	Crawl    string
	Position *wire.Position
	LostAt   time.Time // when its holder was last heard, if it has not recovered yet
}

// Running returns every running crawl as this coordinator has it now, without waiting.
func (l *Ledger) Running() (running []Progress) {
	l.mirror.view(func(s *state) {
		ids := s.lists[listKey{"", crawl.Running}]
		running = make([]Progress, len(ids))
		for i, id := range ids {
			c := s.crawls[id]
			if running[i] = (Progress{Crawl: id, Position: c.head.GetPosition()}); c.recovery != nil {
				running[i].LostAt = c.recovery.From
			}
		}
	})
	return running
}

// Glance returns a crawl as this coordinator has it now, which may be out of date.
func (l *Ledger) Glance(id string) (Crawl, bool) {
	c, err := l.peek(id)
	return c, err == nil
}
