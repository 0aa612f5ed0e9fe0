package ledger

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// headsPerTxn bounds a transaction, and the work that one conflict repeats.
const headsPerTxn = 128

// Commit advances heads, each or not as its own checks say, and renews the lease.
func (l *Ledger) Commit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	named := make(map[string]bool, len(request.Commits))
	for _, commit := range request.Commits {
		if named[commit.Crawl] {
			return nil, fmt.Errorf("%w: two commits for crawl %s", ErrMalformed, commit.Crawl)
		}
		named[commit.Crawl] = true
	}
	results := make([]*wire.CommitResult, len(request.Commits))
	var parts errgroup.Group
	for start := 0; start == 0 || start < len(results); start += headsPerTxn {
		end := min(start+headsPerTxn, len(results))
		parts.Go(func() error {
			return l.update(ctx, l.commits, func(t *tx) error {
				t.commitAll(request.Lease, request.Commits[start:end], results[start:end], start == 0)
				return nil
			})
		})
	}
	if err := parts.Wait(); err != nil {
		return nil, err
	}
	for _, result := range results {
		if result.Rejected {
			l.rejected.Add(1)
		}
	}
	return &wire.CommitReply{Results: results}, nil
}

func (t *tx) commitAll(leaseID string, commits []*wire.Commit, results []*wire.CommitResult, renew bool) {
	lease := t.lease(leaseID)
	if lease == nil {
		for i := range results {
			results[i] = rejection("the lease has expired")
		}
		return
	}
	t.depend(keyGenerations)
	for i, commit := range commits {
		results[i] = t.commit(lease, commit)
	}
	if renew && !lease.Dismissed {
		t.touch(keyRenewal + leaseID)
	}
}

func rejection(why string) *wire.CommitResult { return &wire.CommitResult{Rejected: true, Why: why} }

func (t *tx) commit(lease *leaseState, commit *wire.Commit) *wire.CommitResult {
	c := t.crawl(commit.Crawl)
	if c == nil || c.head.Holder != lease.Lease.Id || c.head.Token != commit.Token {
		return rejection(fmt.Sprintf("the lease does not hold the partition under token %d", commit.Token))
	}
	head := copyHead(c.head)
	advances := commit.Position != nil && !samePosition(commit.Position, head.Position)
	if advances {
		if why := t.objection(c, commit); why != "" {
			head.Token++
			t.put(keyHead+c.id, head)
			return &wire.CommitResult{Rejected: true, Why: why, TooOld: commit.Generation < t.generations.GetFloor()}
		}
		head.Position = commit.Position
		if t.now.Sub(time.Unix(0, head.Losses.GetSince())) > lossMemory {
			head.Losses = nil
		}
	}
	if commit.Ending != wire.Ending_KEEP {
		t.endHolding(c, head, lease, commit)
	} else if advances {
		t.put(keyHead+c.id, head)
	}
	return &wire.CommitResult{SealedBytes: head.SealedBytes}
}

// samePosition recognises the repeat of a commit that has landed.
func samePosition(a, b *wire.Position) bool {
	return a.GetSequence() == b.GetSequence() && proto.Equal(a, b)
}

// objection says why a holder's commit may not advance its head, if it may not.
func (t *tx) objection(c *crawlState, commit *wire.Commit) string {
	from, to, maxPages := c.head.Position, commit.Position, c.spec.Limits.MaxPages
	switch {
	case to.Sequence != from.GetSequence()+1:
		return fmt.Sprintf("sequence %d does not follow %d", to.Sequence, from.GetSequence())
	case commit.Generation < t.generations.GetFloor():
		return fmt.Sprintf("generation %d lies below the floor, %d", commit.Generation, t.generations.Floor)
	case to.Saved < from.GetSaved(), to.Failed < from.GetFailed(),
		to.Discovered < from.GetDiscovered(), to.ArchiveBytes < from.GetArchiveBytes():
		return "a count would fall"
	case maxPages != nil && to.Saved > max(*maxPages, from.GetSaved()):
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
func (t *tx) endHolding(c *crawlState, head *wire.Head, holder *leaseState, commit *wire.Commit) {
	head.Holder = ""
	switch {
	case c.state() != crawl.Running:
		t.put(keyHead+c.id, head)
	case commit.Ending == wire.Ending_RELEASE || commit.Version != t.version(c):
		handOver(head, t.successor(head, holder, commit.Successor))
		t.put(keyHead+c.id, head)
	default:
		record := proto.CloneOf(c.record)
		record.State, record.Reason = string(crawl.Paused), commit.Reason
		if commit.Ending == wire.Ending_FINISH {
			record.State, record.Finished = string(crawl.Finished), t.now.UnixNano()
		}
		t.putCrawl(c.id, record, head)
	}
}

// successor prefers the one that the holder asked for, and then anyone else.
func (t *tx) successor(head *wire.Head, holder *leaseState, asked string) *leaseState {
	if lease := t.leases[asked]; lease != nil && t.lively(lease) {
		return lease
	}
	if lease := t.place(head, func(l *leaseState) bool { return l != holder && t.lively(l) }); lease != nil {
		return lease
	}
	return t.placeAnywhere(head)
}
