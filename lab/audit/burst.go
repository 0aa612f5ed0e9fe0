package audit

// checkBurst notes when the last crawl of the warm-up made its first request, and holds all of them to Judge.AllStart.
func (a *auditor) checkBurst(r *Report) {
	for _, s := range a.stories {
		switch {
		case s.Skipped || s.Plan.At >= a.Workload.Warmup:
		case len(s.requests) == 0:
			a.breach(Starts, "a crawl that was submitted after %s never started", s.Plan.At)
		default:
			r.LastStart = max(r.LastStart, s.requests[0].Start.Seconds())
		}
	}
	if bar := a.Workload.Judge.AllStart; r.LastStart > bar.Seconds() {
		a.breach(Starts, "the last crawl of the warm-up started after %s, and %s is allowed", showSeconds(r.LastStart), bar)
	}
}
