package member

// This file reads and writes etcd's formats on disk.

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	etcdbackend "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// history is all that a stopped member knows: a database, and the log entries
// that it had not applied to it. The zero value is an empty ledger.
type history struct {
	Index, Term uint64 // of the last entry in the database
	Entries     []*raftpb.Entry
	Members     []uint64 // every identity that may be a member after those entries
	RaftTerm    uint64   // the highest that the member saw
	Size        int64    // of the database

	database  string // its path, on the member that read it
	revision  int64  // the latest in the database
	unchecked bool   // an older release wrote some of its values, without checksums
}

// last returns the term and index of the last entry.
func (h history) last() (term, index uint64) {
	if n := len(h.Entries); n > 0 {
		return h.Entries[n-1].GetTerm(), h.Entries[n-1].GetIndex()
	}
	return h.Term, h.Index
}

// readHistory reads an etcd data directory without changing it.
func readHistory(dir string) (h history, err error) {
	// Both libraries panic on some kinds of damage, and bbolt reads through mmap.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			h, err = history{}, fmt.Errorf("damaged: %v", cause)
		}
	}()
	snapshot, state, entries, err := readLog(datadir.ToWALDir(dir))
	if err != nil {
		return history{}, fmt.Errorf("read log: %w", err)
	}
	// A database that the leader sent lies under another name until it is applied.
	path := filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", snapshot.GetIndex()))
	if _, err := os.Stat(path); err != nil {
		path = datadir.ToBackendFileName(dir)
	}
	h, err = readDatabase(path)
	if err != nil {
		if snapshot.GetIndex() > 0 {
			return history{}, fmt.Errorf("read database: %w", err)
		}
		h = history{} // it is damaged, or etcd died while making it, but the log goes back to the start
	}
	if h.Index < snapshot.GetIndex() {
		return history{}, fmt.Errorf("the database ends at entry %d, but the log begins after %d", h.Index, snapshot.GetIndex())
	}
	h.Entries = entriesAfter(entries, h.Term, h.Index)
	lastTerm, _ := h.last()
	h.RaftTerm = max(state.GetTerm(), lastTerm)
	for _, entry := range h.Entries {
		if entry.GetType() == raftpb.EntryConfChange {
			var change raftpb.ConfChange
			pbutil.MustUnmarshalMessage(&change, entry.Data)
			h.Members = append(h.Members, change.GetNodeId())
		}
	}
	slices.Sort(h.Members)
	h.Members = slices.Compact(h.Members)
	return h, nil
}

// mayPass reports whether an error of readHistory says nothing about the disk. The machine is short
// of something, or another program has the database locked.
func mayPass(err error) bool {
	passing := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, bolterrors.ErrTimeout}
	return slices.ContainsFunc(passing, func(cause error) bool { return errors.Is(err, cause) })
}

func readLog(dir string) (*walpb.Snapshot, *raftpb.HardState, []*raftpb.Entry, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return nil, nil, nil, err
	}
	if len(snapshots) == 0 {
		return nil, nil, nil, wal.ErrSnapshotNotFound
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), dir, snapshot)
	if err != nil {
		return nil, nil, nil, err
	}
	defer log.Close()
	_, state, entries, err := log.ReadAll() // ignores a torn last write, which was never acknowledged
	return snapshot, state, entries, err
}

// entriesAfter returns the entries that follow the committed entry (term, index).
// The log may instead hold a deposed leader's entries from there on: etcd
// applies what replaces them before it has written it, or gets it as a snapshot.
func entriesAfter(entries []*raftpb.Entry, term, index uint64) []*raftpb.Entry {
	for i, entry := range entries {
		switch {
		case entry.GetIndex() == index && entry.GetTerm() != term:
			return nil
		case entry.GetIndex() > index && entry.GetTerm() < term:
			return nil
		case entry.GetIndex() > index:
			return slices.Clone(entries[i:])
		}
	}
	return nil
}

