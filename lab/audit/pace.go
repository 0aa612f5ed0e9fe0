package audit

import (
	"fmt"
	"strings"
	"time"

	"github.com/harborlight/fairshare/lab/record"
)

// Pace is how the cluster did between the warm-up and the first fault, or the last arrival.
type Pace struct {
	From      float64 `json:"from"`
	Until     float64 `json:"until"`
	UnixFrom  int64   `json:"unix_from"` // for `fleet.sh cpu`
	UnixUntil int64   `json:"unix_until"`
	PerSecond float64 `json:"per_second"` // pages that were saved
	InUse     float64 `json:"in_use"`     // the part of the slots that the sites saw in use
	Usable    float64 `json:"usable"`     // the part that crawls could have used
	Limit     float64 `json:"limit"`      // pages a second, if they had
	WorkerCPU Sample  `json:"worker_cpu"` // each worker's mean load, by its own reports
	// Limits counts the answers about running crawls by what they said held the crawl back.
	Limits []Count `json:"limits"`
}

func (a *auditor) measurePace() Pace {
	from, until := a.Workload.Warmup, min(a.Workload.Duration, a.End)
	for _, f := range a.Faults {
		if f.Harms() && f.At > from {
			until = min(until, f.At)
		}
	}
	if until-from < aftermath {
		return Pace{}
	}
	p := Pace{From: from.Seconds(), Until: until.Seconds(), UnixFrom: a.Epoch.Add(from).Unix(), UnixUntil: a.Epoch.Add(until).Unix()}
	var slots, got, owed float64
	for n := tickOf(from); n < tickOf(until); n++ {
		slots += a.slotsAt(timeOf(n) + tick/2)
	}
	limits := map[string]int{}
	for _, s := range a.stories {
		p.PerSecond += float64(s.knownAt(until).Saved-s.knownAt(from).Saved) / (until - from).Seconds()
		for n := max(s.usage.first, tickOf(from)); n < tickOf(until) && s.usage.covers(n); n++ {
			got, owed = got+float64(s.usage.got[n-s.usage.first]), owed+float64(s.usage.owed[n-s.usage.first])
		}
		for _, status := range s.Statuses {
			if from <= status.Received && status.Received < until && status.State == record.Running {
				limits[said(status)]++
			}
		}
	}
	if slots == 0 || got == 0 {
		return Pace{}
	}
	p.InUse, p.Usable, p.Limit = got/slots, owed/slots, p.PerSecond*max(owed, got)/got
	p.Limits, p.WorkerCPU = commonestFirst(limits), a.workerLoads(from, until)
	return p
}

func (a *auditor) workerLoads(from, until time.Duration) (means Sample) {
	loads := map[string]Sample{}
	for _, c := range a.Capacity {
		for _, w := range c.Workers {
			if from <= c.Received && c.Received < until {
				loads[w.Name] = append(loads[w.Name], float64(w.CPU))
			}
		}
	}
	for _, load := range loads {
		means = append(means, load.Mean())
	}
	return means
}

func (pace Pace) print(p *printer) {
	if pace.Until == 0 {
		return
	}
	p.row("pace", "%.0f pages a second from %.0f to %.0f s (Unix %d %d), where the limit is %.0f: %s of the slots were in use, and %s usable",
		pace.PerSecond, pace.From, pace.Until, pace.UnixFrom, pace.UnixUntil, pace.Limit, showPart(pace.InUse), showPart(pace.Usable))
	p.sample("  workers' CPU", pace.WorkerCPU, showPart)
	var (
		all   int
		parts []string
	)
	for _, c := range pace.Limits {
		all += c.Count
	}
	for _, c := range pace.Limits {
		parts = append(parts, fmt.Sprintf("%s %.1f%%", c.Name, 100*float64(c.Count)/float64(all)))
	}
	p.row("  crawls named", "%s", strings.Join(parts, ", "))
}
