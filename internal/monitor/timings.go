package monitor

import (
	"slices"
	"time"
)

const (
	keptTimings  = 2500 // as many crawls as a lost rack may orphan
	shownTimings = 5
)

// A Timing is how long one crawl waited.
type Timing struct {
	Crawl   string    `json:"crawl"`
	Worker  string    `json:"worker" doc:"The one that made the first request, or that was lost."`
	At      time.Time `json:"at" doc:"When the wait ended."`
	Seconds float64   `json:"seconds"`
}

// Timings describe the latest 2,500 waits of one kind.
type Timings struct {
	Count  int      `json:"count"`
	Median float64  `json:"median_seconds"`
	P99    float64  `json:"p99_seconds"`
	Max    float64  `json:"max_seconds"`
	Latest []Timing `json:"latest" nullable:"false" doc:"Newest first."`
}

type timings []Timing // oldest first

func (ts *timings) add(t Timing) {
	if *ts = append(*ts, t); len(*ts) > keptTimings {
		*ts = (*ts)[1:]
	}
}

func (ts timings) summary() Timings {
	s := Timings{Count: len(ts), Latest: append([]Timing{}, ts[max(0, len(ts)-shownTimings):]...)}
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
