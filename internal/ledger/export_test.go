package ledger

import "time"

// SetClockStep makes the wall clock seem to have been stepped so far since the process began.
func (l *Ledger) SetClockStep(by time.Duration) {
	l.clock.reading.Store(new(func() time.Duration { return by }))
}
