package member

// A value that has been replaced stays in the database's free pages, and in any data that was set aside. That matters once secrets have been encrypted anew.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// wipedFile has the revision of kv.WipeKey for which this disk was last wiped.
const wipedFile = "wiped"

// dueWipe returns the revision at which kv.WipeKey was last written, once etcd has compacted up to that, and otherwise zero.
func (n *raftNode) dueWipe(ctx context.Context) int64 {
	defer func() { _ = recover() }() // Reads panic if etcd has just closed the database.
	found, err := n.server.KV().Range(ctx, []byte(kv.WipeKey), nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) == 0 {
		return 0
	}
	tx := n.server.Backend().ConcurrentReadTx()
	defer tx.RUnlock()
	if compacted, _ := mvcc.UnsafeReadFinishedCompact(tx); compacted < found.KVs[0].ModRevision {
		return 0
	}
	return found.KVs[0].ModRevision
}

// wipe copies the database without its free pages if that is due, and notes so in a file. The member stands still meanwhile.
func (n *raftNode) wipe(ctx context.Context, note string) error {
	revision := n.dueWipe(ctx)
	due := fmt.Sprintln(revision, "with", keptDir) // A note with the number alone is of a wipe that spared that.
	if last, _ := os.ReadFile(note); revision == 0 || string(last) == due {
		return nil
	}
	n.scrubMu.Lock() // A scrub would take the change of file for damage.
	defer n.scrubMu.Unlock()
	if err := n.server.Defragment(); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(filepath.Dir(note), keptDir)); err != nil {
		return err
	}
	return os.WriteFile(note, []byte(due), 0o600)
}
