package rules

// A split is a hand-over in which the ledger copies the head. Both halves are then opened from the one log, and each drops what is not its own.

import (
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// mostPartsAfterSplits bounds the root's work, since each part has a cursor for every other.
const mostPartsAfterSplits = 128

// maySplit reports whether a partition's next release may split it. A crawl with max_slots stays as it is, as in partsFor.
func (c *crawlState) maySplit() bool {
	buckets, spec := bucketsOf(c.head), c.spec
	spec.Seeds = c.seeds
	return !c.head.Divided && buckets.End-buckets.First > 1 && len(c.whole().parts) < mostPartsAfterSplits &&
		c.spec.Limits.MaxSlots == nil && mayBeDivided(&spec)
}

func bucketsOf(head *wire.Head) *wire.Buckets {
	if head.Buckets == nil {
		return &wire.Buckets{End: wire.AllBuckets}
	}
	return head.Buckets
}

// split gives the upper half of a released partition's buckets to a new part. The lower half goes to the successor.
// A crawl that was whole until now becomes a root, whose first part has that half.
//
// It writes the root's head in any case. So it conflicts with another split, which would choose the same number, and with any change of the crawl.
func (s *Workers) split(t *Tx, c *crawlState, head *wire.Head, successor *leaseState) {
	crawl, all := c.whole().id, bucketsOf(head)
	root, lower, parts := s.crawls.crawl(t, crawl).head, head, len(c.whole().parts)
	if !c.isPart() {
		lower, parts = partFrom(head, wire.PartID(crawl, 1), proto.CloneOf(head.Position)), 1
		root, head.Divided, head.Standby, head.Copies = head, true, "", nil
	}
	upper, middle := partFrom(head, wire.PartID(crawl, parts+1), withoutCounts(head.Position)), (all.First+all.End)/2
	lower.Buckets = &wire.Buckets{First: all.First, End: middle, Secret: all.Secret}
	upper.Buckets = &wire.Buckets{First: middle, End: all.End, Secret: all.Secret}
	s.handOver(t, lower, successor)
	s.handOver(t, upper, s.successor(t, upper, successor, ""))
	if !c.isPart() {
		s.handOver(t, root, s.placeAnywhere(t, root))
	}
	for _, written := range []*wire.Head{root, lower, upper} {
		t.put(keyHead+written.Partition, written)
	}
}

// partFrom makes the head of a new part that begins from another partition's log. The records in that log are not the part's to report.
// It goes on from the other's token, as its hosts have had a holder. Its position names no added objects, so the collector reads its log.
func partFrom(head *wire.Head, id wire.PartitionID, position *wire.Position) *wire.Head {
	position.Added = nil
	return &wire.Head{Partition: string(id), Token: head.Token, Position: position, SealedBytes: position.ArchiveBytes, Slow: head.Slow}
}

// withoutCounts leaves out all that a root would add up, apart from the lengths that the log goes by.
func withoutCounts(p *wire.Position) *wire.Position {
	p = proto.CloneOf(p)
	p.Saved, p.Failed, p.Discovered, p.LinkedFiles, p.Tiles, p.SlotUs, p.BrowserUs = 0, 0, 0, 0, 0, 0, 0
	p.Skips, p.Warnings, p.Unfinished, p.Outside, p.LeftOut, p.Shallower = nil, nil, nil, nil, nil, nil
	return p
}
