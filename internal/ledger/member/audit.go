package member

import (
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// An audit judges a database by its values, which it must be given in order. Each must match its checksum,
// and together they must match the last census, since one wrong bit in the tree can hide any number of them.
type audit struct {
	compacted int64 // values that were replaced by this revision may be gone
	unchecked bool  // an older release wrote some, without checksums

	marks  map[uint64]uint64 // by the digest of each key that exists
	sum    uint64
	sums   map[int64]uint64 // after each revision, from compacted on
	census kv.Census
}

func newAudit(compacted int64) *audit {
	return &audit{compacted: compacted, marks: map[uint64]uint64{}, sums: map[int64]uint64{}}
}

// add takes one revision of one key, as the database has it. Like etcd, it panics on a malformed revision.
func (a *audit) add(revision, data []byte) error {
	var stored mvccpb.KeyValue
	deleted, number := mvcc.IsTombstone(revision), mvcc.BytesToRev(revision).Main
	if proto.Unmarshal(data, &stored) != nil || len(stored.ProtoReflect().GetUnknown()) > 0 || stored.Lease != 0 ||
		deleted != (stored.Version == 0) || !deleted && stored.ModRevision != number {
		return fmt.Errorf("revision %d is damaged", number)
	}
	value, unchecked, err := kv.CutChecksum(stored.Key, stored.Value)
	a.unchecked = a.unchecked || unchecked && !deleted
	if string(stored.Key) == kv.CensusKey {
		a.census = kv.DecodeCensus(value)
	}
	key := kv.KeyDigest(stored.Key)
	a.sum -= a.marks[key]
	delete(a.marks, key)
	if !deleted {
		a.marks[key] = kv.Mark(key, number)
		a.sum += a.marks[key]
	}
	a.sums[max(number, a.compacted)] = a.sum
	return err
}

// end follows the last value.
func (a *audit) end() error {
	if at := a.census.Revision; at > 0 && at >= a.compacted && a.sums[at] != a.census.Sum {
		return fmt.Errorf("it does not have the keys that it had at revision %d", at)
	}
	return nil
}
