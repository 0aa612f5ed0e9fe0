package health

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestOnlyAQuickCallShowsThatTheStoreWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := storetest.New()
		watched := &Store{Store: objects}
		for _, step := range []struct{ takes, failing time.Duration }{
			{6 * time.Second, 0}, {12 * time.Second, 12 * time.Second}, {12 * time.Second, 24 * time.Second}, {time.Second, 0},
		} {
			objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: step.takes} })
			if err := watched.Put(t.Context(), "name", strings.NewReader("?"), 1); err != nil {
				t.Fatal(err)
			}
			if failing := watched.Failing(); failing != step.failing {
				t.Errorf("after a call of %v, the store has failed for %v; want %v", step.takes, failing, step.failing)
			}
		}
	})
}

// A trickle uploads 8 KB a second.
type trickle struct{ store.Store }

func (s trickle) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	time.Sleep(time.Duration(size) * time.Second / 8000)
	return s.Store.Put(ctx, name, data, size)
}

// Its probes of one byte get through at once.
func TestUploadsThatOnlyTrickleCountAsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		watched := &Store{Store: trickle{storetest.New()}}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go watched.run(ctx, func() string { return "probe" }, slog.New(slog.DiscardHandler))
		go watched.Put(ctx, "pack", strings.NewReader(strings.Repeat("?", size)), size)
		time.Sleep(time.Minute)
		var breach error
		if watched.Failing() < 10*time.Second {
			breach = errors.New("a pack has been on its way for a minute, and the worker reports no failure")
		}
		knownbug.Shows(t, "H11", breach)
		time.Sleep(2 * time.Minute)
	})
}
