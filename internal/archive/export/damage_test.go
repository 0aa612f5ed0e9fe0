package export

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestDamageCostsADownloadOnlyThePagesThatAreDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, random := storetest.New(), rand.New(rand.NewPCG(1, 1))
		f := newFixture(s, "c")
		page := func(name string, size int) { f.respond("http://h.test/"+name, "L", htmlHead, noise(random, size)) }
		page("gone-with-its-file", 100)
		f.seal(1<<30, false)
		for _, name := range []string{"a", "flipped", "b"} {
			page(name, 100)
		}
		page("long", pack.SpanBytes+1)
		long, sums := f.spans[len(f.spans)-1], pack.Splitter{} // a worker stores it as several spans
		sums.Write(f.data.Bytes()[f.versions[4]:])
		parts := pack.Split(long.Ref.Object, long.Ref.Offset, long.Ref.Length, sums.Checksums())
		parts[0].Start, parts[1].Start, parts[1].Entries = long.Start, long.Start+pack.SpanBytes, long.Entries
		f.spans = append(f.spans[:len(f.spans)-1], parts...)
		page("c", 100)
		f.seal(1<<30, false)
		for _, name := range []string{"d", "gone-with-its-pack", "e", "flipped-in-its-pack"} {
			page(name, 100)
		}
		c := f.crawl()
		var whole bytes.Buffer
		if check(f.roomy().Salvage(t.Context(), c, &whole)); !bytes.Equal(whole.Bytes(), f.data.Bytes()) {
			t.Error("a sound archive came out changed")
		}

		check(s.Delete(t.Context(), f.files[0].Object))
		s.Corrupt(f.files[1].Object, f.files[1].HeaderBytes+f.versions[2]-f.versions[1]+5) // in a header, which has no checksum
		s.Corrupt(f.files[1].Object, f.files[1].HeaderBytes+f.versions[4]-f.versions[1]+500)
		check(s.Delete(t.Context(), f.spans[1].Ref.Object))
		s.Corrupt(f.spans[3].Ref.Object, f.spans[3].Ref.Offset+50)
		var sound bytes.Buffer
		check(f.roomy().Salvage(t.Context(), c, &sound))
		text := string(must(io.ReadAll(must(gzip.NewReader(&sound)))))
		var names []string
		for line := range strings.Lines(text) {
			if name, ok := strings.CutPrefix(line, "WARC-Target-URI: http://h.test/"); ok {
				names = append(names, strings.TrimSpace(name))
			} else if strings.HasPrefix(line, "damaged-bytes: ") {
				names = append(names, "-")
			}
		}
		if got, want := strings.Join(slices.Compact(names), " "), "- a - b - c d - e -"; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
		if _, err := io.ReadAll(must(archive.Open(t.Context(), s, c.Source))); err == nil {
			t.Error("the plain download passed over the damage")
		}
	})
}

func TestTheSealedPagesOfACrawlWhoseLogIsLostCanBeDownloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		f := newFixture(s, "c")
		f.respond("http://h.test/sealed", "L", htmlHead, nil)
		f.seal(1<<30, false)
		sealed := f.data.Len()
		f.respond("http://h.test/unsealed", "L", htmlHead, nil)
		c := f.crawl()
		check(s.Delete(t.Context(), must(c.Source(t.Context())).Head.Position.Log[0].Object))
		var sound bytes.Buffer
		if err := f.roomy().Salvage(t.Context(), c, &sound); err != nil || !bytes.HasPrefix(sound.Bytes(), f.data.Bytes()[:sealed]) {
			t.Fatalf("got %d bytes, %v", sound.Len(), err)
		}
		hole := string(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(sound.Bytes()[sealed:]))))))
		if want := fmt.Sprintf("damaged-offset: %d\r\ndamaged-bytes: %d\r\n", sealed, f.data.Len()-sealed); !strings.Contains(hole, want) {
			t.Errorf("the rest is %q, want %q", hole, want)
		}
	})
}

func indexLineFor(contentType string) string {
	f := newFixture(storetest.New(), "c")
	f.respond("http://h.test/", "L", "HTTP/1.1 200 OK\r\nContent-Type: "+contentType+"\r\n\r\n", nil)
	e := index.Decode(string(must(index.Scan(bytes.NewReader(f.data.Bytes()[f.versions[0]:])))))
	return string(appendCDXJ(nil, e.URLKey(), &e, "c.warc.gz"))
}

// TestOurIndexIsTheirsForAwkwardURLs compares such types with cdxj-indexer itself.
func TestAnyTypeIsIndexedAsItCame(t *testing.T) {
	long := "text/" + strings.Repeat("x", 250)
	for kind, want := range map[string]string{long: long, "text/é": `text/\u00e9`, "text/\xe9": `text/\u00e9`, "": "", ";charset=x": "", "a/%C3": "a/%C3"} {
		if line := indexLineFor(kind); !strings.Contains(line, `"mime": "`+want+`", `) {
			t.Errorf("%q is indexed as %s", kind, line)
		}
	}
}

func TestAnOverlongTypeIsIndexedWholeButCannotSwellTheIndex(t *testing.T) {
	if kind := "text/" + strings.Repeat("x", 16_000); !strings.Contains(indexLineFor(kind), kind) {
		t.Errorf("a type of %d characters is cut, unlike by cdxj-indexer", len(kind))
	}
	if size := len(indexLineFor(strings.Repeat("\xe9", 60_000))); size > 17<<10 {
		t.Errorf("a line has %d bytes", size)
	}
}

