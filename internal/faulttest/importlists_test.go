package faulttest

// These tests are of what an import's list, and its owner, can do to it.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func oldPage(url string) string { return foreignRecord("response", url, "", htmlOK+"\r\npage") }

func signedInRequest(url string) string {
	return foreignRecord("request", url, "", "GET / HTTP/1.1\r\nAuthorization: Basic bWU6bWU=\r\n\r\n")
}

func (n *newsroom) isPublic(url string) bool {
	return n.ask(&n.public, "GET /library/news/1999id_/"+url, "").Code == http.StatusOK
}

// nameInPart returns that of a file which one of two parts takes.
func nameInPart(part int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(i, ".warc"); (crawl.Import{Part: part, Parts: 2}).Takes(name) {
			return name
		}
	}
}

func TestThePartsOfAListAreWithheldTogether(t *testing.T) {
	t.Parallel()
	const early, late = "http://old.test/early", "http://old.test/late"
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded = second
	for _, marked := range []string{"", early, late} {
		inNewsroom(t, policy, func(n *newsroom) {
			files := map[string]string{}
			for part, url := range []string{early, late} {
				if files[nameInPart(part+1)] = oldPage(url); url == marked {
					files[nameInPart(part+1)] += signedInRequest(url)
				}
			}
			o := n.offer(files)
			slow := n.importList(o, `, "part": 2, "parts": 2, "delay_ms": 2000`)
			n.call("POST /v1/crawls/"+slow.ID+"/suspend", "", nil)
			n.awaitImport(new(n.importList(o, `, "part": 1, "parts": 2`)), crawl.Finished)
			if time.Sleep(5 * time.Minute); n.isPublic(early) {
				n.Error("a part is public before the other has read its files")
			}
			n.call("POST /v1/crawls/"+slow.ID+"/resume", "", nil)
			n.awaitImport(&slow, crawl.Finished)
			for range 2 {
				if want := marked == ""; n.isPublic(early) != want || n.isPublic(late) != want {
					n.Errorf("with a mark at %q, the parts are public: %v and %v", marked, n.isPublic(early), n.isPublic(late))
				}
				time.Sleep(5 * time.Minute)
				n.restart("c0")
			}
		})
	}
}

func TestAPartThatEndedBeforeTheOtherWasMadeIsWithheldWithIt(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const url = "http://old.test/"
		o := n.offer(map[string]string{nameInPart(1): oldPage(url), nameInPart(2): signedInRequest(url)})
		for part := 1; part <= 2; part++ {
			n.awaitImport(new(n.importList(o, fmt.Sprintf(`, "part": %d, "parts": 2`, part))), crawl.Finished)
			if time.Sleep(time.Minute); n.isPublic(url) != (part == 1) {
				n.Errorf("after part %d the page is public: %v", part, part != 1)
			}
		}
	})
}

func TestARepeatOfAWithheldImportIsWithheld(t *testing.T) {
	t.Parallel()
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded = second
	inNewsroom(t, policy, func(n *newsroom) {
		const pages = 2000
		o := n.offer(map[string]string{"a": signedInRequest("http://old.test/") + oldWARC("a", "response", pages, false)})
		first := n.importList(o, "")
		for began := time.Now(); first.Progress.Saved == 0 && time.Since(began) < time.Minute; time.Sleep(5 * ms) {
			n.call("GET /v1/imports/"+first.ID, "", &first)
		}
		n.call("POST /v1/crawls/"+first.ID+"/cancel", "", nil)
		time.Sleep(5 * time.Minute) // Its record moves to the store.
		again := n.importList(o, "")
		if n.awaitImport(&again, crawl.Finished); again.Progress.Saved == 0 || !again.Withheld || n.isPublic(oldURL("a", pages-1)) {
			n.Errorf("the repeat has saved %d, and is withheld: %v", again.Progress.Saved, again.Withheld)
		}
	})
}

func TestAnEmptyListPausesEachPart(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		empty := n.open(outlet{special: map[string][2]string{"/list/0": {"application/json", `{"files": []}`}}})
		n.awaitImport(new(n.importList(empty, `, "part": 1, "parts": 2`)), crawl.Paused)
		others := n.offer(map[string]string{nameInPart(2): oldPage("http://old.test/")})
		n.awaitImport(new(n.importList(others, `, "part": 1, "parts": 2`)), crawl.Finished)
	})
}

