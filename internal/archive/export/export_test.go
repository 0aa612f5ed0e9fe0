package export

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func allFormats() []Format { return []Format{FormatLog, FormatCDXJ, FormatWACZ, FormatReport} }

func number(text string) int64 { n, _ := strconv.ParseInt(text, 10, 64); return n }

func linesOf(text []byte) []string {
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
}

// A download may resume at another coordinator, after its records have been sealed and merged.
func TestAnOutputDependsOnItsVersionAlone(t *testing.T) {
	t.Parallel()
	random, f := rand.New(rand.NewPCG(1, 0)), newFixture(storetest.New(), "c")
	type asked struct {
		format  Format
		version int64
	}
	worn, first := f.cramped(), map[asked]string{}
	for round := range 4 {
		f.grow(random, 500, 100)
		c := f.crawl()
		for _, format := range allFormats() {
			for _, version := range []int64{f.versions[0], f.versions[random.IntN(len(f.versions))], c.Version} {
				data, tag := read(t, worn, c, format, version)
				first[asked{format, version}] = tag + string(data)
			}
		}
		f.seal(6000, round == 3)
		c, fresh := f.crawl(), f.cramped()
		var askers sync.WaitGroup
		for a, want := range first {
			askers.Go(func() {
				if got, tag := read(t, fresh, c, a.format, a.version); tag+string(got) != want {
					t.Errorf("%s at %d has changed by round %d", a.format, a.version, round)
				}
			})
		}
		askers.Wait()
	}
	if len(f.files) != 1 || f.files[0].Level < 3 {
		t.Errorf("the ended crawl is left with %v", f.files)
	}
}

func TestALargeOutputIsTheSameStreamedAndInRanges(t *testing.T) {
	t.Parallel()
	random, f := rand.New(rand.NewPCG(2, 0)), newFixture(storetest.New(), "c")
	f.grow(random, 1500, 700)
	f.seal(50_000, false)
	f.grow(random, 200, 700)
	for _, format := range allFormats() {
		out := must(f.cramped().Open(t.Context(), f.crawl(), format, f.crawl().Version, nil))
		var whole bytes.Buffer
		large := must(out.Large())
		if err := errors.Join(out.Stream(&whole), out.LayOut(nil)); err != nil || !large || out.Size != int64(whole.Len()) {
			t.Fatalf("%s: streamed %d of %d bytes: %v", format, whole.Len(), out.Size, err)
		}
		for range 50 {
			at := random.IntN(whole.Len())
			got := make([]byte, min(whole.Len()-at, 30_000))
			if _, err := out.ReadAt(got, int64(at)); err != nil || !bytes.Equal(got, whole.Bytes()[at:at+len(got)]) {
				t.Fatalf("%s differs from %d on: %v", format, at, err)
			}
		}
		out.Close()
	}
}

func TestNeitherAFalseVersionNorABrokenReadSpoilsAnOutput(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		random, f := rand.New(rand.NewPCG(2, 0)), newFixture(s, "c")
		f.grow(random, 350, 10)
		f.seal(10_000, false)
		f.grow(random, 100, 10)
		c, e := f.crawl(), f.cramped()
		for _, version := range []int64{1, f.versions[300] + 1, f.versions[200] - 1, f.versions[400] + 30, c.Version + 1} {
			if _, err := e.Open(t.Context(), c, FormatWACZ, version, nil); !errors.Is(err, archive.ErrNoVersion) {
				t.Errorf("version %d: %v", version, err)
			}
		}
		var reads atomic.Int64
		s.SetHook(func(storetest.Call) (fault storetest.Fault) {
			if n := reads.Add(1); n%7 == 0 && n < 500 {
				fault.Err = storetest.ErrInjected
			}
			return fault
		})
		e, failures := f.cramped(), 0
		for ; ; failures++ {
			err := layOut(t, e, c)
			if err == nil {
				break
			}
			if !errors.Is(err, storetest.ErrInjected) || failures > 500 {
				t.Fatalf("after %d failures: %v", failures, err)
			}
		}
		s.SetHook(nil)
		if failures == 0 || !bytes.Equal(latest(t, e, c, FormatWACZ), latest(t, f.cramped(), c, FormatWACZ)) {
			t.Errorf("after %d failures, the WACZ is not that of a fresh node", failures)
		}
	})
}

