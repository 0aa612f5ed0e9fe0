package gate

import (
	"cmp"
	"slices"
	"time"
)

// asks are the limits of a host's users. At a host that many sites embed, thousands may differ.
type asks struct {
	connections         census[int]
	delays, embedDelays census[time.Duration]
}

// add changes the number of users that have the given limits.
func (a *asks) add(l limits, users int) {
	a.connections.add(l.connections, users)
	a.delays.add(l.delay, users)
	a.embedDelays.add(l.embedDelay, users)
}

// boldest returns the most connections and the shortest delays that any user asks for.
func (a *asks) boldest() limits {
	if len(a.delays) == 0 {
		return timidest()
	}
	return limits{a.connections.most(), a.delays[0].value, a.embedDelays[0].value}
}

func (a *asks) differ() bool {
	return len(a.connections) > 1 || len(a.delays) > 1 || len(a.embedDelays) > 1
}

// A census counts how many have each value. It is in the order of the values.
type census[T cmp.Ordered] []tallied[T]

type tallied[T cmp.Ordered] struct {
	value T
	count int
}

func (c *census[T]) add(value T, more int) {
	i, found := slices.BinarySearchFunc(*c, value, func(t tallied[T], value T) int { return cmp.Compare(t.value, value) })
	if !found {
		*c = slices.Insert(*c, i, tallied[T]{value, more})
	} else if (*c)[i].count += more; (*c)[i].count == 0 {
		*c = slices.Delete(*c, i, i+1)
	}
}

// most returns the greatest value, or zero.
func (c census[T]) most() (value T) {
	if len(c) > 0 {
		value = c[len(c)-1].value
	}
	return value
}
