package health

import (
	"context"
	"log/slog"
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
