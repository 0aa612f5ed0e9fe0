package export

import (
	"crypto/sha1"
	"encoding/base32"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"
)

// BenchmarkReadingRealPages is the cost that indexing at seal time would add to every page.
func BenchmarkReadingRealPages(b *testing.B) {
	manual, f := os.DirFS("/usr/share/doc/python3.11/html"), newFixture("c")
	err := fs.WalkDir(manual, ".", func(name string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(name, ".html") {
			f.respond("http://manual.test/"+name, "L", htmlHead, must(fs.ReadFile(manual, name)))
		}
		return err
	})
	if err != nil {
		b.Skip("needs python3.11-doc")
	}
	c, e := f.crawl(), roomy(b)
	b.SetBytes(c.Version)
	for b.Loop() {
		e.Forget(c.ID)
		must(e.Summary(b.Context(), c, 1, nil))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*(len(f.versions)-1)), "µs/page")
}

// TestAGiantCrawlTakesBoundedMemory begins with the log, since the archive of such a crawl has terabytes.
func TestAGiantCrawlTakesBoundedMemory(t *testing.T) {
	urls := number(os.Getenv("FAIRSHARE_EXPORT_URLS"))
	if urls == 0 {
		t.Skip("needs FAIRSHARE_EXPORT_URLS=20000000, and some minutes")
	}
	const hosts, pageBytes, maxHeapBytes = 1_000_000, 15_000, 256 << 20
	c, e, random := newFixture("giant").crawl(), roomy(t), rand.New(rand.NewPCG(1, 0))
	c.Version = urls * pageBytes
	cat, release := e.catalog(c)
	defer release()

	measure := func(what string, work func()) {
		began, done := time.Now(), make(chan struct{})
		go func() { defer close(done); work() }()
		var heap uint64
		var disk int64
		for running := true; running; {
			select {
			case <-done:
				running = false
			case <-time.After(50 * time.Millisecond):
			}
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			e.cache.mu.Lock()
			heap, disk = max(heap, memory.HeapInuse), max(disk, e.cache.totalBytes)
			e.cache.mu.Unlock()
		}
		t.Logf("%s: %.0f s, heap up to %d MiB, disk up to %d MiB", what, time.Since(began).Seconds(), heap>>20, disk>>20)
		if heap > maxHeapBytes {
			t.Errorf("%s took too much memory", what)
		}
	}
	measure("log", func() {
		var line []byte
		for i := range urls {
			site := fmt.Sprintf("https://www.host%d.test/articles/", random.IntN(hosts))
			url := fmt.Sprintf("%s%d/story-%x.html", site, 2000+random.IntN(27), random.Uint32())
			digest := sha1.Sum([]byte(url))
			entry := Entry{
				Time: c.Created.Add(time.Duration(i) * time.Millisecond), DurationMS: random.Int64N(900), URL: url, Status: 200, Bytes: random.Int64N(90_000),
				MIME: "text/html", Digest: "sha1:" + base32.StdEncoding.EncodeToString(digest[:]), Seed: c.Seeds[0], Hops: "LLL", Via: site,
				Offset: i*pageBytes + random.Int64N(1000), Length: random.Int64N(pageBytes),
			}
			line = entry.appendLine(line[:0])
			check(cat.record(&entry, line, mark{offset: (i + 1) * pageBytes, logBytes: cat.log.size + int64(len(line))}))
		}
		cat.head.digests.bytes = c.Version
	})
	for _, format := range []Format{FormatCDXJ, FormatWACZ, FormatReport} {
		measure(string(format), func() { must(e.Open(t.Context(), c, format, c.Version, nil)).Close() })
		e.cache.dropIf(func(it *item) bool { return it.key.kind == string(format) })
	}
}
