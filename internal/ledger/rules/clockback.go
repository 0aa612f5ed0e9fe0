package rules

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// BringRunBack makes a schedule due sooner, unless it has changed since it was read.
func (t *Tx) BringRunBack(read Schedule, due time.Time) {
	if runs := t.schedule(read.ID).Runs; proto.Equal(runs, read.Runs) && due.UnixNano() < runs.Due {
		runs = proto.CloneOf(runs)
		runs.Due, runs.Retry = due.UnixNano(), 0
		t.put(keyRuns+read.ID, runs)
	}
}
