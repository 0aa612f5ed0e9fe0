package index

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestAPostIsKnownAgainFromItsRecordsAndItsEntry(t *testing.T) {
	const url, body = "https://a.test/search", `{"q": "a b", "empty": ""}`
	post := crawl.Request{URL: url, Details: crawl.Details("").With(crawl.Method, "POST").With(crawl.Body, body).With(crawl.ScriptHeaders, "Content-Type: application/json\n")}
	var records bytes.Buffer
	for _, r := range [][2]string{
		{"request", fmt.Sprintf("POST /search HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)}, {"response", "HTTP/1.1 200 OK\r\n\r\n"},
		{"request", "GET /search HTTP/1.1\r\n\r\n"}, {"response", "HTTP/1.1 200 OK\r\n\r\n"},
	} {
		member := gzip.NewWriter(&records)
		fmt.Fprintf(member, "WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", r[0], url, len(r[1]), r[1])
		member.Close()
	}
	entries, err := Scan(&records)
	if err != nil {
		t.Fatal(err)
	}
	d := decoder(entries)
	for _, want := range []crawl.Request{post, {URL: url}} {
		e := d.entry()
		way := crawl.Request{URL: e.URL, Details: e.Way().Details}
		if e.Name() != NameOf(want) || NameOf(way) != e.Name() || way.Key() != want.Key() || Named(e.Name()).ReplayURL() != e.ReplayURL() {
			t.Errorf("%q became %+v", want, e)
		}
	}
}
