//go:build !linux

package fetch

import (
	"net"
	"time"
)

// Other systems may have no loopback address but 127.0.0.1.
func fromOwnLoopbackAddress(d net.Dialer) net.Dialer { return d }

const countsUnacknowledged = false

// unacknowledgedBytes is not known here, so a request that crosses a site's
// closing of the connection costs a try.
func unacknowledgedBytes(int) int { return 0 }

// leastRoundTrip is not known here, which only makes rests longer.
func leastRoundTrip(int) time.Duration { return 0 }
