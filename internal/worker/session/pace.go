package session

import (
	"sync/atomic"
	"time"
)

// slowFactor is how many times as long as its slowest answer a node is waited for.
const slowFactor = 3

// A pace is how long answers have lately taken. While either side is short of CPU, to give up and call again, or to
// look for another way, would only add to its work. See journal/306-slow-is-not-gone.md.
type pace struct {
	slowest atomic.Int64 // of the latest answers, fading with each
}

func (p *pace) note(took time.Duration) { p.slowest.Store(max(int64(took), p.slowest.Load()/4*3)) }

// patience is how long to wait for the next answer.
func (p *pace) patience(least, most time.Duration) time.Duration {
	return min(max(slowFactor*time.Duration(p.slowest.Load()), least), most)
}
