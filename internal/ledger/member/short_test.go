package member

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
)

// usedDisk returns the configuration of a lone member that has stopped. It has a key that only its database holds.
func usedDisk(t *testing.T) Config {
	ctx, address := t.Context(), portstest.Coordinator(t)
	bucket, err := store.Open(ctx, "file://"+t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{
		Name: "a", Dir: t.TempDir(), Listen: address, Advertise: address,
		Secret: "a secret for the tests of this package", Store: bucket, Log: slog.New(slog.DiscardHandler),
	}
	for i := range 2 { // The second start begins a new log.
		m, err := Start(ctx, cfg)
		if err != nil {
			t.Fatal(err)
		}
		if i == 0 {
			_, err = m.Client().Put(ctx, "key", "value")
		}
		m.Close()
		if err != nil {
			t.Fatal(err)
		}
	}
	return cfg
}

// onLine is a log's output.
type onLine func(string)

func (f onLine) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

// It restarts a member in this process, so it must not be parallel: see inProcess.
func TestADatabaseThatIsLockedForAWhileIsNotDamaged(t *testing.T) {
	cfg := usedDisk(t)
	paths, _ := filepath.Glob(filepath.Join(cfg.Dir, "ledger", dataPrefix+"*", "member", "snap", "db"))
	if len(paths) != 1 {
		t.Fatalf("the databases are %v", paths)
	}
	holder, err := bbolt.Open(paths[0], 0o600, nil)
	if err != nil {
		t.Fatal(err)
	}
	release := sync.OnceValue(holder.Close)
	defer release()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	cfg.Log = slog.New(slog.NewTextHandler(onLine(func(line string) {
		if strings.Contains(line, "counts as empty") {
			t.Error(line)
			giveUp()
		} else if strings.Contains(line, "ledger: waiting") {
			release()
		}
	}), nil))
	m, err := Start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if got, err := m.Client().Get(ctx, "key"); err != nil || got.Count != 1 {
		t.Errorf("the key is %v, %v", got, err)
	}
}

// The limit is the whole process's, so no other test may run meanwhile.
func TestADiskThatCannotBeReadForLackOfFilesIsNotDamaged(t *testing.T) {
	cfg := usedDisk(t)
	disk, err := openDisk(cfg.Dir, cfg.Log)
	if err != nil {
		t.Fatal(err)
	}
	defer disk.close()
	m := &Member{cfg: cfg, disk: disk}
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	own, refusal := m.beginSession()
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if s := m.Status(); own != nil || refusal == nil || s.Session != "" {
		t.Errorf("it shows the others %+v, after the error %v", s.Disk, refusal)
	}
	if _, err := m.beginSession(); err != nil || m.Status().Disk.Index == 0 {
		t.Errorf("at the next try it shows %+v, %v", m.Status().Disk, err)
	}
}
