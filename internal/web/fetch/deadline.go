package fetch

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"
)

// A request without a Timeout goes on for as long as the site keeps sending.
const (
	maxSilence = time.Minute
	// minBytesPerSecond is the least average rate, once a fetch has run for maxSilence.
	// Without it, a site could keep a slot for ever by sending a byte now and then.
	minBytesPerSecond = 16 << 10
	// A file may be as slow as slowBytesPerSecond, if at its pace it will be whole within maxSlowFile.
	slowBytesPerSecond = 1 << 10
	maxSlowFile        = 15 * time.Minute
)

// Servers hang up on a client that stops reading. We learn of that only after all that the buffers on the way had taken.
const (
	harmlessHold  = time.Second
	bufferedBytes = 64 << 20
)

var errHeldBack = fmt.Errorf("%w: the site may have hung up while the response waited for room", ErrSpool)

// A timedReader reads one response, and gives up when the site has taken too long.
type timedReader struct {
	stream   net.Conn      // nil until there is a connection
	timeout  time.Duration // of the whole fetch, or zero
	began    time.Time     // moved forward by any time for which we held the reading back
	received int64
	heard    time.Time // when the latest of those came
	suspect  int64     // an end before so many bytes may be due to our holding the reading back

	toll *toll

	samples bool          // see Request.SampleLive
	sample  time.Duration // after which the response counts as live, or zero
	unsure  *Exchange     // whose body may yet show that it is a file
	length  int64         // of the body, or zero if that is unknown
}

// deadline is when the fetch ends, unless more arrives before then.
func (r *timedReader) deadline() time.Time {
	if end := r.began.Add(r.sample); r.sample > 0 && end.Before(r.patience()) {
		return end
	}
	return r.patience()
}

// patience is when the site has taken too long over a file.
func (r *timedReader) patience() time.Time {
	if r.timeout > 0 {
		return r.began.Add(r.timeout)
	}
	earned := time.Duration(r.received/minBytesPerSecond) * time.Second
	if r.samples && r.mayEndSoon() {
		earned = time.Duration(r.received/slowBytesPerSecond) * time.Second
	}
	return time.Now().Add(min(maxSilence, max(maxSilence, earned)-time.Since(r.began)))
}

func (r *timedReader) mayEndSoon() bool {
	elapsed := time.Since(r.began)
	if r.length == 0 {
		return elapsed < possibleSample
	}
	return elapsed.Seconds()*float64(r.length) < maxSlowFile.Seconds()*float64(r.received)
}

func (r *timedReader) Read(p []byte) (int, error) {
	r.sniff()
	_ = r.stream.SetReadDeadline(r.deadline()) // the read finds out if it is closed
	n, err := r.stream.Read(p)
	if n > 0 {
		r.received, r.heard = r.received+int64(n), time.Now()
		r.toll.noteRead(n)
	}
	return n, err
}

// metered returns a function that asks m for room on the disk.
func (r *timedReader) metered(ctx context.Context, m Meter) func(size int64) error {
	return func(size int64) error {
		defer r.excuse(time.Now())
		return m.Grow(ctx, size)
	}
}

// paying returns a toll that is paid to a Request's Pay.
func (r *timedReader) paying(pay func(time.Duration)) *toll {
	return &toll{pay: func(cpu time.Duration) {
		start := time.Now()
		pay(cpu)
		r.excuse(start)
		_ = r.stream.SetReadDeadline(r.deadline()) // A read of many frames may be under way.
	}}
}

// excuse ends a wait that was our own doing. That does not count against the site, and never truncates a page.
func (r *timedReader) excuse(since time.Time) {
	held := time.Since(since)
	if r.began = r.began.Add(held); held > harmlessHold {
		r.suspect = r.received + bufferedBytes
	}
}

// wasHeldBack reports whether we have lately kept the sender of a stream waiting.
func wasHeldBack(stream io.Reader) bool {
	r, ok := stream.(*timedReader)
	return ok && r.received < r.suspect
}