func TestAnImportWarnsOfFilesThatItsListCountsAndDoesNotName(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.offer(map[string]string{"a": oldPage("http://old.test/a"), "b": oldPage("http://old.test/b")})
		page := func(next string, names ...string) [2]string {
			var files []string
			for _, name := range names {
				files = append(files, fmt.Sprintf(`{"filename": %q, "locations": ["/%[1]s"]}`, name))
			}
			return [2]string{"application/json", fmt.Sprintf(`{"count": 2, "next": %s, "files": [%s]}`, next, strings.Join(files, ","))}
		}
		n.edit(func() {
			o.special["/list/0"], o.special["/list/1"] = page(`"/list/1"`, "a"), page("null", "a")
			o.special["/list/0?page_size=2"] = page("null", "a", "b")
		})
		c := n.importList(o, "")
		if n.awaitImport(&c, crawl.Finished); len(c.Warnings) != 1 || c.Warnings[0].Code != crawl.WarnFileUnlisted || c.Progress.Saved != 1 {
			n.Errorf("it has saved %d, and warns %+v", c.Progress.Saved, c.Warnings)
		}
		knownbug.Shows(t, "5121", breachIf(len(n.captures("http://old.test/b")) == 0, "a file of the list is not imported"))
		n.delete(c) // as the warning advises
		n.call("POST /v1/imports", fmt.Sprintf(`{"wasapi": %q, "collection": "news"}`, o.url("/list/0?page_size=2")), &c)
		if n.awaitImport(&c, crawl.Finished); len(c.Warnings) > 0 {
			n.Errorf("with one page it warns %+v", c.Warnings)
		}
		n.wantCaptures("http://old.test/a", 1)
		n.wantCaptures("http://old.test/b", 1)
	})
}

// offerPages returns a list of files with one page each.
func (n *newsroom) offerPages(count int) *outlet {
	files := map[string]string{}
	for i := range count {
		files[fmt.Sprintf("%02d", i)] = oldPage(fmt.Sprint("http://old.test/", i))
	}
	return n.offer(files)
}

func (n *newsroom) awaitSaved(c *api.Crawl, least int64) {
	n.await("it is under way", func() bool { n.call("GET /v1/imports/"+c.ID, "", c); return c.Progress.Saved >= least })
}

func TestARepeatTakesThePlaceOfAnImportThatItsServerHasRefused(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.offerPages(10)
		first := n.importList(o, `, "delay_ms": 2000`)
		n.awaitSaved(&first, 1)
		n.edit(func() {
			for path := range o.special {
				o.broken[path] = http.StatusUnauthorized
			}
		})
		n.awaitImport(&first, crawl.Paused)
		n.edit(func() { clear(o.broken) })
		again := n.importList(o, `, "headers": {"Authorization": "Bearer new"}`)
		n.awaitImport(&again, crawl.Finished)
		if n.awaitImport(&first, crawl.Cancelled); first.Progress.Saved+again.Progress.Saved != 10 {
			n.Errorf("they have saved %d and %d", first.Progress.Saved, again.Progress.Saved)
		}
	})
}

func TestARunningImportTakesANewDelayAndRefusesLimits(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := n.importList(n.offerPages(30), `, "delay_ms": 1000`)
		n.awaitSaved(&c, 1)
		for _, patch := range []string{`{"limits": {"max_pages": 20}}`, `{"limits": {"max_seconds": 5}}`, `{"scope": {"exclude": ["a"]}}`} {
			n.wantStatus(http.StatusConflict, "PATCH /v1/crawls/"+c.ID, patch)
		}
		n.call("PATCH /v1/crawls/"+c.ID, `{"politeness": {"delay_ms": 30000}}`, &c)
		before := c.Progress.Saved
		time.Sleep(time.Minute)
		if n.call("GET /v1/imports/"+c.ID, "", &c); c.Progress.Saved > before+4 {
			n.Errorf("in a minute it went from %d files to %d", before, c.Progress.Saved)
		}
		n.call("PATCH /v1/crawls/"+c.ID, `{"politeness": {"delay_ms": 0}}`, nil)
		if n.awaitImport(&c, crawl.Finished); c.Progress.Saved != 30 {
			n.Errorf("it ends as %s", must(json.Marshal(c)))
		}
	})
}

func TestAnImportLeavesAWorkerThatHasLostTheWeb(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := n.importList(n.offerPages(20), "")
		n.awaitSaved(&c, 1)
		n.restart("w1")
		n.offline.Store("w0", true)
		if n.awaitImport(&c, crawl.Finished); c.Progress.Saved != 20 {
			n.Errorf("it has saved %d, and warns %+v", c.Progress.Saved, c.Warnings)
		}
	})
}

