package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

func (a *auditor) measure() *Report {
	r := &Report{Workload: a.Workload.Name, Seed: a.Workload.Seed, Seconds: a.End.Seconds(), Groups: map[string]*Waits{}, Calls: map[string]*Calls{}}
	a.measureShares(r)
	for _, s := range a.stories {
		s.addTotals(&r.Totals)
		if s.timed() {
			if r.Groups[s.Plan.Group] == nil {
				r.Groups[s.Plan.Group] = new(Waits)
			}
			s.addWaits(&r.Waits, r.Groups[s.Plan.Group])
		}
		s.addResumptions(&r.Resume)
	}
	for _, f := range a.Faults {
		if f.Do != workload.Snapshot {
			r.Faults = append(r.Faults, a.measureFault(f, r))
		}
	}
	for kind, calls := range a.Calls {
		r.Calls[kind] = &Calls{Failed: calls.Failed}
		for _, latency := range calls.Latencies {
			r.Calls[kind].Seconds.add(latency)
		}
	}
	r.Slowest = a.slowestStarts()
	a.measureCost(r)
	r.Frontier = a.measureFrontier()
	return r
}

// timed reports whether the crawl's waits count.
func (s *story) timed() bool { return !s.Plan.Background && s.Plan.At >= s.auditor.Workload.Warmup }

func (a *auditor) slowestStarts() (slowest Slowest) {
	started := slices.DeleteFunc(slices.Clone(a.stories), func(s *story) bool { return !s.timed() || s.usage.shared || len(s.requests) == 0 })
	wait := func(s *story) time.Duration { return s.requests[0].Start - s.Submit.Sent }
	slices.SortFunc(started, func(a, b *story) int { return cmp.Compare(wait(b), wait(a)) })
	for _, s := range started[:(len(started)+99)/100] {
		answer := min(s.Submit.Received-s.Submit.Sent, wait(s))
		slowest.Answer.add(answer)
		slowest.Request.add(wait(s) - answer)
	}
	return slowest
}

func (s *story) addTotals(t *Totals) {
	last := s.Last()
	t.Crawls++
	t.Saved, t.Failed, t.Refetched = t.Saved+last.Saved, t.Failed+last.Failed, t.Refetched+s.refetches
	t.Requests, t.Answers, t.Downloads = t.Requests+len(s.requests), t.Answers+len(s.Statuses), t.Downloads+len(s.Archives)
	for _, r := range s.requests {
		if r.Aborted {
			t.Aborted++
		}
	}
	if s.final != nil {
		t.ArchivesChecked, t.ArchiveBytes = t.ArchivesChecked+1, t.ArchiveBytes+s.final.Bytes
	}
	if s.Refusals > 0 {
		t.Refused++
	}
	if len(s.Statuses) > 0 && s.Statuses[0].State == record.Queued {
		t.Queued++
	}
}

func (s *story) addWaits(tallies ...*Waits) {
	if s.site.Kind == web.BadTLS {
		return // no request of it can reach the log
	}
	start, firstPage := never, never
	if len(s.requests) > 0 {
		start = s.requests[0].Start - s.Submit.Sent
	}
	if i := slices.IndexFunc(s.requests, func(r web.Request) bool { return r.Ref.Class() != web.Robots }); i >= 0 {
		firstPage = s.requests[i].Start - s.Submit.Sent
	}
	stretch, hasStretch := s.stretch()
	for _, w := range tallies {
		w.Start.add(start)
		w.FirstPage.add(firstPage)
		starts, stretches := &w.StartAlone, &w.Stretch
		if s.usage.shared {
			starts, stretches = &w.StartShared, &w.StretchShared
		}
		if starts.add(start); hasStretch {
			*stretches = append(*stretches, stretch)
		}
	}
}

// stretch takes the cluster's word for when the crawl finished, but only within what the polls saw.
func (s *story) stretch() (float64, bool) {
	if !s.modelled() || !s.Plan.MustEnd() || s.Plan.MaxFrontier > 0 || len(s.Plan.Actions) > 0 || !s.usage.covered() {
		return 0, false
	}
	earliest := s.Submit.Sent
	for _, status := range s.Statuses {
		if status.State == record.Finished {
			finished := min(max(s.FinishedAt, earliest), status.Received)
			return float64(finished-s.Submit.Sent) / float64(s.ideal()+2*time.Second), true
		}
		earliest = max(earliest, status.Sent)
	}
	return math.Inf(1), true
}

