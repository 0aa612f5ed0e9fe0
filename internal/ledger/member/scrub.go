package member

// This file finds damage in a member's database before another member copies it. A member
// whose database is damaged is like one that has lost its disk, and gets a new copy from the others.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"time"

	etcdbackend "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// A running member reads its database every scrubInterval, or less often if that would take over a hundredth of its time.
	scrubInterval = 10 * time.Second
	// scrubPage is how many values it reads at a time.
	scrubPage = 1000
)

// scrub checks the database, and returns the first damage that has ever been found in it. A check
// of a large one is not repeated at once, so a caller that gave up meanwhile succeeds at its next try.
func (n *raftNode) scrub() error {
	n.scrubMu.Lock()
	defer n.scrubMu.Unlock()
	if began := time.Now(); n.damage.Load() == nil && began.After(n.soundUntil) {
		if err := n.checkDatabase(); err != nil {
			n.damage.Store(&err)
		} else if took := time.Since(began); took > changeTimeout/10 {
			n.soundUntil = time.Now().Add(10 * took)
		}
	}
	if err := n.damage.Load(); err != nil {
		return *err
	}
	return nil
}

func (n *raftNode) checkDatabase() (err error) {
	database := n.server.Backend()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("damaged: %v", cause)
		}
		if n.server.Backend() != database || wait.Closed(n.server.StoppingNotify()) {
			err = nil // etcd has closed it meanwhile
		}
	}()
	if err := checkLiveTree(database, datadir.ToBackendFileName(n.server.Cfg.DataDir)); err != nil {
		return err
	}
	if err := checkRecords(database); err != nil {
		return err
	}
	return checkValues(database)
}

// checkValues reads all in one transaction, or a compaction could drop the mark of a deletion after the deleted value was read.
func checkValues(database etcdbackend.Backend) error {
	tx := database.ConcurrentReadTx()
	defer tx.RUnlock()
	compacted, _ := mvcc.UnsafeReadScheduledCompact(tx)
	finished, _ := mvcc.UnsafeReadFinishedCompact(tx)
	end := mvcc.RevToBytes(mvcc.Revision{Main: math.MaxInt64}, mvcc.NewRevBytes())
	// etcd puts the latest values, which are still in memory, in front of any page. So the pages end before those.
	if first, _ := readPage(tx, []byte{0}, end, 1, newAudit(0)); len(first) > 0 {
		if earlier, _ := readPage(tx, []byte{0}, first[0], 1, newAudit(0)); len(earlier) > 0 {
			end = first[0]
		}
	}
	values := newAudit(compacted)
	for from := []byte{0}; ; {
		revisions, err := readPage(tx, from, end, scrubPage, values)
		if err != nil {
			return err
		}
		if len(revisions) < scrubPage {
			break
		}
		from = append(revisions[scrubPage-1], 0)
	}
	if finished != compacted {
		return nil // Values up to that revision may be among the latest, which were left out.
	}
	return values.end()
}

// checkRecords checks those of etcd's own that a newcomer would be sent.
func checkRecords(database etcdbackend.Backend) (err error) {
	tx := database.ConcurrentReadTx()
	defer tx.RUnlock()
	for _, bucket := range []etcdbackend.Bucket{schema.Meta, schema.Cluster, schema.Members, schema.MembersRemoved} {
		// A check may panic. During the visit, that would leave etcd holding a lock which every read needs.
		var keys, values [][]byte
		err = cmp.Or(err, tx.UnsafeForEach(bucket, func(key, value []byte) error {
			keys, values = append(keys, key), append(values, value)
			return nil
		}))
		for i, key := range keys {
			err = cmp.Or(err, checkRecord(bucket.Name(), key, values[i]))
		}
	}
	return err
}

// readPage adds some values to an audit, and returns their revisions.
func readPage(tx etcdbackend.ReadTx, from, end []byte, limit int64, to *audit) (revisions [][]byte, err error) {
	keys, values := tx.UnsafeRange(schema.Key, from, end, limit)
	for i, key := range keys {
		// Until its next write, etcd repeats the values that it has just committed, behind those from the file.
		if n := len(revisions); n > 0 && bytes.Compare(key, revisions[n-1]) <= 0 {
			continue
		}
		if err := to.add(key, values[i]); err != nil {
			return nil, err
		}
		revisions = append(revisions, bytes.Clone(key))
	}
	return revisions, nil
}

// keepScrubbing finds damage while the other disks are likely to be sound still. It also has a sound database wiped.
func (n *raftNode) keepScrubbing(ctx context.Context, wipedNote string) {
	for pause := scrubInterval; wait.Sleep(ctx, pause); {
		began := time.Now()
		if n.scrub() == nil { // Member.watch acts on damage.
			_ = n.wipe(ctx, wipedNote) // It is tried again the next time.
		}
		pause = max(scrubInterval, 100*time.Since(began))
	}
}

// checkCopy returns nil if a member's data directory, which it has just been sent, is sound.
func checkCopy(dir string, sent history) error {
	got, err := readHistory(dir)
	if err == nil && got.Index != sent.Index {
		err = errors.New("it differs from what was sent")
	}
	if err != nil {
		return fmt.Errorf("the copy of the log is damaged: %w", err)
	}
	return nil
}
