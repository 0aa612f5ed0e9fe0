package importer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

// othersGetTheLane reports whether an indexer gives up its lane during some work.
func othersGetTheLane(t *testing.T, work func(*indexer)) (served bool) {
	synctest.Test(t, func(t *testing.T) {
		j := &job{Importer: New(Config{})}
		newIndexer := func() *indexer {
			return &indexer{
				job: j, ctx: t.Context(), seat: bulkhead.NewScheduler(1, 1, 0, nil).Seat(new(bulkhead.Queue)),
				original: new(imported.File), copies: new(imported.Writer),
			}
		}
		x, other := newIndexer(), newIndexer()
		defer x.rest()
		must(0, x.pace(0))
		var entered atomic.Bool
		go func() {
			entered.Store(other.pace(0) == nil)
			other.rest()
		}()
		synctest.Wait()
		work(x)
		served = entered.Load()
	})
	return served
}

func TestAFileWithoutCapturesLetsOthersHaveItsLane(t *testing.T) {
	if !othersGetTheLane(t, func(x *indexer) {
		for range turnBytes/bufferBytes + 1 {
			must(0, x.pace(bufferBytes))
		}
	}) {
		t.Error("another import still waits")
	}
}

func TestSmallPagesThatAreSlowToSearchLetOthersHaveTheirLane(t *testing.T) {
	if !othersGetTheLane(t, func(x *indexer) {
		for range 3 {
			x.titleOf("http://a.test/", []byte("HTTP/1.1 200 OK\r\n\r\n"))
			time.Sleep(turnTime)
		}
	}) {
		t.Error("another import still waits")
	}
}
