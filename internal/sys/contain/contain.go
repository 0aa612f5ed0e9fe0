// Package contain keeps a panic in the work on one tenant's data from ending the node.
//
// Such work starts its goroutines only through this package, which internal/lint checks. A panic then becomes
// an error of that work, and is logged with its stack. The error wraps nothing, so nobody can take it for damage.
package contain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
)

// ErrPanic is the error of work that has panicked.
var ErrPanic = errors.New("a bug in fairshare has failed this work")

// panicRest is long, since the same data will cause the same panic.
const panicRest = time.Minute

// Rest returns how long to wait before work that has failed is tried again: the usual time, or longer after a panic.
func Rest(err error, usual time.Duration) time.Duration {
	if errors.Is(err, ErrPanic) {
		return max(usual, panicRest)
	}
	return usual
}

// Do returns the error of some work, or ErrPanic.
func Do(work func() error) (err error) {
	defer func() {
		cause := recover()
		if _, isFatal := cause.(fatal); isFatal {
			panic(cause)
		} else if cause != nil {
			err = Report(cause)
		}
	}()
	return work()
}

// Value is Do for work with a result.
func Value[T any](work func() (T, error)) (result T, err error) {
	err = Do(func() (err error) {
		result, err = work()
		return err
	})
	return result, err
}

// Report warns the operator of a panic that has just been recovered, and returns its error.
func Report(cause any) error {
	slog.Error("some work has panicked, and the node goes on; please report this", "panic", cause, "stack", string(debug.Stack()))
	return fmt.Errorf("%w: %v", ErrPanic, cause)
}

type fatal struct{ cause any }

func (f fatal) Error() string { return fmt.Sprint(f.cause) }

// Never is deferred by code whose state all tenants share, and which cannot be trusted after a panic. Do lets that panic pass.
func Never() {
	if cause := recover(); cause != nil {
		panic(fatal{cause})
	}
}

// Go is the go statement. Work whose failure somebody must hear of also uses Do.
func Go(work func()) { go quietly(work) }

func quietly(work func()) {
	_ = Do(func() error { work(); return nil }) // It has been logged.
}

// Tasks is a sync.WaitGroup whose goroutines are like those of Go.
type Tasks struct{ sync.WaitGroup }

// Go starts a task.
func (t *Tasks) Go(work func()) { t.WaitGroup.Go(func() { quietly(work) }) }

// A Group is an errgroup.Group in which a panic is an error. The zero Group has no context and no limit.
type Group struct {
	group  errgroup.Group
	cancel context.CancelCauseFunc
	once   sync.Once
	err    error // the first
}

// WithContext returns a Group, and a context that ends with its first error or with Wait.
func WithContext(ctx context.Context) (*Group, context.Context) {
	ctx, cancel := context.WithCancelCause(ctx)
	return &Group{cancel: cancel}, ctx
}

// SetLimit has Go wait while so many calls are under way.
func (g *Group) SetLimit(calls int) { g.group.SetLimit(calls) }

// Go starts a call.
func (g *Group) Go(call func() error) {
	g.group.Go(func() error {
		if err := Do(call); err != nil {
			g.once.Do(func() { g.err = err; g.end() })
		}
		return nil
	})
}

// Wait waits for all calls, and returns the first error.
func (g *Group) Wait() error {
	_ = g.group.Wait() // It is told of no error.
	g.end()
	return g.err
}

func (g *Group) end() {
	if g.cancel != nil {
		g.cancel(g.err)
	}
}

// Flights is a singleflight.Group, which would raise a panic again where nobody can recover it.
type Flights struct{ group singleflight.Group }

// DoChan starts some work, unless that of the same key is under way. After a panic the result has no value.
func (f *Flights) DoChan(key string, work func() (any, error)) <-chan singleflight.Result {
	return f.group.DoChan(key, func() (any, error) { return Value(work) })
}
