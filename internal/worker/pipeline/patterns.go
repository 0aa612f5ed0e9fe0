package pipeline

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

// matchersPerTenant is how many of a tenant's crawls may be in the middle of matching a URL.
// Each can keep megabytes meanwhile, which no cache can take back.
const matchersPerTenant = 3

// matchers returns the scheduler by which a tenant's crawls take turns at matching.
func (r *Resources) matchers(tenant string) *bulkhead.Scheduler {
	s, _ := r.matching.LoadOrStore(tenant, bulkhead.NewScheduler(matchersPerTenant, 1, 0, nil))
	return s.(*bulkhead.Scheduler)
}

// A Matching is work that runs a crawl's patterns. It calls proceed between URLs, and stops if that reports false.
type Matching = func(matcher crawl.Matcher, proceed func() bool)

// Match does work in the background, in the crawl's turns at the CPU.
func (p *Pipeline) Match(work Matching) { go p.asBacklog(1, func() { p.match(work) })() }

func (p *Pipeline) match(work Matching) {
	matcher, cpu := p.shared.matchers(p.opts.Tenant).Seat(&p.matching), p.cpuSeat()
	var began time.Time
	take := func() {
		matcher.Take()
		cpu.Take()
		began = time.Now()
	}
	leave := func() {
		cpu.Leave()
		matcher.Leave()
	}
	take()
	defer leave()
	work(crawl.Matcher{Cache: p.shared.Patterns, Yield: cpu.Yield}, func() bool {
		if time.Since(began) > bulkhead.TurnTime {
			leave()
			take()
		}
		cpu.Yield()
		return p.ctx.Err() == nil
	})
}
