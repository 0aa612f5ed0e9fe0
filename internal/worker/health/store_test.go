package health

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/timing"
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

// A link uploads so many bytes a second.
type link struct {
	store.Store
	rate *atomic.Int64
}

func (l link) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if !wait.Sleep(ctx, time.Duration(size)*time.Second/time.Duration(l.rate.Load())) {
		return ctx.Err()
	}
	return l.Store.Put(ctx, name, data, size)
}

// Probes of one byte get through in every case.
func TestUploadsThatOnlyTrickleCountAsFailing(t *testing.T) {
	for name, c := range map[string]struct {
		size, rate int64
		failing    bool
	}{"a trickle": {1 << 20, 8000, true}, "a large upload on a poor link": {1 << 30, 1 << 20, false}} {
		synctest.Test(t, func(t *testing.T) {
			var rate atomic.Int64
			rate.Store(c.rate)
			watched := &Store{Store: link{storetest.New(), &rate}}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go watched.run(ctx, func() string { return rand.Text() }, slog.New(slog.DiscardHandler))
			go watched.Put(ctx, "pack", strings.NewReader(""), c.size)
			time.Sleep(time.Minute)
			if failing := watched.Failing(); (failing >= timing.BarAfter) != c.failing {
				t.Errorf("%s has been failing for %v", name, failing)
			}
			rate.Store(1 << 20)
			if time.Sleep(20 * time.Second); watched.Failing() > 0 {
				t.Errorf("%s still fails once the link is good", name)
			}
		})
	}
}

func TestAProbeTellsAStoreThatKeepsItWaitingFromOneThatIsOutOfReach(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	swamped := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer swamped.Close()
	swamped.Config.SetKeepAlivesEnabled(false) // On a kept connection that has just been closed, a probe fails without dialling.
	objects, err := store.Open(t.Context(), "s3://archive?endpoint="+swamped.URL)
	if err != nil {
		t.Fatal(err)
	}
	s := &Store{Store: objects}
	for _, reachable := range []bool{true, false} {
		err := store.Probe(s.traced(t.Context()), s, "probe")
		if dialing := s.dialing.since.Load() != nil; err == nil || dialing == reachable {
			t.Errorf("reachable: %v; it waits for a connection: %v; the probe's error is %v", reachable, dialing, err)
		}
		swamped.Close()
	}
}
