package health

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// fullMemory outlasts the pause between two tries of an upload, since smaller ones may succeed meanwhile.
const fullMemory = 3 * time.Second

const (
	// testBytes are stored to see whether reads are garbled, or uploads trickle.
	testBytes = 64 << 10
	// Uploads trickle if those take so much longer than one byte does.
	trickleTime = 4 * time.Second
)

// A Store notices when uploads or reads stop getting through. Reads count too,
// since a worker that cannot load its partitions has nothing to upload.
type Store struct {
	store.Store
	uploads, reads streak
	garbled        streak       // reads succeed, but bring other bytes than were written
	trickling      streak       // small uploads get through, and larger ones hardly do
	overdue        atomic.Int32 // uploads that have been running for long
	dialing        streak       // of probes
	doubted        atomic.Bool
	asked          atomic.Bool               // by the leader, to probe although nothing fails
	fullAt         atomic.Pointer[time.Time] // when an upload last found no room
	swampedAt      atomic.Pointer[time.Time] // or was throttled, or stood in a queue
}

// watch counts a call as failing from its start, since a store that is cut off may never answer.
// A slow success does not end that, or the worker would be given crawls only to lose them to the next call.
func watch(calls *streak, call func() error) error {
	began := time.Now()
	calls.begin()
	err := call()
	if (err == nil || errors.Is(err, store.ErrNotFound)) && time.Since(began) < timing.StoreTooSlow {
		calls.end()
	}
	return err
}

// Put is the store's own.
func (s *Store) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	overdue := time.AfterFunc(timing.StoreTooSlow, func() { s.overdue.Add(1) })
	defer func() {
		if !overdue.Stop() {
			s.overdue.Add(-1)
		}
	}()
	began := time.Now()
	err := watch(&s.uploads, func() error { return s.Store.Put(ctx, name, data, size) })
	if store.IsThrottled(err) || err == nil && size <= testBytes && time.Since(began) > timing.ProbeAfter/2 {
		s.swampedAt.Store(new(time.Now()))
	}
	if errors.Is(err, store.ErrFull) {
		s.fullAt.Store(new(time.Now()))
	}
	return err
}

// Get is the store's own.
func (s *Store) Get(ctx context.Context, name string, offset, length int64) (body io.ReadCloser, err error) {
	err = watch(&s.reads, func() (err error) {
		body, err = s.Store.Get(ctx, name, offset, length)
		return err
	})
	return body, err
}

// Failing returns for how long no upload, or no read, has succeeded.
func (s *Store) Failing() time.Duration {
	return max(s.uploads.length(), s.reads.length(), s.garbled.length(), s.trickling.length())
}

// Doubt has the worker's reads tested soon, since some have brought the wrong bytes.
func (s *Store) Doubt() { s.doubted.Store(true) }

// Garbles reads back an object that it stores under a fresh name, and reports whether it has got other bytes.
// Only that tells damage in the store from a fault on this worker's way to it.
func (s *Store) Garbles(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.BorrowerUploadTimeout)
	defer cancel()
	written := make([]byte, testBytes)
	rand.Read(written)
	if store.Write(ctx, s, name, written) != nil {
		return false
	}
	read, err := store.Read(ctx, s, name)
	switch {
	case err != nil:
		return false
	case bytes.Equal(read, written):
		s.garbled.end()
		return false
	}
	s.garbled.begin()
	return true
}

// watchForTrickle measures the way to the store while an upload takes long. A store that is swamped
// or away is as slow for one byte as for many, and a large upload on a good link leaves room for another.
func (s *Store) watchForTrickle(ctx context.Context, newName func() string) {
	upload := func(size int) (took time.Duration, err error) {
		bounded, cancel := context.WithTimeout(ctx, 2*trickleTime)
		defer cancel()
		began := time.Now()
		err = store.Write(bounded, s.Store, newName(), make([]byte, size))
		return time.Since(began), err
	}
	for wait.Sleep(ctx, timing.ProbeAfter) {
		if s.overdue.Load() <= 0 && s.trickling.length() == 0 {
			continue
		}
		if small, err := upload(1); err != nil || small > trickleTime/2 {
			s.trickling.end()
		} else if large, _ := upload(testBytes); large > small+trickleTime {
			s.trickling.begin()
		} else {
			s.trickling.end()
		}
	}
}

// traced has a probe note whether it gets as far as the store. One that is swamped still takes connections.
func (s *Store) traced(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectStart:         func(string, string) { s.dialing.begin() },
		GotFirstResponseByte: s.dialing.end,
		ConnectDone: func(_, _ string, err error) {
			if err == nil {
				s.dialing.end()
			}
		},
	})
}

// unconnected reports whether probes have been trying in vain to connect for a while.
func (s *Store) unconnected() bool { return s.dialing.length() > timing.WellBelow }

// isSwamped reports whether the store answers, but has too much to do. Every worker's probes would keep it so.
func (s *Store) isSwamped() bool {
	at := s.swampedAt.Load()
	return at != nil && time.Since(*at) < timing.BorrowerUploadTimeout
}

func (s *Store) full() bool {
	at := s.fullAt.Load()
	return at != nil && time.Since(*at) < fullMemory
}

// run finds out when a store that seems to fail works after all: the call in doubt may
// just be large, or stuck, or its crawl may have been taken away. A probe does not wait
// for the one before it, which may be stuck too.
func (s *Store) run(ctx context.Context, newName func() string, log *slog.Logger) {
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { s.watchForTrickle(ctx, newName) })
	var warnAt, probed time.Time
	for wait.Sleep(ctx, timing.ProbeAfter) {
		if s.doubted.Swap(false) || s.garbled.length() > 0 {
			probes.Go(func() { s.Garbles(ctx, newName()) })
		}
		if max(s.uploads.length(), s.reads.length()) <= timing.ProbeAfter && !s.asked.Load() {
			s.dialing.end()
			continue
		}
		if s.isSwamped() && time.Since(probed) < timing.StoreTooSlow {
			continue
		}
		probed = time.Now()
		warn := time.Now().After(warnAt)
		if warn {
			warnAt = time.Now().Add(timing.BorrowerUploadTimeout)
		}
		probes.Go(func() {
			bounded, cancel := context.WithTimeout(ctx, timing.BorrowerUploadTimeout)
			defer cancel()
			if err := store.Probe(s.traced(bounded), s, newName()); err != nil && warn && ctx.Err() == nil {
				log.Warn("calls to the store are not getting through", "for", s.Failing().Round(time.Second), "error", err)
			}
		})
	}
}
