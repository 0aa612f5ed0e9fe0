package rules

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// Commit advances one lease's heads, each one if it passes its own checks, and fills in results.
// A commit is accepted only from the lease that the head names, under the head's token.
// It leaves nil the results of the last ones, if the decision is full before their turn.
func (s *Workers) Commit(t *Tx, leaseID string, commits []*wire.Commit, results []*wire.CommitResult, renew bool) {
	clear(results)
	lease := s.lease(t, leaseID)
	if failpoint.On("no-fence") && lease == nil {
		s.commitUnfenced(t, commits, results)
		return
	}
	if lease == nil {
		for i := range results {
			results[i] = rejection("the lease has expired")
		}
		return
	}
	t.depend(keyGenerations)
	for i := 0; i < len(commits) && !t.Full() && !mustWait(t, commits[i]) && !s.crawls.awaitsSibling(t, commits[i]); i++ {
		results[i] = s.commit(t, lease, commits[i])
		results[i].BackedUp = s.backup.hasCrawl(wire.PartitionID(commits[i].Crawl).Crawl())
	}
	if renew && !lease.Dismissed {
		t.touch(keyRenewal + leaseID)
	}
}

// mustWait reports whether a commit must wait for the next decision. A part that pauses its crawl, or splits,
// writes the root's head, and no transaction may write a key twice.
func mustWait(t *Tx, commit *wire.Commit) bool {
	id := wire.PartitionID(commit.Crawl)
	return (!id.IsPart() || commit.Ending == wire.Ending_PAUSE || commit.Split) && t.writes(keyHead+id.Crawl())
}

func rejection(why string) *wire.CommitResult { return &wire.CommitResult{Rejected: true, Why: why} }

func (s *Workers) commit(t *Tx, lease *leaseState, commit *wire.Commit) *wire.CommitResult {
	c := s.crawls.partition(t, commit.Crawl)
	if c == nil || (c.head.Holder != lease.Lease.Id || c.head.Token != commit.Token) && !failpoint.On("no-token-check") {
		return rejection(fmt.Sprintf("the lease does not hold the partition under token %d", commit.Token))
	}
	head := copyHead(c.head)
	advances := commit.Position != nil && !samePosition(commit.Position, head.Position)
	// A holder may know of commits, seals and edits that the ledger has lost. Until it has looked, it can only let go.
	bootstrapped, onlyLetsGo := s.backup.epoch() > 1 && commit.Epoch != s.backup.epoch(), commit.Position == nil && commit.Ending == wire.Ending_RELEASE
	if repeats := commit.Position != nil && !advances; bootstrapped && !repeats && !onlyLetsGo {
		return &wire.CommitResult{Rejected: true, Convened: true, Why: "the coordinators have convened"}
	}
	if advances {
		why := s.whyRejected(t, c, commit)
		if failpoint.On("late-commit") && commit.Position.Sequence <= head.Position.GetSequence() {
			why = ""
		}
		if why != "" {
			s.backup.fence(head) // the holder then starts again from the head
			if c.state() == crawl.Cancelled || c.isPart() && c.state().Ended() {
				head.Holder = "" // or it might do so for ever
			}
			t.put(keyHead+c.id, head)
			return &wire.CommitResult{Rejected: true, Why: why, TooOld: commit.Generation < s.storage.generations.GetFloor()}
		}
		head.Position, head.Slow, head.Periods = commit.Position, commit.Slow, s.usage.periodsAtCommit(t, c)
		head.Abandoned = 0
		if t.env.Now.Sub(time.Unix(0, head.Losses.GetSince())) > lossMemory {
			head.Losses = nil
		}
	}
	if c.isPart() {
		head.SealedBytes = max(head.SealedBytes, min(commit.SealedBytes, head.Position.GetArchiveBytes()))
	}
	if commit.Ending != wire.Ending_KEEP {
		s.endHolding(t, c, head, lease, commit)
		return &wire.CommitResult{SealedBytes: head.SealedBytes, Gaps: head.Gaps}
	}
	if commit.WantsStandby {
		if s.nameStandby(t, head, commit.Successor); head.Standby != "" {
			head.Copies = []string{lease.Lease.Address, s.standbyAddress(head)}
		}
	}
	if advances || head.Standby != c.head.Standby || head.SealedBytes != c.head.SealedBytes {
		t.put(keyHead+c.id, head)
	}
	return &wire.CommitResult{SealedBytes: head.SealedBytes, Gaps: head.Gaps, StandbyAddress: s.standbyAddress(head), QuotaShare: s.storage.quotaShare(c.record.Tenant)}
}

