package faulttest

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/long"
)

// Crawls come to the worker when their holders crash, and it cannot load them.
func TestCrawlsFinishWhileAWorkersReadsAreGarbledForEver(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	for _, steadily := range []bool{false, true} {
		t.Run(fmt.Sprint("steadily=", steadily), func(t *testing.T) {
			forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
				r.sleep(d.between(5*second, 15*second))
				r.during("a worker's reads are garbled", func() {
					defer r.impose(condition{garble: only(r.workers[0]), steadily: steadily})()
					for range 3 {
						crashWorker(r.cluster, d)
					}
					r.awaitCrawls()
				})
			})
		})
	}
}
