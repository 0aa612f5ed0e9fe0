package capture

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha1"
	"encoding/base32"
	"io"
	"math/rand/v2"
	"net/textproto"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/nlnwa/gowarc/v3"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

type record struct {
	fields textproto.MIMEHeader
	block  string
}

// readRecords insists that each gzip member is exactly one record.
func readRecords(t *testing.T, archive []byte) (records []record) {
	t.Helper()
	for rest := bytes.NewReader(archive); rest.Len() > 0; {
		member, err := gzip.NewReader(rest)
		if err != nil {
			t.Fatal(err)
		}
		member.Multistream(false)
		text := textproto.NewReader(bufio.NewReader(member))
		version, _ := text.ReadLine()
		fields, fieldsErr := text.ReadMIMEHeader()
		tail, tailErr := io.ReadAll(text.R)
		block, ended := strings.CutSuffix(string(tail), "\r\n\r\n")
		if version != "WARC/1.1" || fieldsErr != nil || tailErr != nil || !ended ||
			fields.Get("Content-Length") != strconv.Itoa(len(block)) || fields.Get("WARC-Block-Digest") != digest(block) {
			t.Fatalf("malformed record %s %v: %v, %v", version, fields, fieldsErr, tailErr)
		}
		records = append(records, record{fields, block})
	}
	return records
}

func digest(text string) string {
	sum := sha1.Sum([]byte(text))
	return "sha1:" + base32.StdEncoding.EncodeToString(sum[:])
}

type awkwardCase struct {
	name, url, response string
	maxBody             int64
	block               string // if not the response
	payload, truncated  string
	oddLine             string
}

func awkwardCases() []awkwardCase {
	const chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
	noise := make([]byte, 3*fetch.MemoryBytes)
	rand.NewChaCha8([32]byte{}).Read(noise)
	hello := respond(200, "hello", isHTML)
	odd := func(line, mended string) awkwardCase {
		const rest = "\r\nContent-Length: 5\r\n\r\nhello"
		return awkwardCase{name: line, response: line + rest, block: mended + rest, payload: "hello", oddLine: strconv.Quote(line)}
	}
	return []awkwardCase{
		odd("HTTP/1.1 404Gone", "HTTP/1.1 404 "), odd("http/1.1 200 OK", "HTTP/1.1 200 "), odd("HTTP/1.1\t200\tOK", "HTTP/1.1 200 "),
		odd("HTTP/1.1", "HTTP/1.1 200 "), odd("HTTP/1.10 200 OK", "HTTP/1.0 200 "), odd("HTTP/1.1 200 O\x01K", "HTTP/1.1 200 "),
		{name: "spaces and Latin-1", response: "HTTP/1.0  404 Non trouv\xe9\r\n\r\nhello", payload: "hello"},
		{name: "plain", response: hello, payload: "hello"},
		{name: "empty", response: "HTTP/1.1 204 No Content\r\n\r\n"},
		{name: "not modified", response: "HTTP/1.1 304 Not Modified\r\nETag: x\r\n\r\n"},
		{name: "odd URL", url: "http://u:p@site.test:81/a|b[c]%zz?{d}^`\\", response: hello, payload: "hello"},
		{name: "compressed", response: respond(200, gzipped("hello"), isGzip), payload: gzipped("hello")},
		{name: "chunked", response: chunked + "2;x=y\r\nhe\r\n3\r\nllo\r\n0\r\nTrailer: t\r\n\r\n", payload: "hello"},
		{name: "spooled", response: respond(200, string(noise)), payload: string(noise)},
		{name: "spooled chunks", response: chunked + "180000\r\n" + string(noise) + "\r\n0\r\n\r\n", payload: string(noise)},
		{name: "until close", response: "HTTP/1.0 200 OK\r\n\r\nhello", payload: "hello"},
		{name: "bare line feeds", response: "HTTP/1.0 200 OK\nServer: old\n\nhello", payload: "hello"},
		{name: "no reason", response: "HTTP/1.1 999\r\n\r\nhello", payload: "hello"},
		{name: "odd fields", response: respond(200, "hello", "A: b\r\n c", "Name : caf\xe9", "Content-Type: ;;"), payload: "hello"},
		{name: "line without colon", response: respond(200, "hello", "nonsense"), payload: "hello"},
		{name: "large header", response: respond(200, "hello", "A: "+strings.Repeat("a", 200_000)), payload: "hello"},
		{name: "interim", response: "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n" + hello, block: hello, payload: "hello"},
		{name: "surplus", response: hello + "more", block: hello, payload: "hello"},
		{name: "too long until close", response: "HTTP/1.1 200 OK\r\n\r\nhello", maxBody: 2,
			block: "HTTP/1.1 200 OK\r\n\r\nhe", payload: "he", truncated: "length"},
		{name: "too long with length", response: hello, maxBody: 2, block: hello[:len(hello)-3], payload: "he", truncated: "length"},
		{name: "too long in a chunk", response: chunked + "5\r\nhello\r\n0\r\n\r\n", maxBody: 2,
			block: chunked + "5\r\nhe", payload: "he", truncated: "length"},
		{name: "cut with length", response: hello[:len(hello)-3], payload: "he", truncated: "disconnect"},
		{name: "cut before body", response: hello[:len(hello)-5], truncated: "disconnect"},
		{name: "cut in a chunk", response: chunked + "5\r\nhe", payload: "he", truncated: "disconnect"},
		{name: "cut between chunks", response: chunked + "2\r\nhe\r\n", payload: "he", truncated: "disconnect"},
		{name: "cut before chunks", response: chunked, truncated: "disconnect"},
		{name: "broken chunks", response: chunked + "2\r\nhe\r\nnonsense", payload: "he", truncated: "unspecified"},
	}
}

