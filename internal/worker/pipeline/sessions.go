package pipeline

import (
	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/web/signin"
)

// prepare has a session's stand-ins made in the crawl's turn at the CPU, unless the pipeline ends first.
// That cannot yield, so each tenant prepares one at a time, and the scheduler lets other steps pass it.
func (p *Pipeline) prepare(s *signin.Session) error {
	if !s.SignsIn() || p.prepared.Load() == s {
		return nil
	}
	own, _ := p.shared.preparing.LoadOrStore(p.opts.Tenant, semaphore.NewWeighted(1))
	turn := own.(*semaphore.Weighted)
	if err := turn.Acquire(p.ctx, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	cpu := p.cpuSeat()
	cpu.Take()
	defer cpu.Leave()
	s.Prepare()
	p.prepared.Store(s)
	return nil
}
