package share

// This file has bugs that tests plant. No ordinary build runs them.

// roundRobin gives room to the flow that was served longest ago, whatever its weight.
func (s *Slicer) roundRobin(f *Flow) int {
	for _, other := range s.blocked {
		if other != nil && other.served < f.served {
			return 0
		}
	}
	return min(1, max(0, int(s.slots)-s.open))
}
