package fetch

import (
	"bufio"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
)

const (
	ok      = "HTTP/1.1 200 OK\r\n"
	chunked = ok + "Transfer-Encoding: chunked\r\n\r\n"
	hello   = ok + "Content-Length: 5\r\n\r\nhello"
)

func parse(t testing.TB, wire io.Reader, maxBodyBytes int64) (x *Exchange, reusable bool, err error) {
	storage, _ := newStorage("")
	x = &Exchange{wire: spool{storage: storage}}
	t.Cleanup(x.Close)
	if err = x.readHead(wire); err == nil {
		reusable, err = x.readBody(wire, maxBodyBytes)
	}
	return x, reusable, err
}

func mustParse(t *testing.T, wire string) *Exchange {
	t.Helper()
	x, _, err := parse(t, strings.NewReader(wire), math.MaxInt64)
	if err != nil {
		t.Fatal(err)
	}
	return x
}

func text(r io.Reader) string {
	all, _ := io.ReadAll(r)
	return string(all)
}

type framingCase struct {
	wire, payload, truncated string
	reusable                 bool
}

// framingCases are read with a limit of five bytes.
func framingCases() []framingCase {
	return []framingCase{
		{hello, "hello", "", true},
		{"\r\nHTTP/1.1 100 Continue\r\n\r\n" + hello, "hello", "", true},
		{"HTTP/1.1  200\ncontent-length :5, 5\n\nhello", "hello", "", true},
		{ok + "Content-Length:\r\n 5\r\n\r\nhello", "hello", "", true},
		{ok + "Content-Length: 5\r\nConnection: x, Close\r\n\r\nhello", "hello", "", false},
		{"HTTP/1.0 200 OK\r\nContent-Length: 5\r\n\r\nhello", "hello", "", false},
		{"HTTP/1.0 200 OK\r\nContent-Length: 5\r\nConnection: Keep-Alive\r\n\r\nhello", "hello", "", true},
		{ok + "Content-Length: 2\r\nContent-Length: 3\r\n\r\nhello", "hello", "", false},
		{ok + "Content-Length: -1\r\n\r\nhello", "hello", "", false},
		{ok + "\r\nhello", "hello", "", false},
		{"HTTP/1.1 204 No Content\r\n\r\n", "", "", true},
		{"HTTP/1.1 304 Not Modified\r\nContent-Length: 5\r\n\r\n", "", "", false},
		{"HTTP/1.1 101 Switching Protocols\r\n\r\nhello", "", "", false},
		{chunked + "2;a=b\r\nhe\r\n003 \nllo\n0\r\nA: b\r\n\r\n", "hello", "", true},
		{ok + "Content-Length: 2\r\nTransfer-Encoding: Chunked\r\n\r\n5\r\nhello\r\n0\r\n\r\n", "hello", "", false},
		{ok + "Transfer-Encoding: chunked\r\nTransfer-Encoding: identity\r\n\r\n5\r\nhello\r\n0\r\n\r\n", "hello", "", true},
		{ok + "\r\nhello!", "hello", TruncatedLength, false},
		{ok + "Content-Length: 6\r\n\r\nhello!", "hello", TruncatedLength, false},
		{chunked + "A\r\nhello, you\r\n0\r\n\r\n", "hello", TruncatedLength, false},
		{chunked + "1;" + strings.Repeat("x", 2*framingSlackBytes), "", TruncatedLength, false},
		{hello[:len(hello)-1], "hell", TruncatedDisconnect, false},
		{chunked + "5\r\nhello\r\n", "hello", TruncatedDisconnect, false},
		{chunked + "2\r\nhello\r\n0\r\n\r\n", "he", TruncatedOther, false},
		{chunked + "fffffffffffffffff\r\nhello", "", TruncatedOther, false},
	}
}

func TestBodiesEndWhereTheyShouldHoweverTheyArrive(t *testing.T) {
	for _, c := range framingCases() {
		for _, wire := range []io.Reader{strings.NewReader(c.wire), iotest.OneByteReader(strings.NewReader(c.wire))} {
			x, reusable, err := parse(t, wire, 5)
			if err != nil {
				t.Fatalf("%.100q: %v", c.wire, err)
			}
			if got := (framingCase{c.wire, text(x.Payload()), x.Truncated, reusable}); got != c {
				t.Errorf("%.100q: payload %q, truncated %q, reusable %v", c.wire, got.payload, got.truncated, got.reusable)
			}
		}
	}
}

// repeating yields its text for ever.
type repeating struct {
	text string
	at   int
}