func (c awkwardCase) capture(t *testing.T) []byte {
	url := cmp.Or(c.url, pageURL)
	x, err := fetchFrom(t, fetch.Request{URL: url, MaxBodyBytes: c.maxBody}, c.response)
	if err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	if _, err := Page(&out, x, Provenance{Entry: crawl.Entry{URL: url}, Lease: "p7/3"}, hostScope(t, url)); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestRecordsHoldTheBytesThatCrossedTheWire(t *testing.T) {
	for _, c := range awkwardCases() {
		t.Run(c.name, func(t *testing.T) {
			records := readRecords(t, c.capture(t))
			request, response := records[0], records[1]
			if !strings.HasPrefix(request.block, "GET /") || request.fields.Get("WARC-Concurrent-To") != response.fields.Get("WARC-Record-ID") {
				t.Errorf("request: %v", request)
			}
			if response.block != cmp.Or(c.block, c.response) {
				t.Errorf("block: %.200q", response.block)
			}
			wantFields(t, response, "WARC-Type", "response", "WARC-Target-URI", cmp.Or(c.url, pageURL),
				"WARC-Payload-Digest", digest(c.payload), "WARC-Truncated", c.truncated, "Fairshare-Lease", "p7/3", "Fairshare-Robots", "", warc.FieldStatusLine, c.oddLine)
		})
	}
}

func wantFields(t *testing.T, r record, namesAndValues ...string) {
	t.Helper()
	for i := 0; i < len(namesAndValues); i += 2 {
		if got := r.fields.Get(namesAndValues[i]); got != namesAndValues[i+1] {
			t.Errorf("%s is %q, want %q", namesAndValues[i], got, namesAndValues[i+1])
		}
	}
}

func TestRecordsSayHowAURLWasReached(t *testing.T) {
	p := Provenance{Entry: crawl.Entry{URL: pageURL, Via: "http://site.test/", Path: "LRE", Seed: 4}, Lease: "p7/3"}
	x := exchange(t, respond(200, ""))
	x.Duration = 1500 * time.Millisecond
	var out bytes.Buffer
	_, err := Page(&out, x, p, hostScope(t, pageURL))
	_, failureErr := Failure(&out, p, crawl.FailFetch, "reset\r\nforged: yes", time.Unix(0, 0))
	if err := cmp.Or(err, failureErr); err != nil {
		t.Fatal(err)
	}
	records := readRecords(t, out.Bytes())
	for _, r := range records[1:] {
		wantFields(t, r, "WARC-Target-URI", pageURL, warc.FieldHops, "LRE", warc.FieldVia, "http://site.test/", warc.FieldSeed, "4")
	}
	wantFields(t, records[1], warc.FieldDuration, "1500")
	wantFields(t, records[2], "WARC-Type", "metadata", warc.FieldFailure, "fetch_failed", "WARC-Date", "1970-01-01T00:00:00.000Z")
	if want := "failure: fetch_failed\r\ndetail: reset  forged: yes\r\n"; records[2].block != want {
		t.Errorf("block: %q", records[2].block)
	}
}

// The index of an old archive is made by reading its records, and must be the same.
func TestAnEntryIsWhatReadingItsRecordsGives(t *testing.T) {
	p := Provenance{Entry: crawl.Entry{URL: pageURL, Via: "http://site.test/", Path: "LRE", Seed: 4}, Lease: "p7/3"}
	var out bytes.Buffer
	var want []byte
	for _, response := range []string{
		respond(200, strings.Repeat("<title> x\x01&eacute; </title>", 20_000)), respond(404, ""),
		"HTTP/1.1 200 OK\r\ncontent-type:  Text/Plain;charset=x\r\nContent-Type: b\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
		"HTTP/1.0 200 OK\nContent-Type: \xff\"\nContent-Length: 9\n\ncut", "http/2\t404Gone\n\n", "HTTP/1.1\r\n\r\n",
	} {
		found, pageErr := Page(&out, exchange(t, response), p, hostScope(t, pageURL))
		robots, robotsErr := Robots(&out, exchange(t, response), p)
		failure, failureErr := Failure(&out, p, crawl.FailRobots, "no:\r\nnever ", time.Now())
		if err := cmp.Or(pageErr, robotsErr, failureErr); err != nil {
			t.Fatal(err)
		}
		want = failure.Append(robots.Entry.Append(found.Entry.Append(want)))
	}
	if got, err := index.Scan(&out); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%v: reading gives\n%q\nand capturing gave\n%q", err, got, want)
	}
}

