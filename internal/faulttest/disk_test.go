package faulttest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Every crawl has a page that does not fit in memory, so none can finish on the sick worker.
func TestCrawlsLeaveAWorkerWhoseDiskTakesNothing(t *testing.T) {
	largePages := func(r *run) {
		for _, s := range r.web.sites {
			for s.large = s.pages - 1; s.kind(s.large) != ordinary; { // a leaf, since it has no links
				s.large--
			}
		}
	}
	forSeeds(t, seeds(t)/4, largePages, func(r *run, d *dice) {
		r.sleep(second)
		spool := filepath.Join(r.dir, r.process(pick(d, r.workers...)).id, "spool")
		r.during("a worker's disk takes nothing", func() {
			if os.RemoveAll(spool) != nil || os.WriteFile(spool, nil, 0o600) != nil {
				r.breach("cannot put a file in the place of %s", spool)
			}
			r.awaitCrawls()
		})
		os.Remove(spool)
		r.sleep(5 * second)
		if log := r.trace.String(); strings.Count(log, "taking the partitions") != strings.Count(log, "may hold partitions again") {
			r.breach("a worker is still barred, although its disk has room again")
		}
	})
}
