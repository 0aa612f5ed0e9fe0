package faulttest

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io/fs"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/indexing"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

// spent returns how long some work has waited on the simulated clock, and the CPU and the real time that the process has taken meanwhile.
func spent(work func()) (waited, cpu, real time.Duration) {
	clocks := func() (cpu, real time.Duration) {
		var usage syscall.Rusage
		var now syscall.Timeval
		check(cmp.Or(syscall.Getrusage(syscall.RUSAGE_SELF, &usage), syscall.Gettimeofday(&now)))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), time.Duration(now.Nano())
	}
	began := time.Now()
	cpuBefore, realBefore := clocks()
	work()
	cpu, real = clocks()
	return time.Since(began), (cpu - cpuBefore).Round(ms), (real - realBefore).Round(ms)
}

// warcOfFolder has a response for each HTML file below a folder.
func warcOfFolder(folder, host string) (_ string, pages int) {
	var file bytes.Buffer
	w := must(gzip.NewWriterLevel(nil, gzip.BestSpeed))
	check(filepath.WalkDir(folder, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.HasSuffix(name, ".html") {
			block := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + string(must(os.ReadFile(name)))
			w.Reset(&file)
			fmt.Fprintf(w, "WARC/1.1\r\nWARC-Type: response\r\nWARC-Target-URI: %s\r\nWARC-Date: 1998-01-02T03:04:05Z\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n",
				&url.URL{Scheme: "http", Host: host, Path: strings.TrimPrefix(name, folder)}, len(block), block)
			pages, err = pages+1, w.Close()
		}
		return err
	}))
	return file.String(), pages
}

// This test measures, and judges nothing. Each read of the index takes 20 ms. For example:
//
//	FAIRSHARE_SEARCH_PAGES=/usr/share/doc FAIRSHARE_SEARCH_COPIES=9 go test ./internal/faulttest -run CostsOfSearch -v -timeout 1h
func TestTheCostsOfSearch(t *testing.T) {
	folder := os.Getenv("FAIRSHARE_SEARCH_PAGES")
	if folder == "" {
		t.Skip("FAIRSHARE_SEARCH_PAGES names no folder of HTML files")
	}
	copies := must(strconv.Atoi(cmp.Or(os.Getenv("FAIRSHARE_SEARCH_COPIES"), "1")))
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		report := func(what string, work func()) {
			waited, cpu, real := spent(work)
			t.Logf("%-44s store %-8v CPU %-9v real %v", what, waited, cpu, real)
		}
		n.call("PATCH /v1/collections/news", `{"search": "off"}`, nil)
		files, crawls := make([]string, copies), make([]api.Crawl, copies)
		var pages atomic.Int64
		var reads sync.WaitGroup
		for i := range copies {
			n.restart(fmt.Sprint("w", i))
			reads.Go(func() {
				file, some := warcOfFolder(folder, fmt.Sprint("copy", i, ".test"))
				files[i] = file
				pages.Add(int64(some))
			})
		}
		reads.Wait()
		for i := range copies {
			n.call("POST /v1/imports?collection=news", files[i], &crawls[i])
		}
		for i := range copies {
			n.awaitImport(&crawls[i], crawl.Finished)
		}
		time.Sleep(10 * time.Minute)
		c := crawls[0]
		download := func(output string, into *bytes.Buffer) {
			request := httptest.NewRequest("GET", "/v1/crawls/"+c.ID+output, nil)
			request.Header.Set("Authorization", "Bearer "+n.token)
			n.await(output+" is ready", func() bool {
				answer := &httptest.ResponseRecorder{Body: into}
				n.api.ServeHTTP(answer, request)
				return answer.Code == 200
			})
		}
		wacz := func() { download("/wacz?text=true", nil) }
		n.call("PATCH /v1/collections/news", `{"search": "auto"}`, nil)
		report(fmt.Sprint("indexing ", pages.Load(), " pages, with merging"), func() {
			n.findIndexed(searchNews + "nosuchword")
			time.Sleep(time.Minute)
		})
		time.Sleep(3 * time.Minute)
		var text bytes.Buffer
		download("/text", &text)
		t.Logf("for a page, the index has %d bytes, and /text %d", n.storedBytes(indexing.Prefix)/pages.Load(), int64(text.Len()*copies)/pages.Load())
		n.restart("c0")
		report(fmt.Sprintf("a WACZ of %d MB with text, from the index", c.Progress.Bytes/1e6), wacz)

		n.farSearch.Store(true)
		for _, blocked := range []bool{false, true} {
			if blocked {
				n.call("POST /v1/blocks", `{"url": "http://copy0.test/usr/share/doc/python", "match": "prefix"}`, nil)
			}
			for _, words := range []string{"fibonacci", "kernel", "the", `"of the"`, "conf*"} {
				n.restart("c0")
				n.call("GET /v1/collections/news", "", nil)
				for _, cache := range []string{"cold", "warm"} {
					var found api.SearchResults
					waited, cpu, real := spent(func() { n.call("GET "+searchNews+url.QueryEscape(words), "", &found) })
					t.Logf("%-10s %s, block %-5t %8d hits  store %-8v CPU %-9v real %v", words, cache, blocked, found.Total, waited, cpu, real)
				}
			}
		}
		if copies == 1 {
			n.call("PATCH /v1/collections/news", `{"search": "off"}`, nil)
			n.restart("c0")
			report("that WACZ, from the records", wacz)
		}
	})
}
