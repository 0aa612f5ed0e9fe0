package store

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/sys/contain"
)

const (
	groupCalls   = 64
	groupTimeout = time.Minute
)

// A Group runs calls to a store side by side, a bounded number at a time and each with
// a time limit. One that fails stops no other.
type Group struct {
	ctx   context.Context
	calls contain.Group
}

// NewGroup returns a Group whose calls end with ctx.
func NewGroup(ctx context.Context) *Group { return NewWideGroup(ctx, 0) }

// NewWideGroup is NewGroup with room for at least so many calls at once.
func NewWideGroup(ctx context.Context, calls int) *Group {
	g := &Group{ctx: ctx}
	g.calls.SetLimit(max(calls, groupCalls))
	return g
}

// Go starts a call as soon as there is room for it.
func (g *Group) Go(call func(context.Context) error) {
	g.calls.Go(func() error {
		ctx, cancel := context.WithTimeout(g.ctx, groupTimeout)
		defer cancel()
		return call(ctx)
	})
}

// Wait waits for all calls, and returns the first error.
func (g *Group) Wait() error { return g.calls.Wait() }
