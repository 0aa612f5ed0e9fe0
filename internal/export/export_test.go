package export

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

func allFormats() []Format { return []Format{FormatLog, FormatCDXJ, FormatWACZ, FormatReport} }

func linesOf(text []byte) []string {
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
}

// A download may resume at another coordinator, whose cache has another history.
func TestAnOutputDependsOnItsVersionAlone(t *testing.T) {
	t.Parallel()
	random, f := rand.New(rand.NewPCG(1, 0)), newFixture("c")
	worn := cramped(t)
	for range 3 {
		f.grow(random, 500, 100)
		c := f.crawl()
		var askers sync.WaitGroup
		for _, format := range allFormats() {
			for _, version := range []int64{f.versions[0], f.versions[random.IntN(len(f.versions))], c.Version} {
				askers.Go(func() {
					got, gotTag := read(t, worn, c, format, version)
					want, wantTag := read(t, roomy(t), c, format, version)
					if !bytes.Equal(got, want) || gotTag != wantTag {
						t.Errorf("%s at %d: %d bytes tagged %s, but a fresh node has %d tagged %s", format, version, len(got), gotTag, len(want), wantTag)
					}
				})
			}
		}
		askers.Wait()
	}
}

func TestNeitherAFalseVersionNorABrokenReadSpoilsTheCatalog(t *testing.T) {
	t.Parallel()
	random, f := rand.New(rand.NewPCG(2, 0)), newFixture("c")
	f.grow(random, 1500, 10)
	c, e := f.crawl(), cramped(t)
	for _, version := range []int64{1, f.versions[300] + 1, f.versions[200] - 1, f.versions[400] + 30, c.Version + 1} {
		if _, err := e.Open(t.Context(), c, FormatWACZ, version, nil); !errors.Is(err, ErrNoVersion) {
			t.Errorf("version %d: %v", version, err)
		}
	}
	errStore, reads := errors.New("the store is down"), 0
	f.gate = func(context.Context) error {
		if reads++; reads%3 == 0 {
			return errStore
		}
		return nil
	}
	failures := 0
	for ; ; failures++ {
		out, err := e.Open(t.Context(), c, FormatWACZ, c.Version, nil)
		if err == nil {
			out.Close()
			break
		}
		if !errors.Is(err, errStore) || failures > 100 {
			t.Fatalf("after %d failures: %v", failures, err)
		}
	}
	f.gate = nil
	if failures == 0 || !bytes.Equal(latest(t, e, c, FormatWACZ), latest(t, roomy(t), c, FormatWACZ)) {
		t.Errorf("after %d failures, the WACZ is not that of a fresh node", failures)
	}
}

func TestTheArchiveIsReadOnce(t *testing.T) {
	t.Parallel()
	random, f, e := rand.New(rand.NewPCG(3, 0)), newFixture("c"), roomy(t)
	for range 4 {
		f.grow(random, 200, 10)
		c := f.crawl()
		for _, format := range allFormats() {
			must(e.Open(t.Context(), c, format, c.Version, nil)).Close()
		}
		must(e.Summary(t.Context(), c, 5, nil))
		if got := f.readBytes.Load(); got != c.Version {
			t.Fatalf("read %d bytes of an archive of %d", got, c.Version)
		}
	}
}

func TestTheIndexIsSortedAndLeadsToEveryResponse(t *testing.T) {
	t.Parallel()
	f := newFixture("c")
	f.grow(rand.New(rand.NewPCG(4, 0)), 2000, 300)
	lines := linesOf(latest(t, cramped(t), f.crawl(), FormatCDXJ))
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
	f, e := newFixture("c"), cramped(t)
	e.sizes.mainPages = 10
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
	main, extra := len(linesOf(file("pages/pages.jsonl")))-1, len(linesOf(file("pages/extraPages.jsonl")))-1
	if want := len(linesOf(index)) - 1; main != 11 || main+extra != want {
		t.Errorf("%d and %d pages, want 11 and %d in all", main, extra, want)
	}
}

type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) { clear(p); return len(p), nil }

// ReadAt makes an Output do for archive/zip, as Range requests do for a replay tool.
func (o *Output) ReadAt(p []byte, offset int64) (int, error) {
	must(o.Seek(offset, io.SeekStart))
	return io.ReadFull(o, p)
}