func TestAPausedImportIsNotPublicUntilItsRepeatHasReadTheList(t *testing.T) {
	t.Parallel()
	const first, last = "http://old.test/0", "http://old.test/9"
	for _, isSignedIn := range []bool{false, true} {
		bothRetentions(t, func(n *newsroom) {
			files := map[string]string{}
			for i := range 10 {
				files[fmt.Sprint(i)] = oldPage(fmt.Sprint("http://old.test/", i))
			}
			if isSignedIn {
				files["9"] += signedInRequest(last)
			}
			o := n.offer(files)
			c := n.importList(o, `, "delay_ms": 2000`)
			n.awaitSaved(&c, 1)
			n.edit(func() {
				for path := range o.special {
					o.broken[path] = http.StatusUnauthorized
				}
			})
			n.awaitImport(&c, crawl.Paused)
			n.awaitImport(new(n.importList(o, `, "headers": {"Authorization": "Bearer still-wrong"}`)), crawl.Paused)
			if time.Sleep(5 * time.Minute); n.isPublic(first) {
				n.Error("a page is public while the repeat is paused")
			}
			n.edit(func() { clear(o.broken) })
			n.awaitImport(new(n.importList(o, `, "headers": {"Authorization": "Bearer new"}`)), crawl.Finished)
			if time.Sleep(time.Minute); n.isPublic(first) == isSignedIn || n.isPublic(last) == isSignedIn {
				n.Errorf("signed in: %v, and public: %v and %v", isSignedIn, n.isPublic(first), n.isPublic(last))
			}
		})
	}
}

func TestAPartThatIsMovedBeforeItsListEndsIsSettledInItsNewCollection(t *testing.T) {
	t.Parallel()
	const early, late = "http://old.test/early", "http://old.test/late"
	for _, mark := range []string{"", signedInRequest(late)} {
		bothRetentions(t, func(n *newsroom) {
			o := n.offer(map[string]string{nameInPart(1): oldPage(early), nameInPart(2): oldPage(late) + mark})
			slow := n.importList(o, `, "part": 2, "parts": 2, "delay_ms": 2000`)
			n.call("POST /v1/crawls/"+slow.ID+"/suspend", "", nil)
			moved := n.importList(o, `, "part": 1, "parts": 2`)
			n.awaitImport(&moved, crawl.Finished)
			n.move(moved, "other")
			time.Sleep(time.Minute)
			n.call("POST /v1/crawls/"+slow.ID+"/resume", "", nil)
			n.awaitImport(&slow, crawl.Finished)
			for range 2 {
				n.wantCaptures(early, 0)
				isShown := n.ask(&n.public, "GET /library/other/1999id_/"+early, "").Code == http.StatusOK
				if n.isPublic(early) || isShown != (mark == "") {
					n.Errorf("it is public where it was: %v, and where it is: %v", n.isPublic(early), isShown)
				}
				time.Sleep(5 * time.Minute)
			}
		})
	}
}

func TestAPausedImportIsNotPublicUntilAllPartsOfItsRepeatHaveEnded(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const first = "http://old.test/0"
		o := n.offerPages(10)
		c := n.importList(o, `, "delay_ms": 2000`)
		n.awaitSaved(&c, 1)
		n.edit(func() {
			for path := range o.special {
				o.broken[path] = http.StatusUnauthorized
			}
		})
		n.awaitImport(&c, crawl.Paused)
		n.edit(func() { clear(o.broken) })
		for part := 1; part <= 2; part++ {
			n.awaitImport(new(n.importList(o, fmt.Sprintf(`, "part": %d, "parts": 2`, part))), crawl.Finished)
			if time.Sleep(time.Minute); n.isPublic(first) != (part == 2) {
				n.Errorf("after part %d the page is public: %v", part, part != 2)
			}
		}
	})
}

func TestThePartsOfAnEarlierTryDoNotCompleteARepeat(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const early = "http://old.test/early"
		o := n.offer(map[string]string{nameInPart(1): oldPage(early), nameInPart(2): oldPage("http://old.test/late")})
		slow := n.importList(o, `, "part": 2, "parts": 2, "delay_ms": 2000`)
		n.call("POST /v1/crawls/"+slow.ID+"/suspend", "", nil)
		n.awaitImport(new(n.importList(o, `, "part": 1, "parts": 2`)), crawl.Finished)
		n.edit(func() {
			for path := range o.special {
				o.broken[path] = http.StatusUnauthorized
			}
		})
		n.call("POST /v1/crawls/"+slow.ID+"/resume", "", nil)
		n.awaitImport(&slow, crawl.Paused)
		n.awaitImport(new(n.importList(o, "")), crawl.Paused)
		n.edit(func() { clear(o.broken) })
		for part := 1; part <= 2; part++ {
			n.awaitImport(new(n.importList(o, fmt.Sprintf(`, "part": %d, "parts": 2`, part))), crawl.Finished)
			if time.Sleep(time.Minute); n.isPublic(early) != (part == 2) {
				n.Errorf("after part %d the page is public: %v", part, part != 2)
			}
		}
	})
}
