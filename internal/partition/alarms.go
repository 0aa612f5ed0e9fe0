package partition

import (
	"container/heap"
	"time"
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
		heap.Remove(h.alarm.in, h.alarm.index)
	}
	h.alarm = alarm{}
	if !at.IsZero() {
		h.alarm = alarm{at: at, in: a}
		heap.Push(a, h)
	}
}

// next is the earliest time, or zero if there is none.
func (a alarms) next() time.Time {
	if len(a) == 0 {
		return time.Time{}
	}
	return a[0].alarm.at
}

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].alarm.at.Before(a[j].alarm.at) }

func (a alarms) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].alarm.index, a[j].alarm.index = i, j
}

func (a *alarms) Push(h any) {
	h.(*host).alarm.index = len(*a)
	*a = append(*a, h.(*host))
}

func (a *alarms) Pop() any {
	last := len(*a) - 1
	(*a)[last], *a = nil, (*a)[:last]
	return nil
}
