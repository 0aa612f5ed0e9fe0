package partition

// A phase says what a host means for the end of the crawl.
type phase int

const (
	noWork phase = iota
	working
	resting
	overdue
	phases
)

// A census counts a crawl's hosts by what they are doing, so that no decision has to walk them all.
type census struct {
	inPhase      [phases]int
	ownHosts     int // those that are neither third parties nor overdue, and have work
	busyHosts    int // those of them that are well, and have more than last tries
	putOffHosts  int // working hosts that only wait for a retry, or for the end of a gap
	hangingHosts int // see hanging.go
}

// counted is a host's part in the census.
type counted struct {
	phase                      phase
	own, busy, putOff, hanging bool
}

func (c *census) add(h counted, n int) {
	c.inPhase[h.phase] += n
	if h.own {
		c.ownHosts += n
	}
	if h.busy {
		c.busyHosts += n
	}
	if h.putOff {
		c.putOffHosts += n
	}
	if h.hanging {
		c.hangingHosts += n
	}
}

// count brings the census up to date with h.
func (c *census) count(h *host) {
	c.add(h.counted, -1)
	h.phase = h.currentPhase()
	h.own = (h.phase == working || h.phase == resting) && !(h.thirdParty || h.held)
	h.busy = h.own && h.phase == working && h.hasMoreThanLastTries()
	h.hanging = h.isHanging()
	c.add(h.counted, 1)
}

func (c *census) countPutOff(h *host, putOff bool) {
	c.add(h.counted, -1)
	h.putOff = putOff
	c.add(h.counted, 1)
}

func (h *host) hasMoreThanLastTries() bool {
	return h.newPages() > 0 || h.spare != nil || h.trouble.HasEarlyTries()
}

func (h *host) currentPhase() phase {
	switch {
	case h.ready+h.tasks == 0 && !h.loading && !h.blocked:
		return noWork
	case h.trouble.Overdue(), h.trouble.GivenUp() != "":
		return overdue
	case h.trouble.InTrouble():
		return resting
	}
	return working
}
