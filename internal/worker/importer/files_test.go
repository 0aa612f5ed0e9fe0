package importer

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func record(kind, url, fields, block string) []byte {
	return fmt.Appendf(nil, "WARC/1.0\r\nWARC-Type: %s\r\nWARC-Target-URI: <%s>\r\nWARC-Date: 2020-01-02T03:04:05Z\r\n%scontent-length: %d\r\n\r\n%s\r\n\r\n", kind, url, fields, len(block), block)
}

// site returns the records of so many pages, and their URLs. Every tenth may have up to some size.
func site(random *rand.Rand, host string, pages, size int) (records [][]byte, urls []string) {
	records = append(records, record("warcinfo", "", "", "software: test"), record("response", "dns:"+host, "", "20200102030405"))
	for i := range pages {
		url, body := fmt.Sprintf("http://%s/%d", host, i), make([]byte, random.IntN(2000))
		if i%10 == 0 {
			body = make([]byte, random.IntN(size))
		}
		rand.NewChaCha8([32]byte{byte(i)}).Read(body)
		records = append(records, record("response", url, "", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<title>"+url+"</title>"+string(body)),
			record("request", url, "", "GET / HTTP/1.1\r\n\r\n"))
		urls = append(urls, url)
	}
	return records, urls
}

func gzipped(members ...[]byte) []byte {
	var all bytes.Buffer
	w := must(gzip.NewWriterLevel(nil, gzip.BestSpeed))
	for _, member := range members {
		w.Reset(&all)
		w.Name = "a header that is not ours"
		w.Write(member)
		w.Close()
	}
	return all.Bytes()
}

func zipped(method uint16, warcs ...[]byte) []byte {
	var all bytes.Buffer
	w := zip.NewWriter(&all)
	must(w.Create("datapackage.json")).Write([]byte("{}"))
	must(w.Create("archive/.DS_Store")).Write([]byte("Bud1"))
	must(w.Create("__MACOSX/archive/._0.warc.gz")).Write([]byte("Mac OS X"))
	for i, warc := range warcs {
		must(w.CreateHeader(&zip.FileHeader{Name: fmt.Sprintf("archive/%d.warc.gz", i), Method: method})).Write(warc)
	}
	w.Close()
	return all.Bytes()
}

// nested returns a WACZ of WACZs.
func nested(method uint16, waczs ...[]byte) []byte {
	var all bytes.Buffer
	w := zip.NewWriter(&all)
	for i, wacz := range waczs {
		must(w.CreateHeader(&zip.FileHeader{Name: fmt.Sprint(i, ".wacz"), Method: method})).Write(wacz)
	}
	w.Close()
	return all.Bytes()
}

const packings = 9

func packed(how int, records [][]byte) []byte {
	plain, half := slices.Concat(records...), len(records)/2
	return [packings]func() []byte{
		func() []byte { return gzipped(records...) },
		func() []byte { return plain },
		func() []byte { return gzipped(plain) },
		func() []byte { return gzipped(slices.Collect(slices.Chunk(plain, 60_000))...) },
		func() []byte { return append(gzipped(records[:half]...), gzipped(slices.Concat(records[half:]...))...) },
		func() []byte { return zipped(zip.Store, gzipped(records[:half]...), slices.Concat(records[half:]...)) },
		func() []byte {
			return zipped(zip.Deflate, gzipped(records[:half]...), slices.Concat(records[half:]...))
		},
		func() []byte {
			return nested(zip.Store, zipped(zip.Store, gzipped(records[:half]...)), zipped(zip.Deflate, gzipped(records[half:]...)))
		},
		func() []byte {
			return nested(zip.Deflate, zipped(zip.Store, gzipped(records[:half]...)), zipped(zip.Deflate, gzipped(records[half:]...)))
		},
	}[how]()
}

// readFile returns the captures from a cursor on, the cursor after each, and the problems. Each capture's stretch must be that record.
func readFile(t *testing.T, file []byte, from cursor) (entries []*index.Entry, cursors []cursor, problems []string) {
	var copies bytes.Buffer
	r := reader{
		file: io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), copies: &copies, at: from, pace: func(int) error { return nil }, widen: func() error { return nil },
		broken: func(problem string) error { problems = append(problems, problem); return nil },
		found: func(s stretch, e *index.Entry, next cursor) error {
			data := map[bool][]byte{false: file, true: copies.Bytes()}[s.copied][s.from:s.to]
			again, err := index.ScanImported(bytes.NewReader(data), nil)
			if _, unread := warc.Block(bytes.NewReader(data)); err != nil || unread != nil || (e == nil) != (again == nil) || e != nil && index.Decode(string(again)).URL != e.URL {
				t.Fatalf("%+v is not the record of %+v: %v, %v", s, e, err, unread)
			} else if e != nil {
				entries, cursors = append(entries, e), append(cursors, next)
			}
			return nil
		},
	}
	must(0, r.read())
	return entries, cursors, problems
}

