package hold

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

// renderTimeout bounds the wait for one reply, which includes the wait for a turn. A renderer that dies or freezes ends the call much sooner.
const renderTimeout = 5 * time.Minute

// renderers is partition.Config.Renderers. Until the leader has answered, the cluster may have some.
func (h *holder) renderers() (live []string, expected bool) {
	grants := h.cfg.Grants.Load()
	return grants.GetRenderers(), grants == nil || grants.HasRenderers
}

// render has a job done, and gives the partition its outcome.
func (h *holder) render(p *partition.Partition, job *wire.RenderJob) {
	defer crash.Recover(h.Crashed)
	if job.Page == nil { // It is a control, so calls are failing.
		h.awaitArchive(job.ArchiveBytes)
	}
	call, reply := h.renderCalls.resume(job)
	if reply == nil {
		call, reply = h.dispatchRender(job)
	}
	if !reply.GetGoesOn() {
		p.Rendered(time.Now(), job, reply)
		return
	}
	h.renderCalls.put(job.Page.Url, call)
	dropped := p.Rendered(time.Now(), job, reply)
	if dropped == nil {
		h.renderCalls.drop(job.Page.Url, call)
		return
	}
	select {
	case isDropped := <-dropped:
		if isDropped {
			h.renderCalls.drop(job.Page.Url, call)
		}
	case <-h.ctx.Done(): // That ends the call too.
	}
}

// dispatchRender begins a call for a job. It returns no reply if no renderer has answered.
func (h *holder) dispatchRender(job *wire.RenderJob) (winner *renderCall, _ *wire.RenderReply) {
	ctx, cancel := context.WithTimeout(h.ctx, renderTimeout)
	defer cancel()
	var answered sync.Map // the calls, by their replies
	live, _ := h.renderers()
	reply := h.cfg.dispatcher.Send(ctx, h.log, live, func(ctx context.Context, address string) (*wire.RenderReply, error) {
		call, err := beginRender(h.ctx, h.cfg.Network.Conn(address), job)
		if err != nil {
			return nil, err
		}
		defer context.AfterFunc(ctx, call.end)()
		reply, err := call.exchange(job)
		if status.Code(err) == codes.Internal { // The page made it panic, and would again.
			h.log.Error("a page could not be rendered", "url", job.Page.GetUrl(), "error", err)
			return &wire.RenderReply{Page: job.Page, Incomplete: true}, nil
		}
		answered.Store(reply, call)
		return reply, err
	})
	for its, call := range answered.Range {
		if its == reply {
			winner = call.(*renderCall)
		} else {
			call.(*renderCall).end()
		}
	}
	return winner, reply
}

// archiveTimeout bounds one try of awaitArchive.
const archiveTimeout = 30 * time.Second

var errNotBackedUp = errors.New("the store has not witnessed the crawl's latest commit")

// awaitArchive returns once the holder can read its archive as a renderer must. A crawl that only
// awaits renders makes no other call that would show an outage of the store, or of the ledger's copy.
func (h *holder) awaitArchive(bytes int64) {
	h.unreadSince.Store(new(time.Now()))
	defer h.unreadSince.Store(nil)
	isNoOutage := func(err error) bool {
		return errors.Is(err, store.ErrNotFound) || errors.Is(err, io.ErrUnexpectedEOF) || status.Code(err) == codes.NotFound || status.Code(err) == codes.DataLoss
	}
	_ = wait.Retry(h.ctx, isNoOutage, func() error { return h.tryArchive(bytes) }) // The renderer will meet any other error.
}

func (h *holder) tryArchive(bytes int64) error {
	ctx, cancel := context.WithTimeout(h.ctx, archiveTimeout)
	defer cancel()
	m, err := h.pipeline.Archive()(ctx)
	shown := m.Head.GetPosition()
	switch {
	case err != nil:
		return err
	case shown.GetArchiveBytes() < bytes:
		return errNotBackedUp
	case len(shown.GetLog()) == 0:
		return nil
	}
	body, err := h.cfg.Health.Store.Get(ctx, shown.Log[0].Object, 0, 1)
	if err != nil {
		return err
	}
	return body.Close()
}

// lacksArchive reports whether awaitArchive has waited for as long as it takes an outage to count.
func (h *holder) lacksArchive() bool {
	since := h.unreadSince.Load()
	return since != nil && time.Since(*since) > timing.WellBelow
}
