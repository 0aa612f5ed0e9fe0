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
	r := &Report{Workload: a.Workload.Name, Seed: a.Workload.Seed, Seconds: a.End.Seconds(), Groups: map[string]*Waits{}, Calls: map[string]*Calls{}, Trouble: map[string]*Trouble{}}
	a.measureShares(r)
	each(a.stories, (*story).measureStretch)
	r.Running = a.countRunning()
	for _, s := range a.stories {
		s.addTotals(&r.Totals)
		if s.hasIdeal() && !s.hasStretch {
			r.Uncovered++
		}
		if s.hasStretch && !s.timed() && !s.usage.shared {
			r.Cold = append(r.Cold, s.stretch)
		}
		if s.timed() {
			if r.Groups[s.Plan.Group] == nil {
				r.Groups[s.Plan.Group] = new(Waits)
			}
			s.addWaits(&r.Waits, r.Groups[s.Plan.Group])
		}
		s.addResumptions(&r.Resume)
		s.addTrouble(r)
	}
	for _, f := range a.Faults {
		if f.Harms() {
			r.Faults = append(r.Faults, a.measureFault(f, r))
		}
	}
	for i, attack := range a.Attacks {
		r.Attacks = append(r.Attacks, a.measureAttack(attack, a.Workload.Attacks[i]))
	}
	for kind, calls := range a.Calls {
		r.Calls[kind] = &Calls{Failed: calls.Failed}
		for _, latency := range calls.Latencies {
			r.Calls[kind].Seconds.add(latency)
		}
	}
	firstHarm := slices.IndexFunc(a.Faults, record.Fault.Harms)
	for _, t := range a.Usage.Collected {
		if firstHarm < 0 || t > a.Faults[firstHarm].At {
			r.Totals.Collected++
		}
	}
	r.Slowest, r.Phases = a.slowestStarts(), a.measurePhases()
	r.Pace = a.measurePace()
	a.measureCost(r)
	r.Frontier = a.measureFrontier()
	return r
}

func (a *auditor) countRunning() []int {
	running := make([]int, 10)
	for _, s := range a.stories {
		end := s.Submit.Sent + s.took()
		for i := range running {
			t := a.Workload.Duration * time.Duration(i+1) / time.Duration(len(running))
			if s.hasIdeal() && s.Submit.Sent <= t && t < end {
				running[i]++
			}
		}
	}
	return running
}

// timed reports whether the crawl's waits count.
func (s *story) timed() bool {
	return !s.Plan.Background && !s.Skipped && s.Plan.At >= s.auditor.Workload.Warmup
}

