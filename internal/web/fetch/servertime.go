package fetch

import "time"

const leastTimesBytes = 1 << 20

// serverTime takes the way there and back off a request's time. To take off too much would shorten the server's rest, and this
// round trip may have been shorter than those that are known.
func serverTime(elapsed, roundTrip time.Duration) time.Duration {
	return min(max(elapsed+elapsed/50-roundTrip, 0), elapsed)
}

// leastRoundTrip takes a connection's own after each response. It returns the shortest of all the line's connections, since the few
// that one has measured may all have met the same queue. A line's first handshake may be far off, and alone counts as zero.
func (c *Client) leastRoundTrip(conn *conn, own time.Duration) time.Duration {
	least, isKnown := c.leastTimes.Get(conn.line).(time.Duration)
	if !isKnown || own < least {
		least = own
		c.leastTimes.Put(conn.line, least, conn.line.size())
	}
	if !isKnown && !conn.reused {
		return 0
	}
	return least
}
