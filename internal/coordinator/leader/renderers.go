package leader

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// renderersMemory is how long a cluster counts as having renderers after a leader last heard one. The ledger
// keeps that, or crawls that began while the whole cluster was restarting would do without them.
const renderersMemory = time.Minute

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

// noteRenderers keeps the ledger's note true, until ctx ends.
func (l *leader) noteRenderers(ctx context.Context) error {
	heard := time.Now()
	return wait.Every(ctx, planInterval, func() error {
		live := len(l.renderers.live(0)) > 0
		if live {
			heard = time.Now()
		}
		if noted := l.term.HasRenderers(); live && !noted || noted && time.Since(heard) > renderersMemory {
			_ = l.term.SetHasRenderers(ctx, live) // it is tried again
		}
		return nil
	})
}
