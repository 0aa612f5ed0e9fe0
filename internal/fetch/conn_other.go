//go:build !linux

package fetch

// unacknowledgedBytes is not known here, so a request that crosses a site's
// closing of the connection costs a try.
func unacknowledgedBytes(int) int { return 0 }
