package wait

import (
	"context"
	"os"
	"slices"
	"testing"
)

func TestPulseBeatsOnADescriptorUntilItsContextEnds(t *testing.T) {
	hasTimer := func() bool {
		return slices.ContainsFunc(must(os.ReadDir("/proc/self/fd")), func(fd os.DirEntry) bool {
			target, _ := os.Readlink("/proc/self/fd/" + fd.Name())
			return target == "anon_inode:[timerfd]"
		})
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	beats := 0
	err := Pulse(ctx, func() {
		if beats++; beats == 3 || !hasTimer() {
			stop()
		}
	})
	if err != nil || beats != 3 || hasTimer() {
		t.Errorf("it ended with %v after %d beats, and its timer is open: %v", err, beats, hasTimer())
	}
}