func urlsOf(entries []*index.Entry) (urls []string) {
	for _, e := range entries {
		urls = append(urls, e.ReplayURL())
	}
	return urls
}

func TestAFileIsReadAlikeHoweverItIsPackedAndFromAnyCursor(t *testing.T) {
	records, urls := site(rand.New(rand.NewPCG(1, 1)), "a.test", 12, 200_000)
	for how := range packings {
		file := packed(how, records)
		_, cursors, _ := readFile(t, file, cursor{})
		for i, from := range append([]cursor{{}}, cursors...) {
			if entries, _, problems := readFile(t, file, from); !slices.Equal(urlsOf(entries), urls[i:]) || problems != nil {
				t.Fatalf("packing %d, from %+v: %v, with %q", how, from, urlsOf(entries), problems)
			}
		}
	}
}

func TestABrokenFileKeepsWhatIsSoundAndSaysWhereItBroke(t *testing.T) {
	page := func(n int) []byte {
		return record("response", fmt.Sprint("http://a.test/", n), "", "HTTP/1.1 200 OK\r\n\r\nhello")
	}
	one, two, three := gzipped(page(1)), gzipped(page(2)), gzipped(page(3))
	flipped := func(data []byte, at int) []byte { return slices.Concat(data[:at], []byte{^data[at]}, data[at+1:]) }
	deep := zipped(zip.Store, one)
	for range 2 * maxLayers {
		deep = nested(zip.Store, deep)
	}
	second := fmt.Sprint("at byte ", len(one), ": ")
	bomb := gzipped(page(1), bytes.Replace(page(2), []byte("length: "), []byte("length: 99999999"), 1))
	bomb = zipped(zip.Deflate, append(bomb, bytes.Repeat(gzipped(make([]byte, 1<<20)), 1000)...), three)
	for _, c := range []struct {
		file          []byte
		kept, problem string
	}{
		{slices.Concat(one, two[:len(two)-3]), "1", second + "a record is cut short"},
		{slices.Concat(page(1), page(2)[:len(page(2))-6]), "1", "a record is cut short"},
		{slices.Concat(one, flipped(two, len(two)-6), three), "13", second + "gzip: invalid checksum"},
		{slices.Concat(one, flipped(two, 0), three), "1", second + "gzip: invalid header"},
		{slices.Concat(one, gzipped(bytes.Replace(page(2), []byte("hello"), []byte("hello there"), 1)), three), "13", second + "a record does not have the length"},
		{slices.Concat(one, gzipped(record("response", "http://a.test/2", "", "no HTTP")), three), "13", second + "a capture lacks"},
		{slices.Concat(page(1), bytes.Replace(page(2), []byte("hello"), []byte("hello!"), 1), page(3)), "13", "a record does not have the length"},
		{slices.Concat(page(1), bytes.Replace(page(2), []byte("\r\n\r\nhello"), nil, 1), page(3)), "13", "a record does not have the length"},
		{gzipped(page(1), record("response", "http://a.test/2", "WARC-Segment-Number: 1\r\n", "HTTP/1.1 200 OK\r\n\r\nhel"), page(3)), "13", "segments"},
		{gzipped(page(1), record("response", "", "", "HTTP/1.1 200 OK\r\n\r\n"), page(3)), "13", "a capture lacks"},
		{nested(zip.Store, []byte("no ZIP"), zipped(zip.Store, two)), "2", "of 0.wacz"},
		{nested(zip.Store, deep, zipped(zip.Store, two)), "2", "too deep"},
		{[]byte("Dear reader"), "", "at byte 0: no WARC record"},
		{zipped(zip.Store, one[:40], two), "2", "of archive/0.warc.gz"},
		{zipped(zip.Store, one)[:150], "", "no whole WACZ"},
		{bomb, "1", "unpacks to more than 100 times"},
	} {
		entries, _, problems := readFile(t, c.file, cursor{})
		if kept := strings.ReplaceAll(strings.Join(urlsOf(entries), ""), "http://a.test/", ""); kept != c.kept || len(problems) != 1 || !strings.Contains(problems[0], c.problem) {
			t.Errorf("kept %q with %q, and not %q with %q", kept, problems, c.kept, c.problem)
		}
	}
}

