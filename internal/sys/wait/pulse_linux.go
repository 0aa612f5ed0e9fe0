package wait

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Pulse calls beat every PollInterval, or as soon after that as the network is polled, until ctx ends. It takes about a hundredth of a core.
//
// It also keeps timers on time while the garbage collector uses an idle core. The collector gives the core back when a
// descriptor becomes ready, but not when a timer is due, so with a single core every sleeper would wake 10 to 20 ms late.
func Pulse(ctx context.Context, beat func()) error {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("pulse: %w", err)
	}
	timer := os.NewFile(uintptr(fd), "pulse")
	defer timer.Close()
	interval := unix.NsecToTimespec(int64(PollInterval))
	if err := unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: interval, Value: interval}, nil); err != nil {
		return fmt.Errorf("pulse: %w", err)
	}
	for beats := make([]byte, 8); ctx.Err() == nil; beat() {
		if _, err := timer.Read(beats); err != nil {
			return fmt.Errorf("pulse: %w", err)
		}
	}
	return nil
}
