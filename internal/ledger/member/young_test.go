package member

import (
	"log/slog"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
)

// Until its next write, etcd shows what it has just committed twice: in the file, and in a copy of its buffer.
func TestADatabaseThatHasJustHadItsFirstCommitIsNotDamaged(t *testing.T) {
	ctx, address := t.Context(), portstest.Coordinator(t)
	bucket, err := store.Open(ctx, "file://"+t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	m, err := Start(ctx, Config{
		Name: "a", Dir: t.TempDir(), Listen: address, Advertise: address, Peers: map[string]string{"a": address},
		Secret: "a secret for the tests of this package", Store: bucket, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	data, node := &kv.Etcd{Client: m.Client()}, m.running()
	if _, err := data.Attach(ctx); err != nil {
		t.Fatal(err)
	}
	put := func(key string, value []byte) int64 {
		_, revision, err := data.Apply(ctx, []kv.Txn{{Then: []kv.Write{{Key: key, Value: value}}}})
		if err != nil {
			t.Fatal(err)
		}
		return revision
	}
	database := node.server.Backend()
	at := put("a", []byte("a"))
	put(kv.CensusKey, kv.Census{Revision: at, Sum: kv.Mark(kv.KeyDigest([]byte("a")), at)}.Encode())
	if err := node.checkDatabase(); err != nil { // Any read leaves that copy behind.
		t.Error("before the commit:", err)
	}
	database.ForceCommit()
	if err := node.checkDatabase(); err != nil {
		t.Error("after the commit:", err)
	}
}
