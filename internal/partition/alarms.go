package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/sys/heaps"
)

// An alarm is a host's place among those that wait for a time.
type alarm struct {
	at    time.Time
	in    *alarms // nil if it is not set
	index int
}

// alarms is a heap of hosts, the earliest first.
type alarms []*host

// set moves h's alarm to this heap and time. The zero time clears it.
func (a *alarms) set(h *host, at time.Time) {
	if h.alarm.in != nil {
		heaps.Remove(h.alarm.in, h.alarm.index)
	}
	h.alarm = alarm{}
	if !at.IsZero() {
		h.alarm = alarm{at: at, in: a}
		heaps.Push(a, h)
	}
}

// next is the earliest time, or zero if there is none.
func (a alarms) next() time.Time {
	if len(a) == 0 {
		return time.Time{}
	}
	return a[0].alarm.at
}

// Before and MovedTo make a host an element of a heap of alarms.
func (h *host) Before(other *host) bool { return h.alarm.at.Before(other.alarm.at) }
func (h *host) MovedTo(index int)       { h.alarm.index = index }
