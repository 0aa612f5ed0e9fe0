package rules

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// BringRunBack makes a schedule due sooner, unless it has changed since it was read.
func (s *Schedules) BringRunBack(t *Tx, read Schedule, due time.Time) {
	if runs := s.schedule(t, read.ID).Runs; proto.Equal(runs, read.Runs) && due.UnixNano() < runs.Due {
		runs = proto.CloneOf(runs)
		runs.Due, runs.Retry = due.UnixNano(), 0
		t.put(keyRuns+read.ID, runs)
	}
}