func (s *story) addResumptions(waits *Sample) {
	for _, h := range s.halts() {
		if i := slices.IndexFunc(s.requests, func(r web.Request) bool { return r.Start > h.resume.Sent }); i >= 0 {
			waits.add(s.requests[i].Start - h.resume.Sent)
		}
	}
}

func (a *auditor) measureCost(r *Report) {
	r.Cost = Cost{CPUSeconds: map[string]float64{}, PeakRSS: map[string]int64{}, StoreBytes: a.Usage.StoreBytes}
	var total float64
	for _, p := range a.Usage.Processes {
		r.Cost.CPUSeconds[p.Role] += p.CPU.Seconds()
		r.Cost.PeakRSS[p.Role] = max(r.Cost.PeakRSS[p.Role], p.PeakRSS)
		if total += p.CPU.Seconds(); p.Role == record.Coordinator {
			r.Cost.BusiestCoordinator = max(r.Cost.BusiestCoordinator, p.CPU.Seconds()/a.End.Seconds())
		}
	}
	if total > 0 {
		r.Cost.PagesPerCPUSecond = float64(r.Totals.Saved) / total
	}
}

// measureFrontier tells how the largest frontier grew, if it was large at all.
func (a *auditor) measureFrontier() *Frontier {
	const large, points = 500_000, 10
	var giant *story
	for _, s := range a.stories {
		if found := s.Last().Discovered; found >= large && (giant == nil || found > giant.Last().Discovered) {
			giant = s
		}
	}
	if giant == nil {
		return nil
	}
	f := &Frontier{Crawl: giant.Plan.Name, Discovered: giant.Last().Discovered, Implied: giant.implied}
	step := (min(a.End, giant.wantedUntil()) - giant.Submit.Sent) / points
	for i := range time.Duration(points) {
		from := giant.Submit.Sent + i*step
		before, after := giant.knownAt(from), giant.knownAt(from+step)
		f.Growth = append(f.Growth, Growth{(from + step).Seconds(), after.Discovered, float64(after.Discovered-before.Discovered) / step.Seconds()})
	}
	return f
}

// applyBars makes the checks that the workload asks for. A bar that nothing could be held against is missed.
func (a *auditor) applyBars(r *Report) {
	bars := a.Workload.Judge
	hold := func(check, what string, worst Worst, bar float64) {
		if bar > 0 && len(worst.Fractions) == 0 {
			a.breach(check, "no crawl could be judged on %s", what)
		}
		for i, fraction := range worst.Fractions {
			if fraction < bar {
				a.breach(check, "%s got %.1f%% of %s, not %.0f%%", worst.where[i], 100*fraction, what, 100*bar)
			}
		}
	}
	if bars.Share5m+bars.Share30s+bars.Busy > 0 {
		a.open(Shares)
		hold(Shares, "its share in 5 minutes", r.Share5m, bars.Share5m)
		hold(Shares, "its share in 30 seconds", r.Share30s, bars.Share30s)
		if r.Busy < bars.Busy {
			a.breach(Shares, "%.1f%% of usable slots were busy, not %.0f%%", 100*r.Busy, 100*bars.Busy)
		}
	}
	if bars.Turns > 0 {
		a.open(Turns)
		hold(Turns, "its turns at a shared host", r.Turns, bars.Turns)
	}
	if bars.Memory {
		a.open(Memory)
		for _, p := range a.Usage.Processes {
			if limit := int64(a.Workload.Cluster.MemoryMiB); p.Role == record.Worker && p.PeakRSS > limit<<20 {
				a.breach(Memory, "%s had %d MiB resident, with a limit of %d", p.Name, p.PeakRSS>>20, limit)
			}
		}
	}
	if bars.Fenced && r.Totals.Fenced == 0 {
		a.breach(Fencing, "no frozen worker was seen to lose a crawl before it thawed")
	}
}

func (w *Worst) add(fraction float64, crawl string, from time.Duration) {
	where := fmt.Sprintf("%s from %.1fs", crawl, from.Seconds())
	if w.Where == "" || fraction < w.Least {
		w.Least, w.Where = fraction, where
	}
	w.Fractions, w.where = append(w.Fractions, fraction), append(w.where, where)
}
