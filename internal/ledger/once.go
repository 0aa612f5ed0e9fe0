package ledger

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// maxOrders is how many keys of changes a crawl remembers.
const maxOrders = 64

type onceKey struct{}

// Once marks the context of an Edit, Suspend or Resume, so that it does nothing if one with
// the same key has been made. Making a change twice in a row is harmless. But a try that its
// client gave up can arrive long after the next one, and would undo what was ordered since.
func Once(ctx context.Context, key string) context.Context {
	if key == "" {
		return ctx
	}
	sum := sha256.Sum256([]byte(key))
	return context.WithValue(ctx, onceKey{}, binary.BigEndian.Uint64(sum[:]))
}

// order returns a copy of the crawl's record for the change that ctx belongs to, or nil if there is
// nothing to write. A change that is not needed must still leave its key, as its late twin might be.
func (c *crawlState) order(ctx context.Context, needed bool) *wire.CrawlRecord {
	key, keyed := ctx.Value(onceKey{}).(uint64)
	if keyed && slices.Contains(c.record.Orders, key) || !keyed && !needed {
		return nil
	}
	record := proto.CloneOf(c.record)
	if keyed {
		record.Orders = append(record.Orders[max(0, len(record.Orders)+1-maxOrders):], key)
	}
	return record
}
