package member_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/member"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/long"
)

const markerKey, markerValue = "the-key/", "the value"

func writeMarker(t *testing.T, m *member.Member) {
	(&cluster{t: t}).eventually("a write", func() bool {
		data := &kv.Etcd{Client: m.Client()}
		_, _ = data.Attach(t.Context()) // if this fails, so does the write
		// A database of less than a page may be read from a copy in memory, which flipBit would not reach.
		filler := kv.Write{Key: "filler", Value: make([]byte, 64<<10)}
		_, _, err := data.Apply(t.Context(), []kv.Txn{{Then: []kv.Write{{Key: markerKey, Value: []byte(markerValue)}, filler}}})
		return err == nil
	})
}

// hasMarker waits until a member answers.
func hasMarker(t *testing.T, m *member.Member) bool {
	var entries []kv.Entry
	(&cluster{t: t}).eventually("a read", func() bool {
		data := &kv.Etcd{Client: m.Client()}
		_, err := data.Attach(t.Context())
		if err == nil {
			entries, _, err = data.Snapshot(t.Context())
		}
		return err == nil
	})
	return slices.ContainsFunc(entries, func(e kv.Entry) bool { return e.Key == markerKey && string(e.Value) == markerValue })
}

// flipBit changes a bit of each copy of a text in a member's database, once that has any.
func flipBit(t *testing.T, cfg member.Config, text string) {
	c := &cluster{t: t}
	c.eventually("the database to have "+text, func() (found bool) {
		files, _ := filepath.Glob(cfg.Dir + "/ledger/etcd-*/member/snap/db")
		for _, name := range files {
			data, _ := os.ReadFile(name)
			file, err := os.OpenFile(name, os.O_WRONLY, 0)
			c.must(err)
			for at := bytes.Index(data, []byte(text)); at >= 0; at = bytes.Index(data, []byte(text)) {
				data[at] ^= 1
				_, err := file.WriteAt(data[at:at+1], int64(at))
				c.must(err)
				found = true
			}
			c.must(file.Close())
		}
		return found
	})
}

func closeAll(members []*member.Member) {
	for _, m := range members {
		m.Close()
	}
}

func wantMarker(t *testing.T, members []*member.Member) {
	t.Helper()
	for _, m := range members {
		if !hasMarker(t, m) {
			t.Fatalf("%s has lost the value", m.Status().Name)
		}
	}
}

func TestOneWrongBitIsNotCopiedOverTheGoodDisks(t *testing.T) {
	long.AndWithRace(t)
	configs := inProcess(t, 3)
	members := startAll(t, configs...)
	writeMarker(t, members[0])
	for i, text := range []string{markerValue, markerKey, markerValue} {
		wantMarker(t, members)
		members[(i+1)%3].Close() // The bad disk is then among the freshest.
		members[(i+2)%3].Close()
		members[i].Close()
		flipBit(t, configs[i], text)
		members = startAll(t, configs...)
	}
	wantMarker(t, members)
}

func TestALeaderDoesNotHandItsDamageToAMemberThatRejoins(t *testing.T) {
	long.AndWithRace(t)
	configs := inProcess(t, 3)
	members := startAll(t, configs...)
	writeMarker(t, members[0])
	wantMarker(t, members)
	closeAll(members)
	members = startAll(t, configs...) // The log no longer has the value, so a newcomer is sent a database.
	var leader int
	(&cluster{t: t}).eventually("a leader", func() bool {
		leader = slices.IndexFunc(members, (*member.Member).IsLeader)
		return leader >= 0
	})
	flipBit(t, configs[leader], markerValue)
	other := (leader + 1) % 3
	members[other].Close()
	members[other] = startAll(t, configs[other])[0]
	wantMarker(t, members)
}

func TestALoneCoordinatorKeepsItsDamagedDiskAndTurnsToTheStore(t *testing.T) {
	cfg := inProcess(t, 1)[0]
	m := startAll(t, cfg)[0]
	writeMarker(t, m)
	cluster := m.Status().Cluster
	m.Close()
	startAll(t, cfg)[0].Close() // or its log would still have all that the database has
	flipBit(t, cfg, markerValue)
	if err := store.Write(t.Context(), cfg.Store, "ledger/0000000001-0000000000000001/0000000000001-0000000000000.snapshot", nil); err != nil {
		t.Fatal(err)
	}
	m = startAll(t, cfg)[0]
	reply, err := m.Client().Get(t.Context(), markerKey)
	if err != nil || len(reply.Kvs) > 0 || m.Status().Cluster != cluster {
		t.Errorf("it serves %v, %v, as cluster %s; want an empty ledger of %s, for the backup to restore", reply, err, m.Status().Cluster, cluster)
	}
	if _, err := os.Stat(cfg.Dir + "/ledger/kept/member/snap/db"); err != nil {
		t.Error(err)
	}
}

