package faulttest

import (
	"fmt"
	"net/http"
	"regexp"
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
	const pages = 2000
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.offer(map[string]string{"a": oldWARC("a", "response", pages, true)})
		first := n.importList(o, "")
		for began := time.Now(); first.Progress.Saved == 0 && time.Since(began) < time.Minute; time.Sleep(5 * ms) {
			n.call("GET /v1/imports/"+first.ID, "", &first)
		}
		n.call("POST /v1/crawls/"+first.ID+"/cancel", "", nil)
		again := n.importList(o, "")
		n.awaitImport(&again, crawl.Finished)
		n.awaitImport(&first, crawl.Cancelled)
		if first.Progress.Saved == 0 || again.Progress.Saved == 0 || first.Progress.Saved+again.Progress.Saved != pages {
			n.Errorf("they saved %d and %d", first.Progress.Saved, again.Progress.Saved)
		}
		n.wantOld("a", 1998, pages)
	})
}
