package fetch

import (
	"context"
	"sync/atomic"
	"time"
)

// StuckAfter is how long a connection takes before Request.Stuck is called. That is a round trip to the far side of the world.
const StuckAfter = 400 * time.Millisecond

type stuckKey struct{}

// A dialWatch notices when this machine's packets seem to vanish, long before a connection times out.
type dialWatch struct{ ended atomic.Int64 } // dials that were accepted or refused

// watch calls the Request.Stuck that ctx may carry, if a dial that begins now is slow and no other ends meanwhile.
func (w *dialWatch) watch(ctx context.Context) (end func()) {
	stop := func() bool { return false }
	if stuck, ok := ctx.Value(stuckKey{}).(func()); ok {
		before := w.ended.Load()
		stop = time.AfterFunc(StuckAfter, func() {
			if w.ended.Load() == before {
				stuck()
			}
		}).Stop
	}
	return func() {
		if stop(); ctx.Err() == nil {
			w.ended.Add(1)
		}
	}
}

// watchKept does the same for a connection that needs no dial. A site that is only slow has acknowledged the request.
func watchKept(conn *conn, stuck func()) (end func() bool) {
	if stuck == nil || !conn.idled {
		return func() bool { return false }
	}
	return time.AfterFunc(2*StuckAfter, func() {
		if conn.hasUnacknowledged() {
			stuck()
		}
	}).Stop
}
