package gate

import "time"

// asks are the limits of a host's users that are not parked. A host that many sites embed has thousands, which may all differ.
type asks struct {
	by   [len(boldness{})]queue[claim] // the boldest first
	sums boldness
	slow int // those whose delays exceed maxDoubtedRest
}

// A boldness has each of some limits as a key that is smaller the bolder they are.
type boldness [3]instant

func (l limits) boldness() boldness { return boldness{l.delay, l.embedDelay, -instant(l.connections)} }

func (b boldness) limits() limits { return limits{int(-b[2]), b[0], b[1]} }

func (c *claim) asking() bool { return c.asks[0].in != nil }

// set says whether a claim's present limits count.
func (a *asks) set(c *claim, asking bool) {
	if c.asking() {
		a.count(c, -1)
	}
	for i, key := range c.limits.boldness() {
		if c.asks[i].owner = c; asking {
			a.by[i].put(&c.asks[i], key)
		} else {
			c.asks[i].leave()
		}
	}
	if asking {
		a.count(c, 1)
	}
}

func (a *asks) count(c *claim, sign int) {
	for i, p := range c.asks {
		a.sums[i] += p.key * time.Duration(sign)
	}
	if c.asks[0].key > maxDoubtedRest {
		a.slow += sign
	}
}

// boldest returns the most connections and the shortest delays that any user asks for.
func (a *asks) boldest() limits {
	if len(a.by[0]) == 0 {
		return timidest()
	}
	return boldness{a.by[0].next(), a.by[1].next(), a.by[2].next()}.limits()
}

func (a *asks) differ() bool {
	for i, q := range a.by {
		if len(q) > 0 && a.sums[i] != q.next()*time.Duration(len(q)) {
			return true
		}
	}
	return false
}

// bolderThan returns the claims that ask for more than all those that pass a test do together. Some may come more than once.
func (a *asks) bolderThan(passes func(*claim) bool) (claims []*claim) {
	for i, limit := range timidest().boldness() {
		if p := a.by[i].firstWhere(passes); p != nil {
			limit = p.key
		}
		claims = a.by[i].appendBefore(claims, 0, limit)
	}
	return claims
}
