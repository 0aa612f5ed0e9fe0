// Package failpoint names the places where tests plant bugs, to show that their judges notice them.
//
// In an ordinary build On is always false, so the compiler drops what it guards, and nothing can turn a bug on.
// To read the code, take every call of On for false. Package lab/plant makes the other builds, with the tag "failpoints".
package failpoint

import "time"

// Sleep pauses if the failpoint is on.
func Sleep(name string, d time.Duration) {
	if On(name) {
		time.Sleep(d)
	}
}
