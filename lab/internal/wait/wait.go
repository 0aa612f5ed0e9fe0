// Package wait is the lab's own, since the lab imports nothing from the system that it judges.
package wait

import (
	"context"
	"time"
)

// Sleep pauses for d, or until ctx ends. It reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
