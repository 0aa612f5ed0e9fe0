package member

import (
	"path/filepath"
	"testing"
	"time"

	etcdbackend "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

func TestADatabaseWhoseVersionIsJustBeingSetIsNotDamaged(t *testing.T) {
	cfg := etcdbackend.DefaultBackendConfig(zap.NewNop())
	cfg.Path, cfg.BatchInterval = filepath.Join(t.TempDir(), "db"), time.Hour
	database := etcdbackend.New(cfg)
	defer database.Close()
	tx := database.BatchTx()
	// etcd drops no repeats from its buffer if they are added behind a key that sorts before them.
	tx.Lock()
	for _, bucket := range []etcdbackend.Bucket{schema.Meta, schema.Cluster, schema.Members, schema.MembersRemoved} {
		tx.UnsafeCreateBucket(bucket)
	}
	tx.UnsafePut(schema.Meta, schema.MetaConsistentIndexKeyName, make([]byte, 8))
	tx.Unlock()
	put := func(versions ...string) error {
		tx.Lock()
		for _, version := range versions {
			tx.UnsafePut(schema.Meta, schema.MetaStorageVersionName, []byte(version))
		}
		tx.Unlock()
		return checkRecords(database)
	}
	if err := put("", "3.6.0", "3.7.0"); err != nil { // as etcd does in a new database
		t.Error(err)
	}
	if put("3/7.0") == nil {
		t.Error("a wrong bit in the version was not noticed")
	}
}
