package member

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcdbackend "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// A liveDatabase commits only when it is told to.
type liveDatabase struct {
	etcdbackend.Backend
	path       string
	beforeRead func()
}

func newLiveDatabase(t *testing.T) *liveDatabase {
	cfg := etcdbackend.DefaultBackendConfig(zap.NewNop())
	cfg.Path, cfg.BatchInterval, cfg.UnsafeNoFsync = filepath.Join(t.TempDir(), "db"), time.Hour, true
	d := &liveDatabase{Backend: etcdbackend.New(cfg), path: cfg.Path, beforeRead: func() {}}
	t.Cleanup(func() { d.Close() })
	d.commit(func(tx etcdbackend.BatchTx) {
		tx.UnsafeCreateBucket(schema.Key)
		tx.UnsafeCreateBucket(schema.Meta)
	})
	return d
}

func (d *liveDatabase) ConcurrentReadTx() etcdbackend.ReadTx {
	d.beforeRead()
	return d.Backend.ConcurrentReadTx()
}

func (d *liveDatabase) commit(write func(etcdbackend.BatchTx)) {
	tx := d.BatchTx()
	tx.Lock()
	write(tx)
	tx.Unlock()
	d.ForceCommit()
}

// putRevision returns its place in the database. A nil value deletes the key.
func putRevision(tx etcdbackend.BatchTx, revision int64, key string, value []byte) []byte {
	place := mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes())
	stored := &mvccpb.KeyValue{Key: []byte(key), ModRevision: revision, Version: 1, Value: value}
	if value == nil {
		place, stored = append(place, 't'), &mvccpb.KeyValue{Key: []byte(key)}
	}
	data, _ := proto.Marshal(stored)
	tx.UnsafeSeqPut(schema.Key, place, data)
	return place
}

func TestADatabaseThatIsWrittenWhileItsTreeIsCheckedIsNotDamaged(t *testing.T) {
	d := newLiveDatabase(t)
	var places [][]byte
	revision := int64(1)
	replaceAll := func() {
		d.commit(func(tx etcdbackend.BatchTx) {
			for _, place := range places {
				tx.UnsafeDelete(schema.Key, place)
			}
			places = nil
			for range 100 {
				revision++
				places = append(places, putRevision(tx, revision, "key", make([]byte, 300)))
			}
		})
	}
	replaceAll()
	file, err := os.Open(d.path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	d.beforeRead = func() {
		d.beforeRead = func() {}
		replaceAll()
	}
	held, release := holdTree(d, file)
	defer release()
	for i := range 50 {
		replaceAll()
		clear(held.seen)
		if err := held.check(); err != nil {
			t.Fatalf("after %d commits: %v", i+1, err)
		}
	}
}

func TestADamagedPageOfADatabaseInUseIsNoticed(t *testing.T) {
	d := newLiveDatabase(t)
	file, err := os.OpenFile(d.path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := checkLiveTree(d, d.path); err != nil {
		t.Fatal(err)
	}
	sound := readTree(file)
	if _, err := file.WriteAt([]byte{0xff}, int64(sound.root*sound.pageSize)); err != nil {
		t.Fatal(err)
	}
	if checkLiveTree(d, d.path) == nil {
		t.Error("it passes")
	}
}

// etcd shows a compaction as finished a moment before it commits the last deletions.
func TestADatabaseWhoseCompactionEndsWhileItsValuesAreCheckedIsNotDamaged(t *testing.T) {
	const last = scrubPage + 100
	for reads := range 8 {
		d := newLiveDatabase(t)
		var dropped [][]byte
		d.commit(func(tx etcdbackend.BatchTx) {
			census := kv.Census{Revision: last}
			for revision := int64(2); revision <= last; revision++ {
				switch key := fmt.Sprint(revision); revision {
				case 2:
					dropped = append(dropped, putRevision(tx, revision, "gone", []byte("x")))
				case last - 1:
					dropped = append(dropped, putRevision(tx, revision, "gone", nil))
				default:
					putRevision(tx, revision, key, []byte("x"))
					census.Sum += kv.Mark(kv.KeyDigest([]byte(key)), revision)
				}
			}
			putRevision(tx, last+1, kv.CensusKey, census.Encode())
			mvcc.UnsafeSetScheduledCompact(tx, last)
			mvcc.UnsafeSetFinishedCompact(tx, last)
		})
		left := reads
		d.beforeRead = func() {
			if left--; left == -1 {
				d.commit(func(tx etcdbackend.BatchTx) {
					for _, place := range dropped {
						tx.UnsafeDelete(schema.Key, place)
					}
				})
			}
		}
		if err := checkValues(d); err != nil {
			t.Errorf("if it ends after %d reads: %v", reads, err)
		}
	}
}

// A commit writes its pages, and then one of the first two. Whatever it has got to, the file is sound.
func TestNoTornCommitPassesForADamagedTree(t *testing.T) {
	for seed := range uint64(3) {
		d, random := newLiveDatabase(t), rand.New(rand.NewPCG(seed, 0))
		torn, pageSize := filepath.Join(t.TempDir(), "torn"), os.Getpagesize()
		var places [][]byte
		revision := int64(1)
		for i := range 150 {
			before, _ := os.ReadFile(d.path)
			d.commit(func(tx etcdbackend.BatchTx) {
				if random.IntN(4) == 0 { // a compaction
					places = slices.DeleteFunc(places, func(place []byte) bool {
						drop := random.IntN(10) > 0
						if drop {
							tx.UnsafeDelete(schema.Key, place)
						}
						return drop
					})
				}
				for range 1 + random.IntN(10) {
					revision++
					places = append(places, putRevision(tx, revision, "key", make([]byte, 1<<random.IntN(14))))
				}
			})
			after, _ := os.ReadFile(d.path)
			for at := 0; at < len(before); at += pageSize {
				if at < 2*pageSize || random.IntN(8) == 0 {
					copy(after[at:], before[at:][:pageSize])
				}
			}
			if err := errors.Join(os.WriteFile(torn, after, 0o600), checkTree(torn), checkTree(d.path)); err != nil {
				t.Fatalf("seed %d, commit %d: %v", seed, i, err)
			}
		}
	}
}

// etcd holds a lock while it visits records, and would keep it for good after a panic. The member could then not even stop.
func TestADamagedRecordLeavesTheDatabaseReadable(t *testing.T) {
	d := newLiveDatabase(t)
	d.commit(func(tx etcdbackend.BatchTx) {
		revision := mvcc.RevToBytes(mvcc.Revision{Main: 5}, mvcc.NewRevBytes())
		revision[8] ^= 1
		tx.UnsafePut(schema.Meta, schema.FinishedCompactKeyName, revision)
	})
	func() {
		defer func() { _ = recover() }() // as checkDatabase does
		if checkRecords(d) == nil {
			t.Error("it passes")
		}
	}()
	// A failure on the test's own goroutine would first close the database, and that would hang too.
	defer time.AfterFunc(time.Minute, func() { panic("the next read hangs") }).Stop()
	tx := d.ConcurrentReadTx()
	defer tx.RUnlock()
	tx.UnsafeRange(schema.Key, []byte{0}, nil, 1)
}
