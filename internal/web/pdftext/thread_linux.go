package pdftext

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// niceness lets the parent's crawls go first.
const niceness = 5

// takeThread gives the goroutine a thread of its own until it ends. It returns a clock of that thread's CPU time, which any goroutine may read.
func takeThread() (spent func() time.Duration) {
	runtime.LockOSThread()
	thread := unix.Gettid()
	_ = unix.Setpriority(unix.PRIO_PROCESS, thread, niceness) // It may be nicer already.
	const perThreadScheduled = 6                              // as pthread_getcpuclockid makes such a clock
	read := func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(int32(^thread<<3|perThreadScheduled), &now) // It fails only once the thread has ended.
		return time.Duration(now.Nano())
	}
	before := read()
	return func() time.Duration { return read() - before }
}
