package fixity

import (
	"context"
	"errors"
	"io"
	"iter"
	"sync"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

var errHangs = errors.New("the replica does not answer")

// A leash is a store whose calls can be given up, although those to a folder on a server that has gone never return.
type leash struct {
	store store.Store

	mu  sync.Mutex
	cut chan struct{} // closed while calls are given up
}

func newLeash(s store.Store) *leash { return &leash{store: s, cut: make(chan struct{})} }

// setHanging with true fails all calls, also those that are under way.
func (l *leash) setHanging(hangs bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if was := isClosed(l.cut); hangs && !was {
		close(l.cut)
	} else if was && !hangs {
		l.cut = make(chan struct{})
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// onLeash returns the result of a call, or else errHangs. A result that comes too late is closed, if it can be.
func onLeash[T any](l *leash, call func() (T, error)) (none T, _ error) {
	l.mu.Lock()
	cut := l.cut
	l.mu.Unlock()
	if isClosed(cut) {
		return none, errHangs
	}
	var value T
	done := make(chan error)
	contain.Go(func() {
		var err error
		value, err = contain.Value(call)
		select {
		case done <- err:
		case <-cut:
			if late, ok := any(value).(io.Closer); ok {
				late.Close()
			}
		}
	})
	select {
	case err := <-done:
		return value, err
	case <-cut:
		return none, errHangs
	}
}

func (l *leash) do(call func() error) error {
	_, err := onLeash(l, func() (any, error) { return nil, call() })
	return err
}

// Put may read its data after it has been given up. Drafts and bytes in memory allow that.
func (l *leash) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return l.do(func() error { return l.store.Put(ctx, name, data, size) })
}

func (l *leash) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return l.do(func() error { return l.store.Delete(ctx, name) })
}

// List holds all names in memory, as its callers do anyway.
func (l *leash) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		objects, err := onLeash(l, func() (objects []store.Object, _ error) {
			for object, err := range l.store.List(ctx, prefix, after) {
				if err != nil {
					return nil, err
				}
				objects = append(objects, object)
			}
			return objects, nil
		})
		if err != nil {
			yield(store.Object{}, err)
		}
		for _, object := range objects {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func (l *leash) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := onLeash(l, func() (io.ReadCloser, error) { return l.store.Get(ctx, name, offset, length) })
	if err != nil {
		return nil, err
	}
	return &leashedBody{leash: l, body: body}, nil
}

type leashedBody struct {
	leash  *leash
	body   io.ReadCloser
	buffer []byte // since a read that is given up may still fill it
	lost   bool   // one has been
}

func (b *leashedBody) Read(p []byte) (int, error) {
	const most = 256 << 10
	if b.lost {
		return 0, errHangs
	}
	size := min(len(p), most)
	if len(b.buffer) < size {
		b.buffer = make([]byte, size)
	}
	n, err := onLeash(b.leash, func() (int, error) { return b.body.Read(b.buffer[:size]) })
	b.lost = errors.Is(err, errHangs)
	return copy(p, b.buffer[:n]), err
}

// Close leaves a body that is still being read to its context, and to the garbage collector.
func (b *leashedBody) Close() error {
	if !b.lost {
		contain.Go(func() { b.body.Close() })
	}
	return nil
}
