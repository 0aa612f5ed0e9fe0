package rules

// A cancel ends a crawl's archive at once. But a large crawl commits links before it has counted them, and only a
// holder can count. So its holder gets a moment for that, and if it fails, the cancelled crawl gets further ones.

import (
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxCounters bounds those, since a cancelled crawl counts against no limit of its tenant. Each stays for some seconds.
const maxCounters = 3

// Cancel ends a crawl and fences its holder, so its archive is final at once.
func (t *Tx) Cancel(id string) error {
	c, err := t.unended(id)
	if c != nil && c.state() == crawl.Cancelled {
		return nil
	}
	if err != nil {
		return err
	}
	t.cancel(c, copyHead(c.head))
	return nil
}

func (t *Tx) cancel(c *crawlState, head *wire.Head) {
	record := proto.CloneOf(c.record)
	record.State, record.Reason, record.Finished = string(crawl.Cancelled), "", t.env.Now.UnixNano()
	head.Holder, head.Standby, head.Copies = "", "", nil
	head.Token++
	if head.Position.GetCountsLate() && record.Suspicion == nil { // A suspect would run outside a cell.
		head.Counters = maxCounters
	}
	t.putCrawl(c.id, record, head)
}

// BeginCancel is Cancel, unless the crawl has a holder and links that are not counted yet. That
// holder then stops and counts them, as for a suspension, and the crawl is cancelled when it is released.
func (t *Tx) BeginCancel(id string) error {
	c, err := t.unended(id)
	if err != nil || c.head.Holder == "" || !c.head.Position.GetCountsLate() {
		return t.Cancel(id)
	}
	if !c.record.Cancelling {
		record := proto.CloneOf(c.record)
		record.Cancelling = true
		t.putCrawl(id, record, c.head)
	}
	return nil
}

// wantsHolder reports whether a crawl should get one, if it has none.
func (c *crawlState) wantsHolder() bool {
	return c.state() == crawl.Running || c.head.GetCounters() > 0 && c.head.Position.GetCountsLate()
}

// mayGetHolder keeps a cancelled crawl waiting until the store has its cancel. Without the store its few holders would be
// spent in vain, and each raises the token, so that the cancel's answer would wait for a holder that it does not know.
func (s *State) mayGetHolder(c *crawlState) bool {
	return c.wantsHolder() && (c.state() != crawl.Cancelled || s.HasWitnessed(s.stamps[keyCrawl+c.id].revision))
}

// wakeForCounters must follow each step of the witness.
func (s *State) wakeForCounters() {
	for id := range s.orphans {
		if s.crawls[id].state() == crawl.Cancelled {
			s.orphansChanged.Fire()
			return
		}
	}
}

// onlyCounts reports whether a commit leaves what a crawl has done as it is.
func onlyCounts(from, to *wire.Position) bool {
	return to.GetSaved() == from.GetSaved() && to.GetFailed() == from.GetFailed() && to.GetArchiveBytes() == from.GetArchiveBytes()
}