func TestAnIndexMadeFromRecordsEndsAHeadWhereTheFetcherDoes(t *testing.T) {
	f := newFixture(storetest.New(), "c")
	f.respond("http://h.test:0/", "L", "HTTP/1.1 200 OK\r\n\r\r\nContent-Type: text/css\r\r\n\r\n", []byte("body"))
	e := index.Decode(string(must(index.Scan(bytes.NewReader(f.data.Bytes()[f.versions[0]:])))))
	if e.MIME != "text/css" || e.Bytes != 4 || !strings.Contains(e.URLKey(), "test,h)/") {
		t.Errorf("got %+v, under %q", e, e.URLKey())
	}
}

// A page that is stored as it came can hold whole gzip members, with any header.
func TestAPageCannotForgeActivity(t *testing.T) {
	forger := newFixture(storetest.New(), "c")
	forger.respond("http://never-fetched.example/", "L", htmlHead, nil)
	f, random := newFixture(storetest.New(), "c"), rand.New(rand.NewPCG(1, 1))
	f.respond("http://h.test/", "L", htmlHead, slices.Concat(noise(random, 100_000), forger.data.Bytes(), noise(random, 1000), forger.data.Bytes()))
	if a := must(f.roomy().Activity(t.Context(), f.crawl(), 10, nil)); len(a.Entries) != 1 || a.Entries[0].URL != "http://h.test/" {
		t.Errorf("got %+v", a.Entries)
	}
}

func TestOnlyAnOriginalThatCanBeReadCountsAsHeld(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, random := storetest.New(), rand.New(rand.NewPCG(1, 1))
			f := newFixture(s, "base")
			sizes := []int{100, 100, 100, 2 << 20, 2 << 20}
			for i, size := range sizes {
				f.respond(fmt.Sprint("http://h.test/", i), "L", htmlHead, noise(random, size))
			}
			places := f.spans
			if sealed {
				f.seal(1, true)
				places = nil
				for _, file := range must(archive.Files(t.Context(), s, f.files, func(*wire.SealedFile) bool { return true })) {
					places = append(places, &wire.Span{Ref: &wire.Ref{Object: file.Object, Offset: file.HeaderBytes, Length: file.Length}})
				}
			}
			for _, ref := range []*wire.Ref{places[1].Ref, places[3].Ref} {
				s.Corrupt(ref.Object, ref.Offset+ref.Length-50)
			}
			check(s.Delete(t.Context(), places[2].Ref.Object))
			earlier := archive.NewIndex(s, 1<<20).Earlier(f.tenant, f.crawl().Source)
			for i, want := range []bool{true, false, false, false, true} {
				start := f.versions[i]
				entry := index.Decode(string(must(index.Scan(bytes.NewReader(f.data.Bytes()[start:f.versions[i+1]])))))
				entry.Offset += start
				if held, err := earlier.Holds(t.Context(), entry.Payload(f.id), entry.Bytes); held != want || err != nil {
					t.Errorf("sealed: %t: record %d: %t, %v", sealed, i, held, err)
				}
			}
		})
	}
}

func TestATableThatWasMadeLateIsMadeAgainIfItIsLostToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		f := newFixture(s, "c")
		f.old = true
		f.grow(rand.New(rand.NewPCG(3, 0)), 10, 10)
		f.seal(1<<30, true)
		want := latest(t, f.roomy(), f.crawl(), FormatWACZ)
		for _, object := range s.Objects() {
			if strings.Contains(object.Name, ".index-") {
				check(s.Delete(t.Context(), object.Name))
			}
		}
		if e := f.roomy(); layOut(t, e, f.crawl()) == nil || !bytes.Equal(latest(t, e, f.crawl(), FormatWACZ), want) {
			t.Error("the loss did not show, or the WACZ has changed")
		}
	})
}

func TestAnOriginalIsJudgedAsItsReadersWouldJudgeIt(t *testing.T) {
	for name, c := range map[string]struct {
		bytes    int
		inHeader bool
		isHeld   bool
	}{"gzip's header": {100, true, false}, "a small one's neighbour": {100, false, true}, "a large one's neighbour": {700_000, false, false}} {
		synctest.Test(t, func(t *testing.T) {
			s, random := storetest.New(), rand.New(rand.NewPCG(1, 1))
			f := newFixture(s, "base")
			f.respond("http://h.test/original", "L", htmlHead, noise(random, c.bytes))
			f.respond("http://h.test/neighbour", "L", htmlHead, noise(random, 100))
			f.seal(1<<30, true)
			entry := index.Decode(string(must(index.Scan(bytes.NewReader(f.data.Bytes()[f.versions[0]:f.versions[1]])))))
			file, at := f.files[0], f.files[0].Length-50
			if c.inHeader {
				at = entry.Offset + 9
			}
			s.Corrupt(file.Object, file.HeaderBytes+at)
			entry.Offset += f.versions[0]
			earlier := archive.NewIndex(s, 1<<20).Earlier(f.tenant, f.crawl().Source)
			if held, err := earlier.Holds(t.Context(), entry.Payload(f.id), entry.Bytes); held != c.isHeld || err != nil {
				t.Errorf("with damage to %s: %t, %v", name, held, err)
			}
		})
	}
}
