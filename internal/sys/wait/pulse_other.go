//go:build !linux

package wait

import "context"

// Pulse calls beat every PollInterval until ctx ends. Only on Linux does it also keep timers on time.
func Pulse(ctx context.Context, beat func()) error {
	for Sleep(ctx, PollInterval) {
		beat()
	}
	return nil
}
