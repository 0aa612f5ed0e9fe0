package hold

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/rendering"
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

// render makes one call, and gives the partition its outcome.
func (h *holder) render(p *partition.Partition, call rendering.Call) {
	defer crash.Recover(h.Crashed)
	ctx, cancel := context.WithTimeout(h.ctx, renderTimeout)
	defer cancel()
	reply, err := rpc.NewRendererClient(h.cfg.Network.Conn(call.Address)).Render(ctx, call.Job)
	if status.Code(err) == codes.Internal { // The page made it panic, and would again.
		h.log.Error("a page could not be rendered", "url", call.Job.Page.GetUrl(), "error", err)
		reply = &wire.RenderReply{Page: call.Job.Page, Incomplete: true}
	}
	p.Rendered(time.Now(), call.Job, reply)
}
