package rules

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// tokensPerEpoch is far more holders than a crawl can have while the witness is stuck.
const tokensPerEpoch = 1_000_000

// PrepareHeads prepares the ledger's values, by key, for a new epoch. Each crawl that has not
// ended gets a token that no earlier epoch can have issued. So a holder that knows of commits,
// seals or edits that the ledger has lost can commit nothing, and starts again from the head.
func PrepareHeads(values map[string][]byte, epoch int64) error {
	for key, value := range values {
		if kindOf(key) != keyHead {
			continue
		}
		var head wire.Head
		var record wire.CrawlRecord
		err := errors.Join(proto.Unmarshal(value, &head), proto.Unmarshal(values[keyCrawl+key[len(keyHead):]], &record))
		if err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
		next := copyHead(&head)
		if !crawl.State(record.State).Ended() {
			next.Token = max(head.Token+1, (epoch-1)*tokensPerEpoch)
		}
		if proto.Equal(next, &head) {
			continue
		}
		values[key], err = proto.Marshal(next)
		if err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
	}
	return nil
}