func (r *repeating) Read(p []byte) (int, error) {
	n := copy(p, r.text[r.at:])
	r.at = (r.at + n) % len(r.text)
	return n, nil
}

func TestWhatIsNotAResponseIsAnError(t *testing.T) {
	for _, wire := range []string{"", "<html>HTTP/0.9", "RTSP/1.0 200 OK\r\n\r\n", "HTTP/1.1 20 OK\r\n\r\n", "HTTP/1.1 +20\r\n\r\n", "HTTP/x 200\r\n\r\n", ok} {
		if _, _, err := parse(t, strings.NewReader(wire), 5); err == nil || (err == io.EOF) != (wire == "") {
			t.Errorf("%q: %v", wire, err)
		}
	}
	for _, endless := range []string{"\r\n", ok, "HTTP/1.1 100 Continue\r\n\r\n"} {
		if _, _, err := parse(t, &repeating{text: endless}, 5); err == nil {
			t.Errorf("%q for ever is a response", endless)
		}
	}
}

func TestStatusLinesAreReadAsBrowsersDo(t *testing.T) {
	for line, want := range map[string]int{
		"HTTP/1.1 404Not Found": 404, "http/1.1 404 Not Found": 404, "HTTP/2 404": 404, "HTTP/1.1\t404\tNot Found": 404,
		"\uFEFFHTTP/1.1 404 Not Found": 404, "HTTP/1.1": 200, "HTTP/1.1 OK": 200,
	} {
		x, _, err := parse(t, iotest.OneByteReader(strings.NewReader(line+"\r\nContent-Length: 5\r\n\r\nhello")), 5)
		if err != nil {
			t.Errorf("%q: %v", line, err)
		} else if status, _, content := ParseSaved([]byte(text(x.Response())), 5); x.Status != want || status != want || string(content) != "hello" {
			t.Errorf("%q: status %d, and once saved %d with %q", line, x.Status, status, content)
		}
	}
}

func FuzzResponseAgreesWithNetHTTP(f *testing.F) {
	for _, c := range framingCases() {
		f.Add(c.wire[:min(len(c.wire), 200)])
	}
	f.Fuzz(func(t *testing.T, wire string) {
		x, _, err := parse(t, strings.NewReader(wire), math.MaxInt64)
		dripped, _, drippedErr := parse(t, iotest.OneByteReader(strings.NewReader(wire)), math.MaxInt64)
		if (err == nil) != (drippedErr == nil) {
			t.Fatalf("at once: %v; byte by byte: %v", err, drippedErr)
		}
		if err == nil && x.Truncated != TruncatedOther && (text(x.Response()) != text(dripped.Response()) || x.Truncated != dripped.Truncated || !strings.Contains(wire, text(x.Response()))) {
			t.Fatalf("at once: %q; byte by byte: %q", text(x.Response()), text(dripped.Response()))
		}

		// We accept more than net/http does. What it takes for a final response, we must read alike.
		want, theirErr := http.ReadResponse(bufio.NewReader(strings.NewReader(wire)), nil)
		if theirErr != nil || want.StatusCode < 200 || want.ProtoMajor != 1 {
			return
		}
		for name := range want.Header {
			if strings.HasSuffix(name, " ") { // It overlooks "Content-Length :"; browsers do not.
				return
			}
		}
		body, theirErr := io.ReadAll(want.Body)
		if theirErr != nil {
			return
		}
		if err != nil {
			t.Fatal(err)
		}
		if x.Status != want.StatusCode || x.Truncated != "" || text(x.Payload()) != string(body) || x.Header("Location") != trimBlanks(want.Header.Get("Location")) {
			t.Fatalf("status %d, truncated %q, payload %q; want %d, %q", x.Status, x.Truncated, text(x.Payload()), want.StatusCode, body)
		}
	})
}

func TestRetryAfter(t *testing.T) {
	for fields, want := range map[string]time.Duration{
		"Retry-After: 7":                       7 * time.Second,
		"Retry-After: 99999999999999999999999": 10 * time.Minute,
		"Retry-After: -7":                      0,
		"Server: x":                            0,
		"Retry-After: Sun, 06 Nov 1994 08:49:37 GMT\r\nDate: Sun, 06 Nov 1994 08:49:07 GMT": 30 * time.Second,
		"Retry-After: Sun, 06 Nov 1994 08:49:37 GMT":                                        17 * time.Second,
	} {
		x := mustParse(t, ok+fields+"\r\n\r\n")
		x.Began = time.Date(1994, 11, 6, 8, 49, 20, 0, time.UTC)
		if got := x.RetryAfter(); got != want {
			t.Errorf("%q: got %v, want %v", fields, got, want)
		}
	}
}

