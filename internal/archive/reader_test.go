package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"weak"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// The spans that were fetched beyond one that failed must not be taken for it.
func TestReadAfterAFailureFailsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		head, _ := commitRuns(t, s, 100, 100, 100)
		s.Corrupt(pack.Name(1, "1"), 50)
		manifest := Manifest{Crawl: "c", Head: head}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		reader, err := Open(ctx, s, func(context.Context) (Manifest, error) { return manifest, nil })
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		if _, err := io.CopyN(io.Discard, reader, manifest.Size()-200); err != nil {
			t.Fatal(err)
		}
		go func() {
			synctest.Wait() // until the third span is at hand, and the second is being read again
			cancel()
		}()
		for range 2 {
			if n, err := reader.Read(make([]byte, 100)); n != 0 || !errors.Is(err, context.Canceled) {
				t.Errorf("read %d bytes: %v", n, err)
			}
		}
	})
}

// The store's reads are the only source of spans, so it sees which of them anything still refers to.
type spyingStore struct {
	store.Store
	mu    sync.Mutex
	spans []weak.Pointer[byte]
}

func (s *spyingStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, name, offset, length)
	return spyingBody{body, s}, err
}

type spyingBody struct {
	io.ReadCloser
	s *spyingStore
}

func (b spyingBody) Read(p []byte) (int, error) {
	b.s.mu.Lock()
	defer b.s.mu.Unlock()
	if len(p) == pack.SpanBytes {
		b.s.spans = append(b.s.spans, weak.Make(&p[0]))
	}
	return b.ReadCloser.Read(p)
}

func (s *spyingStore) held() (spans int) {
	synctest.Wait()
	runtime.GC()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, span := range s.spans {
		if span.Value() != nil {
			spans++
		}
	}
	return spans
}

func TestPausedReadersShareOneBoundAndGoOnWhereTheyWere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 6 // spans
		s := &spyingStore{Store: storetest.New()}
		head, want := commitRuns(t, s, 100, 3*pack.SpanBytes, 7, 300<<10)
		manifest, shared := Manifest{Crawl: "c", Head: head}, Share(s, limit*pack.SpanBytes)
		want = append(manifest.info(), want...)
		var readers []*Reader
		for range 12 {
			r, err := Open(t.Context(), shared, func(context.Context) (Manifest, error) { return manifest, nil })
			if err == nil {
				_, err = io.CopyN(io.Discard, r, 1<<20)
			}
			if err != nil {
				t.Fatal(err)
			}
			readers = append(readers, r)
		}
		if held := s.held(); held > limit || held == 0 {
			t.Errorf("they hold %d spans", held)
		}
		for _, r := range readers {
			if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, want[1<<20:]) {
				t.Errorf("one went on with other bytes, or %v", err)
			}
			r.Close()
		}
		if held := s.held(); held > 0 {
			t.Errorf("%d spans are held after the last download", held)
		}
		runtime.KeepAlive(shared)
	})
}

func TestRotInTheHeaderOfASealedFileIsNeverServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		head, _ := commitRuns(t, s, 100)
		request, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 1})
		if err != nil {
			t.Fatal(err)
		}
		for at := range request.File.HeaderBytes {
			s.Corrupt(request.File.Object, at)
			if _, err := OpenFile(t.Context(), s, request.File, nil); !errors.Is(err, pack.ErrDamaged) {
				t.Errorf("with byte %d wrong: %v", at, err)
			}
			s.Corrupt(request.File.Object, at)
		}
	})
}