// countRecordReads counts the reads that take in some of the fixture's records.
func countRecordReads(s *storetest.Store) *atomic.Int64 {
	var reads atomic.Int64
	s.SetHook(func(call storetest.Call) storetest.Fault {
		if call.Op == storetest.Get && strings.HasSuffix(call.Name, ".warc.gz") {
			reads.Add(1)
		}
		return storetest.Fault{}
	})
	return &reads
}

func TestNoSealedRecordIsReadForAnIndexOrADigest(t *testing.T) {
	t.Parallel()
	s := storetest.New()
	random, f := rand.New(rand.NewPCG(3, 0)), newFixture(s, "c")
	f.grow(random, 400, 10)
	f.seal(10_000, false)
	f.grow(random, 50, 10)
	c, e, reads := f.crawl(), f.roomy(), countRecordReads(s)
	for _, format := range allFormats() {
		out := must(e.Open(t.Context(), c, format, c.Version, nil))
		check(out.LayOut(nil))
		out.Close()
	}
	must(e.Summary(t.Context(), c, 5, nil))
	must(e.Activity(t.Context(), c, 5, nil))
	if reads.Load() != 0 {
		t.Errorf("%d reads of records", reads.Load())
	}
}

func TestAnOldArchiveIsReadOnceByOneNodeAndGivesTheSameOutputs(t *testing.T) {
	t.Parallel()
	s := storetest.New()
	random, f := rand.New(rand.NewPCG(3, 0)), newFixture(s, "c")
	for _, old := range []bool{true, false, true} {
		f.old = old
		f.grow(random, 200, 10)
	}
	want := map[Format][]byte{}
	for _, format := range allFormats() {
		want[format] = latest(t, f.roomy(), f.crawl(), format)
	}
	if lines := len(linesOf(want[FormatLog])); lines != 600 {
		t.Fatalf("the log has %d lines", lines)
	}
	f.seal(10_000, true)
	for _, format := range allFormats() {
		if !bytes.Equal(latest(t, f.roomy(), f.crawl(), format), want[format]) {
			t.Errorf("sealing has changed the %s", format)
		}
	}
	reads := countRecordReads(s)
	if latest(t, f.roomy(), f.crawl(), FormatCDXJ); reads.Load() != 0 {
		t.Errorf("another node made %d reads of records", reads.Load())
	}
}

func TestDamagedEntriesCostNoRecordAndNoOutput(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		f := newFixture(s, "c")
		f.title = "News"
		f.grow(rand.New(rand.NewPCG(3, 0)), 100, 10)
		want := latest(t, f.roomy(), f.crawl(), FormatWACZ)
		s.Corrupt(f.spans[50].Ref.Object, f.spans[50].Entries.Offset+5)
		unsealed := latest(t, f.roomy(), f.crawl(), FormatWACZ)
		f.seal(10_000, true)
		if !bytes.Equal(unsealed, want) || !bytes.Equal(latest(t, f.roomy(), f.crawl(), FormatWACZ), want) {
			t.Error("the WACZ has changed")
		}
	})
}

func TestOutputsSurviveTheLossOfEveryTable(t *testing.T) {
	t.Parallel()
	s := storetest.New()
	f := newFixture(s, "c")
	f.title = "News"
	f.grow(rand.New(rand.NewPCG(3, 0)), 100, 10)
	f.seal(30_000, true)
	want := latest(t, f.roomy(), f.crawl(), FormatWACZ)
	files := must(archive.Files(t.Context(), s, f.files, func(*wire.SealedFile) bool { return true }))
	for _, file := range files {
		check(s.Delete(t.Context(), file.Index.Object))
	}
	s.Corrupt(f.files[0].Index.Object, f.files[0].Index.Offset+5)
	e, failures := f.roomy(), 0
	for layOut(t, e, f.crawl()) != nil { // each failure teaches it of one table
		if failures++; failures > 1+len(files) {
			t.Fatal(layOut(t, e, f.crawl()))
		}
	}
	if failures == 0 || !bytes.Equal(latest(t, e, f.crawl(), FormatWACZ), want) {
		t.Errorf("after %d failures, the WACZ has changed", failures)
	}
}

