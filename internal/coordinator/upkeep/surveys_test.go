package upkeep_test

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// So many crawls are surveyed only every three seconds. Each step is taken at several times, since one may fall just before a survey.
func TestAmongManyCrawlsOnlyAQuietOneWaitsForTheSurvey(t *testing.T) {
	long.Only(t)
	const crowd, survey, plan, fileBytes = 6000, 3 * time.Second, 500 * time.Millisecond, 5000
	simulate(t, 1, upkeep.Policy{SealBytes: fileBytes, SealAge: time.Hour, CollectEvery: time.Hour, Grace: time.Hour, KeepEnded: time.Hour, MaxEnded: 100}, func(w *world) {
		head := func(h *holder) *wire.Head { return must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head }
		unsealed := func(h *holder) int64 { return head(h).Position.GetArchiveBytes() - head(h).SealedBytes }
		fill := func(h *holder, bytes int64) *holder {
			for w.generation(); unsealed(h) < bytes; {
				h.commit(0, wire.Ending_KEEP)
			}
			return h
		}
		await := func(done func() bool) time.Duration {
			began := time.Now()
			for !done() && time.Since(began) < 3*survey {
				time.Sleep(plan / 5)
				w.generation() // which renews the lease
			}
			return time.Since(began)
		}
		mustSeal := func(what string, h *holder, within time.Duration) time.Duration {
			took := await(func() bool { return unsealed(h) < fileBytes })
			if took > within {
				t.Errorf("%s was not sealed for %v", what, took)
			}
			return took
		}
		for range crowd {
			w.submit("library", "").commit(0, wire.Ending_KEEP)
		}
		var longest time.Duration
		for range 3 {
			quiet := fill(w.submit("library", ""), fileBytes)
			longest = max(longest, mustSeal("a quiet crawl's first file", quiet, survey+2*plan))
			mustSeal("the file after it", fill(quiet, fileBytes), 2*plan)

			growing := fill(w.submit("library", ""), fileBytes/2)
			surveyed := time.Now().Add(survey + plan)
			await(func() bool { return time.Now().After(surveyed) })
			mustSeal("a file that was half full at the survey", fill(growing, fileBytes), 2*plan)

			suspended, finished := fill(w.submit("library", ""), 1), fill(w.submit("library", ""), 1)
			must(w.ledger.Suspend(w.ctx, ledger.OwnWork, suspended.id, ""))
			suspended.commit(0, wire.Ending_RELEASE)
			if took := await(func() bool { return unsealed(suspended) == 0 }); took > 2*plan {
				t.Errorf("a suspended crawl was not sealed for %v", took)
			}
			finished.commit(0, wire.Ending_FINISH)
			if took := await(func() bool { return len(head(finished).Position.Log) == 0 }); took > 4*plan {
				t.Errorf("a finished crawl kept its log for %v", took)
			}
			check(finished.audit(0))
		}
		if longest <= 2*plan {
			t.Errorf("no crawl waited for a survey, so the plans between two were not tested")
		}
	})
}
