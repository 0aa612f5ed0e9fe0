// Package kv is how a coordinator uses etcd. It knows nothing of what the keys mean.
//
// A Mirror follows all of a KV in memory. A read waits for a barrier, which concurrent
// readers share, and then looks at the mirror, so it is linearizable and costs no decoding.
// A write is decided on the mirror, and the KV applies it only if the keys that it depended
// on are unchanged; otherwise it is decided again. Writes travel in Lanes, which batch them.
package kv

import (
	"context"
	"errors"
)

// KV is a linearizable map in which every change has a revision: what the
// ledger needs of etcd. It is safe for concurrent use.
type KV interface {
	// Attach binds the KV to the raft group that serves now, and returns that group's
	// identity. Calls that reach another group fail until the next Attach, because a
	// new group may have begun on old disks, and so lack what the last one wrote.
	Attach(ctx context.Context) (group uint64, err error)

	// Apply judges every Txn against the same state, and makes the writes of
	// those whose conditions hold, all at one revision. No key may be written
	// twice. The revision returned is that of the state afterwards. After an
	// error the batch may have been applied, or may yet be.
	Apply(ctx context.Context, batch []Txn) (held []bool, revision int64, err error)

	// Revision returns a revision that covers every write acknowledged before the call.
	Revision(ctx context.Context) (int64, error)

	// Snapshot returns all entries at one such revision, in order of key.
	Snapshot(ctx context.Context) (entries []Entry, revision int64, err error)

	// Watch passes deliver all changes after a revision, in order, and never
	// part of a revision. It returns only with an error, such as ErrCompacted.
	Watch(ctx context.Context, after int64, deliver func([]Entry)) error
}

// ErrUnavailable leaves open whether a write took effect.
var ErrUnavailable = errors.New("the ledger is not available")

// ErrTooLarge refuses a transaction of more than MaxTxnBytes. It was not sent, and to repeat it is of no use.
var ErrTooLarge = errors.New("the change is too large for the ledger")

// WipeKey is written to have the values that were replaced before that removed from every disk, and from the store.
const WipeKey = "reencrypted/"

// ErrCompacted ends a watch whose next changes have been forgotten.
var ErrCompacted = errors.New("the revision has been compacted")

// ErrSuperseded ends a watch for good. This set of coordinators must do nothing more.
var ErrSuperseded = errors.New("another set of coordinators has taken over the store")

// Entry is a key as some revision left it.
type Entry struct {
	Key      string
	Value    []byte
	Revision int64
	Version  int64 // writes since the key was created; zero if it was deleted
	// Unchecked is set if an older release wrote it, without a checksum. Writing it again adds one.
	Unchecked bool
}

// Txn is writes that depend on conditions.
type Txn struct {
	If   []Condition
	Then []Write
}

// Bytes is the size of the values that it writes.
func (t Txn) Bytes() (n int) {
	for _, w := range t.Then {
		n += len(w.Value)
	}
	return n
}

// A Condition holds if Key was last written at Revision, which is zero for an
// absent key. If VersionBelow is set, it holds instead while the key has been
// written fewer times than that.
type Condition struct {
	Key          string
	Revision     int64
	VersionBelow int64
}

// Write sets or deletes a key.
type Write struct {
	Key    string
	Value  []byte
	Delete bool
}
