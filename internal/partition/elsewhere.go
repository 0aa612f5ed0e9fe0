package partition

// This file answers the questions that are about the whole crawl, although the partition may have only some of its buckets.

import (
	"time"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// answerPoll is how soon a host is looked at again that waits for the root's next answer.
const answerPoll = 200 * time.Millisecond

// newElsewhere takes the other partitions for busy, until the root has said otherwise.
func newElsewhere(a *wire.Assignment) elsewhere {
	if a.Head.Buckets == nil {
		return elsewhere{}
	}
	return elsewhere{buckets: a.Head.Buckets, others: &wire.Totals{Parts: int32(max(len(a.Parts)-1, 0)), Fetching: true, Working: true, Own: true, Asking: true, Sending: true}}
}

func (e *elsewhere) isDivided() bool { return e.buckets != nil }

func (e *elsewhere) frontierPart() *frontier.Part {
	if !e.isDivided() {
		return nil
	}
	part := &frontier.Part{First: int(e.buckets.First), End: int(e.buckets.End), Half: e.half}
	copy(part.Secret[:], e.buckets.Secret)
	return part
}

// shareOf returns the partition's part of some room that all partitions draw on without asking the root.
func (e *elsewhere) shareOf(room int64) int64 { return room / int64(e.others.GetParts()+1) }

// expectedOf returns about how many of so many seeds are the partition's own.
func (e *elsewhere) expectedOf(seeds int64) int64 {
	if !e.isDivided() {
		return seeds
	}
	return seeds * int64(e.buckets.End-e.buckets.First) / wire.AllBuckets
}

// hasMailOut reports whether the partition has found links that other partitions do not have yet.
func (e *elsewhere) hasMailOut() bool {
	if !e.isDivided() {
		return false
	}
	bytes, _ := e.post.Unsent()
	return bytes > 0 || e.oldestMail > 0
}

// hasMailOutUpTo is hasMailOut for the links of the commits up to a sequence, which may be yet to come.
func (c *common) hasMailOutUpTo(sequence int64) bool {
	if c.committed.GetSequence() < sequence {
		return c.hasMailOut()
	}
	return 0 < c.oldestMail && c.oldestMail <= sequence
}

// othersWork reports whether another partition has a host that is not overdue, or is about to.
func (e *elsewhere) othersWork() bool { return e.others.GetWorking() || e.hasMailOut() }

// awaitsMail reports whether a partition that is to stop should stay, so that the links of the others' last pages are counted.
func (e *elsewhere) awaitsMail(now time.Time) bool {
	return e.others.GetSending() && now.Sub(e.heard) < timing.SilentAfter
}

// embedsElsewhere returns how many embeds wait in other partitions, or are on their way there. It may count some twice.
func (e *elsewhere) embedsElsewhere() int64 {
	if !e.isDivided() {
		return 0
	}
	_, unsent := e.post.Unsent()
	return e.others.GetEmbeds() + e.mailedEmbeds + unsent
}

// unheardOf guesses how much of max_pages the other partitions have taken since the root last heard of them: each as much as this one,
// which has settled so many URLs. Without that guess, all would spend the same room at once.
func (e *elsewhere) unheardOf(settled int64) int64 {
	if !e.isDivided() {
		return 0
	}
	_, unsent := e.post.Unsent()
	return int64(e.others.GetParts()) * (settled - e.adoptedURLs + e.mailedEmbeds + unsent)
}
