package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/member"
	"github.com/harborlight/fairshare/internal/ports/portstest"
	"github.com/harborlight/fairshare/internal/store"
)

func TestMemoryKV(t *testing.T) {
	cluster := ledgertest.NewCluster()
	testKV(t, cluster.Client(0), cluster.Compact)
}

func TestEtcdKV(t *testing.T) {
	address := portstest.Coordinator(t)
	m := must(member.Start(t.Context(), member.Config{
		Name: "a", Dir: t.TempDir(), Listen: address, Advertise: address, Peers: map[string]string{"a": address},
		Secret: "a secret for the tests of this package", Store: must(store.Open(t.Context(), "file://"+t.TempDir())),
		Log: slog.New(slog.DiscardHandler),
	}))
	defer m.Close()
	kv := ledger.Etcd{Client: m.Client()}
	testKV(t, kv, func() {
		must(m.Client().Compact(t.Context(), must(kv.Revision(t.Context())), clientv3.WithCompactPhysical()))
	})
}

func testKV(t *testing.T, kv ledger.KV, compact func()) {
	ctx := t.Context()
	set := func(key string, conditions ...ledger.Condition) ledger.Txn {
		return ledger.Txn{If: conditions, Then: []ledger.Write{{Key: key, Value: []byte(key)}}}
	}
	apply := func(t *testing.T, want []bool, batch ...ledger.Txn) int64 {
		t.Helper()
		held, revision, err := kv.Apply(ctx, batch)
		if err != nil || !slices.Equal(held, want) {
			t.Fatalf("held %v, error %v; want %v", held, err, want)
		}
		return revision
	}

	t.Run("a batch is judged against the state before it", func(t *testing.T) {
		absent := ledger.Condition{Key: "a"}
		first := apply(t, []bool{true, true, false}, set("a", absent), set("b", absent), set("c", ledger.Condition{Key: "a", Revision: 1}))
		if second := apply(t, []bool{false, true}, set("c", absent), set("b", ledger.Condition{Key: "a", Revision: first})); second != first+1 {
			t.Errorf("revision %d follows %d", second, first)
		}
	})
	t.Run("conditions are checked without writes", func(t *testing.T) {
		before := must(kv.Revision(ctx))
		if after := apply(t, []bool{false}, ledger.Txn{If: []ledger.Condition{{Key: "a"}}}); after != before {
			t.Errorf("revision %d, want %d", after, before)
		}
	})
	t.Run("a version counts writes", func(t *testing.T) {
		for _, want := range []bool{true, true, false} {
			apply(t, []bool{want}, set("counter", ledger.Condition{Key: "counter", VersionBelow: 2}))
		}
	})
	t.Run("no key is written twice", func(t *testing.T) {
		if _, _, err := kv.Apply(ctx, []ledger.Txn{set("a"), set("a")}); err == nil {
			t.Error("no error")
		}
	})
	t.Run("the largest batch of a lane fits", func(t *testing.T) {
		batch := make([]ledger.Txn, 2048)
		for i := range batch {
			batch[i] = set(fmt.Sprint("many", i))
		}
		for i := range 1024 {
			batch[0].Then = append(batch[0].Then, ledger.Write{Key: fmt.Sprint("large", i), Value: make([]byte, 3<<10)})
		}
		apply(t, slices.Repeat([]bool{true}, len(batch)), batch...)
	})
	t.Run("a watch carries on from a snapshot", func(t *testing.T) {
		entries, revision, err := kv.Snapshot(ctx)
		check(err)
		if !slices.ContainsFunc(entries, func(e ledger.Entry) bool { return e.Key == "b" && string(e.Value) == "b" && e.Version == 2 }) {
			t.Error("the snapshot lacks a key")
		}
		apply(t, []bool{true, true}, set("d"), ledger.Txn{Then: []ledger.Write{{Key: "a", Delete: true}}})
		ctx, stop := context.WithCancel(ctx)
		var got string
		_ = kv.Watch(ctx, revision, func(entries []ledger.Entry) {
			for _, e := range entries {
				got += fmt.Sprintf("%s=%s v%d +%d; ", e.Key, e.Value, e.Version, e.Revision-revision)
			}
			stop()
		})
		stop()
		if want := "d=d v1 +1; a= v0 +1; "; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	})
	t.Run("a watch that is too far behind says so", func(t *testing.T) {
		compact()
		if err := kv.Watch(ctx, 1, func([]ledger.Entry) { t.Error("a delivery") }); !errors.Is(err, ledger.ErrCompacted) {
			t.Errorf("got %v", err)
		}
	})
}
