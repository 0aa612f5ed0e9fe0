package worker

import (
	"testing"
	"time"
)

func TestOnlyTheWorkersOwnStallsCountAsLateness(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name             string
		gap, cpu, wanted time.Duration
	}{
		{"idle", ms, 0, 0},
		{"busy in short steps", ms, ms, ms / 2},
		{"busy in long steps", 20 * ms, 20 * ms, 10 * ms},
		{"kept from the CPU by others", 20 * ms, 2 * ms, ms / 10},
		{"busy in the kernel on other threads too", 20 * ms, 30 * ms, 10 * ms},
	} {
		s := stalls{last: clocks{at: time.Unix(0, 0)}}
		for range 10 {
			s.beat(clocks{s.last.at.Add(c.gap), s.last.cpu + c.cpu})
		}
		if got := s.meanWait(10 * c.gap); got != c.wanted {
			t.Errorf("%s: the mean wait is %v, want %v", c.name, got, c.wanted)
		}
	}
}
