package partition

// A split is a hand-over in which the ledger copies the head, and gives each copy half of the buckets. Both halves open the same
// log, and find that it was written for other buckets than theirs. Each then drops what is not its own, and commits a checkpoint.
// Until that has landed it reports nothing, so the root never sees a half's buckets with the counts of the whole.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/wire"
)

// stateIn returns the last that a log has. An ordinary crawl's has none, and counts as that of a first part with all buckets.
func stateIn(log []*wire.LogEntry) *wire.PartState {
	for _, entry := range slices.Backward(log) {
		if entry.Part != nil {
			return entry.Part
		}
	}
	return &wire.PartState{Number: 1, EndBucket: wire.AllBuckets, LimitVersion: -1}
}

// halfOf says what a split has made of a partition since the last commit in its log.
func halfOf(head *wire.Head, log []*wire.LogEntry) frontier.Half {
	switch was := stateIn(log); {
	case head.Buckets == nil || len(log) == 0:
		return frontier.NotSplit
	case int(was.Number) != head.PartitionID().Number():
		return frontier.OtherHalf
	case was.FirstBucket != head.Buckets.First || was.EndBucket != head.Buckets.End:
		return frontier.OldHalf
	}
	return frontier.NotSplit
}

// logOf returns a log without what a half must not take over.
//
// Failures are kept by digests, so a half cannot tell its own, and would keep the others for ever. Its hosts begin their patience again.
// What is for the root and for the collection stays with the old half.
func logOf(half frontier.Half, log []*wire.LogEntry) []*wire.LogEntry {
	if half == frontier.NotSplit {
		return log
	}
	var own []*wire.LogEntry
	for _, entry := range log {
		entry = proto.CloneOf(entry)
		if entry.Hosts != nil {
			entry.Hosts.Tries, entry.Hosts.Troubles = nil, nil
		}
		if half == frontier.OtherHalf {
			entry.Outbox, entry.MailShelves, entry.BacklogNotes = nil, nil, nil
		}
		own = append(own, entry)
	}
	return own
}

// stateOf returns the state with which a partition goes on.
func stateOf(a *wire.Assignment, log []*wire.LogEntry) *wire.PartState {
	s, number := proto.CloneOf(stateIn(log)), int32(a.Head.PartitionID().Number())
	if s.Cursors == nil {
		s.Cursors = map[int32]int64{}
	}
	isNew := len(log) > 0 && s.Number != number
	if isNew { // It has all that the old half has sent so far.
		s.Cursors[s.Number], s.LastBatch = s.LastBatch, 0
	}
	if isNew || s.LimitVersion != a.LimitVersion {
		s.LimitVersion, s.SavedBefore, s.Returned = a.LimitVersion, a.Head.Position.GetSaved(), 0
	}
	s.Number, s.FirstBucket, s.EndBucket = number, a.Head.Buckets.First, a.Head.Buckets.End
	return s
}

// isDivisible reports whether a split would give both halves work. The root must know the partition with its present
// buckets. It could otherwise adopt the new half first, whose renders and rereadings need the pages of the old one.
func (p *commitLog) isDivisible() bool {
	isKnown := !p.isDivided() || !p.heard.IsZero()
	return isKnown && p.committed.GetSequence() > 0 && p.post.Divisible()
}