func TestOneWrongBitFromAReleaseWithoutChecksumsIsOutvoted(t *testing.T) {
	long.AndWithRace(t)
	configs := inProcess(t, 3)
	members := startAll(t, configs...)
	(&cluster{t: t}).eventually("a write", func() bool {
		_, err := members[0].Client().Put(t.Context(), markerKey, markerValue)
		return err == nil
	})
	for i := range configs {
		wantMarker(t, members)
		members[(i+1)%3].Close()
		members[(i+2)%3].Close()
		members[i].Close()
		flipBit(t, configs[i], markerValue)
		members = startAll(t, configs...)
	}
	wantMarker(t, members)
}

// hideValues lowers the count of values in each leaf of a member's database that has a text.
func hideValues(t *testing.T, cfg member.Config, text string) {
	const header, leaf = 16, 2
	c := &cluster{t: t}
	c.eventually("the database to have "+text, func() (found bool) {
		files, _ := filepath.Glob(cfg.Dir + "/ledger/etcd-*/member/snap/db")
		for _, name := range files {
			data, _ := os.ReadFile(name)
			file, err := os.OpenFile(name, os.O_WRONLY, 0)
			c.must(err)
			for at := 0; at+os.Getpagesize() <= len(data); at += os.Getpagesize() {
				page := data[at : at+os.Getpagesize()]
				if binary.NativeEndian.Uint16(page[8:]) == leaf && bytes.Contains(page[header:], []byte(text)) {
					_, err := file.WriteAt(binary.NativeEndian.AppendUint16(nil, binary.NativeEndian.Uint16(page[10:])-1), int64(at+10))
					c.must(err)
					found = true
				}
			}
			c.must(file.Close())
		}
		return found
	})
}

// dropValue takes a value out of a stopped member's database, as a page from an earlier time would, and leaves a perfect tree.
func dropValue(t *testing.T, cfg member.Config, text string) {
	c := &cluster{t: t}
	files, _ := filepath.Glob(cfg.Dir + "/ledger/etcd-*/member/snap/db")
	for _, name := range files {
		db, err := bbolt.Open(name, 0o600, nil)
		c.must(err)
		c.must(errors.Join(db.Update(func(tx *bbolt.Tx) error {
			values := tx.Bucket([]byte("key")).Cursor()
			for revision, value := values.Last(); revision != nil; revision, value = values.Prev() {
				if bytes.Contains(value, []byte(text)) {
					return values.Delete()
				}
			}
			return errors.New("the database lacks the value")
		}), db.Close()))
	}
}

// writeCounted writes keys that fill many pages, and then what a leader's pulse would. It returns how many keys there are.
func writeCounted(t *testing.T, m *member.Member) int {
	var txn kv.Txn
	for i := range 100 {
		txn.Then = append(txn.Then, kv.Write{Key: fmt.Sprint("counted/", i), Value: make([]byte, 300)})
	}
	txn.Then[50].Value = []byte(markerValue)
	(&cluster{t: t}).eventually("a census", func() bool {
		data, state := &kv.Etcd{Client: m.Client()}, rules.NewState(rules.Config{})
		_, _ = data.Attach(t.Context()) // if this fails, so does the write
		_, _, writeErr := data.Apply(t.Context(), []kv.Txn{txn})
		entries, revision, readErr := data.Snapshot(t.Context())
		load, _ := state.PrepareLoad(entries, revision)
		load(time.Now())
		pulse, _ := state.Decide(rules.Env{}, func(s *rules.State, t *rules.Tx) error {
			s.Workers.Pulse(t)
			return nil
		})
		_, _, err := data.Apply(t.Context(), []kv.Txn{pulse})
		return errors.Join(writeErr, readErr, err) == nil
	})
	return len(txn.Then) + 1
}

func wantKeys(t *testing.T, members []*member.Member, want int) {
	t.Helper()
	for _, m := range members {
		var reply *clientv3.GetResponse
		(&cluster{t: t}).eventually("a read", func() bool {
			reply, _ = m.Client().Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithCountOnly())
			return reply != nil
		})
		if int(reply.Count) != want {
			t.Fatalf("%s has %d keys of %d", m.Status().Name, reply.Count, want)
		}
	}
}

func TestADiskThatHasLostAWholeValueIsNotCopied(t *testing.T) {
	long.AndWithRace(t)
	configs := inProcess(t, 3)
	members := startAll(t, configs...)
	keys := writeCounted(t, members[0])
	for i := range configs {
		wantKeys(t, members, keys)
		members[(i+1)%3].Close()
		members[(i+2)%3].Close()
		members[i].Close()
		dropValue(t, configs[i], markerValue)
		members = startAll(t, configs...)
	}
	wantKeys(t, members, keys)

	var leader int
	(&cluster{t: t}).eventually("a leader", func() bool {
		leader = slices.IndexFunc(members, (*member.Member).IsLeader)
		return leader >= 0
	})
	hideValues(t, configs[leader], markerValue)
	other := (leader + 1) % 3
	members[other].Close()
	members[other] = startAll(t, configs[other])[0]
	wantKeys(t, members, keys)
}