func TestAZipMayExceedFourGibibytes(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{inZip64 - 60, inZip64 - 1, inZip64, 3 << 40} {
		giant := piece{size, func() (io.ReadSeeker, error) { return io.NewSectionReader(zeros{}, 0, size), nil }}
		members := []member{{name: "giant", content: giant}, bytesMember("after", []byte("hello"))}
		headers, directory := layOutZip(members, time.Date(2027, 3, 4, 5, 6, 8, 0, time.UTC))
		var out Output
		out.add(bytesPiece(headers[0]), giant, bytesPiece(headers[1]), members[1].content, bytesPiece(directory))
		files := must(zip.NewReader(&out, out.Size))
		first := files.File[0]
		if got := must(fs.ReadFile(files, "after")); string(got) != "hello" || first.UncompressedSize64 != uint64(size) ||
			first.Modified.Format(time.DateTime) != "2027-03-04 05:06:08" {
			t.Errorf("after %d bytes: %q; before it: %+v", size, got, first.FileHeader)
		}
	}
}

func TestTheReportIsExactWithMoreHostsThanFitInMemory(t *testing.T) {
	t.Parallel()
	f, e := newFixture("c"), cramped(t)
	f.grow(rand.New(rand.NewPCG(6, 0)), 3000, 500)
	var report Report
	check(json.Unmarshal(latest(t, e, f.crawl(), FormatReport), &report))
	got := map[string]Counts{}
	for _, row := range report.Hosts {
		got[row.Name] = row.Counts
	}
	if len(got) != len(report.Hosts) || !maps.Equal(got, f.hosts) || report.Approximate {
		t.Errorf("%d rows do not match the %d hosts", len(report.Hosts), len(f.hosts))
	}
	total := report.Total
	html := []Row{{"text/html", Counts{Saved: total.Saved, Bytes: total.Bytes}}}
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
	f := newFixture("c")
	f.respond("http://seed.test/", "", htmlHead, []byte("hello"))
	f.fail("http://seed.test/no", crawl.FailFetch, "dial: refused, twice")
	c, e := f.crawl(), roomy(t)
	offset := must(e.Activity(t.Context(), c, 2)).Entries[1].Offset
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
		archive, e := newFixture("c"), roomy(t)
		archive.respond(`http://a.test/"\?`, "", head, nil)
		archive.fail("http://a.test/b", crawl.FailFetch, detail)
		c := archive.crawl()
		log := linesOf(latest(t, e, c, FormatLog))
		for _, line := range log {
			if len(log) != 2 || len(strings.Fields(line)) != 12 || printable(line, "") != strings.ReplaceAll(line, " ", "%20") || len(line) > 4000 {
				t.Errorf("one of %d lines is %.300q", len(log), line)
			}
			if entry := parseLine(line); string(entry.appendLine(nil)) != line+"\n" {
				t.Errorf("%q parses as %+v", line, entry)
			}
		}
		index := latest(t, e, c, FormatCDXJ)
		if len(linesOf(index)) != 1 || !json.Valid(index[bytes.Index(index, []byte(" {")):]) || !json.Valid(latest(t, e, c, FormatReport)) {
			t.Errorf("the report is not JSON, or the index is %.300q", index)
		}
	})
}

func TestActivityReadsOnlyTheEndAndBelievesNoArchivedArchive(t *testing.T) {
	t.Parallel()
	random, forged, f, e := rand.New(rand.NewPCG(7, 0)), newFixture("forged"), newFixture("c"), roomy(t)
	forged.respond("http://forged.test/", "", htmlHead, nil)
	f.grow(random, 1000, 5)
	f.respond("http://a.test/old.warc.gz", "L", htmlHead, slices.Concat(noise(random, 200<<10), forged.data.Bytes(), noise(random, 100<<10)))
	if !bytes.Contains(f.data.Bytes(), forged.data.Bytes()) {
		t.Fatal("the forged records are not in the archive as they are, so this tests nothing")
	}
	f.respond("http://a.test/gone", "L", "HTTP/1.1 404 Not Found\r\n\r\n", nil)
	f.respond("http://a.test/last", "L", htmlHead, nil)
	e.sizes.tailBytes = 150 << 10

	urls := func(entries []Entry) (urls []string) {
		for _, e := range entries {
			urls = append(urls, strings.TrimPrefix(e.URL, "http://a.test"))
		}
		return urls
	}
	got := must(e.Activity(t.Context(), f.crawl(), 10))
	if !slices.Equal(urls(got.Entries), []string{"/last", "/gone"}) || !slices.Equal(urls(got.Errors), []string{"/gone"}) {
		t.Errorf("entries %q, errors %q", urls(got.Entries), urls(got.Errors))
	}
	before := f.crawl().Version
	f.respond("http://a.test/next", "L", htmlHead, nil)
	got = must(e.Activity(t.Context(), f.crawl(), 10))
	if want := e.sizes.tailBytes + f.crawl().Version - before; f.readBytes.Load() != want || len(got.Entries) != 3 || got.Hosts[0].Saved != 3 {
		t.Errorf("read %d bytes, want %d, for %+v", f.readBytes.Load(), want, got)
	}
}