func layOut(t *testing.T, e *Exporter, c Crawl) error {
	out, err := e.Open(t.Context(), c, FormatWACZ, c.Version, nil)
	if err != nil {
		return err
	}
	defer out.Close()
	return out.LayOut(nil)
}

func TestEveryURLIsFoundWhereverItsRecordLies(t *testing.T) {
	t.Parallel()
	random, f := rand.New(rand.NewPCG(11, 0)), newFixture(storetest.New(), "c")
	e := f.roomy()
	for round := range 3 {
		f.grow(random, 700, 30)
		f.respond("http://seed.test/", "", htmlHead, nil)
		f.respond("https://www.seed.test/", "R", htmlHead, nil)
		for _, line := range linesOf(latest(t, e, f.crawl(), FormatLog)) {
			url := strings.Fields(line)[3]
			entry, found, err := e.index.Find(t.Context(), f.crawl().Source, url)
			if !found || !strings.HasSuffix(line, fmt.Sprintf("warc:%d+%d", entry.Offset, entry.Length)) && !strings.Contains(url, "seed") {
				t.Fatalf("round %d: %s is found as %+v, %v", round, line, entry, err)
			}
		}
		if entry, _, _ := e.index.Find(t.Context(), f.crawl().Source, "http://seed.test/"); entry.End() != f.versions[len(f.versions)-2] {
			t.Errorf("not the latest of exactly that URL: %+v", entry)
		}
		f.seal(20_000, round == 2)
	}
	if _, found, err := e.index.Find(t.Context(), f.crawl().Source, "http://h0.test/"); found || err != nil {
		t.Errorf("a URL that was never fetched: %t, %v", found, err)
	}
}

func TestALookupAnswersAsACDXServerDoes(t *testing.T) {
	t.Parallel()
	f := newFixture(storetest.New(), "c")
	for i, url := range []string{"a.test/x/1", "www.a.test/x/1", "a.test/x/1", "a.test/xy", "b.a.test/", "a-b.test/"} {
		f.now = created().Add(time.Duration(i) * time.Minute)
		f.respond("http://"+url, "L", htmlHead, nil)
		f.seal(1, false)
	}
	f.fail("http://a.test/x/2", crawl.FailFetch, "")
	for _, c := range []struct {
		cdx.Params
		minutes string
	}{
		{cdx.Params{URL: "https://a.test/x/1", Match: "exact", Limit: 9}, "012"}, {cdx.Params{URL: "http://a.test/x/1", Closest: f.now.Format(index.TimeLayout), Limit: 2}, "21"},
		{cdx.Params{URL: "http://a.test/x/2", Match: "exact", Limit: 9}, ""}, {cdx.Params{URL: "http://a.test/x/", Match: "prefix", Limit: 9}, "012"},
		{cdx.Params{URL: "http://a.test/x", Match: "prefix", Limit: 9}, "0123"}, {cdx.Params{URL: "http://a.test/z", Match: "host", Limit: 9}, "0123"},
		{cdx.Params{URL: "http://a.test/", Match: "domain", Limit: 9}, "01234"}, {cdx.Params{URL: "http://a.test/", Match: "domain", Limit: 1}, "0"},
	} {
		minutes, all := "", string(latest(t, f.roomy(), f.crawl(), FormatCDXJ))
		for _, line := range linesOf(must(f.roomy().Lookup(t.Context(), f.crawl(), must(c.Query()), WARCName))) {
			if minutes += strings.Fields(line)[1][11:12]; !strings.Contains(all, line) {
				t.Errorf("the CDXJ lacks %s", line)
			}
		}
		if minutes != c.minutes {
			t.Errorf("%+v gives those of the minutes %q", c, minutes)
		}
	}
}

