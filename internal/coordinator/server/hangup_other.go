//go:build !linux

package server

// peerHasClosed leaves it to net/http to notice that, a moment later.
func peerHasClosed(uintptr) bool { return false }
