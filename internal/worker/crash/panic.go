package crash

import (
	"fmt"
	"runtime/debug"
)

// Recover stops a panic, and passes it to report as an error with its stack. The work
// of each crawl defers it, so that a panic ends that crawl and not the process.
func Recover(report func(error)) {
	if cause := recover(); cause != nil {
		report(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
	}
}
