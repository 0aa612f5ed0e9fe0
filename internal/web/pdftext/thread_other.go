//go:build !linux

package pdftext

import "time"

// takeThread returns a clock of real time, since only Linux tells one thread how much CPU another has used.
func takeThread() (spent func() time.Duration) {
	began := time.Now()
	return func() time.Duration { return time.Since(began) }
}
