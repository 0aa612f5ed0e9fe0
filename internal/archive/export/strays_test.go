package export

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// The keys are those that getSurt of warcio.js 2.4.12 returns.
func TestTheViewersKeyKeepsEscapesAndSlashes(t *testing.T) {
	for url, want := range map[string]string{
		"https://www2.example.org/A//b/?z=%2F&a.b=1&a=2": "org,example)/a//b/?a.b=1&a=2&z=%2f",
		"http://a.example.org:8080/?":                    "org,example,a:8080)/",
		"http://user@www.example.org/":                   "org,example,www)/",
	} {
		if got := index.ViewerKey(url); got != want {
			t.Errorf("%s has the key %s, want %s", url, got, want)
		}
	}
}

func TestTheViewerFindsEveryURLInTheBlockOfItsKeyOrAmongTheStrays(t *testing.T) {
	f := newFixture(storetest.New(), "c")
	var urls []string
	for _, path := range []string{"/plain/%d.html", "/tag/%d/", "/image?url=%%2F%d.jpg&w=1", "/fetch/https%%3A%%2F%%2F%d", "//uploads/%d", "/uploads/%d"} {
		for i := range 60 {
			urls = append(urls, fmt.Sprintf("http://h.test"+path, i))
			f.respond(urls[len(urls)-1], "L", htmlHead, nil)
		}
	}
	wacz := latest(t, f.cramped(), f.crawl(), FormatWACZ)
	files := must(zip.NewReader(bytes.NewReader(wacz), int64(len(wacz))))
	blocks, strays := must(fs.ReadFile(files, "indexes/index.cdx.gz")), string(must(fs.ReadFile(files, "indexes/extra.cdxj")))
	_, labels, _ := strings.Cut(string(must(fs.ReadFile(files, "indexes/index.idx"))), "\n")
	for _, url := range urls {
		var block []byte
		for line := range strings.Lines(labels) {
			if label, place, _ := strings.Cut(line, " {"); label < index.ViewerKey(url)+" 9999" {
				var at struct{ Offset, Length int }
				check(json.Unmarshal([]byte("{"+place), &at))
				block = blocks[at.Offset:][:at.Length]
			}
		}
		loaded := strays
		if block != nil {
			loaded += string(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(block))))))
		}
		if !strings.Contains(loaded, strconv.Quote(url)) {
			t.Errorf("%s is not found", url)
		}
	}
	if strings.Contains(strays, "/plain/") {
		t.Error("an ordinary URL is among the strays")
	}
}
