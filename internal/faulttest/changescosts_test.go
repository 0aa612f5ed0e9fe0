package faulttest

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

// This test measures, and judges only the length of each list. Each read of the index takes 20 ms. For example:
//
//	FAIRSHARE_CHANGES_PAGES=1000000 go test ./internal/faulttest -run CostsOfChanges -v -timeout 1h
//
// All pages are saved in two years, and one in a thousand changes. In a third year a fiftieth of them show a clock.
func TestTheCostsOfChanges(t *testing.T) {
	pages := must(strconv.Atoi(cmp.Or(os.Getenv("FAIRSHARE_CHANGES_PAGES"), "0")))
	if pages == 0 {
		t.Skip("FAIRSHARE_CHANGES_PAGES names no number")
	}
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.restart("w1")
		save := func(year, step int, text func(page int) string) {
			var file bytes.Buffer
			w := must(gzip.NewWriterLevel(nil, gzip.NoCompression))
			for page := 0; page < pages; page += step {
				block := fmt.Sprint("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<p>This is page ", page, text(page))
				w.Reset(&file)
				fmt.Fprintf(w, "WARC/1.1\r\nWARC-Type: response\r\nWARC-Target-URI: http://site%d.test/notices/%d\r\nWARC-Date: %s\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n",
					page/1000, page, time.Date(year, 1, 1, 0, 0, page, 0, time.UTC).Format(time.RFC3339), len(block), block)
				check(w.Close())
			}
			var c api.Crawl
			n.call("POST /v1/imports?collection=news", file.String(), &c)
			n.awaitImport(&c, crawl.Finished)
			n.findIndexed(searchNews + "nosuchword")
			time.Sleep(time.Minute)
		}
		measure := func(query string, want int) {
			n.farSearch.Store(true)
			defer n.farSearch.Store(false)
			n.restart("c0")
			n.call("GET /v1/collections/news", "", nil)
			for _, cache := range []string{"cold", "warm", "warm"} {
				var list api.ChangeList
				waited, cpu, real := spent(func() { n.call("GET "+changesOfNews+query, "", &list) })
				t.Logf("%-30s %s %4d changes, next %-5t store %-8v CPU %-9v real %v", query, cache, len(list.Changes), list.Next != nil, waited, cpu, real)
			}
			if got := len(n.changes(query)); got != want {
				t.Errorf("%s has %d changes, want %d", query, got, want)
			}
		}
		edited := func(page int) string { return map[bool]string{true: "<p>corrected"}[page%1000 == 1] }
		save(1996, 1, func(int) string { return "" })
		save(1997, 1, edited)
		measure("since=1997", pages/1000)
		measure("since=1997&site=site7.test", 1)
		measure("since=1998", 0)
		save(1998, 50, func(page int) string { return edited(page) + "<p>Generated 12:00" })
		n.watchNews(`{"ignore": ["^Generated"]}`)
		measure("since=1998", 0)
	})
}
