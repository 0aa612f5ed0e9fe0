package rules

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// tokensPerEpoch is far more holders than a crawl can have while the backup is stuck.
const tokensPerEpoch = 1_000_000

// firstToken is the least that an epoch issues. No earlier epoch can have issued it, whatever the ledger has lost.
func firstToken(epoch int64) int64 {
	if failpoint.On("reuse-tokens") {
		return 0
	}
	return (epoch - 1) * tokensPerEpoch
}

func (s *Backup) epoch() int64 { return s.record.GetEpoch() }

// fence gives a head a new token. That of a head without commits needs no jump, since PrepareHeads
// has seen to it. So a new crawl's token counts its holders, by which its early moves are bounded.
func (s *Backup) fence(head *wire.Head) {
	if noteFormer(head); s.hasInheritedToken(head) {
		head.Token = firstToken(s.epoch())
	} else {
		head.Token++
	}
}

// hasInheritedToken reports whether an earlier epoch may have issued a head's token, and later ones.
func (s *Backup) hasInheritedToken(head *wire.Head) bool {
	return head.Position.GetSequence() > 0 && head.Token < firstToken(s.epoch())
}

// PrepareHeads prepares the ledger's values, by key, for a new epoch.
//
// A head keeps its token, so that its holder can go on: see Workers.commit. Users have been shown no later token,
// since they see only backed-up ones. The exception is a crawl that has yet to commit, which therefore gets a new one.
// So does each partition of a divided crawl: if one holder went on, it might rely on commits that another has lost.
func PrepareHeads(values map[string][]byte, epoch int64) error {
	for key, value := range values {
		if kindOf(key) != keyHead {
			continue
		}
		var head wire.Head
		var record wire.CrawlRecord
		err := errors.Join(proto.Unmarshal(value, &head), proto.Unmarshal(values[keyCrawl+wire.PartitionID(key[len(keyHead):]).Crawl()], &record))
		if err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
		if divided := head.Divided || head.Buckets != nil; crawl.State(record.State).Ended() || head.Position.GetSequence() > 0 && !divided {
			continue
		}
		noteFormer(&head)
		head.Token = max(head.Token+1, firstToken(epoch))
		values[key], err = proto.Marshal(&head)
		if err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
	}
	return nil
}

// Epoch counts the raft groups that the ledger has had.
func (s *Backup) Epoch() int64 { return s.epoch() }
