package export

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"slices"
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

func TestTheViewerFindsEveryURLInTheBlockOfItsKey(t *testing.T) {
	f := newFixture(storetest.New(), "c")
	var urls []string
	for _, path := range []string{"/plain/%d.html", "/tag/%d/", "/image?url=%%2F%d.jpg&w=1", "/fetch/https%%3A%%2F%%2F%d", "//uploads/%d", "/uploads/%d", "/z/%d/"} {
		for i := range 60 {
			urls = append(urls, fmt.Sprintf("http://h.test"+path, i))
			f.respond(urls[len(urls)-1], "L", htmlHead, nil)
		}
	}
	e := f.cramped()
	wacz := latest(t, e, f.crawl(), FormatWACZ)
	out := must(e.Open(t.Context(), f.crawl(), FormatWACZ, f.crawl().Version, nil))
	defer out.Close()
	check(out.LayOut(nil))
	for offset := f.data.Len(); offset+100 < len(wacz); offset += 100 {
		must(out.Seek(int64(offset), io.SeekStart))
		if part := must(io.ReadAll(io.LimitReader(out, 100))); !bytes.Equal(part, wacz[offset:][:100]) {
			t.Fatalf("the range at %d differs", offset)
		}
	}
	files := must(zip.NewReader(bytes.NewReader(wacz), int64(len(wacz))))
	blocks := must(fs.ReadFile(files, "indexes/index.cdx.gz"))
	unpack := func(data []byte) string { return string(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(data)))))) }
	if lines := slices.Collect(strings.Lines(unpack(blocks))); !slices.IsSorted(lines) || len(lines) != len(urls)+5*60 {
		t.Errorf("the index has %d lines, or is not sorted", len(lines))
	}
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
		if !strings.Contains(unpack(block), strconv.Quote(url)) {
			t.Errorf("%s is not found", url)
		}
	}
}

func TestManyQueriesOfOnePathBeginNoMoreBlocksThanTheViewerLoads(t *testing.T) {
	f := newFixture(storetest.New(), "c")
	e := f.cramped()
	f.respond("http://h.test/", "", htmlHead, nil)
	for i := range 30 * e.sizes.chunkBytes / 250 {
		f.respond(fmt.Sprint("http://h.test/image?id=", i), "E", htmlHead, nil)
	}
	wacz := latest(t, e, f.crawl(), FormatWACZ)
	labels := must(fs.ReadFile(must(zip.NewReader(bytes.NewReader(wacz), int64(len(wacz)))), "indexes/index.idx"))
	if blocks := bytes.Count(labels, []byte("/image?")); blocks != 6 {
		t.Errorf("%d blocks begin at that path", blocks)
	}
}