func readDatabase(path string) (history, error) {
	info, err := os.Stat(path)
	if err != nil {
		return history{}, err
	}
	if err := checkTree(path); err != nil {
		return history{}, err
	}
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return history{}, fmt.Errorf("another program has locked %s: %w", path, err)
	} else if err != nil {
		return history{}, err
	}
	defer db.Close()
	h, values := history{Size: info.Size(), database: path}, newAudit(0)
	err = db.View(func(tx *bbolt.Tx) error {
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil && meta.Get(schema.MetaConsistentIndexKeyName) != nil {
			h.Index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
			h.Term = binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName))
		}
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil && meta.Get(schema.ScheduledCompactKeyName) != nil {
			values.compacted = mvcc.BytesToRev(meta.Get(schema.ScheduledCompactKeyName)).Main
		}
		// Visit every page, so that a broken tree or value is found before all members copy it.
		return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			if !slices.ContainsFunc(schema.AllBuckets, func(known etcdbackend.Bucket) bool { return slices.Equal(name, known.Name()) }) {
				return fmt.Errorf("the name of bucket %q is damaged", name)
			}
			isMembers := slices.Equal(name, schema.Members.Name())
			isValues := slices.Equal(name, schema.Key.Name())
			return bucket.ForEach(func(key, value []byte) error {
				if isValues {
					return values.add(key, value)
				}
				if err := checkRecord(name, key, value); err != nil || !isMembers {
					return err
				}
				id, err := types.IDFromString(string(key))
				h.Members = append(h.Members, uint64(id))
				return err
			})
		})
	})
	h.unchecked, h.revision = values.unchecked, values.last
	return h, cmp.Or(err, values.end())
}

// reseat returns the history with entries added that replace all its members.
func (h history) reseat(seats []Seat) (history, error) {
	var changes []*raftpb.ConfChange
	for _, seat := range seats { // first, for raft allows no group without a voter
		_, seat.Since = h.last()
		seat.Since++
		member, err := seat.member()
		if err != nil {
			return h, err
		}
		context, err := json.Marshal(member)
		if err != nil {
			return h, err
		}
		changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &seat.ID, Context: context})
	}
	for _, id := range h.Members {
		changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
	}
	h.RaftTerm++
	h.Entries = slices.Clone(h.Entries)
	for _, change := range changes {
		_, index := h.last()
		h.Entries = append(h.Entries, &raftpb.Entry{
			Type: raftpb.EntryConfChange.Enum(), Term: new(h.RaftTerm), Index: new(index + 1),
			Data: pbutil.MustMarshalMessage(change),
		})
	}
	return h, nil
}

// write makes a durable etcd data directory for a new identity.
//
// All the entries count as committed. The last ones may not have been, but their
// writers were told nothing, and raft would have kept them too if their holder led.
func (h history) write(dir string, id identity, database io.Reader) error {
	if err := makeDir(datadir.ToSnapDir(dir)); err != nil {
		return err
	}
	if h.Size > 0 {
		if err := writeFile(datadir.ToBackendFileName(dir), database, h.Size); err != nil {
			return err
		}
	}
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &id.ID, ClusterID: &id.Epoch.Group})
	if err != nil {
		return err
	}
	// A child that is forked while the log is open keeps its lock until it executes, and etcd ends the process if it finds the log locked.
	// Go makes one child without ForkLock, when a process first starts or finds another. So that is done first.
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		_ = self.Release() // it only closes a handle
	}
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), metadata)
	if err != nil {
		return err
	}
	if h.Index > 0 {
		// etcd insists on a ConfState here, but takes the members from the database.
		err = log.SaveSnapshot(&walpb.Snapshot{Index: &h.Index, Term: &h.Term, ConfState: &raftpb.ConfState{}})
	}
	_, last := h.last()
	return errors.Join(err,
		log.Save(&raftpb.HardState{Term: &h.RaftTerm, Commit: &last}, h.Entries), log.Close(),
		syncDir(datadir.ToWALDir(dir)), syncDir(datadir.ToSnapDir(dir)))
}
