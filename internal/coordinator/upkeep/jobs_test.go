package upkeep

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

// The crawl has sealed 100 GB of videos, and goes on with pages whose entries are four times as long as their records.
func TestLongURLsAreSealedBeforeTheirEntriesFillAReadersMemory(t *testing.T) {
	const videos, step, file = 100 << 30, 1 << 18, archive.MaxEntryBytes / 4
	var c backlog
	now, sealed := time.Now(), int64(videos)
	for pages := int64(0); pages < 100<<20; pages += step {
		head := &wire.Head{Holder: "w", SealedBytes: sealed, Position: &wire.Position{ArchiveBytes: videos + pages, EntryBytes: 4 * pages}}
		c.observe(now, ledger.Root{State: crawl.Running, Head: head})
		if entries := 4 * c.unsealed(); entries > 2*archive.MaxEntryBytes {
			t.Fatalf("%d MiB of entries are unsealed", entries>>20)
		}
		if c.needsJob(now, Policy{SealBytes: 1 << 30, SealAge: time.Hour}) {
			if sealed += file; c.unsealed() < file {
				t.Fatalf("a file of only %d bytes is due", c.unsealed())
			}
		}
	}
}

func TestFilesShrinkWhileSealingKeepsFailingAndGrowBack(t *testing.T) {
	policy := DefaultPolicy()
	j := newJobs(Config{Policy: policy, Term: &ledger.Term{}, Log: slog.New(slog.DiscardHandler)})
	c := &backlog{Root: ledger.Root{State: crawl.Finished, Record: &wire.CrawlRecord{}, Head: &wire.Head{Position: &wire.Position{ArchiveBytes: 1 << 40}}}}
	run := func(jobs int, failure string) (fileBytes int64) {
		for range jobs {
			fileBytes = j.startLocked(runner{}, c).FileBytes
			j.endLocked(runner{}, failure)
		}
		return fileBytes
	}
	if failing, well := run(5, "stalled"), run(15, ""); failing != archive.SafeFileBytes || well != policy.SealBytes {
		t.Errorf("files of %d bytes after failures, and of %d once all is well", failing, well)
	}
}

func TestABarredWorkerLosesItsJobAndGetsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJobs(Config{Policy: DefaultPolicy(), Term: &ledger.Term{}, Log: slog.New(slog.DiscardHandler)})
		roots := []ledger.Root{{Crawl: "c", State: crawl.Finished, Record: &wire.CrawlRecord{}, Head: &wire.Head{Position: &wire.Position{ArchiveBytes: 1}}}}
		j.review(time.Now(), roots)
		if j.take(t.Context(), &wire.WorkRequest{Lease: "cut"}) == nil {
			t.Fatal("there is no job")
		}
		j.releaseLost([]*wire.LeaseRecord{{Lease: &wire.Lease{Id: "cut"}, Barred: true}, {Lease: &wire.Lease{Id: "well"}}})
		j.review(time.Now().Add(2*firstPause), roots)
		if j.take(t.Context(), &wire.WorkRequest{Lease: "cut", Runner: 1}) != nil || j.take(t.Context(), &wire.WorkRequest{Lease: "well", CpuLoad: 1}) == nil {
			t.Error("the job has not gone to the worker that is well")
		}
	})
}

func TestACrawlThatIsFilesBehindGetsHalfOfTheRunnersAfterTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := DefaultPolicy()
		j := newJobs(Config{Policy: policy, Term: &ledger.Term{}, Log: slog.New(slog.DiscardHandler)})
		sealed := int64(1)
		root := func(id string, files int64, digests *wire.Digests) ledger.Root {
			head := &wire.Head{Holder: "w", SealedBytes: sealed, Position: &wire.Position{ArchiveBytes: sealed + files*policy.SealBytes, Spans: 1000}}
			return ledger.Root{Crawl: id, State: crawl.Running, Record: &wire.CrawlRecord{}, Head: head, Files: []*wire.SealedFile{{Length: sealed, Digests: digests}}}
		}
		// round has the runners end their jobs, the giant's with a failure, and returns how far ahead their next jobs are.
		round := func(failure string) string {
			sealed += 100 * policy.SealBytes
			roots := []ledger.Root{root("giant", 100, nil), root("two", 2, nil), root("digested", 100, &wire.Digests{})}
			var mu sync.Mutex
			var runners sync.WaitGroup
			ahead := map[string][]int64{}
			for n := range int32(13) {
				request := &wire.WorkRequest{Lease: "w", Runner: n, CpuLoad: float64(n)}
				if j.mu.Lock(); j.running[runner{"w", n}] != nil && j.running[runner{"w", n}].backlog.Crawl == "giant" && failure != "" {
					request.Failure = failure
				}
				j.mu.Unlock()
				runners.Go(func() {
					if job := j.take(t.Context(), request); job != nil {
						mu.Lock()
						defer mu.Unlock()
						ahead[job.Crawl] = append(ahead[job.Crawl], max(job.From-sealed, 0)/policy.SealBytes)
						slices.Sort(ahead[job.Crawl])
					}
				})
				synctest.Wait()
			}
			j.review(time.Now().Add(longestPause), roots)
			runners.Wait()
			return fmt.Sprint(ahead)
		}
		const all, single = "map[digested:[0] giant:[0 1 2 3 4 5] two:[0 1]]", "map[digested:[0] giant:[0] two:[0 1]]"
		if got := []string{round(""), round("stalled"), round("")}; !slices.Equal(got, []string{all, single, all}) {
			t.Errorf("at first, after a failure and after a success, the jobs are %q", got)
		}
	})
}

func TestALongMergeHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJobs(Config{Policy: DefaultPolicy(), Term: &ledger.Term{}, Log: slog.New(slog.DiscardHandler)})
		root := ledger.Root{Crawl: "c", State: crawl.Running, Record: &wire.CrawlRecord{}}
		var starts []int64
		for _, files := range []int64{20, 35, 1000} { // The first sixteen are volumes. No job ever ends.
			for n := int64(len(root.Files)); n < files; n++ {
				root.Files = append(root.Files, &wire.SealedFile{Object: fmt.Sprint(n), Start: n, Length: 1, Level: int32(1 - min(n/16, 1))})
			}
			root.Head = &wire.Head{Holder: "w", SealedBytes: files, Position: &wire.Position{ArchiveBytes: files}}
			j.review(time.Now(), []ledger.Root{root})
			for len(j.due) > 0 {
				starts = append(starts, j.take(t.Context(), &wire.WorkRequest{Lease: "w", Runner: int32(len(starts))}).Merge[0].Start)
			}
		}
		if slices.Sort(starts); !slices.Equal(starts, []int64{0, 16, 32, 48}) {
			t.Errorf("the merges begin at %v", starts)
		}
	})
}
