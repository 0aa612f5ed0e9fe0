package monitor

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A failure is shown to people once it has lasted half as long as the leader bears.
const shownAfterMS = int64(timing.BarAfter / 2 / time.Millisecond)

func storeFails(w *rpc.WorkerStanding) bool { return w.GetStoreFailingMs() >= shownAfterMS }
func webFails(w *rpc.WorkerStanding) bool   { return w.GetWebFailingMs() >= shownAfterMS }

// Standing says how a crawl fares in the division of slots, and what holds it back.
func (o *Observer) Standing(c ledger.Crawl) api.Standing {
	if crawl.State(c.Record.State) != crawl.Running {
		return api.Standing{}
	}
	standings := o.standings.Load()
	planned := (*o.byCrawl.Load())[c.ID]
	limit, position := crawl.Bottleneck(planned.GetLimit()), standings.GetAtAddresses()[c.ID]
	switch {
	case c.Head.Losses.GetTrialNs() > 0: // it may be waiting for its cell, and so report nothing
		limit = crawl.ByTrial
	// These two also cover a crawl that has no demand, because only its last commit is left.
	case standings.GetStoreFull()[c.Head.Holder]:
		limit = crawl.ByStoreFull
	case storeFails(standings.GetWorkers()[c.Head.Holder]):
		limit = crawl.ByStore
	case position > 0:
		limit = crawl.ByAddress
	case c.Recovering && (limit == "" || limit == crawl.ByPoliteness || limit.IsShare()):
		limit = crawl.ByRecovery
	}
	standing := api.Standing{Demand: planned.GetDemand(), Share: planned.GetShare(), InUse: planned.GetInUse(), Limit: limit}
	switch limit {
	case crawl.ByHost:
		standing.WaitingFor = planned.GetWaitingFor()
	case crawl.ByAddress:
		standing.Position = int(position)
	}
	return standing
}

// StoreFailsFor reports whether a crawl's holder has said that the store is away or full.
func (o *Observer) StoreFailsFor(c ledger.Crawl) bool {
	standings := o.standings.Load()
	return standings.GetStoreFull()[c.Head.Holder] || storeFails(standings.GetWorkers()[c.Head.Holder])
}

// Worker adds what a worker last reported to what the ledger knows of it.
func (o *Observer) Worker(w ledger.Worker) api.Worker {
	reported := o.standings.Load().GetWorkers()[w.Lease.Id]
	return api.Worker{
		Name: w.Lease.Name, Rack: w.Lease.Rack, Slots: int(w.Lease.Slots), Partitions: w.Partitions, Draining: w.Lease.Draining,
		InUse: reported.GetInUse(), CPU: reported.GetCpuLoad(),
		StoreFailing: w.Barred && !webFails(reported) || storeFails(reported), WebFailing: webFails(reported),
	}
}

// Renderers returns those that are live.
func (o *Observer) Renderers() []api.Renderer {
	renderers := []api.Renderer{}
	for _, r := range o.standings.Load().GetRenderers() {
		renderers = append(renderers, api.Renderer{
			Name: r.Name, Browsers: int(r.Browsers), Busy: int(r.Busy), Waiting: int(r.Waiting), Renders: r.Renders, CPUS: time.Duration(r.CpuNs).Seconds(),
		})
	}
	return renderers
}

// Promises says how the cluster has lately done.
func (o *Observer) Promises(query api.PromisesQuery) api.Promises {
	balances := o.Balances()
	p := api.Promises{History: o.ClusterHistory(), Short: countShort(balances), Shares: []api.CrawlShare{}}
	p.Starts, p.Recoveries = o.Timings()
	p.Recovering, _ = o.recovering()
	if query.Order == "shortfall" {
		slices.SortStableFunc(balances, func(x, y api.Balance) int { return cmp.Compare(y.Share-y.InUse, x.Share-x.InUse) })
	}
	for _, balance := range balances[:min(len(balances), query.Limit)] {
		if c, ok := o.ledger.CachedCrawl(balance.Crawl); ok {
			p.Shares = append(p.Shares, api.CrawlShare{
				Balance: balance, Title: cmp.Or(c.Spec.Name, c.Spec.Seeds[0]), Tenant: c.Record.Tenant, Weight: c.Spec.Weight,
				Limit: o.Standing(c).Limit, History: o.History(c.ID),
			})
		}
	}
	return p
}

func countShort(balances []api.Balance) (short int) {
	for _, balance := range balances {
		if isShort(balance) {
			short++
		}
	}
	return short
}

// recovering counts the crawls that have saved nothing since they lost their holder.
func (o *Observer) recovering() (crawls int, longest time.Duration) {
	for _, running := range o.ledger.Running() {
		if !running.LostAt.IsZero() {
			crawls, longest = crawls+1, max(longest, time.Since(running.LostAt))
		}
	}
	return crawls, longest
}
