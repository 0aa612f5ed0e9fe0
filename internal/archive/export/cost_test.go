package export

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// BenchmarkReadingRealPages is what a page would cost if its entry were not made at capture.
func BenchmarkReadingRealPages(b *testing.B) {
	manual, f := os.DirFS("/usr/share/doc/python3.11/html"), newFixture(storetest.New(), "c")
	err := fs.WalkDir(manual, ".", func(name string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(name, ".html") {
			f.respond("http://manual.test/"+name, "L", htmlHead, must(fs.ReadFile(manual, name)))
		}
		return err
	})
	if err != nil {
		b.Skip("needs python3.11-doc")
	}
	b.SetBytes(int64(f.data.Len()))
	for b.Loop() {
		must(index.Scan(bytes.NewReader(f.data.Bytes())))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*(len(f.versions)-1)), "µs/page")
}

// growGiant adds URLs of a million hosts, in no order, which is the worst for an index. Each has
// a true entry, but a record of only a few bytes, since the real ones would fill hundreds of gigabytes.
func (f *fixture) growGiant(from, urls int64) {
	for batch := from; batch < from+urls; batch += 200 {
		var runs []pack.Run
		for i := batch; i < batch+200; i++ {
			url, random := giantURL(i)
			e := index.Entry{
				Time: created().Add(time.Duration(i) * time.Millisecond), DurationMS: random.Int64N(900), URL: url, Status: 200, Bytes: random.Int64N(90_000),
				MIME: "text/html", Digest: warc.Digest(sha1.Sum([]byte(url))).String(), Hops: "LLL", Via: path.Dir(url), Length: 16,
				Title: fmt.Sprintf("Story %d | The news of the day", random.Uint32()),
			}
			runs = append(runs, pack.Run{Records: make([]byte, e.Length), Entries: e.Append(nil)})
		}
		f.add(runs...)
	}
}

func giantURL(i int64) (string, *rand.Rand) {
	random := rand.New(rand.NewPCG(uint64(i), 1))
	return fmt.Sprintf("https://www.host%d.test/articles/%d/story-%x.html", random.IntN(1_000_000), 2000+random.IntN(27), random.Uint32()), random
}

// A stopwatch notes when the first byte came.
type stopwatch struct {
	first time.Time
	bytes int64
}

func (s *stopwatch) Write(p []byte) (int, error) {
	s.first, s.bytes = cmp.Or(s.first, time.Now()), s.bytes+int64(len(p))
	return len(p), nil
}

// TestAGiantCrawl times a giant's outputs while it runs and once it has ended, each at a node that has just started.
// Its files are the smallest that a giant has. It uses FAIRSHARE_TEST_S3 if that is set.
func TestAGiantCrawl(t *testing.T) {
	urls := number(os.Getenv("FAIRSHARE_EXPORT_URLS"))
	if urls == 0 {
		t.Skip("needs FAIRSHARE_EXPORT_URLS=20000000, and some minutes")
	}
	const perFile, unsealed, maxHeapBytes = 14_000, 50_000, 512 << 20
	f := newFixture(must(store.Open(t.Context(), cmp.Or(os.Getenv("FAIRSHARE_TEST_S3"), "file://"+t.TempDir()))), "giant")
	measure := func(what string, work func() string) {
		runtime.GC()
		began, done := time.Now(), make(chan string)
		go func() { done <- work() }()
		for heap := uint64(0); ; {
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			heap = max(heap, memory.HeapInuse)
			select {
			case remark := <-done:
				if t.Logf("%s: %.2f s, heap up to %d MiB. %s", what, time.Since(began).Seconds(), heap>>20, remark); heap > maxHeapBytes {
					t.Errorf("%s took too much memory", what)
				}
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}
	measure("sealing", func() string {
		var took time.Duration
		for f.head.Position.Saved < urls-unsealed {
			f.growGiant(f.head.Position.Saved, perFile)
			began := time.Now()
			f.seal(1<<30, false)
			took += time.Since(began)
		}
		f.growGiant(f.head.Position.Saved, unsealed)
		return fmt.Sprintf("%v for each URL; %d files and volumes are left", took/time.Duration(urls), len(f.files))
	})
	timeOutputs(t, f, "running", measure)
	measure("the last merges", func() string {
		f.seal(1<<30, true)
		var stored int64
		for object := range f.store.List(t.Context(), archive.Folder(f.id), "") {
			stored += object.Size
		}
		return fmt.Sprintf("%d bytes of index for each URL", (stored-f.head.SealedBytes)/urls)
	})
	timeOutputs(t, f, "ended", measure)
	measure("one pass for a retry", func() string {
		return fmt.Sprint("error: ", New(f.store).EachToRetry(t.Context(), f.crawl(), func(*index.Entry) error { return nil }))
	})
	measure("a worker's lookups for deduplication", func() string { return timeDeduplication(t, f, urls) })
}

// timeDeduplication has the cache of a worker of 512 MiB, and asks in no order, so that each lookup reads the store.
func timeDeduplication(t *testing.T, f *fixture, urls int64) string {
	const atOnce, each = 16, 5000
	cpu := func() time.Duration {
		var usage syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	earlier, began := archive.NewIndex(f.store, 30<<20).Earlier("", f.crawl().Source), cpu()
	var lookups sync.WaitGroup
	for range atOnce {
		lookups.Go(func() {
			for range each {
				url, _ := giantURL(rand.Int64N(urls))
				if _, found, err := earlier.Find(t.Context(), url); !found {
					t.Errorf("%s is not found: %v", url, err)
				}
			}
		})
	}
	lookups.Wait()
	return fmt.Sprintf("%d lookups, with %v of CPU for each", atOnce*each, (cpu()-began)/(atOnce*each))
}

func timeOutputs(t *testing.T, f *fixture, state string, measure func(string, func() string)) {
	c := f.crawl()
	measure(state+", summary", func() string { return fmt.Sprint(must(f.roomy().Summary(t.Context(), c, 20, nil)).Total) })
	measure(state+", 2,000 lookups", func() string {
		e, took := f.roomy(), make([]time.Duration, 2000)
		for i := range took {
			url, _ := giantURL(rand.Int64N(c.URLs))
			began := time.Now()
			if lines := must(e.Lookup(t.Context(), c, must(cdx.Params{URL: url, Match: "exact", Limit: 10}.Query()), WARCName)); !bytes.Contains(lines, []byte(url)) {
				t.Errorf("%s is not found", url)
			}
			took[i] = time.Since(began)
		}
		first := took[0]
		slices.Sort(took)
		return fmt.Sprintf("first %v, median %v, 99th percentile %v", first, took[1000], took[1980])
	})
	for _, format := range allFormats() {
		measure(fmt.Sprint(state, ", ", format), func() string {
			var watch stopwatch
			began, out := time.Now(), must(f.roomy().Open(t.Context(), c, format, c.Version, nil))
			defer out.Close()
			check(out.Stream(&watch))
			return fmt.Sprintf("%d MB, the first byte after %v", watch.bytes/1e6, watch.first.Sub(began))
		})
	}
}
