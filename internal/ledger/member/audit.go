package member

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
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
	last   int64            // the latest revision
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
	a.last, a.sums[max(number, a.compacted)] = number, a.sum
	return err
}

// end follows the last value.
func (a *audit) end() error {
	// These two need no census, which may be among what is lost. Revision 1 is that of an empty ledger.
	if a.last < a.compacted && a.compacted > 1 {
		return fmt.Errorf("its values end before revision %d", a.compacted)
	}
	for revision := max(a.compacted, 1) + 1; revision < a.last; revision++ {
		if _, ok := a.sums[revision]; !ok {
			return fmt.Errorf("revision %d is missing", revision)
		}
	}
	if at := a.census.Revision; at > 0 && at >= a.compacted && a.sums[at] != a.census.Sum {
		return fmt.Errorf("it does not have the keys that it had at revision %d", at)
	}
	return nil
}

// checkRecord fails for one of etcd's own records on which etcd would end the process. They have no checksums.
func checkRecord(bucket, key, value []byte) error {
	sound := true
	switch {
	case bytes.Equal(bucket, schema.Members.Name()):
		var m membership.Member
		err := json.Unmarshal(value, &m)
		_, urlErr := types.NewURLs(m.PeerURLs)
		sound = err == nil && urlErr == nil && m.ID.String() == string(key)
	case bytes.Equal(bucket, schema.MembersRemoved.Name()):
		_, err := types.IDFromString(string(key))
		sound = err == nil
	case bytes.Equal(key, schema.MetaConfStateName):
		sound = json.Unmarshal(value, new(raftpb.ConfState)) == nil
	case bytes.Equal(key, schema.ScheduledCompactKeyName), bytes.Equal(key, schema.FinishedCompactKeyName):
		sound = mvcc.BytesToRev(value).Main >= 0
	case bytes.Equal(key, schema.MetaStorageVersionName) && len(value) == 0:
		// etcd puts this before the true version, and readers see both until its next commit. It reads it as "not yet set".
	case bytes.Equal(key, schema.ClusterClusterVersionKeyName), bytes.Equal(key, schema.MetaStorageVersionName):
		// The first release wrote those in the middle, and its data must stay readable.
		sound = slices.Contains([]string{version.MinClusterVersion, "3.6.0", "3.7.0", version.Cluster(version.Version) + ".0"}, string(value))
	}
	if !sound {
		return fmt.Errorf("etcd's record %q is damaged", key)
	}
	return nil
}
