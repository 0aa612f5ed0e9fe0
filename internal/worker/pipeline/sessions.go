package pipeline

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/web/signin"
)

// smallStandInBytes is what a crawl may keep of stand-ins however short memory is. A browser's usual session needs less.
const smallStandInBytes = 64 << 10

// prepare has a session's stand-ins made in the crawl's turn at the CPU, unless ctx ends first.
// That cannot yield, so each tenant prepares one at a time, and the scheduler lets other steps pass it.
func (p *Pipeline) prepare(ctx context.Context, s *signin.Session) error {
	if !s.SignsIn() || p.prepared.Load() == s {
		return nil
	}
	own, _ := p.shared.preparing.LoadOrStore(p.opts.Tenant, semaphore.NewWeighted(1))
	turn := own.(*semaphore.Weighted)
	if err := turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	cpu := p.cpuSeat()
	cpu.Take()
	defer cpu.Leave()
	bytes := s.Prepare()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.standInBytes = bytes
	p.standIns.Resize(bytes)
	p.prepared.Store(s)
	return nil
}

// shedStandIns frees large stand-ins between the visits of a crawl that has more than its part of a full worker.
func (p *Pipeline) shedStandIns() {
	if p.prepared.Load() == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.standInBytes > smallStandInBytes && len(p.visits) == 0 && p.memory.OverBudget() {
		p.prepared.Swap(nil).Forget()
		p.standInBytes = 0
		p.standIns.Release()
	}
}
