package worker

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wait"
)

const (
	// After storeDoubt without a success, a worker tests the store itself.
	storeDoubt = 2 * time.Second
	// A call that took tooSlow, a little less than the leader bears, is no sign of health. Or a worker
	// that lost its crawls for one such call would get others after it, and lose them to the next.
	tooSlow = 8 * time.Second
)

var errNoAnswer = errors.New("no answer yet")

// watchedStore notices when uploads or reads stop getting through. Reads count
// too, since a worker that cannot load its partitions has nothing to upload.
type watchedStore struct {
	store.Store
	uploads, reads streak
	fullAt         atomic.Pointer[time.Time] // when an upload last found no room
}

// A streak is the calls of one kind since the last that succeeded in good time.
type streak struct {
	mu      sync.Mutex
	since   time.Time // of the first
	lastErr error
}

func (s *streak) watch(ctx context.Context, call func() error) error {
	began := time.Now()
	s.mu.Lock()
	if s.since.IsZero() {
		s.since = began
	}
	s.mu.Unlock()

	err := call()

	s.mu.Lock()
	defer s.mu.Unlock()
	switch answered := err == nil || errors.Is(err, store.ErrNotFound); {
	case answered && time.Since(began) < tooSlow:
		s.since, s.lastErr = time.Time{}, nil
	case !answered && ctx.Err() == nil:
		s.lastErr = err
	}
	return err
}

func (s *streak) length() (time.Duration, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since.IsZero() {
		return 0, nil
	}
	return time.Since(s.since), s.lastErr
}

func (s *watchedStore) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	err := s.uploads.watch(ctx, func() error { return s.Store.Put(ctx, name, data, size) })
	if errors.Is(err, store.ErrFull) {
		s.fullAt.Store(new(time.Now()))
	}
	return err
}

// full outlasts the pause between two tries, since smaller uploads may succeed meanwhile.
func (s *watchedStore) full() bool {
	at := s.fullAt.Load()
	return at != nil && time.Since(*at) < 3*time.Second
}

func (s *watchedStore) Get(ctx context.Context, name string, offset, length int64) (body io.ReadCloser, err error) {
	err = s.reads.watch(ctx, func() (err error) {
		body, err = s.Store.Get(ctx, name, offset, length)
		return err
	})
	return body, err
}

// failing returns for how long no upload, or no read, has succeeded, and the latest errors.
func (s *watchedStore) failing() (time.Duration, error) {
	uploads, uploadErr := s.uploads.length()
	reads, readErr := s.reads.length()
	return max(uploads, reads), errors.Join(uploadErr, readErr)
}

// probeStore finds out when a store that seems to fail works after all: the call
// in doubt may just be large, or stuck, or its crawl may have been taken away. A
// probe does not wait for the one before it, which may be stuck too.
func (t *tenure) probeStore() {
	var warned time.Time
	for wait.Sleep(t.ctx, storeDoubt) {
		failing, err := t.store.failing()
		if failing <= storeDoubt {
			continue
		}
		if time.Since(warned) > storePatience {
			warned = time.Now()
			t.log.Warn("calls to the store are not getting through", "for", failing.Round(time.Second), "error", cmp.Or(err, errNoAnswer))
		}
		t.running.Go(t.probe)
	}
}

// probe leaves it to the store to keep the score.
func (t *tenure) probe() {
	ctx, cancel := context.WithTimeout(t.ctx, storePatience)
	defer cancel()
	name := t.newName()
	_ = t.store.Put(ctx, name, strings.NewReader("?"), 1)
	if body, err := t.store.Get(ctx, name, 0, 1); err == nil {
		body.Close()
	}
}