// awkwardArchive returns a file with every kind of record in it.
func awkwardArchive(t *testing.T, cases []awkwardCase) (path string, records int) {
	archive := bytes.NewBuffer(warc.Info("c1", "c1.warc.gz", time.Now(), nil))
	for _, c := range cases {
		archive.Write(c.capture(t))
	}
	path = filepath.Join(t.TempDir(), "c1.warc.gz")
	_, err := Failure(archive, pageProvenance(), crawl.FailRobots, "", time.Now())
	if err := cmp.Or(err, os.WriteFile(path, archive.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
	return path, 2*len(cases) + 2
}

func TestGowarcReadsEveryRecord(t *testing.T) {
	path, want := awkwardArchive(t, awkwardCases())
	reader, err := gowarc.NewWarcFileReader(path, 0, gowarc.WithStrictValidation(), gowarc.WithSkipParseBlock())
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	got := 0
	for r, err := range reader.Records() {
		if got++; err != nil || len(r.Validation) > 0 {
			t.Fatalf("record %d: %v %v", got, err, r.Validation)
		}
		r.Close()
	}
	if got != want {
		t.Errorf("read %d records, want %d", got, want)
	}
}

// jwarc does not look at WARC-Truncated, and wants every chunked body to have
// its last chunk. We will not forge one (journal/19-the-http-client.md).
func TestJwarcFaultsNothingButChunksThatNeverEnded(t *testing.T) {
	jar := os.Getenv("FAIRSHARE_JWARC")
	needTool(t, jar != "", "FAIRSHARE_JWARC=$(scripts/jwarc.sh)")
	var accepted, unended []awkwardCase
	for _, c := range awkwardCases() {
		switch {
		case c.truncated == fetch.TruncatedOther: // Readers differ on what the payload of malformed chunks is.
		case c.truncated != "" && strings.Contains(c.response, "chunked"):
			unended = append(unended, c)
		default:
			accepted = append(accepted, c)
		}
	}
	path, _ := awkwardArchive(t, accepted)
	if out, err := exec.Command("java", "-jar", jar, "validate", path).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	path, _ = awkwardArchive(t, unended)
	out, _ := exec.Command("java", "-jar", jar, "validate", path).CombinedOutput()
	for line := range strings.Lines(string(out)) {
		if strings.Contains(line, "ERROR") && !strings.Contains(line, "chunked encoding") {
			t.Error(line)
		}
	}
}

// The standard allows these records, and no way to content the validators keeps both the site's bytes and the page (journal/19-the-http-client.md#w11-jwarc-rejects-truncated-chunked-records-and-warcio-faults-chunked-digests).
func TestValidatorsStillFaultChunkedRecords(t *testing.T) {
	jar, pytools := os.Getenv("FAIRSHARE_JWARC"), os.Getenv("FAIRSHARE_PYTOOLS")
	needTool(t, jar != "" && pytools != "", "FAIRSHARE_JWARC=$(scripts/jwarc.sh) FAIRSHARE_PYTOOLS=$(scripts/pytools.sh)")
	for name, command := range map[string][]string{"cut in a chunk": {"java", "-jar", jar, "validate"}, "chunked": {filepath.Join(pytools, "warcio"), "check"}} {
		validate := func(name string) error {
			path, _ := awkwardArchive(t, slices.DeleteFunc(awkwardCases(), func(c awkwardCase) bool { return c.name != name }))
			return exec.Command(command[0], append(command[1:], path)...).Run()
		}
		if err := validate("plain"); err != nil {
			t.Fatalf("%v: %v", command, err)
		}
		if validate(name) == nil {
			t.Errorf("%v now accepts the case %q: take that out of docs/limits.md", command, name)
		}
	}
}

func needTool(t testing.TB, present bool, what string) {
	t.Helper()
	switch {
	case present:
	case os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "1":
		t.Fatal("needs", what)
	default:
		t.Skip("needs", what)
	}
}
