package share

import (
	"math"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A steady crawl is described once it has used more than its demand, by one request and steadyExcess slot-seconds.
const steadyExcess = 1

// A Digest keeps a worker's steady crawls out of its reports, and their grants in the answers: see steady.go. Its zero value is ready.
type Digest struct {
	crawls map[string]*digested // those that were held at the last report, if that was answered
}

type digested struct {
	demand *wire.Demand // as last described
	grant  *wire.Grant
	steady bool // the next report may only name it

	reports int     // since it was described
	busy    float64 // the sum over those
	named   bool    // by the last report
}

// Shorten has a whole report only name the crawls that are steady. Restore must follow.
func (d *Digest) Shorten(usage *wire.Usage) {
	flows := make(map[string]*wire.FlowUsage, len(usage.Demands))
	for _, u := range usage.Flows {
		if u.Held {
			flows[u.Crawl] = u
		}
	}
	crawls := make(map[string]*digested, len(usage.Demands))
	usage.Demands = slices.DeleteFunc(usage.Demands, func(demand *wire.Demand) bool {
		if c, u := d.crawls[demand.Crawl], flows[demand.Crawl]; c != nil && u != nil {
			c.reports, c.busy = c.reports+1, c.busy+u.Busy
			if c.steady && isAlike(c.demand, demand) && (c.busy-float64(c.reports)*demand.Slots)*timing.RenewEvery.Seconds() <= demand.LatencyS+steadyExcess {
				usage.Steady, usage.SteadyBusy = append(usage.Steady, demand.Crawl), usage.SteadyBusy+u.Busy
				crawls[demand.Crawl], c.named, c.steady = c, true, false
				return true
			}
			u.Busy = c.busy / float64(c.reports) // The leader takes this for its use until it is described again.
		}
		crawls[demand.Crawl] = &digested{demand: demand}
		return false
	})
	usage.Flows = slices.DeleteFunc(usage.Flows, func(u *wire.FlowUsage) bool { return u.Held && crawls[u.Crawl] != nil && crawls[u.Crawl].named })
	d.crawls = crawls
}

// isAlike reports whether the leader would plan for both in the same way, and show users the same reason.
func isAlike(old, now *wire.Demand) bool {
	return math.Abs(now.Slots-old.Slots) <= 2*margin*old.Slots && now.Weight == old.Weight && now.Token == old.Token &&
		now.Limit == old.Limit && now.WaitingFor == old.WaitingFor && now.Owner.GetTotalWeight() == old.Owner.GetTotalWeight()
}

// Restore puts the grants that the leader has left out back into its answer to a report. After a nil answer the next report is whole.
func (d *Digest) Restore(report *wire.Usage, answer *wire.Grants) {
	if answer == nil {
		d.crawls = nil
		return
	}
	sent := make(map[string]bool, len(answer.Grants))
	for _, g := range answer.Grants {
		if c := d.crawls[g.Crawl]; c != nil {
			c.grant, sent[g.Crawl] = g, true
		}
	}
	for _, id := range report.Steady {
		if !sent[id] {
			answer.Grants = append(answer.Grants, d.crawls[id].grant)
		}
	}
	for _, id := range answer.Steady {
		if c := d.crawls[id]; c != nil {
			c.steady = c.grant != nil
		}
	}
}
