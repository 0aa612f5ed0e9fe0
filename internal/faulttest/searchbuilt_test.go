package faulttest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/indexing"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func TestWhatScriptsBuiltIsSearchedButIsNoCapture(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.restart("r0")
		o := n.open(outlet{scripted: true, special: map[string][2]string{"/data/": {"application/json", "levee"}}})
		c := n.crawl(o, `"render": "all"`)
		get := func(output string) string { return n.ask(&n.api, "GET /v1/crawls/"+c.ID+output, "").Body.String() }
		wantHits := func(when string, want int) {
			t.Helper()
			if found := n.findIndexed(searchNews + "levee"); found.Total != want || want > 0 && (urlsOf(found) != o.url("/") || found.Hits[0].Title != "Built") {
				t.Errorf("%s: %+v", when, found)
			}
		}
		wantHits("at first", 1)
		n.wantCaptures(o.url("/"), 1)
		for _, list := range []string{"/log", "/cdxj"} {
			if lines := get(list); strings.Count(lines, "\n") != int(c.Progress.Saved)+1 { // with robots.txt
				t.Errorf("%d were saved, and %s has\n%s", c.Progress.Saved, list, lines)
			}
		}
		var report struct{ Total index.Counts }
		if n.call("GET /v1/crawls/"+c.ID+"/report", "", &report); report.Total.Saved != c.Progress.Saved {
			t.Errorf("the report counts %d of %d", report.Total.Saved, c.Progress.Saved)
		}
		if entries := must(index.Scan(strings.NewReader(get("/warc")))); bytes.Count(entries, []byte(index.KindBuilt)) != 1 {
			t.Errorf("an index that is made from the records has %q", entries)
		}

		fromIndex := get("/text")
		n.refused.Store(new(indexing.Prefix))
		n.deleteAll(indexing.Prefix)
		n.restart("c0")
		if fromRecords := get("/text"); fromRecords != fromIndex || !strings.Contains(fromIndex, `"text": "shown levee"`) {
			t.Errorf("from the index: %s\nfrom the records: %s", fromIndex, fromRecords)
		}
		n.refused.Store(nil)
		wantHits("once the index has been lost", 1)
		n.call("POST /v1/blocks", fmt.Sprintf(`{"url": %q}`, o.url("/")), nil)
		wantHits("once it is blocked", 0)
	})
}

func TestWhatScriptsBuiltStaysWithAPageThatKeepDaysHasLeft(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.restart("r0")
		o := n.open(outlet{scripted: true})
		edition := func() {
			o.edition++
			o.special = map[string][2]string{
				"/":       {"text/html", fmt.Sprint(`<script src="/app.js"></script><a href=/same>edition</a> `, o.edition)},
				"/same":   {"text/html", filler("same", 5000)},
				"/data/":  {"application/json", fmt.Sprint("levee", o.edition)},
				"/app.js": {"text/javascript", "start()"},
			}
		}
		n.pruneRuns(o, `"render": "all"`, edition, edition, edition, edition)
		n.wantCaptures(o.url("/same"), 4)
		time.Sleep(time.Hour)
		n.deleteAll(indexing.Prefix)
		n.restart("c0")
		if found := n.findIndexed(searchNews + "levee*"); found.Total != 4 {
			t.Errorf("%+v", found)
		}
	})
}

func TestABlockOnAScriptsDataHidesItsWords(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.restart("r0")
		o := n.open(outlet{scripted: true, special: map[string][2]string{"/data/": {"application/json", "levee"}}})
		n.crawl(o, `"render": "all"`)
		check := func(when string) {
			for _, c := range []struct {
				path, dates string
				want        int
			}{{"/data/", "", 0}, {"/unrelated", "", 1}, {"/app.js", "", 0}, {"/data/", `, "from": "1999-01-01T00:00:00Z"`, 0}} {
				var block struct{ ID string }
				n.call("POST /v1/blocks", fmt.Sprintf(`{"url": %q%s}`, o.url(c.path), c.dates), &block)
				for _, search := range []string{"/library/news/search?q=levee", searchNews + "levee"} {
					if found := n.findIndexed(search); found.Total != c.want || len(found.Hits) != c.want {
						t.Errorf("%s, with the block %+v, %s finds %+v", when, c, search, found)
					}
				}
				n.call("DELETE /v1/blocks/"+block.ID, "", nil)
				if found := n.findIndexed(searchNews + "levee"); found.Total != 1 {
					t.Errorf("%s, once the block %+v is lifted: %+v", when, c, found)
				}
			}
		}
		check("at first")
		for range 12 {
			n.crawl(o, `"render": "all"`)
		}
		time.Sleep(time.Hour)
		check("after merges")
	})
}

// lab/e2e has the first three runs in Chromium.
func TestLinesThatAScriptAddsOrTakesAwayAreAChangeUnlessThePageWasNotRun(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.restart("r0")
		o := n.open(outlet{scripted: true})
		const added, removed = "changed o0/ +3 -0", "changed o0/ +0 -3"
		var runs [][2]string
		for _, run := range []struct{ data, render, change string }{
			{"no alert", "all", ""}, {"boil water", "all", added}, {"no alert", "all", removed}, {"no alert", "all", ""},
			{"boil water", "off", ""}, {"boil water", "all", added}, {"too slow", "all", ""}, {"boil water", "all", ""},
			{"no alert", "off", ""}, {"no alert", "all", removed}, {"no alert", "off", ""}, {"no alert", "all", ""},
		} {
			o.special = map[string][2]string{"/data/": {"application/json", run.data}}
			runs = append(runs, [2]string{n.crawl(o, `"render": "`+run.render+`"`).ID, run.change})
			time.Sleep(time.Minute)
		}
		check := func() {
			for _, run := range runs {
				n.wantChanges("crawl="+run[0], slices.DeleteFunc([]string{run[1]}, func(change string) bool { return change == "" })...)
			}
		}
		check()
		time.Sleep(time.Hour) // Its segments are merged.
		n.restart("c0")
		check()
	})
}
