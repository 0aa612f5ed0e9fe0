package fetch

// A site chooses how small the pieces of its response are: its packets, TLS records and frames. Each takes about as much CPU
// as a large one, in the request's own goroutine. So the request pays for small pieces as they come.

import "time"

const (
	// A read takes about readCPU, and a reply to a frame replyCPU. A read of fairBytes is part of any page's cost, and pays for itself.
	readCPU, replyCPU = time.Microsecond, 10 * time.Microsecond
	fairBytes         = 256
	// One byte of an HTTP/2 head can be a whole field or instruction, which takes about headByteCPU.
	headByteCPU = 100 * time.Nanosecond
	// A request pays whenever it owes tollStep.
	tollStep = 250 * time.Microsecond
)

// A toll adds up what one request owes. A nil toll counts nothing.
type toll struct {
	pay  func(cpu time.Duration)
	owed time.Duration
}

func (t *toll) noteRead(bytes int) { t.add(readCPU - readCPU*time.Duration(bytes)/fairBytes) }

func (t *toll) add(cpu time.Duration) {
	if t == nil {
		return
	}
	if t.owed = max(t.owed+cpu, 0); t.owed >= tollStep {
		t.pay(t.owed)
		t.owed = 0
	}
}
