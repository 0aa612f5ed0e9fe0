package archive

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

// pieceBytes is how much of a span a Reader of a Shared store keeps for itself.
const pieceBytes = 256 << 10

// A Shared store bounds the memory of all its Readers together. A client can stop reading at any time, and for
// minutes, so the spans that Readers have fetched lie in one cache. The Reader that has waited longest loses its own, and
// reads it again if it ever goes on. None is refused, and none waits for another's client.
type Shared struct {
	store.Store
	spans   *lru.Cache          // by *read
	loading *semaphore.Weighted // the bytes that are on their way
}

// Share returns a store whose Readers hold about limitBytes, and a piece each.
func Share(s store.Store, limitBytes int64) *Shared {
	loading := max(limitBytes/3, pack.SpanBytes)
	return &Shared{Store: s, spans: lru.New(limitBytes - loading), loading: semaphore.NewWeighted(loading)}
}

// A read is the fetching of one span. Its other fields may be used once it is done.
type read struct {
	span   *wire.Span
	cancel context.CancelFunc // also frees its memory
	done   chan struct{}
	data   []byte // unless the store is Shared
	err    error
}

func cost(span *wire.Span) int64 { return min(span.Ref.Length, pack.SpanBytes) }

// startRead returns nil if there is no memory to spare for reading ahead.
func (r *Reader) startRead(span *wire.Span) *read {
	if r.shared != nil && !r.shared.loading.TryAcquire(cost(span)) {
		return nil
	}
	ctx, cancel := context.WithCancel(r.ctx)
	next := &read{span: span, cancel: cancel, done: make(chan struct{})}
	contain.Go(func() {
		defer close(next.done)
		next.err = contain.Do(func() (err error) {
			if r.shared == nil {
				next.data, err = pack.Read(ctx, r.store, span.Ref)
			} else {
				_, err = r.shared.load(ctx, next)
			}
			return err
		})
	})
	return next
}

// load must have acquired the span's cost. The cache has the span until ctx ends, at the most.
func (s *Shared) load(ctx context.Context, into *read) ([]byte, error) {
	defer s.loading.Release(cost(into.span))
	data, err := pack.Read(ctx, s.Store, into.span.Ref)
	if err == nil {
		s.spans.Put(into, data, int64(len(data)))
		context.AfterFunc(ctx, func() { s.spans.Delete(into) })
	}
	return data, err
}

// await returns the bytes of the span that comes next.
func (r *Reader) await(span *wire.Span) ([]byte, error) {
	if len(r.ahead) > 0 {
		next := r.ahead[0]
		if <-next.done; next.err != nil || r.shared == nil {
			return next.data, next.err
		}
		if data, ok := r.shared.spans.Get(next).([]byte); ok {
			return data, nil
		}
	}
	r.drop() // memory is short, so it begins again without reading ahead
	if err := r.shared.loading.Acquire(r.ctx, cost(span)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	next := &read{span: span, cancel: cancel, done: make(chan struct{})}
	close(next.done)
	r.ahead = []*read{next}
	return r.shared.load(ctx, next)
}

// drop lets go of all that has been fetched.
func (r *Reader) drop() {
	for _, next := range r.ahead {
		next.cancel()
	}
	r.current, r.ahead, r.streak = nil, nil, 0
}
