package worker

import (
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
	"github.com/harborlight/fairshare/internal/worker/pipeline"
)

func TestPreviewWaitsForItsTurnAtTheCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cpu := bulkhead.NewScheduler(1, 1, 0, nil)
		neighbour := cpu.Seat(new(bulkhead.Queue))
		neighbour.Take()
		done := make(chan struct{})
		go func() {
			defer close(done)
			i := inspector{resources: &pipeline.Resources{CPU: cpu}, previewing: semaphore.NewWeighted(1)}
			if _, err := i.Preview(t.Context(), &wire.PreviewRequest{Pattern: "a"}); err != nil {
				t.Error(err)
			}
		}()
		if synctest.Wait(); wait.Closed(done) {
			t.Error("it ran in a crawl's turn")
		}
		neighbour.Leave()
		<-done
	})
}
