package member

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/sys/long"
)

// writeDatabase makes a database as an older release would, with no checksum or census that could stand in for the checks of its tree.
func writeDatabase(path string, values int64, compacted bool) error {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true, NoSync: true})
	if err != nil {
		return err
	}
	defer db.Close()
	for range 2 { // so that either root has all values
		err = db.Update(func(tx *bbolt.Tx) error {
			member, _ := Seat{ID: 7, Name: "a", Address: "127.0.0.1:7700"}.member()
			record, _ := json.Marshal(member)
			members, _ := tx.CreateBucketIfNotExists(schema.Members.Name())
			err := members.Put([]byte(member.ID.String()), record)
			if compacted {
				meta, _ := tx.CreateBucketIfNotExists(schema.Meta.Name())
				_ = meta.Put(schema.ScheduledCompactKeyName, mvcc.RevToBytes(mvcc.Revision{Main: values / 2}, mvcc.NewRevBytes()))
			}
			keys, _ := tx.CreateBucketIfNotExists(schema.Key.Name())
			for n := int64(1); n <= values && err == nil; n++ {
				value, _ := proto.Marshal(&mvccpb.KeyValue{Key: fmt.Append(nil, n), ModRevision: n, Version: 1, Value: make([]byte, 300)})
				err = keys.Put(mvcc.RevToBytes(mvcc.Revision{Main: n}, mvcc.NewRevBytes()), value)
			}
			return err
		})
	}
	return err
}

// useDatabase fails where etcd would, or if values are missing.
func useDatabase(path string, values int) error {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true}) // which panics on a tree that is out of order
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		if keys := tx.Bucket(schema.Key.Name()); keys == nil || keys.Stats().KeyN != values {
			return fmt.Errorf("it lacks some of %d values", values)
		}
		return tx.Bucket(schema.Members.Name()).ForEach(func(_, record []byte) error { return json.Unmarshal(record, new(membership.Member)) })
	})
}

func TestAWrongBitInADatabasesStructureIsNoticedOrHarmless(t *testing.T) {
	long.AndWithRace(t)
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted=", compacted), func(t *testing.T) { flipStructure(t, compacted) })
	}
}

func flipStructure(t *testing.T, compacted bool) {
	const values = 30
	path := filepath.Join(t.TempDir(), "db")
	if err := writeDatabase(path, values, compacted); err != nil {
		t.Fatal(err)
	}
	sound, _ := os.ReadFile(path)
	random, noticed := rand.New(rand.NewPCG(1, 0)), 0
	for at := 2 * os.Getpagesize(); at < len(sound); at++ {
		page := sound[at-at%os.Getpagesize():]
		if at%os.Getpagesize() > 260 || binary.NativeEndian.Uint16(page[10:]) == 0 {
			continue
		}
		damaged := slices.Clone(sound)
		damaged[at] ^= 1 << random.IntN(8)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readDatabaseSafely(path); err != nil {
			noticed++
		} else if err := useDatabase(path, values); err != nil {
			t.Fatalf("byte %d passes, but: %v", at, err)
		}
	}
	_ = os.WriteFile(path, sound, 0o600)
	if _, err := readDatabase(path); err != nil || noticed == 0 {
		t.Errorf("%d bits were noticed; without any: %v", noticed, err)
	}
}

// The test above draws one bit of each byte, and misses these. A root that counts no buckets, or that
// names one leaf as all the values, leaves a perfect tree. A census would be among what is lost,
// so only another member can show it.
func TestNoWrongBitInADatabasesRootHidesValues(t *testing.T) {
	const values = 30
	for _, compacted := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "db")
		if err := writeDatabase(path, values, compacted); err != nil {
			t.Fatal(err)
		}
		sound, _ := os.ReadFile(path)
		root := int(uint64At(sound, headerBytes+16)) * os.Getpagesize()
		if uint64At(sound[os.Getpagesize():], headerBytes+48) > uint64At(sound, headerBytes+48) { // the later transaction
			root = int(uint64At(sound[os.Getpagesize():], headerBytes+16)) * os.Getpagesize()
		}
		for bit := range 8 * 80 {
			damaged := slices.Clone(sound)
			damaged[root+bit/8] ^= 1 << (bit % 8)
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			h, err := readDatabaseSafely(path)
			if err != nil {
				continue
			}
			if err := useDatabase(path, values); err != nil && isCopiedOver(h, values) {
				t.Errorf("compacted: %t: bit %d of the root passes, but %v", compacted, bit, err)
			}
		}
		_ = os.WriteFile(path, sound, 0o600)
		if h, err := readDatabase(path); err != nil || !isCopiedOver(h, values) {
			t.Errorf("compacted: %t: the sound database is passed over: %v", compacted, err)
		}
	}
}

// isCopiedOver reports whether a member with this database, and the freshest log, bootstraps beside two sound ones.
func isCopiedOver(h history, soundRevision int64) bool {
	roster, s := []string{"a", "b", "c"}, survey{}
	for _, name := range roster {
		disk := DiskStatus{Epoch: 1, Term: 1, Index: 50, Roster: roster, Applied: h.Index, Revision: soundRevision}
		if name == "a" {
			disk.Index, disk.Revision = 51, h.revision
		}
		s[name] = Status{Name: name, Roster: roster, Session: name, Disk: disk}
	}
	bootstrapper, _ := s.bootstrapper(roster)
	return bootstrapper.Name == "a"
}

func TestADatabaseThatHasAppliedFewerEntriesHidesNoValues(t *testing.T) {
	ahead, behind := Status{Disk: DiskStatus{Applied: 60, Revision: 40}}, Status{Disk: DiskStatus{Applied: 50, Revision: 30}}
	s := survey{"a": ahead, "b": behind}
	if s.hidesValues(ahead) || s.hidesValues(behind) {
		t.Error("a sound disk counts as lost")
	}
	if behind.Disk.Revision--; !s.hidesValues(behind) {
		t.Error("ten entries have made eleven revisions")
	}
}

// readDatabaseSafely recovers as readHistory does.
func readDatabaseSafely(path string) (h history, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("damaged: %v", cause)
		}
	}()
	return readDatabase(path)
}
