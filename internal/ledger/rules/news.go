package rules

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxRecoveries bounds the news that nobody has taken.
const maxRecoveries = 1 << 14

// News is what a State has seen happen, for monitoring. Every coordinator sees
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

// FrozenUntil returns until when a slow crawl's last holder should be taken to have had requests open, or zero.
// A frozen worker closes none, and most freezes are short. So such a crawl gains nothing by the short lease.
func (s *Crawls) FrozenUntil(id string) time.Time {
	if c := s.anyPartition(id); c != nil {
		return c.frozenUntil
	}
	return time.Time{}
}

// noteHead compares a crawl's next head with the one that it has.
func (s *Crawls) noteHead(now time.Time, c *crawlState, head *wire.Head) {
	s.noteSeizure(now, c, head)
	if c.head == nil || head == nil {
		return
	}
	n, from, to := &s.news, c.head.Position, head.Position
	saved, failed, bytes := to.GetSaved()-from.GetSaved(), to.GetFailed()-from.GetFailed(), to.GetArchiveBytes()-from.GetArchiveBytes()
	if min(saved, failed, bytes, head.Token-c.head.Token) < 0 || to.GetDiscovered() < from.GetDiscovered() && !c.isPart() {
		n.Regressions++
		return
	}
	if !c.isPart() { // Its root counts them.
		n.Saved, n.Failed, n.Bytes = n.Saved+saved, n.Failed+failed, n.Bytes+bytes
	}
	if c.head.Token > 0 && head.Token > c.head.Token {
		n.Takeovers++
	}
	if c.recovery != nil && saved > 0 {
		c.recovery.To = now
		if len(n.Recoveries) < maxRecoveries {
			n.Recoveries = append(n.Recoveries, *c.recovery)
		}
		c.recovery = nil
	}
}

// TakeNews returns what has happened since the last call.
func (s *Crawls) TakeNews() (news News) {
	news, s.news = s.news, News{}
	return news
}

// Progress is a running crawl's counts.
type Progress struct {
	Crawl    string
	Position *wire.Position
	LostAt   time.Time // when its holder was last heard, if it has not recovered yet
}

// Running returns the n newest running crawls, of those that are older than before if that is given.
func (s *Crawls) Running(n int, before string) []Progress {
	ids := s.lists[listKey{"", crawl.Running}].last(n, before)
	running := make([]Progress, len(ids))
	for i, id := range ids {
		c := s.byID[id]
		running[i] = Progress{Crawl: id, Position: c.head.GetPosition()}
		if backedUp := s.backedUpHead(c); backedUp != nil {
			running[i].Position = backedUp.Position
		}
		if c.recovery != nil {
			running[i].LostAt = c.recovery.From
		}
	}
	return running
}

// Totals are figures for monitoring.
type Totals struct {
	Revision                   int64
	Crawls                     map[crawl.State]int
	Paused                     map[string]int // by reason
	Workers, Slots, MaxRunning int
	Keys                       int
	Unsealed                   int64 // bytes of all archives
	UnsealedSpans              int64
	BackupLag                  time.Duration // for how long changes have waited without the backup making progress
	Orphans                    int           // partitions that wait for a new holder
	Fixity                     FixityTotals
}
