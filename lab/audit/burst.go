package audit

// checkBurst notes the longest that a crawl of the warm-up waited for its first request, and holds that to Judge.AllStart.
func (a *auditor) checkBurst(r *Report) {
	for _, s := range a.stories {
		switch {
		case s.Skipped || s.Plan.At >= a.Workload.Warmup:
		case len(s.requests) == 0:
			a.breach(Starts, "a crawl that was submitted after %s never started", s.Plan.At)
		default:
			r.BurstStart = max(r.BurstStart, s.start().Seconds())
		}
	}
	if bar := a.Workload.Judge.AllStart; r.BurstStart > bar.Seconds() {
		a.breach(Starts, "a crawl of the warm-up started after %s, and %s is allowed", showSeconds(r.BurstStart), bar)
	}
}
