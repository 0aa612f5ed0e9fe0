package worker

import "time"

// stopTimeout is for how long the crawls of an ended lease can keep a worker from taking the next.
const stopTimeout = 10 * time.Second

// awaitStop waits for the crawls of an ended lease, but leaves behind work that does not stop. That can make no request and
// commit nothing without its lease, and it stays in its tenant's accounts of CPU and memory until it ends.
func (w *Worker) awaitStop(wait func()) {
	stopped := make(chan struct{})
	w.stragglers.Add(1)
	w.stopping.Go(func() {
		wait()
		w.stragglers.Add(-1)
		close(stopped)
	})
	select {
	case <-stopped:
	case <-time.After(stopTimeout):
		w.cfg.Log.Warn("some work of the last lease has not stopped, and is left behind", "after", stopTimeout)
	}
}
