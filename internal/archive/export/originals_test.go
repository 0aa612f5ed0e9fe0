package export

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// revisit adds a revisit of one of the base's records.
func (f *fixture) revisit(base *fixture, e index.Entry) {
	f.now = f.now.Add(7 * time.Millisecond)
	var h warc.Header
	h.Begin(warc.TypeRevisit, warc.NewID(), f.now)
	h.Add("WARC-Target-URI", e.URL)
	h.Add("WARC-Payload-Digest", e.Digest)
	h.Add(warc.FieldOriginal, e.Payload(base.id).String())
	f.writer.Write(&h, []byte(htmlHead))
	check(f.writer.Flush())
	f.commit()
}

// Many URLs share a key and a second, some records are larger than a chunk, and both crawls are sealed meanwhile.
func TestADownloadWithOriginalsHasExactlyThoseAndAlwaysTheSameBytes(t *testing.T) {
	t.Parallel()
	random, s := rand.New(rand.NewPCG(3, 0)), storetest.New()
	base, f := newFixture(s, "base"), newFixture(s, "c")
	f.now = f.now.Add(time.Hour)
	want := map[[sha1.Size]byte]int{}
	for i := range 600 {
		url := fmt.Sprintf("%s://%sh.test/%d", []string{"http", "https"}[i%2], []string{"", "www."}[i/2%2], i/4)
		base.respond(url, "L", htmlHead, noise(random, random.IntN(1+random.IntN(20_000))))
		e, _, err := archive.NewIndex(s, 1<<20).Find(t.Context(), base.crawl().Source, url)
		if check(err); random.IntN(5) > 0 {
			f.revisit(base, e)
			want[sha1.Sum(base.data.Bytes()[e.Offset:e.End()])]++
		} else {
			f.respond(url, "L", htmlHead, nil)
		}
		if i%50 == 0 {
			base.seal(100_000, false)
		}
	}
	exporter := func() *Exporter {
		e := f.cramped()
		e.sizes.keptBytes = 10 << 10
		return e
	}
	first := map[Format][]byte{}
	for round := range 3 {
		c, source := f.crawl(), base.crawl().Source
		c.Originals = func(string) archive.Source { return source }
		for _, format := range []Format{FormatWARC, FormatCDXJ, FormatWACZ} {
			whole := latest(t, exporter(), c, format)
			if round == 0 {
				first[format] = whole
			}
			out := must(exporter().Open(t.Context(), c, format, c.Version, nil))
			if streamed := new(bytes.Buffer); format == FormatWACZ && (!must(out.Large()) || out.Stream(streamed) != nil || !bytes.Equal(streamed.Bytes(), whole)) {
				t.Fatalf("round %d: %d of the WACZ's %d bytes were sent at once", round, streamed.Len(), len(whole))
			}
			check(out.LayOut(nil))
			for range 30 {
				at := random.IntN(len(whole))
				got := make([]byte, min(len(whole)-at, 30_000))
				if _, err := out.ReadAt(got, int64(at)); err != nil || !bytes.Equal(got, whole[at:at+len(got)]) || !bytes.Equal(whole, first[format]) {
					t.Fatalf("round %d: the %s differs: %v", round, format, err)
				}
			}
			out.Close()
		}
		f.seal(3000, round == 1)
		base.seal(100_000, true)
	}

	file, lines, listed := first[FormatWARC], linesOf(first[FormatCDXJ]), int64(0)
	if !bytes.HasPrefix(file, f.data.Bytes()) || !bytes.Contains(first[FormatWACZ], file) || !slices.IsSorted(lines) {
		t.Error("the WARC must begin with the crawl's own, the WACZ must hold it, and the index must be sorted")
	}
	wacz := must(zip.NewReader(bytes.NewReader(first[FormatWACZ]), int64(len(first[FormatWACZ]))))
	if !bytes.Equal(must(io.ReadAll(must(gzip.NewReader(must(wacz.Open("indexes/index.cdx.gz")))))), first[FormatCDXJ]) {
		t.Error("the WACZ has another index")
	}
	for _, line := range lines {
		var fields map[string]string
		check(json.Unmarshal([]byte(line[strings.Index(line, "{"):]), &fields))
		if offset, length := number(fields["offset"]), number(fields["length"]); offset >= int64(f.data.Len()) {
			want[sha1.Sum(file[offset:offset+length])]--
			listed += length
		}
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(want)), func(n int) bool { return n != 0 }) || listed != int64(len(file)-f.data.Len()) {
		t.Error("the index does not lead to each original once, or there is more than those")
	}

	check(s.Delete(t.Context(), must(archive.FileAt(t.Context(), s, base.files, 0)).Object))
	synctest.Test(t, func(t *testing.T) {
		c, source := f.crawl(), base.crawl().Source
		c.Originals = func(string) archive.Source { return source }
		out := must(exporter().Open(t.Context(), c, FormatWARC, c.Version, nil))
		defer out.Close()
		if out.Stream(io.Discard) == nil {
			t.Error("a download lacks originals, and ends well")
		}
	})
}

