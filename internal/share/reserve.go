package share

// An import's request has no flow. It may last for hours and would begin again from its first byte, so it is never aborted for a slot.
// It takes a place in the burst, which lowers the ceiling for crawls and leaves their mean as it is.

// Reserve takes such a place, unless imports have nearly half of the burst already. The request is to wait while the worker is Overfull.
func (s *Slicer) Reserve() bool {
	if float64(2*(s.reserved+1)) >= s.burst {
		return false
	}
	s.reserved++
	return true
}

// Unreserve gives back a place that Reserve has taken.
func (s *Slicer) Unreserve() { s.reserved, s.examined = s.reserved-1, 0 }

// Overfull reports whether a crawl's request still has a place that is reserved.
func (s *Slicer) Overfull() bool { return s.free() < 0 }

// free is how many more requests fit under the ceiling.
func (s *Slicer) free() int { return int(s.slots+s.burst) - s.open - s.reserved }
