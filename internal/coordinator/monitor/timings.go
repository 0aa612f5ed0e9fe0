package monitor

import (
	"slices"

	"github.com/harborlight/fairshare/internal/api"
)

const (
	keptTimings  = 2500 // as many crawls as a lost rack may orphan
	shownTimings = 5
)

type timings []api.Timing // oldest first

func (ts *timings) add(t api.Timing) {
	*ts = append(*ts, t)
	if len(*ts) > keptTimings {
		*ts = (*ts)[1:]
	}
}

func (ts timings) summary() api.Timings {
	s := api.Timings{Count: len(ts), Latest: append([]api.Timing{}, ts[max(0, len(ts)-shownTimings):]...)}
	if len(ts) == 0 {
		return s
	}
	slices.Reverse(s.Latest)
	seconds := make([]float64, len(ts))
	for i, t := range ts {
		seconds[i] = t.Seconds
	}
	slices.Sort(seconds)
	percentile := func(p int) float64 { return seconds[(len(seconds)*p+99)/100-1] }
	s.Median, s.P99, s.Max = percentile(50), percentile(99), percentile(100)
	return s
}