func (a *auditor) slowestStarts() (slowest Slowest) {
	started := slices.DeleteFunc(slices.Clone(a.stories), func(s *story) bool { return !s.timed() || s.usage.shared || len(s.requests) == 0 })
	wait := (*story).start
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
	if !s.Skipped {
		t.Crawls++
	}
	if !s.Plan.Impatient() {
		t.Served, t.Lost = t.Served+s.served, t.Lost+s.lost
	}
	s.addFeatures(t)
	t.InheritedHeads += s.inheritedHeads
	t.Saved, t.Failed, t.Refetched = t.Saved+last.Saved, t.Failed+last.Failed, t.Refetched+s.refetches
	t.Requests, t.Answers, t.Downloads = t.Requests+len(s.requests), t.Answers+len(s.Statuses), t.Downloads+len(s.Archives)
	for _, r := range s.requests {
		if r.Aborted {
			t.Aborted++
		}
		if w := s.auditor.Workload; r.Aborted && r.End >= w.Warmup && r.End < w.Duration {
			t.AbortedInRun++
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
	start, firstPage := s.start(), never
	if i := slices.IndexFunc(s.requests, func(r web.Request) bool { return r.Ref.Class() != web.Robots }); i >= 0 {
		firstPage = s.requests[i].Start - s.Submit.Sent
	}
	for _, w := range tallies {
		w.Start.add(start)
		w.StartWithDNS.add(start + s.lookup())
		w.FirstPage.add(firstPage)
		if s.Plan.EmbedDelay.Given {
			w.Took.add(s.took())
		}
		starts, stretches := &w.StartAlone, &w.Stretch
		if s.usage.shared {
			starts, stretches = &w.StartShared, &w.StretchShared
		}
		starts.add(start)
		if s.hasStretch {
			*stretches = append(*stretches, s.stretch)
		}
	}
}

// start is the wait for the crawl's first request, less the lookup.
func (s *story) start() time.Duration {
	if len(s.requests) == 0 {
		return never
	}
	return s.requests[0].Start - s.Submit.Sent - s.lookup()
}

// lookup is how much of the time before the crawl's first request the lab's resolver took to give the site's address.
func (s *story) lookup() time.Duration {
	l, asked := s.auditor.Log.Lookups[s.site.Domain()]
	if !asked || len(s.requests) == 0 {
		return 0
	}
	for _, o := range slices.Backward(s.outages) {
		if o.from < l.Given && l.Asked < o.until { // The rest is the crawler's own pause.
			l.Given = min(l.Given, o.until+time.Duration(s.site.NameMS)*time.Millisecond)
			break
		}
	}
	return max(0, min(l.Given, s.requests[0].Start)-max(l.Asked, s.Submit.Sent))
}

func (s *story) measureStretch() {
	if s.Plan.LimitsHosts() || s.Plan.SeedList {
		return // the ideal crawl has one seed, and follows every link
	}
	s.hasStretch, s.stretch = s.hasIdeal() && s.usage.covered(), math.Inf(1)
	if took := s.took(); s.hasStretch && took != never {
		s.stretch = float64(took) / float64(s.ideal()+2*time.Second)
	}
}

// took is the time from submission to the finish. It takes the cluster's word for when that
// was, but only within what the polls saw.
func (s *story) took() time.Duration {
	earliest := s.Submit.Sent
	for _, status := range s.Statuses {
		if status.State == record.Finished {
			return min(max(s.FinishedAt, earliest), status.Received) - s.Submit.Sent
		}
		earliest = max(earliest, status.Sent)
	}
	return never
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
		total += p.CPU.Seconds()
		if p.Role == record.Coordinator {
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
	f := &Frontier{Crawl: giant.Plan.Name, Discovered: giant.Last().Discovered, Implied: giant.implied, TrailSeconds: giant.trail.Seconds()}
	f.Pending = f.Discovered - giant.Last().Saved - giant.Last().Failed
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
		known := bars.KnownIssues.Shares
		within := func(worst Worst, bar float64) bool { return bar == 0 || worst.Least >= min(bar, known.Floor) }
		if within(r.Share5m, bars.Share5m) && within(r.Share30s, bars.Share30s) && r.Busy >= bars.Busy {
			a.check(Shares).Known = known.Issue
		}
	}
	if bars.Turns > 0 {
		a.open(Turns)
		hold(Turns, "its turns at a shared host", r.Turns, bars.Turns)
	}
	if bars.Starts || bars.StartsInFaults || bars.AllStart > 0 {
		a.open(Starts)
	}
	if bars.AllStart > 0 {
		a.checkBurst(r)
	}
	if r.StartCalm = a.judgedStarts(); bars.Starts || bars.StartsInFaults {
		if p99 := r.StartCalm.Quantile(0.99); len(r.StartCalm) == 0 || p99 > startsWithin.Seconds() {
			a.breach(Starts, "99 in 100 of %d crawls needed up to %s to start", len(r.StartCalm), showSeconds(p99))
		}
	}
	if bars.Stretch > 0 {
		if a.open(Stretch); len(r.Stretch) == 0 || r.Stretch.Quantile(0.99) > bars.Stretch {
			a.breach(Stretch, "99 in 100 of %d crawls had a stretch of up to %.2f, not %.2f", len(r.Stretch), r.Stretch.Quantile(0.99), bars.Stretch)
		}
	}
	if bars.Recovery > 0 {
		a.open(Recovery)
		a.checkRecovery(r)
	}
	if bars.Standstill > 0 {
		a.open(Progress)
		a.checkStandstill()
	}
	if bars.Memory {
		a.open(Memory)
		for _, p := range a.Usage.Processes {
			if limit := int64(a.Workload.Cluster.MemoryMiB); p.Role == record.Worker && p.PeakRSS > limit<<20 {
				a.breach(Memory, "%s had %d MiB resident, with a limit of %d", p.Name, p.PeakRSS>>20, limit)
			}
		}
	}
	if bars.Collected && r.Totals.Collected == 0 {
		a.breach(Durable, "no garbage was seen to be collected after the first fault")
	}
	for _, s := range a.stories {
		r.Totals.Parts += s.parts()
	}
	if bars.Divided && r.Totals.Parts == 0 {
		a.breach(Fencing, "no crawl was seen to be divided")
	}
	if bars.Fenced && r.Totals.Fenced == 0 {
		a.breach(Fencing, "no frozen worker was seen to lose a crawl before it thawed")
	}
}

// judgedStarts leaves out crawls whose first request had to wait for a fault, their site, another crawl, or an earlier archive.
func (a *auditor) judgedStarts() Sample {
	var w Waits
	for _, s := range a.stories {
		held := s.site.Trouble != web.Well && s.site.TroubleAfterS == 0 || s.Plan.How == workload.Retry
		if s.timed() && !held && !s.isAttacker() && (a.Workload.Judge.StartsInFaults || a.calm(s.Submit.Sent, s.Submit.Sent+startsWithin)) {
			s.addWaits(&w)
		}
	}
	return w.StartAlone
}

const startsWithin = 2 * time.Second

// calm reports whether no fault, or its aftermath, falls between two times.
func (a *auditor) calm(from, to time.Duration) bool {
	return !slices.ContainsFunc(a.Faults, func(f record.Fault) bool { return f.At <= to && from <= max(f.At, f.Until)+aftermath })
}

func (w *Worst) add(fraction float64, crawl string, from time.Duration) {
	where := fmt.Sprintf("%s from %.1fs", crawl, from.Seconds())
	if w.Where == "" || fraction < w.Least {
		w.Least, w.Where = fraction, where
	}
	w.Fractions, w.where = append(w.Fractions, fraction), append(w.where, where)
}