func TestTheIndexIsSortedAndLeadsToEveryResponse(t *testing.T) {
	t.Parallel()
	f := newFixture(storetest.New(), "c")
	f.grow(rand.New(rand.NewPCG(4, 0)), 2000, 300)
	f.seal(30_000, false)
	lines := linesOf(latest(t, f.cramped(), f.crawl(), FormatCDXJ))
	var saved int64
	for _, c := range f.hosts {
		saved += c.Saved
	}
	if !slices.IsSorted(lines) || int64(len(slices.Compact(lines))) != saved {
		t.Fatalf("%d lines for %d responses; sorted: %t", len(lines), saved, slices.IsSorted(lines))
	}
	for _, line := range lines {
		var at map[string]string
		check(json.Unmarshal([]byte(line[strings.Index(line, "{"):]), &at))
		member := f.data.Bytes()[number(at["offset"]):][:number(at["length"])]
		record := string(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(member))))))
		if !strings.HasPrefix(record, "WARC/1.1\r\nWARC-Type: response") || !strings.Contains(record, at["url"]+"\r\n") {
			t.Fatalf("%s leads to %.200q", line, record)
		}
	}
}

func TestAWACZHoldsWhatItsManifestSays(t *testing.T) {
	t.Parallel()
	f := newFixture(storetest.New(), "c")
	e := f.cramped()
	f.title = `"Fish" & chips`
	f.respond("http://seed.test/", "", htmlHead, nil)
	f.respond("http://seed.test/frame", "E", htmlHead, nil)
	f.grow(rand.New(rand.NewPCG(5, 0)), 4000, 300)
	data := latest(t, e, f.crawl(), FormatWACZ)
	wacz := must(zip.NewReader(bytes.NewReader(data), int64(len(data))))
	file := func(name string) []byte { return must(fs.ReadFile(wacz, name)) } // It checks the CRC.

	var manifest struct {
		Resources []struct {
			Path, Hash string
			Bytes      int
		}
	}
	check(json.Unmarshal(file("datapackage.json"), &manifest))
	for _, r := range manifest.Resources {
		if got := file(r.Path); len(got) != r.Bytes || fmt.Sprintf("sha256:%x", sha256.Sum256(got)) != r.Hash {
			t.Errorf("%s is not as the manifest says", r.Path)
		}
	}
	if len(manifest.Resources) != len(wacz.File)-2 || !bytes.Equal(file("archive/c.warc.gz"), f.data.Bytes()) {
		t.Errorf("%d resources for %d files, or not the archive", len(manifest.Resources), len(wacz.File))
	}

	var joined []byte
	keys := linesOf(file("indexes/index.idx"))[1:]
	for _, line := range keys {
		key, rest, _ := strings.Cut(line, "{")
		var at struct{ Offset, Length int }
		check(json.Unmarshal([]byte("{"+rest), &at))
		block := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(file("indexes/index.cdx.gz")[at.Offset:][:at.Length])))))
		if joined = append(joined, block...); !bytes.HasPrefix(block, []byte(key)) {
			t.Errorf("the block of %s begins %.50q", key, block)
		}
	}
	index := latest(t, e, f.crawl(), FormatCDXJ)
	if len(keys) < 2 || !bytes.Equal(joined, index) {
		t.Errorf("the %d blocks do not add up to the index", len(keys))
	}
	var seed struct{ Title string }
	if check(json.Unmarshal([]byte(linesOf(file("pages/pages.jsonl"))[1]), &seed)); seed.Title != f.title {
		t.Errorf("the first page has the title %q", seed.Title)
	}
	main, extra := len(linesOf(file("pages/pages.jsonl")))-1, len(linesOf(file("pages/extraPages.jsonl")))-1
	if want := len(linesOf(index)) - 1; main != 11 || main+extra != want {
		t.Errorf("%d and %d pages, want 11 and %d in all", main, extra, want)
	}
}

// ReadAt makes an Output do for archive/zip, as Range requests do for a replay tool.
func (o *Output) ReadAt(p []byte, offset int64) (int, error) {
	must(o.Seek(offset, io.SeekStart))
	return io.ReadFull(o, p)
}

