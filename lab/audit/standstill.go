package audit

import "time"

// checkStandstill holds each divided crawl to the bar, from the end of the warm-up until the load ends.
func (a *auditor) checkStandstill() {
	w, judged := a.Workload, 0
	for _, s := range a.stories {
		if s.parts() == 0 {
			continue
		}
		judged++
		if from, length := s.longestStandstill(w.Warmup, w.Warmup+w.Duration); length > w.Judge.Standstill {
			s.breach(Progress, "it saved nothing for %s, from %s", showSeconds(length.Seconds()), at(from))
		}
	}
	if judged == 0 {
		a.breach(Progress, "no divided crawl could be judged on its progress")
	}
}

// longestStandstill counts only the time between two answers that had one count, so slow answers never lengthen it.
func (s *story) longestStandstill(begin, end time.Duration) (from, length time.Duration) {
	first := -1
	for i, status := range s.Statuses {
		switch {
		case status.Sent < begin || status.Received > end || status.Ended():
		case first < 0 || s.highs[i].Saved > s.highs[first].Saved:
			first = i
		case status.Sent-s.Statuses[first].Received > length:
			from = s.Statuses[first].Received
			length = status.Sent - from
		}
	}
	return from, length
}
