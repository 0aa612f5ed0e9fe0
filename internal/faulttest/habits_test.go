package faulttest

import (
	"bytes"
	"compress/gzip"
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestAnImportedPageReplaysWhateverTheHabitsOfTheProgramThatSavedIt(t *testing.T) {
	t.Parallel()
	const head, page = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n", "<html><title>Harbour</title>The ferry is late.</html>"
	var file, packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must(w.Write([]byte(page)))
	check(w.Close())
	records, paths := 0, map[string]bool{}
	add := func(path string, year int, kind, fields, block string) {
		records, paths[path] = records+1, true
		fmt.Fprintf(&file, "WARC/1.0\r\nWARC-Type: %s\r\nWARC-Record-ID: %d\r\nWARC-Target-URI: http://old.test/%s\r\nWARC-Date: %d-01-01T00:00:00Z\r\n%sContent-Length: %d\r\n\r\n%s\r\n\r\n",
			kind, records, path, year, fields, len(block), block)
	}
	add("hints", 1999, "response", "", "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a.css>\r\n\r\n"+head+"\r\n"+page)
	add("unchunked", 1999, "response", "", head+"Transfer-Encoding: chunked\r\n\r\n"+page)
	add("was-gzip", 1999, "response", "", head+"Content-Encoding: gzip\r\n\r\n"+page)
	add("was-br", 1999, "response", "", head+"Content-Encoding: br\r\n\r\n"+page)
	add("gzip", 1999, "response", "", head+"Content-Encoding: gzip\r\n\r\n"+packed.String())
	for _, path := range []string{"cached", "hex", "HEAD", "OPTIONS", "PUT"} {
		add(path, 1998, "response", "", head+"\r\n"+page)
	}
	add("cached", 1999, "response", "", "HTTP/1.1 304 Not Modified\r\n\r\n")
	add("hex", 1999, "revisit", fmt.Sprintf("WARC-Payload-Digest: sha1:%x\r\n", sha1.Sum([]byte(page))), head+"\r\n")
	for _, method := range []string{"HEAD", "OPTIONS", "PUT"} {
		add(method, 1999, "response", "", head+"\r\n<title>Receipt</title>")
		add(method, 1999, "request", fmt.Sprintf("WARC-Concurrent-To: %d\r\n", records), method+" / HTTP/1.1\r\n\r\n")
	}
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		var c api.Crawl
		n.call("POST /v1/imports?collection=news", file.String(), &c)
		n.awaitImport(&c, crawl.Finished)
		for path := range paths {
			want, coding := page, ""
			if path == "gzip" {
				want, coding = packed.String(), "gzip"
			}
			got := n.ask(&n.public, "GET /library/news/1999id_/http://old.test/"+path, "")
			if got.Code != http.StatusOK || got.Body.String() != want || got.Header().Get("Content-Encoding") != coding {
				n.Errorf("%s replays as %d %q %.100q", path, got.Code, got.Header().Get("Content-Encoding"), got.Body)
			}
		}
		found := func(word string) string {
			return n.ask(&n.api, "GET /v1/collections/news/pages?q="+word, "").Body.String()
		}
		if pages, others := found("harbour"), found("receipt"); !strings.Contains(pages, "/hints") || !strings.Contains(pages, "/unchunked") || strings.Contains(others, "old.test") {
			n.Errorf("the pages are %s and %s", pages, others)
		}
	})
}

func foreignRecord(kind, url, fields, block string) string {
	return fmt.Sprintf("WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\n%sWARC-Date: 1999-01-01T00:00:00Z\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", kind, url, fields, len(block), block)
}

// imported uploads a file, and waits until the collection has it.
func (n *newsroom) imported(name, file string) (c api.Crawl) {
	n.Helper()
	n.call("POST /v1/imports?collection=news&name="+name, file, &c)
	n.awaitImport(&c, crawl.Finished)
	return c
}

func (n *newsroom) unpacked(request string) string {
	n.Helper()
	return string(must(io.ReadAll(must(gzip.NewReader(n.ask(&n.api, request, "").Body)))))
}

func TestAnImportsWARCHasWhatFollowsItsLastCapture(t *testing.T) {
	t.Parallel()
	response := foreignRecord("response", "http://old.test/", "WARC-Record-ID: 1\r\n", "HTTP/1.1 200 OK\r\n\r\nresults")
	log := foreignRecord("resource", "metadata://wget.log", "WARC-Record-ID: 3\r\n", "Done.")
	file := response + foreignRecord("request", "http://old.test/", "WARC-Record-ID: 2\r\nWARC-Concurrent-To: 1\r\n", "POST / HTTP/1.1\r\n\r\nq") + log
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := n.imported("a.warc", file)
		for range 2 {
			if warc := n.unpacked("GET /v1/crawls/" + c.ID + "/warc"); !strings.HasSuffix(warc, file) {
				n.Errorf("the WARC is %q", warc)
			}
			var line struct {
				Offset, Length int `json:",string"`
			}
			_, fields, _ := strings.Cut(n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/cdxj", "").Body.String(), "19990101000000")
			check(json.Unmarshal([]byte(fields), &line))
			record := n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/warc", "").Body.Bytes()[line.Offset:][:line.Length]
			if got := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(record))))); string(got) != response {
				n.Errorf("the index names %q", got)
			}
			n.await("all is sealed", func() bool { time.Sleep(10 * second); return n.storedBytes("data/") == 0 })
		}
		if meta := n.imported("a-meta.warc", log); len(meta.Warnings) > 0 {
			n.Errorf("a file with only a log has the warnings %+v", meta.Warnings)
		}
	})
}