func TestAZipMayExceedFourGibibytes(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{inZip64 - 60, inZip64 - 1, inZip64, 3 << 40} {
		giant := piece{size: size, from: func(_ job, offset int64) iter.Seq2[[]byte, error] {
			return func(yield func([]byte, error) bool) {
				for ; offset < size && yield(make([]byte, min(size-offset, 4096)), nil); offset += 4096 {
				}
			}
		}}
		members := []member{{name: "giant", size: size}, bytesMember("after", []byte("hello"))}
		headers, directory := layOutZip(members, time.Date(2027, 3, 4, 5, 6, 8, 0, time.UTC), size%2 == 0)
		layout := &build{done: make(chan struct{}), pieces: []piece{bytesPiece(headers[0]), giant, bytesPiece(headers[1]), members[1].content[0], bytesPiece(directory)}}
		close(layout.done)
		out := Output{job: job{ctx: t.Context()}, layout: layout, stop: func() {}}
		check(out.LayOut(nil))
		files := must(zip.NewReader(&out, out.Size))
		first := files.File[0]
		if got := must(fs.ReadFile(files, "after")); string(got) != "hello" || first.UncompressedSize64 != uint64(size) ||
			first.Modified.Format(time.DateTime) != "2027-03-04 05:06:08" {
			t.Errorf("after %d bytes: %q; before it: %+v", size, got, first.FileHeader)
		}
	}
}

func TestTheReportIsExactAndItsSummaryHasTheBusiestHosts(t *testing.T) {
	t.Parallel()
	f := newFixture(storetest.New(), "c")
	e := f.cramped()
	random := rand.New(rand.NewPCG(6, 0))
	f.grow(random, 2900, 50_000)
	f.seal(100_000, false)
	f.grow(random, 100, 50_000)
	var report Report
	check(json.Unmarshal(latest(t, e, f.crawl(), FormatReport), &report))
	got := map[string]index.Counts{}
	for _, row := range report.Hosts {
		got[row.Name] = row.Counts
	}
	if len(got) != len(report.Hosts) || !maps.Equal(got, f.hosts) || report.Approximate {
		t.Errorf("%d rows do not match the %d hosts", len(report.Hosts), len(f.hosts))
	}
	total := report.Total
	html := []Row{{"text/html", index.Counts{Saved: total.Saved, Bytes: total.Bytes}}}
	if total.Saved+total.Failed != 3000 || report.Seeds[0].Counts != total || !slices.Equal(report.MIMETypes, html) || report.Skips[crawl.SkipScope] != 4 {
		t.Errorf("total %+v, seeds %+v, types %+v, skips %v", total, report.Seeds, report.MIMETypes, report.Skips)
	}

	summary := must(e.Summary(t.Context(), f.crawl(), 3, nil))
	if !summary.Approximate || summary.Total != total || len(summary.Hosts) != 3 || summary.Hosts[0] != (Row{"h0.test", f.hosts["h0.test"]}) {
		t.Errorf("summary: %+v", summary)
	}
}

