package export

import (
	"bytes"
	"compress/gzip"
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
