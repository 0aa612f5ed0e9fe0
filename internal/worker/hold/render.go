package hold

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

// renderTimeout includes the wait for a turn. A renderer that dies or freezes ends the call much sooner.
const renderTimeout = 5 * time.Minute

// renderers is partition.Config.Renderers. Until the leader has answered, the cluster may have some.
func (h *holder) renderers() (live []string, expected bool) {
	grants := h.cfg.Grants.Load()
	return grants.GetRenderers(), grants == nil || grants.HasRenderers
}

// render has a job done, and gives the partition its outcome.
func (h *holder) render(p *partition.Partition, job *wire.RenderJob) {
	defer crash.Recover(h.Crashed)
	ctx, cancel := context.WithTimeout(h.ctx, renderTimeout)
	defer cancel()
	live, _ := h.renderers()
	reply := h.cfg.dispatcher.Send(ctx, h.log, live, func(ctx context.Context, address string) (*wire.RenderReply, error) {
		reply, err := rpc.NewRendererClient(h.cfg.Network.Conn(address)).Render(ctx, job)
		if status.Code(err) == codes.Internal { // The page made it panic, and would again.
			h.log.Error("a page could not be rendered", "url", job.Page.GetUrl(), "error", err)
			return &wire.RenderReply{Page: job.Page, Incomplete: true}, nil
		}
		return reply, err
	})
	p.Rendered(time.Now(), job, reply)
}
