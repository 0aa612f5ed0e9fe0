//go:build !linux

package httpapi

import "time"

// peerHasClosed leaves it to net/http to notice that, a moment later.
func peerHasClosed(uintptr) bool { return false }

// peerSilence is not known here.
func peerSilence(uintptr) time.Duration { return 0 }