// samePosition recognises the repeat of a commit that has landed.
func samePosition(a, b *wire.Position) bool {
	return a.GetSequence() == b.GetSequence() && proto.Equal(a, b)
}

// whyRejected says why a holder's commit may not advance its head, or returns "" if it may.
func (s *Workers) whyRejected(t *Tx, c *crawlState, commit *wire.Commit) string {
	from, to, maxPages := c.head.Position, commit.Position, c.spec.Limits.MaxPages
	if c.spec.IsImport() { // Earlier releases let an import have a limit, which it cannot keep.
		maxPages = nil
	}
	switch {
	case to.Sequence <= from.GetSequence(), to.Sequence > from.GetSequence()+1 && !commit.CatchesUp:
		return fmt.Sprintf("sequence %d does not follow %d", to.Sequence, from.GetSequence())
	case commit.Generation < s.storage.generations.GetFloor() && !failpoint.On("no-floor"):
		return fmt.Sprintf("generation %d lies below the floor, %d", commit.Generation, s.storage.generations.Floor)
	case to.Saved < from.GetSaved(), to.Failed < from.GetFailed(),
		to.Discovered < from.GetDiscovered() && !c.isPart(), to.ArchiveBytes < from.GetArchiveBytes(): // A split takes pending URLs from a part.
		return "a count would fall"
	case c.state() == crawl.Cancelled && (!onlyCounts(from, to) || dropsMarks(from.GetImport(), to.GetImport())):
		return "the crawl is cancelled"
	case c.isPart() && to.Saved > from.GetSaved() && commit.LimitVersion != c.record.LimitVersion:
		return "its pages were granted before max_pages was lowered"
	case maxPages != nil && to.Saved > max(*maxPages, from.GetSaved()) && !failpoint.On("unreserved-pages"):
		return fmt.Sprintf("%d saved pages would pass max_pages, %d", to.Saved, *maxPages)
	}
	for skip, count := range from.GetSkips() {
		if to.Skips[skip] < count {
			return fmt.Sprintf("the count of %s would fall", skip)
		}
	}
	return ""
}

// endHolding takes a partition from its holder. A holder's verdict that the crawl
// is finished or paused counts only if no user has changed the crawl meanwhile.
func (s *Workers) endHolding(t *Tx, c *crawlState, head *wire.Head, holder *leaseState, commit *wire.Commit) {
	head.Holder = ""
	if commit.Abandons {
		head.Abandoned++
	}
	endTrial(head, t.env.Now)
	switch {
	case c.record.Cancelling && !c.state().Ended() && !c.isPart():
		s.crawls.cancel(t, c, head)
	case c.state() != crawl.Running, c.record.Cancelling:
		head.Standby, head.Copies = "", nil
		t.put(keyHead+c.id, head)
	case commit.Ending == wire.Ending_RELEASE && commit.Split && c.maySplit() && len(head.Position.GetLog()) > 0 && holder.cell() == nil:
		s.split(t, c, head, s.successor(t, head, holder, commit.Successor))
	case commit.Ending == wire.Ending_RELEASE || commit.Version != s.version(c) || c.isPart() && commit.Ending == wire.Ending_FINISH:
		s.handOver(t, head, s.heirOf(t, c.id, head, holder, commit.Successor))
		t.put(keyHead+c.id, head)
	default:
		head.Standby, head.Copies = "", nil
		record := proto.CloneOf(c.record)
		record.State, record.Reason = string(crawl.Paused), commit.Reason
		if commit.Ending == wire.Ending_FINISH {
			record.State, record.Finished = string(crawl.Finished), t.env.Now.UnixNano()
			head.Position, head.Unconcluded = head.Position.Concluded(commit.Conclusion), head.Position.Undoing(commit.Conclusion)
		}
		s.crawls.putPartition(t, c, record, head)
	}
}

// successor prefers the worker that the holder asked for, then its standby, and then any but the holder.
func (s *Workers) successor(t *Tx, head *wire.Head, holder *leaseState, asked string) *leaseState {
	if lease := s.leases[asked]; lease != nil && s.responsive(t, lease) {
		return lease
	}
	if lease := s.place(t, head, func(l *leaseState) bool { return l != holder && s.responsive(t, l) }); lease != nil {
		return s.orStandby(t, head, lease)
	}
	return s.placeAnywhere(t, head)
}
