package wait

import "time"

// RemindEvery is how often a log repeats that some trouble lasts.
const RemindEvery = 10 * time.Second

// A Reminder spaces out such lines. The zero value is due at once. It is not safe for concurrent use.
type Reminder struct{ next time.Time }

// RemindAfter returns a Reminder that is first due after d, since most waits are over before they are worth a line.
func RemindAfter(d time.Duration) Reminder { return Reminder{time.Now().Add(d)} }

// Due reports whether it is time for a line. If so, it takes the line to be written.
func (r *Reminder) Due() bool {
	due := !time.Now().Before(r.next)
	if due {
		*r = RemindAfter(RemindEvery)
	}
	return due
}
