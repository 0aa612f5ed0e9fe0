package faulttest

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

// wantInDownload checks that a download's own index leads to a page, and to all that the page embeds.
func (n *newsroom) wantInDownload(o *outlet, id, path string) {
	n.Helper()
	get := func(format string) []byte {
		return n.ask(&n.api, "GET /v1/crawls/"+id+"/"+format+"?originals=true", "").Body.Bytes()
	}
	file, wacz, records := get("warc"), get("wacz"), map[string]string{}
	if _, err := zip.NewReader(bytes.NewReader(wacz), int64(len(wacz))); err != nil || !bytes.Contains(wacz, file) {
		n.Fatalf("the WACZ does not hold the WARC: %v: %.200q", err, wacz)
	}
	for line := range strings.Lines(string(get("cdxj"))) {
		var c api.Capture
		check(json.Unmarshal([]byte(line[strings.Index(line, "{"):]), &c))
		offset, length := must(strconv.Atoi(c.Offset)), must(strconv.Atoi(c.Length))
		if c.MIME != "warc/revisit" {
			records[c.URL] = string(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(file[offset : offset+length]))))))
		}
	}
	for paths := []string{path}; len(paths) > 0; paths = paths[1:] {
		var contentType, want string
		n.edit(func() { contentType, want = o.page(paths[0]) })
		if record := records[o.url(paths[0])]; record == "" || !strings.Contains(record, want) && paths[0] != "/site.css" {
			n.Fatalf("the download has %.300q for %s", record, paths[0])
		}
		for i, quoted := range strings.Split(want, `"`) {
			if i%2 == 1 && strings.HasPrefix(contentType, "text/") {
				paths = append(paths, quoted)
			}
		}
	}
}

func TestADownloadThatStandsAloneHasTheEmbedsOnWhichItsRunRelies(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{onlyNew, onlyNew + `, "dedup_against": "collection"`} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.open(outlet{listed: 3, articles: 2})
			first := n.crawl(o, settings)
			n.edit(func() { o.articles++ })
			later := n.crawl(o, settings)
			if own := n.ask(&n.api, "GET /v1/crawls/"+later.ID+"/cdxj", "").Body.String(); strings.Contains(own, "/site.css") {
				n.Fatalf("the later run has saved the style sheet itself: %s", own)
			}
			n.wantInDownload(o, later.ID, "/story/3")

			n.call("DELETE /v1/crawls/"+first.ID, "", nil)
			time.Sleep(2 * time.Hour) // in which it is thinned
			n.restart("c0")
			n.wantInDownload(o, later.ID, "/story/3")

			var pywb api.ReadToken
			n.call("POST /v1/crawls/"+later.ID+"/read-token", "", &pywb)
			asPywb := func(path, byteRange string) *httptest.ResponseRecorder {
				request, answer := httptest.NewRequest(http.MethodGet, "/v1/crawls/"+later.ID+path, nil), httptest.NewRecorder()
				request.Header = http.Header{"Authorization": {"Bearer " + pywb.Token}, "Range": {byteRange}}
				n.api.ServeHTTP(answer, request)
				return answer
			}
			var c api.Capture
			check(json.Unmarshal(asPywb("/cdx?output=json&url="+o.url("/site.css"), "").Body.Bytes(), &c))
			offset, length := must(strconv.Atoi(c.Offset)), must(strconv.Atoi(c.Length))
			if record := asPywb("/warc?name="+c.Filename, fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)); record.Code != http.StatusPartialContent {
				n.Errorf("pywb gets %d for the style sheet", record.Code)
			}
		})
	}
}
