package worker

import (
	"context"
	"log/slog"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

const brakePeriod = 250 * time.Millisecond

// driveBrake gives the brake a reading every brakePeriod, until ctx ends.
func driveBrake(ctx context.Context, brake *bulkhead.Brake, log *slog.Logger) {
	complain := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		period, cancel := context.WithTimeout(ctx, brakePeriod)
		began := readClocks()
		stalls := stalls{last: began}
		if brake.NeedsLate() {
			if err := wait.Pulse(period, func() { stalls.beat(readClocks()) }); err != nil {
				complain.Do(func() { log.Warn("cannot measure how long crawls wait for the CPU", "error", err) })
			}
		}
		<-period.Done()
		cancel()
		now := readClocks()
		took := now.at.Sub(began.at)
		brake.Review(bulkhead.Reading{Period: took, Load: float64(now.busySince(began)) / float64(took), Late: stalls.meanWait(took)})
	}
}

// clocks are the time, and the CPU that the process has used for each of its cores.
type clocks struct {
	at  time.Time
	cpu time.Duration
}

func readClocks() clocks { return clocks{time.Now(), cpuTime() / time.Duration(runtime.GOMAXPROCS(0))} }

func (c clocks) busySince(earlier clocks) time.Duration {
	return min(c.at.Sub(earlier.at), c.cpu-earlier.cpu)
}

// stalls sums up the stretches for which the worker has computed between two beats of a pulse.
// Time in which other processes had the CPU does not count, since no brake would shorten it.
type stalls struct {
	last    clocks
	squares float64 // of their nanoseconds
}

func (s *stalls) beat(now clocks) {
	stall := float64(now.busySince(s.last))
	s.last, s.squares = now, s.squares+stall*stall
}

// meanWait is how long a response that came at a random moment of the period would have lain unread.
// It meets each stall with a chance that is the stall's part of the period, and then waits for half of the stall.
func (s *stalls) meanWait(period time.Duration) time.Duration {
	return time.Duration(s.squares / 2 / float64(period))
}