func encode(plain string, codings ...string) string {
	for _, coding := range codings {
		var out bytes.Buffer
		var w io.WriteCloser
		switch coding {
		case "gzip":
			w = gzip.NewWriter(&out)
		case "zlib":
			w = zlib.NewWriter(&out)
		case "flate":
			w, _ = flate.NewWriter(&out, 1)
		case "br":
			w = brotli.NewWriterLevel(&out, 1)
		case "zstd":
			w, _ = zstd.NewWriter(&out)
		}
		io.WriteString(w, plain)
		w.Close()
		plain = out.String()
	}
	return plain
}

func TestContentUndoesTheEncodingUpToALimit(t *testing.T) {
	const limit = 2 * MemoryBytes
	for _, plain := range []string{"a small page", strings.Repeat("a large page", limit/8)} {
		for _, c := range [][]string{
			{"identity"}, {"gzip"}, {"GZIP", "gzip"}, {"deflate", "zlib"}, {"deflate", "flate"},
			{"br", "br"}, {"zstd", "zstd"}, {"gzip, br", "gzip", "br"}, {"gzip, gzip, br", "gzip", "gzip", "br"},
		} {
			x := mustParse(t, ok+"Content-Encoding: "+c[0]+"\r\n\r\n"+encode(plain, c[1:]...))
			if got, err := x.Content(limit); err != nil || string(got) != plain[:min(len(plain), limit)] {
				t.Errorf("%s: %d bytes of %d: %v", c, len(got), len(plain), err)
			}
		}
	}
}

func TestContentGivesWhatPrecedesDamage(t *testing.T) {
	wire := ok + "Content-Encoding: gzip\r\n\r\n" + encode("first", "gzip") + encode("second", "gzip")[:12]
	if got, err := mustParse(t, wire).Content(100); err != nil || !bytes.HasPrefix(got, []byte("first")) {
		t.Errorf("got %q, %v", got, err)
	}
}

func FuzzContent(f *testing.F) {
	for _, c := range [][2]string{{"gzip", "gzip"}, {"deflate", "zlib"}, {"br", "br"}, {"zstd", "zstd"}} {
		f.Add(c[0], encode("a page, a page", c[1]))
	}
	f.Fuzz(func(t *testing.T, coding, body string) {
		if x, _, err := parse(t, strings.NewReader(ok+"Content-Encoding: "+coding+"\r\n\r\n"+body), math.MaxInt64); err == nil {
			if content, err := x.Content(1000); err != nil || len(content) > 1000 {
				t.Errorf("%d bytes, %v", len(content), err)
			}
		}
	})
}

func TestASpilledResponseKeepsItsBytesAndAFailingDiskLosesNone(t *testing.T) {
	body := strings.Repeat("large ", MemoryBytes/12)
	for dir, spills := range map[string]bool{t.TempDir(): true, os.DevNull + "/spool": false} {
		x := mustParse(t, ok+"\r\n"+body)
		x.wire.storage.dir = dir
		x.Spill()
		content, err := x.Content(MemoryBytes)
		if err != nil || string(content) != body || text(x.Response()) != ok+"\r\n"+body || (x.Memory() < smallBytes) != spills {
			t.Errorf("in %s: %d of %d bytes, in %d of memory: %v", dir, len(content), len(body), x.Memory(), err)
		}
	}
}

func TestGzipIsUndoneAsATransferCodingAndAsAFileOfAnyName(t *testing.T) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	io.WriteString(w, "content")
	w.Close()
	chunks := fmt.Sprintf("1\r\n%s\r\n%x\r\n%s\r\n0\r\n\r\n", packed.Bytes()[:1], packed.Len()-1, packed.Bytes()[1:])
	for _, field := range []string{"Transfer-Encoding: gzip, chunked", "Transfer-Encoding: chunked"} {
		client := newClient(t, Config{Dial: saying("HTTP/1.1 200 OK\r\n" + field + "\r\n\r\n" + chunks).dial})
		if content, _ := mustFetch(t, client, Request{URL: "http://a.test/map.php"}).Content(100); string(content) != "content" {
			t.Errorf("%s: got %q", field, content)
		}
	}
}

func TestATinyResponseHoldsOnlyItsOwnBytes(t *testing.T) {
	x := mustParse(t, ok+"\r\ntiny")
	mustParse(t, ok+"\r\nnext") // It may get the buffer that the first was read into.
	if text(x.Response()) != ok+"\r\ntiny" || x.Memory() > 256 {
		t.Errorf("it holds %q in %d bytes", text(x.Response()), x.Memory())
	}
}
