package hold

// When the coordinators bootstrap, the ledger begins a new epoch, and may have lost whatever the backup lacked.
// A holder goes on with the partition that it has in memory, under the same token. The ledger takes no commit
// from it until it has compared the head with its own last commit, and has brought the head up to that.
//
// Nobody loads a partition under a token of an earlier epoch. So a token has one series of commits,
// and any head that bears it is one of those. Whoever cannot go on releases the partition, and gets a new token.
// The root and the parts of a divided crawl always do, since each relies on what the others have committed.

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// carryOverLocked takes the first assignment of a new epoch under a token that this lease has had before.
func (c *Crawls) carryOverLocked(a *wire.Assignment) {
	if h := c.currentLocked(a.Crawl); h != nil && h.hasSettingsOf(a) {
		h.update(a)
		h.flush.Raise()
		if h.ctx.Err() == nil { // Otherwise it may have ended without seeing the assignment.
			return
		}
	}
	c.dropLocked(a.Crawl)
	c.holdLocked(a)
}

// hasSettingsOf is false if the ledger may have lost a change that the partition has acted on, such as added seeds.
func (h *holder) hasSettingsOf(a *wire.Assignment) bool {
	own, _ := h.orders()
	return bytes.Equal(own.Spec, a.Spec) && slices.EqualFunc(own.Lists, a.Lists, func(x, y *wire.SeedListRef) bool { return proto.Equal(x, y) })
}

// enterEpoch returns nil once the head, as of the latest assignment, has all of the partition's commits.
func (h *holder) enterEpoch(p *partition.Partition) error {
	for h.isBehindEpoch() {
		if h.root != nil { // The ledger may have lost what its root has confirmed.
			return errReload
		}
		a, _ := h.orders()
		commit, ok := p.CatchUp(a.Head)
		if !ok {
			h.log.Warn("the restored ledger lacks too much, so the partition is loaded again")
			return errNotHeld
		}
		if commit != nil {
			commit.Epoch = a.Epoch
			if result, err := h.cfg.Shipper.Commit(h.ctx, commit); err != nil || result.Rejected {
				return errNotHeld
			}
			h.log.Info("brought the restored ledger up to date", "commits", commit.Position.Sequence-a.Head.Position.GetSequence())
		}
		h.epoch = a.Epoch
	}
	return nil
}

// commitAgain is for a commit that the ledger has put off because it has a new epoch. Its objects are stored already.
func (h *holder) commitAgain(p *partition.Partition, commit *wire.Commit) (*wire.CommitResult, error) {
	for !h.isBehindEpoch() {
		if !wait.Sleep(h.ctx, minCommitGap) {
			return nil, errNotHeld
		}
	}
	if err := h.enterEpoch(p); err != nil {
		return nil, err
	}
	if err := h.findBorrowed(); err != nil {
		return nil, err
	}
	commit = proto.CloneOf(commit)
	commit.Epoch = h.epoch
	return h.cfg.Shipper.Commit(h.ctx, commit)
}
