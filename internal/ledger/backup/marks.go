package backup

// Revisions cannot tell whether a disk has what the store has. A deposed leader's log may end in writes that nobody
// accepted, under the same revisions as the store's. Marks can tell.
//
// Before a recorder stores an object, it writes a mark with a random id to the ledger, and waits until raft has committed that.
// The object has the ledger as of that very write, and the id. Two raft logs that share an entry share all before it.
// So a ledger that has the mark has everything in the object.
//
// A ledger need not keep every mark. An announcement or a later mark names a revision that its writer had seen committed,
// and raft appends it only to a log that has that revision. So each recorder keeps one mark for changes and one for snapshots,
// however long the store is away, and an announcement drops those before it.

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

func isMark(e kv.Entry) bool { return strings.HasPrefix(e.Key, rules.UploadPrefix) }

func markRevisions(entries []kv.Entry) map[string]int64 {
	revisions := map[string]int64{}
	for _, e := range entries {
		if isMark(e) {
			revisions[e.Key] = e.Revision
		}
	}
	return revisions
}

// An upload is an object whose mark raft has committed.
type upload struct {
	object
	body
	follows record // the ledger's when the object was begun
	markKey string
}

// A cut gathers the changes that are not backed up, until the watch delivers its mark. The recorder's lock guards it until then.
type cut struct {
	key     string
	follows record
	changes map[string]kv.Entry
	after   int64 // only a mark after this revision ends it
	mark    kv.Entry
	ended   chan struct{}
}

// beginCut takes the end of the mark's key, which only one goroutine may use.
func (r *recorder) beginCut(purpose string) *cut {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := &cut{key: r.name + purpose, follows: r.record, changes: maps.Clone(r.pending), after: math.MaxInt64, ended: make(chan struct{})}
	r.cuts[c.key] = c
	return c
}

func (r *recorder) dropCut(c *cut) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.cuts, c.key)
}

// followMarksLocked takes each change from the watch, in order. A mark is written in a revision of its own.
func (r *recorder) followMarksLocked(e kv.Entry) {
	switch {
	case rules.Durable(e.Key):
		for _, c := range r.cuts {
			c.changes[e.Key] = e
		}
	case isMark(e) && e.Version == 0:
		delete(r.marks, e.Key)
	case isMark(e):
		r.marks[e.Key] = e.Revision
		if c := r.cuts[e.Key]; c != nil && e.Revision > c.after {
			c.mark = e
			delete(r.cuts, e.Key)
			close(c.ended)
		}
	}
}

// endCut writes marks until one has been committed after a revision, and returns an upload without entries.
// One whose write has timed out counts too, so even a ledger that is always slow gets backed up.
func (r *recorder) endCut(ctx context.Context, c *cut, kind string, after int64) (upload, error) {
	r.mu.Lock()
	c.after = after
	r.mu.Unlock()
	for !wait.Closed(c.ended) {
		if r.writeMark(ctx, c.key) == nil {
			select {
			case <-c.ended:
			case <-ctx.Done():
			}
		} else if !wait.Closed(c.ended) {
			wait.Sleep(ctx, awaitedInterval)
		}
		if ctx.Err() != nil {
			return upload{}, ctx.Err()
		}
	}
	var mark wire.BackupMark
	err := proto.Unmarshal(c.mark.Value, &mark)
	o := object{epoch: c.follows.epoch(), kind: kind, from: c.follows.Witnessed, to: c.mark.Revision}
	return upload{object: o, body: body{mark: mark.Id}, follows: c.follows, markKey: c.key}, err
}

// writeMark depends on the key's last write, so that a mark which lands late never replaces a later one.
func (r *recorder) writeMark(ctx context.Context, key string) error {
	r.mu.Lock()
	mark, unchanged := &wire.BackupMark{Id: rand.Uint64() | 1, After: r.seen}, kv.Condition{Key: key, Revision: r.marks[key]}
	r.mu.Unlock()
	value, err := proto.Marshal(mark)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	_, err = apply(ctx, r.kv, kv.Txn{If: []kv.Condition{unchanged}, Then: []kv.Write{{Key: key, Value: value}}})
	return err
}

func (r *recorder) cutChanges(ctx context.Context, c *cut) (upload, error) {
	u, err := r.endCut(ctx, c, kindChanges, 0)
	if err == nil {
		u.entries = slices.Collect(maps.Values(c.changes))
	}
	return u, err
}

// cutSnapshot reads the ledger, and brings that up to the mark with the changes that came in between.
func (r *recorder) cutSnapshot(ctx context.Context, c *cut) (upload, error) {
	entries, read, err := r.kv.Snapshot(ctx)
	if err != nil {
		return upload{}, err
	}
	u, err := r.endCut(ctx, c, kindSnapshot, read)
	if err != nil {
		return upload{}, err
	}
	u.entries = slices.DeleteFunc(entries, func(e kv.Entry) bool { return c.changes[e.Key].Revision > read })
	for _, e := range c.changes {
		if e.Revision > read && e.Version > 0 {
			u.entries = append(u.entries, e)
		}
	}
	for _, e := range u.entries {
		u.size += int64(len(e.Key) + len(e.Value)) // about
	}
	return u, nil
}

// A standing is how a ledger compares with the store.
type standing int

const (
	behind   standing = iota // it may lack something that the store has
	upToDate                 // it has all of that, and perhaps more
	unmarked                 // it never heard of the last object, which is from before format 15 and so has no mark
)

// compareMarks is for a ledger and objects of the same epoch.
func (w *Backup) compareMarks(ctx context.Context, entries []kv.Entry, revision int64, stored []object) (standing, error) {
	proven, listed := w.record.Witnessed, map[int64]uint64{}
	for _, e := range entries {
		var mark wire.BackupMark
		if isMark(e) && proto.Unmarshal(e.Value, &mark) == nil {
			proven, listed[e.Revision] = max(proven, mark.After), mark.Id
		}
	}
	for _, o := range slices.Backward(stored) {
		if o.to <= proven {
			break
		}
		content, err := w.objects.get(ctx, o)
		switch {
		case isLost(err) && o.to <= revision && o.from <= w.record.Witnessed:
			continue // The ledger may have it, and nothing could be restored from it.
		case err != nil && !isLost(err):
			return behind, err
		case err == nil && content.Mark == 0:
			return unmarked, nil
		case err == nil && content.Mark == listed[o.to]:
			return upToDate, nil
		}
		return behind, nil
	}
	return upToDate, nil
}
