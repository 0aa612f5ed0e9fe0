package kv_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/member"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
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
	data := &kv.Etcd{Client: m.Client()}
	testKV(t, data, func() {
		must(m.Client().Compact(t.Context(), must(data.Revision(t.Context())), clientv3.WithCompactPhysical()))
	})
}

func testKV(t *testing.T, data kv.KV, compact func()) {
	ctx := t.Context()
	must(data.Attach(ctx))
	set := func(key string, conditions ...kv.Condition) kv.Txn {
		return kv.Txn{If: conditions, Then: []kv.Write{{Key: key, Value: []byte(key)}}}
	}
	apply := func(t *testing.T, want []bool, batch ...kv.Txn) int64 {
		t.Helper()
		held, revision, err := data.Apply(ctx, batch)
		if err != nil || !slices.Equal(held, want) {
			t.Fatalf("held %v, error %v; want %v", held, err, want)
		}
		return revision
	}

	t.Run("a batch is judged against the state before it", func(t *testing.T) {
		absent := kv.Condition{Key: "a"}
		first := apply(t, []bool{true, true, false}, set("a", absent), set("b", absent), set("c", kv.Condition{Key: "a", Revision: 1}))
		if second := apply(t, []bool{false, true}, set("c", absent), set("b", kv.Condition{Key: "a", Revision: first})); second != first+1 {
			t.Errorf("revision %d follows %d", second, first)
		}
	})
	t.Run("conditions are checked without writes", func(t *testing.T) {
		before := must(data.Revision(ctx))
		if after := apply(t, []bool{false}, kv.Txn{If: []kv.Condition{{Key: "a"}}}); after != before {
			t.Errorf("revision %d, want %d", after, before)
		}
	})
	t.Run("a version counts writes", func(t *testing.T) {
		for _, want := range []bool{true, true, false} {
			apply(t, []bool{want}, set("counter", kv.Condition{Key: "counter", VersionBelow: 2}))
		}
	})
	t.Run("no key is written twice", func(t *testing.T) {
		if _, _, err := data.Apply(ctx, []kv.Txn{set("a"), set("a")}); err == nil {
			t.Error("no error")
		}
	})
	t.Run("the largest batch of a lane fits", func(t *testing.T) {
		batch := make([]kv.Txn, 2048)
		for i := range batch {
			batch[i] = set(fmt.Sprint("many", i))
		}
		for i := range 1024 {
			batch[0].Then = append(batch[0].Then, kv.Write{Key: fmt.Sprint("large", i), Value: make([]byte, 3<<10)})
		}
		apply(t, slices.Repeat([]bool{true}, len(batch)), batch...)
	})
	t.Run("a watch carries on from a snapshot", func(t *testing.T) {
		entries, revision, err := data.Snapshot(ctx)
		check(err)
		if !slices.ContainsFunc(entries, func(e kv.Entry) bool { return e.Key == "b" && string(e.Value) == "b" && e.Version == 2 }) {
			t.Error("the snapshot lacks a key")
		}
		apply(t, []bool{true, true}, set("d"), kv.Txn{Then: []kv.Write{{Key: "a", Delete: true}}})
		ctx, stop := context.WithCancel(ctx)
		var got string
		_ = data.Watch(ctx, revision, func(entries []kv.Entry) {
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
		if err := data.Watch(ctx, 1, func([]kv.Entry) { t.Error("a delivery") }); !errors.Is(err, kv.ErrCompacted) {
			t.Errorf("got %v", err)
		}
	})
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
