package health

import (
	"context"
	"crypto/rand"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

func TestAnIdleWorkerFindsOutThatItIsCutFromTheStoreOnlyIfItIsAskedTo(t *testing.T) {
	for _, asked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			away := storetest.New().View(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
			m := New(away, t.TempDir(), nil, slog.New(slog.DiscardHandler))
			m.Heard(&wire.Grants{TryStore: asked})
			ctx, cancel := context.WithTimeout(t.Context(), timing.BarAfter-time.Second)
			defer cancel()
			m.Store.run(ctx, rand.Text, m.log)
			if fails := m.Store.Failing() > timing.WellBelow; fails != asked {
				t.Errorf("asked: %v. The store has failed it for %v", asked, m.Store.Failing())
			}
		})
	}
}
