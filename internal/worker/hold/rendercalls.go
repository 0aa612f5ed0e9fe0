package hold

// This file keeps the calls of pages that wait in their browsers. A page's browser is freed as soon as its call ends.

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// A renderCall is the stream of one page. Each job that is sent on it gets one reply.
type renderCall struct {
	stream grpc.BidiStreamingClient[wire.RenderJob, wire.RenderReply]
	end    context.CancelFunc
	terms  int64 // their version
}

// beginRender opens a call, which lasts until it is ended, or ctx is.
func beginRender(ctx context.Context, conn grpc.ClientConnInterface, job *wire.RenderJob) (c *renderCall, err error) {
	c = &renderCall{terms: job.Terms.GetVersion()}
	ctx, c.end = context.WithCancel(ctx)
	if c.stream, err = rpc.NewRendererClient(conn).Render(ctx); err != nil {
		c.end()
	}
	return c, err
}

// exchange ends the call unless the reply says that it goes on.
func (c *renderCall) exchange(job *wire.RenderJob) (*wire.RenderReply, error) {
	defer time.AfterFunc(renderTimeout, c.end).Stop()
	_ = c.stream.Send(job) // Recv says why that has failed.
	reply, err := c.stream.Recv()
	if !reply.GetGoesOn() {
		c.end()
	}
	return reply, err
}

// waitingCalls are those whose pages wait for their next job. The zero value is empty, and it is safe for concurrent use.
type waitingCalls struct {
	byURL sync.Map
}

func (w *waitingCalls) put(url string, c *renderCall) { w.byURL.Store(url, c) }

// drop ends a call, unless it has been taken.
func (w *waitingCalls) drop(url string, c *renderCall) {
	if w.byURL.CompareAndDelete(url, c) {
		c.end()
	}
}

// resume sends a job on its page's call. It returns no reply if the page must be loaded anew, as after an eviction.
func (w *waitingCalls) resume(job *wire.RenderJob) (*renderCall, *wire.RenderReply) {
	waiting, _ := w.byURL.LoadAndDelete(job.Page.GetUrl())
	c, ok := waiting.(*renderCall)
	if !ok {
		return nil, nil
	} else if c.terms != job.Terms.GetVersion() {
		c.end()
		return nil, nil
	}
	reply, _ := c.exchange(&wire.RenderJob{Page: job.Page, Awaited: job.Awaited, ArchiveBytes: job.ArchiveBytes})
	return c, reply
}
