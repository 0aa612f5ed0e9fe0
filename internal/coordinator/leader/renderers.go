package leader

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// renderers are those that have lately announced themselves. The leader only passes their
// addresses on: holders call them, and each renderer divides its own time.
type renderers struct {
	mu     sync.Mutex
	byName map[string]renderer
}

type renderer struct {
	*wire.RendererReport
	since, heard time.Time
}

// Announce implements rpc.LeaderServer.
func (s *Service) Announce(_ context.Context, report *wire.RendererReport) (*wire.AnnounceReply, error) {
	l := s.current.Load()
	if l == nil {
		return nil, errNotLeader
	}
	r, now := &l.renderers, time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byName[report.Name] = renderer{report, cmp.Or(r.byName[report.Name].since, now), now}
	return &wire.AnnounceReply{}, nil
}

// live returns the renderers that have been known for some time, by name.
func (r *renderers) live(knownFor time.Duration) (live []*wire.RendererReport) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, known := range r.byName {
		if time.Since(known.heard) > timing.LeaseTTL {
			delete(r.byName, name)
		} else if time.Since(known.since) >= knownFor {
			live = append(live, known.RendererReport)
		}
	}
	slices.SortFunc(live, func(a, b *wire.RendererReport) int { return cmp.Compare(a.Name, b.Name) })
	return live
}

// noteRenderers has the ledger say that the cluster has renderers once one has been heard, until ctx ends. No absence
// undoes that, since it may be an outage of any length. Only the operator can: see ForgetRenderers.
func (l *leader) noteRenderers(ctx context.Context) error {
	return wait.Every(ctx, planInterval, func() error {
		if len(l.renderers.live(0)) > 0 && !ledger.View(l.term.Ledger, (*rules.Workers).HasRenderers) {
			_ = l.term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Workers.SetHasRenderers(t, true) }) // or it is tried again
		}
		return nil
	})
}

// ForgetRenderers has the ledger say that the cluster has no renderers, until one announces itself. The order is about the renderers
// that there were when it was given. So a coordinator carries it out as it starts, and never keeps it until it leads.
func ForgetRenderers(ctx context.Context, l *ledger.Ledger) {
	forget := func(s *rules.State, t *rules.Tx) error {
		if s.Workers.HasRenderers() {
			s.Workers.SetHasRenderers(t, false)
		}
		return nil
	}
	for l.Update(ctx, ledger.OwnWork, forget) != nil && wait.Sleep(ctx, planInterval) {
	}
}
