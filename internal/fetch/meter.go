package fetch

import (
	"context"
	"time"
)

// A Meter decides how much of the disk one response may take.
type Meter interface {
	// Grow returns when the response may take size more bytes, or with ctx's error.
	// Meanwhile nothing is read, which slows the site down.
	Grow(ctx context.Context, size int64) error
}

// meter makes x ask m before it writes to the disk. The wait is our own doing, so
// it moves the deadline, and never truncates a page.
func (x *Exchange) meter(ctx context.Context, m Meter, conn *conn, deadline time.Time) {
	x.wire.reserve = func(size int64) error {
		start := time.Now()
		if err := m.Grow(ctx, size); err != nil {
			return err
		}
		deadline = deadline.Add(time.Since(start))
		_ = conn.stream.SetDeadline(deadline) // the next read finds out if it is closed
		return nil
	}
}

// Pace has yield called before each read of the response, so that
// whoever works through a large one can let others run.
func (x *Exchange) Pace(yield func()) { x.wire.yield = yield }

// Spill moves a response that takes a large buffer to a file, for a long wait. It
// stays in memory if the disk fails.
func (x *Exchange) Spill() {
	x.wire.storage.release(x.decoded.buffer)
	x.decoded = decoded{}
	if cap(x.wire.tail) <= smallBytes {
		return
	}
	x.wire.reserve = nil // it is too small to be asked about
	if x.wire.flush() == nil {
		x.wire.storage.release(x.wire.tail)
		x.wire.tail = nil
	} else if x.wire.file != nil {
		x.wire.file.Close()
		x.wire.file = nil
	}
}

// Memory returns how many bytes the response holds until Close.
func (x *Exchange) Memory() int64 {
	return int64(len(x.head) + cap(x.wire.tail) + cap(x.decoded.buffer))
}
