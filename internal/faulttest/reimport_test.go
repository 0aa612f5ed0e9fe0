package faulttest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

func (n *newsroom) importList(o *outlet, settings string) (c api.Crawl) {
	n.Helper()
	n.edit(func() { clear(o.asked) })
	n.call("POST /v1/imports", fmt.Sprintf(`{"wasapi": %q, "collection": "news"%s}`, o.url("/list/0"), settings), &c)
	return c
}

func TestAListThatIsImportedAgainAddsOnlyWhatIsMissing(t *testing.T) {
	t.Parallel()
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded = 10 * second
	files := map[string]string{"a": oldWARC("a", "response", 3, true), "b": oldWARC("b", "response", 3, true), "c": oldWARC("c", "response", 3, true)}
	inNewsroom(t, policy, func(n *newsroom) {
		o := n.offer(files)
		n.edit(func() { // Only its content tells that c is known.
			o.special["/list/2"] = [2]string{"application/json", regexp.MustCompile(`"checksums": {.*?},`).ReplaceAllString(o.special["/list/2"][1], "")}
			o.broken["/list/0"] = http.StatusForbidden
		})
		refused := n.importList(o, "")
		n.awaitImport(&refused, crawl.Paused)
		n.edit(func() { o.broken = map[string]int{"/b": http.StatusNotFound} })
		first := n.importList(o, "")
		if same := n.importList(o, ""); same.ID != first.ID {
			n.Errorf("%s is at work on the list, and %s too", first.ID, same.ID)
		}
		if answer := n.ask(&n.api, "POST /v1/imports?collection=news", fmt.Sprintf(`{"wasapi": %q, "part": 1, "parts": 2}`, o.url("/list/0"))); answer.Code != http.StatusConflict {
			n.Errorf("a part of a list that is being imported gets %d", answer.Code)
		}
		n.awaitImport(&refused, crawl.Cancelled)
		n.awaitImport(&first, crawl.Finished)
		time.Sleep(5 * time.Minute) // Its record moves to the store.

		n.edit(func() { clear(o.broken) })
		for _, saved := range []int64{3, 0} {
			again := n.importList(o, "")
			if n.awaitImport(&again, crawl.Finished); again.Progress.Saved != saved || again.Files.Known != 3-saved/3 || len(again.Warnings) > 0 {
				n.Errorf("a repeat saved %d, with %+v and %+v", again.Progress.Saved, again.Files, again.Warnings)
			}
			n.edit(func() {
				if o.asked["/a"] > 0 {
					n.Error("a known file was fetched again")
				}
			})
		}
		for host := range files {
			n.wantOld(host, 1998, 3)
		}

		other := n.importList(n.offer(files), "")
		if n.awaitImport(&other, crawl.Finished); other.Progress.Saved != 9 {
			n.Errorf("another list of the same files gave %d captures", other.Progress.Saved)
		}
		n.call("DELETE /v1/imports/"+first.ID, "", nil)
		last := n.importList(o, "")
		if n.awaitImport(&last, crawl.Finished); last.Progress.Saved != 6 {
			n.Errorf("after the deletion of 6 captures, a repeat saved %d", last.Progress.Saved)
		}
	})
}

func TestARepeatGoesOnWithinTheFileAtWhichAnImportWasCancelled(t *testing.T) {
	t.Parallel()
	for _, gzipped := range []bool{true, false} {
		t.Run(fmt.Sprint("gzipped=", gzipped), func(t *testing.T) { t.Parallel(); repeatCancelled(t, gzipped) })
	}
}

func repeatCancelled(t *testing.T, gzipped bool) {
	const pages = 2000
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.offer(map[string]string{"a": oldWARC("a", "response", pages, gzipped)})
		first := n.importList(o, "")
		for began := time.Now(); first.Progress.Saved == 0 && time.Since(began) < time.Minute; time.Sleep(5 * ms) {
			n.call("GET /v1/imports/"+first.ID, "", &first)
		}
		n.call("POST /v1/crawls/"+first.ID+"/cancel", "", nil)
		again := n.importList(o, "")
		n.awaitImport(&again, crawl.Finished)
		n.awaitImport(&first, crawl.Cancelled)
		if first.Progress.Saved == 0 || again.Progress.Saved == 0 || first.Progress.Saved+again.Progress.Saved != pages || again.Files.Known != 1 {
			n.Errorf("they saved %d and %d, with %+v", first.Progress.Saved, again.Progress.Saved, again.Files)
		}
		n.wantOld("a", 1998, pages)

		n.call("DELETE /v1/imports/"+first.ID, "", nil)
		for _, want := range []int64{first.Progress.Saved, 0} {
			last := n.importList(o, "")
			if n.awaitImport(&last, crawl.Finished); last.Progress.Saved != want || len(last.Warnings) > 0 {
				n.Errorf("after the first one's deletion, a repeat saved %d and not %d, with %+v", last.Progress.Saved, want, last.Warnings)
			}
		}
		time.Sleep(time.Minute)
		n.wantOld("a", 1998, pages)
	})
}

func TestAnImportOfOurOwnListHasEachCaptureOnceAndKeepsAFlawedFile(t *testing.T) {
	t.Parallel()
	flawed := oldWARC("a", "response", 3, false) + foreignRecord("response", "http://old.test/bad", "", "no status line")
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := n.imported("a.warc", flawed)
		for _, filter := range []string{"", "", "&filename=imported"} { // Each is a copy of the last.
			var page api.WebdataPage
			n.call("GET /wasapi/v1/webdata?crawl="+c.ID+filter, "", &page)
			special := map[string][2]string{}
			for _, f := range page.Files {
				special["/"+f.Filename] = [2]string{"application/warc", n.ask(&n.api, "GET "+must(url.Parse(f.Locations[0])).Path, "").Body.String()}
				f.Locations[0] = "/" + f.Filename
			}
			special["/list/0"] = [2]string{"application/json", string(must(json.Marshal(page)))}
			o := n.open(outlet{special: special})
			c = n.importList(o, "")
			if n.awaitImport(&c, crawl.Finished); c.Progress.Saved != 3 || !slices.Contains(n.backUp("?crawl="+c.ID), flawed) {
				n.Fatalf("the copy by %q has %d captures, or lacks the file", filter, c.Progress.Saved)
			}
			again := n.importList(o, "")
			if n.awaitImport(&again, crawl.Finished); again.Files.Total != 0 {
				n.Errorf("a repeat has %+v", again.Files)
			}
		}
	})
}