func TestTheLogIsInHeritrixsFields(t *testing.T) {
	t.Parallel()
	f := newFixture(storetest.New(), "c")
	f.respond("http://seed.test/", "", htmlHead, []byte("hello"))
	f.fail("http://seed.test/no", crawl.FailFetch, "dial: refused, twice")
	c, e := f.crawl(), f.roomy()
	offset := must(e.Activity(t.Context(), c, 2, nil)).Entries[1].Offset
	want := fmt.Sprintf(`2027-01-01T00:00:00.052Z   200          5 http://seed.test/ - - text/html #003 20270101000000007+45 sha1:VL2MMHO4YXUKFWV63YHTWSBM3GXKSQ2N http://seed.test/ warc:%d+%d
2027-01-01T00:00:00.007Z    -2          - http://seed.test/no L http://seed.test/ unknown #003 - - http://seed.test/ failure:fetch_failed,detail:dial%%3A+refused%%2C+twice,warc:%d+%d
`, offset, f.versions[1]-offset, f.versions[1], f.versions[2]-f.versions[1])
	if got := latest(t, e, c, FormatLog); string(got) != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func FuzzNoSiteCanForgeALineOrAField(f *testing.F) {
	for _, head := range []string{
		"HTTP/1.1 200 OK\r\nContent-Type: a\rb\x1b[2J\x00\"\\ c\r\n\r\n", "HTTP/1.1 200\ncontent-type:\xff\xe2\x80\xa8\n\n",
		"HTTP/1.1 200 OK\r\nContent-Type: " + strings.Repeat("x", 200<<10) + "\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Type: -", "",
	} {
		f.Add(head, "x\n2027 200 forged,warc:1+1")
	}
	f.Fuzz(func(t *testing.T, head, detail string) {
		archive := newFixture(storetest.New(), "c")
		e := archive.roomy()
		archive.respond(`http://a.test/"\?`, "", head, nil)
		archive.fail("http://a.test/b", crawl.FailFetch, detail)
		c := archive.crawl()
		log := linesOf(latest(t, e, c, FormatLog))
		for _, line := range log {
			if len(log) != 2 || len(strings.Fields(line)) != 12 || index.Printable(line, "") != strings.ReplaceAll(line, " ", "%20") || len(line) > 4000 {
				t.Errorf("one of %d lines is %.300q", len(log), line)
			}
		}
		index := latest(t, e, c, FormatCDXJ)
		if len(linesOf(index)) != 1 || !json.Valid(index[bytes.Index(index, []byte(" {")):]) || !json.Valid(latest(t, e, c, FormatReport)) {
			t.Errorf("the report is not JSON, or the index is %.300q", index)
		}
	})
}

func TestActivityIsTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	f := newFixture(storetest.New(), "c")
	f.grow(rand.New(rand.NewPCG(7, 0)), 1500, 5)
	f.respond("http://a.test/gone", "L", "HTTP/1.1 404 Not Found\r\n\r\n", nil)
	f.seal(10_000, false)
	f.respond("http://a.test/last", "L", htmlHead, nil)
	got, counted := must(f.roomy().Activity(t.Context(), f.crawl(), 10, nil)), int64(0)
	for _, host := range got.Hosts {
		counted += host.Saved + host.Failed
	}
	if len(got.Entries) != 10 || got.Entries[0].URL != "http://a.test/last" || got.Entries[1] != got.Errors[0] || got.Errors[0].Status != 404 || counted != 500 {
		t.Errorf("hosts count %d entries: %+v", counted, got)
	}
}

// A tenant may have 64 answers on their way at once, and need not read them.
func TestALookupOfLongURLsStaysSmall(t *testing.T) {
	t.Parallel()
	f := newFixture(storetest.New(), "c")
	var runs []pack.Run
	for i := range 3000 {
		e := index.Entry{Time: created(), URL: fmt.Sprintf("http://a.test/%02000d", i), Status: 200, Length: 1}
		runs = append(runs, pack.Run{Records: []byte{0}, Entries: e.Append(nil)})
	}
	f.add(runs...)
	lines := must(f.roomy().Lookup(t.Context(), f.crawl(), must(cdx.Params{URL: "http://a.test/", Match: "host", Limit: 10_000}.Query()), WARCName))
	if len(lines) < 4<<20 || len(lines) > 5<<20 {
		t.Errorf("the answer has %d bytes", len(lines))
	}
}

func TestEntriesToRetryAreWhatAnotherTryMayMend(t *testing.T) {
	t.Parallel()
	f := newFixture(storetest.New(), "c")
	for _, status := range []int{200, 403, 404, 429, 500} {
		f.respond(fmt.Sprint("http://h.test/", status), "L", fmt.Sprintf("HTTP/1.1 %d X\r\n\r\n", status), nil)
	}
	f.respond("http://h.test/robots.txt", index.HopRobots, "HTTP/1.1 500 X\r\n\r\n", nil)
	f.fail("http://h.test/silent", crawl.FailFetch, "")
	var got []string
	check(f.roomy().EachToRetry(t.Context(), f.crawl(), func(e *index.Entry) error {
		got = append(got, path.Base(e.URL))
		return nil
	}))
	if want := []string{"403", "429", "500", "silent"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
