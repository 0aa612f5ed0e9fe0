package fetch

import "context"

// A Meter decides how much of the disk one response may take.
type Meter interface {
	// Grow returns when the response may take size more bytes, or with ctx's error.
	// Meanwhile nothing is read, which slows the site down.
	Grow(ctx context.Context, size int64) error
}

// Pace sets a function that is called before each read of the response, so that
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
