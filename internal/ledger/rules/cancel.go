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
func (s *Crawls) Cancel(t *Tx, id string) error {
	c, err := s.unended(t, id)
	if c != nil && c.state() == crawl.Cancelled {
		return nil
	}
	if err != nil {
		return err
	}
	s.cancel(t, c, copyHead(c.head))
	return nil
}

func (s *Crawls) cancel(t *Tx, c *crawlState, head *wire.Head) {
	record := proto.CloneOf(c.record)
	record.State, record.Reason, record.Finished = string(crawl.Cancelled), "", t.env.Now.UnixNano()
	head.Holder, head.Standby, head.Copies = "", "", nil
	head.Token++
	if head.Position.GetCountsLate() && record.Suspicion == nil { // A suspect would run outside a cell.
		head.Counters = maxCounters
	}
	s.putCrawl(t, c.id, record, head)
}

// BeginCancel is Cancel, unless the crawl has a holder and links that are not counted yet. That
// holder then stops and counts them, as for a suspension, and the crawl is cancelled when it is released.
// A divided crawl always may have such links in its mail, and its root is released after its parts.
func (s *Crawls) BeginCancel(t *Tx, id string) error {
	c, err := s.unended(t, id)
	if err != nil || c.head.Holder == "" || !c.head.Position.GetCountsLate() && !c.isDivided() {
		return s.Cancel(t, id)
	}
	if !c.record.Cancelling {
		record := proto.CloneOf(c.record)
		record.Cancelling = true
		s.putCrawl(t, id, record, c.head)
	}
	return nil
}

// wantsHolder reports whether a crawl should get one, if it has none.
func (c *crawlState) wantsHolder() bool {
	if c.isPart() && c.record.GetCancelling() { // It has stopped, and its root is about to.
		return false
	}
	return c.state() == crawl.Running || c.head.GetCounters() > 0 && c.head.Position.GetCountsLate()
}

// isCounting reports whether a partition is the root of a cancelled crawl, whose holder can only count its parts' links.
func (c *crawlState) isCounting() bool { return c.head.GetDivided() && c.state() == crawl.Cancelled }

// onlyCounts reports whether a commit leaves what a crawl has done as it is.
func onlyCounts(from, to *wire.Position) bool {
	return to.GetSaved() == from.GetSaved() && to.GetFailed() == from.GetFailed() && to.GetArchiveBytes() == from.GetArchiveBytes()
}
