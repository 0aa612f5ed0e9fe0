package cli

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a node's sleeps. Go's own timers are
// no finer than this.
const timerSlack = time.Millisecond

// raiseTimerSlack keeps Go's monitor thread from waking every 70 µs whenever a mostly
// idle process does anything (journal/17-the-cost-of-a-page.md). A thread can set only its own
// slack, which new threads inherit, so the program starts again, as the same process.
// If that cannot be done, it carries on as it is.
func raiseTimerSlack() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	slackened := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(slack) >= timerSlack
	}
	program, err := os.Executable()
	if err != nil || slackened() {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && slackened() {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}