func TestABaseThatCannotBeReadHoldsUpFewLookupsAndIsTriedAgain(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]storetest.Fault{"stalled": {Delay: time.Hour}, "failing": {Err: storetest.ErrInjected}} {
		synctest.Test(t, func(t *testing.T) {
			s := storetest.New()
			base := newFixture(s, "base")
			base.respond("http://h.test/", "", htmlHead, nil)
			base.seal(1000, true)
			earlier := archive.NewIndex(s, 1<<20).Earlier("", base.crawl().Source)
			lookUpForAMinute := func() (found int64, waited int64) {
				var lookups sync.WaitGroup
				for range 6000 {
					time.Sleep(10 * time.Millisecond)
					lookups.Go(func() {
						began := time.Now()
						if _, ok, _ := earlier.Find(t.Context(), "http://h.test/"); ok {
							atomic.AddInt64(&found, 1)
						} else if time.Since(began) > 0 {
							atomic.AddInt64(&waited, 1)
						}
					})
				}
				lookups.Wait()
				return found, waited
			}
			s.SetHook(func(storetest.Call) storetest.Fault { return fault })
			if found, waited := lookUpForAMinute(); found > 0 || waited > 600 {
				t.Errorf("%s: of 6,000 lookups %d found the page, and %d waited", name, found, waited)
			}
			s.SetHook(nil)
			if found, _ := lookUpForAMinute(); found < 5400 {
				t.Errorf("%s: afterwards only %d found it", name, found)
			}
		})
	}
}

func TestUnsealedBasesThatOverflowTheCacheAreNotReadAgainForEachURL(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		shared, long := archive.NewIndex(s, 1<<20), "http://h.test/"+strings.Repeat("x", 2000)
		var bases []*archive.Earlier
		for i := range 30 {
			base := newFixture(s, fmt.Sprint("base", i))
			for page := range 40 {
				base.respond(fmt.Sprint(long, page), "", htmlHead, nil)
			}
			bases = append(bases, shared.Earlier("", base.crawl().Source))
		}
		var reads atomic.Int64
		s.SetHook(func(storetest.Call) storetest.Fault { reads.Add(1); return storetest.Fault{} })
		found := 0
		for i := range 3000 {
			time.Sleep(10 * time.Millisecond)
			if _, ok, _ := bases[i%len(bases)].Find(t.Context(), long+"0"); ok {
				found++
			}
		}
		if reads.Load() > 1000 || found == 0 {
			t.Errorf("3,000 lookups made %d reads, and %d found the page", reads.Load(), found)
		}
	})
}

func TestOneTenantCannotUseUpAnothersReadsOfUnsealedBases(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		shared, long := archive.NewIndex(s, 1<<20), "http://h.test/"+strings.Repeat("x", 2000)
		finds := func(tenant string, n int) bool {
			base := newFixture(s, fmt.Sprint(tenant, n))
			for page := range 40 {
				base.respond(fmt.Sprint(long, page), "", htmlHead, nil)
			}
			_, found, _ := shared.Earlier(tenant, base.crawl().Source).Find(t.Context(), long+"0")
			return found
		}
		for n := 0; finds("greedy", n); n++ {
			if n > 100 {
				t.Fatal("one tenant's reads have no bound")
			}
		}
		if !finds("neighbour", 0) {
			t.Error("the neighbour's base was not read")
		}
	})
}