func TestAPostIsPairedWithItsResponseInEitherOrder(t *testing.T) {
	post := func(fields, body string) []byte {
		return record("request", "http://a.test/", fields, "POST / HTTP/1.1\r\nContent-Type: application/x-www-form-urlencoded\r\n\r\n"+body)
	}
	response := func(fields string) []byte {
		return record("response", "http://a.test/", fields, "HTTP/1.1 200 OK\r\n\r\n")
	}
	entries, _, _ := readFile(t, gzipped(response("WARC-Record-ID: 0\r\nFairshare-Original: other/1/2/3\r\n"),
		post("WARC-Record-ID: 1\r\n", "q=1"), response("WARC-Record-ID: 2\r\nWARC-Concurrent-To: 1\r\n"),
		response("WARC-Record-ID: 3\r\n"), post("WARC-Record-ID: 4\r\nWARC-Concurrent-To: 3\r\n", "q=2")), cursor{})
	if want := []string{"http://a.test/", "http://a.test/?__wb_method=POST&q=1", "http://a.test/?__wb_method=POST&q=2"}; !slices.Equal(urlsOf(entries), want) || entries[0].IsRevisit() {
		t.Errorf("got %v, of which the first is %+v", urlsOf(entries), entries[0])
	}
}

func TestAPostIsPairedHoweverTheStandardLetsItsRecordsLie(t *testing.T) {
	large := `{"n":1,"text":"` + strings.Repeat("x", 100_000) + `"}`
	post := func(fields, body string) []byte {
		return record("request", "http://a.test/", "WARC-Record-ID: <q>\r\n"+fields, "POST / HTTP/1.1\r\nContent-Type: application/json\r\n\r\n"+body)
	}
	response := record("response", "http://a.test/", "WARC-Record-ID: <r>\r\n", "HTTP/1.1 200 OK\r\n\r\n")
	other := record("response", "http://a.test/other", "WARC-Record-ID: <o>\r\n", "HTTP/1.1 200 OK\r\n\r\n")
	note, request := record("metadata", "http://a.test/", "WARC-Record-ID: <m>\r\nWARC-Concurrent-To: <r>\r\n", ""), post("WARC-Concurrent-To: <r>\r\n", `{"n":1}`)
	for name, records := range map[string][][]byte{
		"apart":       {response, note, request},
		"interleaved": {response, other, request},
		"twice":       {response, post("WARC-Concurrent-To: <m>\r\nWARC-Concurrent-To: <r>\r\n", `{"n":1}`)},
		"folded":      {bytes.Replace(response, []byte("URI: "), []byte("URI:\r\n "), 1), post("WARC-Concurrent-To:\r\n\t<r>\r\n", `{"n":1}`)},
		"large":       {response, post("WARC-Concurrent-To: <r>\r\n", large)},
	} {
		entries, _, problems := readFile(t, gzipped(records...), cursor{})
		again := index.Decode(string(must(index.ScanImported(bytes.NewReader(gzipped(records...)), nil))))
		if len(entries) == 0 || !strings.HasPrefix(entries[0].Query, "n=1") || again.Query != entries[0].Query || problems != nil {
			t.Errorf("%s: got %.80q with %q, and %.80q from a scan", name, urlsOf(entries), problems, again.Query)
		}
	}
}

func FuzzEveryCaptureOfAnyFileCanBeReadAgain(f *testing.F) {
	records, _ := site(rand.New(rand.NewPCG(2, 2)), "a.test", 1, 10)
	for how := range packings {
		f.Add(packed(how, append(records, record("resource", "http://a.test/", "", "text"), record("revisit", "http://a.test/", "", ""))))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		readFile(t, file, cursor{})
		readFile(t, gzipped(bytes.SplitAfter(file, []byte("|"))...), cursor{})
	})
}
