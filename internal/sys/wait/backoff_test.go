package wait

import (
	"testing"
	"time"
)

func TestBackoffDoublesUpToItsLimitAndNeverOverflows(t *testing.T) {
	for failures, want := range map[int]time.Duration{0: time.Second, 1: 2 * time.Second, 5: 32 * time.Second, 6: time.Minute, 40: time.Minute, 1000: time.Minute} {
		if got := Backoff(failures, time.Second, time.Minute); got != want {
			t.Errorf("after %d failures: %v, want %v", failures, got, want)
		}
	}
}
