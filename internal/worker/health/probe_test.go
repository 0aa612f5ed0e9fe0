package health

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestWorkerThatCannotReadSaysSoUntilItCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := storetest.New()
		m := New(objects, t.TempDir(), nil, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { m.Run(ctx, func() string { return "probe" }) })
		objects.SetHook(func(call storetest.Call) (f storetest.Fault) {
			if call.Op == storetest.Get {
				f.Delay = time.Hour
			}
			return f
		})
		running.Go(func() { _, _ = m.Store.Get(ctx, "log", 0, 1) })
		time.Sleep(9 * time.Second)
		if failing := m.Store.Failing(); failing != 9*time.Second {
			t.Errorf("failing for %v", failing)
		}
		objects.SetHook(nil) // the calls that are stuck stay so
		time.Sleep(2 * time.Second)
		if failing := m.Store.Failing(); failing > 0 {
			t.Errorf("still failing, for %v", failing)
		}
	})
}

func TestADiskFailsForAsLongAsOneOfTheWorkersFoldersTakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broken := filepath.Join(t.TempDir(), "frontier")
		if err := os.WriteFile(broken, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		m := New(storetest.New(), t.TempDir(), nil, slog.New(slog.DiscardHandler), broken)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go m.probeDisk(ctx)
		m.DiskFailed()
		if time.Sleep(9 * time.Second); m.disk.length() != 9*time.Second {
			t.Errorf("failing for %v", m.disk.length())
		}
		os.Remove(broken)
		if time.Sleep(2 * time.Second); m.disk.length() > 0 {
			t.Errorf("still failing, for %v", m.disk.length())
		}
	})
}
