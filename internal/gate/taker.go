package gate

// A taker says which leases may have been given a host or an address: none, all, or the one with this digest.
type taker uint32

const nobody, anybody taker = 0, 1

func (t taker) includes(other taker) bool { return t == anybody || other == nobody || t == other }

// and returns the least taker that includes both.
func (t taker) and(other taker) taker {
	switch {
	case t.includes(other):
		return t
	case other.includes(t):
		return other
	}
	return anybody
}

// within returns the greatest taker that both include.
func (t taker) within(other taker) taker {
	switch {
	case t.includes(other):
		return other
	case other.includes(t):
		return t
	}
	return nobody
}

func listing(digest uint32, t taker) uint64 { return uint64(t)<<32 | uint64(digest) }
