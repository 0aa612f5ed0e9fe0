package importer

import (
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

func TestAFileWithoutCapturesLetsOthersHaveItsLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := &job{Importer: New(Config{})}
		x := &indexer{
			job: j, ctx: t.Context(), seat: bulkhead.NewScheduler(1, 1, 0, nil).Seat(new(bulkhead.Queue)),
			original: new(imported.File), copies: new(imported.Writer),
		}
		defer x.rest()
		must(0, x.pace(0))
		served := false
		go func() {
			if j.lanes.Acquire(t.Context(), 1) == nil {
				served = true
				j.lanes.Release(1)
			}
		}()
		synctest.Wait()
		for range turnBytes/bufferBytes + 1 {
			must(0, x.pace(bufferBytes))
		}
		if !served {
			t.Error("another import still waits")
		}
	})
}
