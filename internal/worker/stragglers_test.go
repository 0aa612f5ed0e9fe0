package worker

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkThatDoesNotStopKeepsNoWorkerFromItsNextLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Worker{cfg: Config{Log: slog.New(slog.DiscardHandler)}}
		for _, lasts := range []time.Duration{time.Second, time.Hour} {
			began := time.Now()
			if w.awaitStop(func() { time.Sleep(lasts) }); time.Since(began) != min(lasts, stopTimeout) {
				t.Errorf("it waited %v for work of %v", time.Since(began), lasts)
			}
		}
		if w.stragglers.Load() != 1 {
			t.Error("what was left behind is not counted")
		}
		w.stopping.Wait()
	})
}
