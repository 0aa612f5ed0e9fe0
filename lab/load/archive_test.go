package load

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
)

func warcRecord(kind, url, block string) string {
	return fmt.Sprintf("WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\nFairshare-Lease: p/7\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", kind, url, len(block), block)
}

func compress(records ...string) []byte {
	var buffer bytes.Buffer
	for _, r := range records {
		w := gzip.NewWriter(&buffer)
		w.Write([]byte(r))
		w.Close()
	}
	return buffer.Bytes()
}

func TestDigestTellsSoundRecordsFromDamagedOnes(t *testing.T) {
	site := web.Site{Name: "a"}.Graph()
	receipt := web.Receipt{Serial: 9, Digest: xxh3.HashString("hello")}
	response := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n%s: 9.%x\r\n\r\nhello", web.ReceiptHeader, receipt.Digest)
	page := warcRecord("response", site.URL(web.Seed), response)
	sound := compress(
		warcRecord("request", site.URL(web.Seed), "GET / HTTP/1.1\r\n\r\n"),
		warcRecord("response", site.URL(web.NewRef(web.Robots, 0, 0)), response),
		page, strings.Replace(page, "hello", "jello", 1),
	)
	got := digestArchive(bytes.NewReader(sound), site)
	first, both := len(compress(page)), len(compress(page, strings.Replace(page, "hello", "jello", 1)))
	want := []record.Page{{Receipt: receipt, Bytes: uint32(first), Status: 200, Intact: true}, {Receipt: receipt, Bytes: uint32(both), Status: 200}}
	if !slices.Equal(got.Pages, want) || !slices.Equal(got.Leases, []record.Lease{{Partition: "p", Token: 7}}) || got.Flaws != nil {
		t.Errorf("got %+v, want pages %+v", got, want)
	}

	for name, data := range map[string][]byte{
		"cut in a member":  sound[:len(sound)-20],
		"cut in a trailer": sound[:len(sound)-3],
		"cut in a record":  compress(page[:len(page)-7]),
		"wrong length":     compress(strings.Replace(page, "hello", "hello!", 1), page),
		"no lease":         compress(strings.Replace(page, "Fairshare-Lease", "X", 1)),
		"noise at the end": append(slices.Clone(sound), "and some more bytes"...),
	} {
		if digestArchive(bytes.NewReader(data), site).Flaws == nil {
			t.Errorf("%s: no flaw found", name)
		}
	}
}

func TestAPagesDigestStaysWhenRecordsOfBuiltTextFollow(t *testing.T) {
	site := web.Site{Name: "a"}.Graph()
	url := site.URL(web.Seed)
	page := []string{warcRecord("request", url, "GET / HTTP/1.1\r\n\r\n"), warcRecord("response", url, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")}
	want := digestArchive(bytes.NewReader(compress(page...)), site).Pages
	if len(want) != 1 || int(want[0].Bytes) != len(compress(page...)) {
		t.Fatalf("the page alone gives %+v", want)
	}
	own, other := warcRecord("metadata", url, "no-text: true"), warcRecord("metadata", url+"other", "no-text: true")
	for _, later := range [][]string{{own}, {other, own}} {
		if got := digestArchive(bytes.NewReader(compress(slices.Concat(page, later)...)), site).Pages; !slices.Equal(got, want) {
			t.Errorf("with %d later records it gives %+v, and without them %+v", len(later), got, want)
		}
	}
}
