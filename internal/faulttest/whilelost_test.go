package faulttest

// These tests are of what is decided while the store lacks objects that it later gets back.

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func whenRetired(t *testing.T, test func(*newsroom)) {
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded = second
	inNewsroom(t, policy, test)
}

// loseUnseen is lose once all is calm, and leaves nothing of the objects in a cache.
func (n *newsroom) loseUnseen(prefixes ...string) (restore func()) {
	time.Sleep(10 * time.Minute)
	var each []func()
	for _, prefix := range prefixes {
		each = append(each, n.lose(prefix, ""))
	}
	n.restart("c0")
	return func() {
		for _, restore := range each {
			restore()
		}
	}
}

func TestAnImportThatIsDeletedWhileItIsLostStillLendsItsOriginals(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"warc/", "ended/segments/"} {
		whenRetired(t, func(n *newsroom) {
			originals, revisits := n.importRevisited()
			restore := n.loseUnseen(strings.Replace(lost, "warc/", "warc/"+originals.ID, 1))
			n.call("DELETE /v1/crawls/"+originals.ID+"?discard=true", "", nil)
			if time.Sleep(10 * second); lost == "warc/" {
				n.awaitDamaged(revisits.ID)
			}
			if got := n.getOnce(n.public, "/library/news/2100id_/http://old.test/"); got.Code != http.StatusServiceUnavailable {
				n.Errorf("without %s, the revisit answers %d", lost, got.Code)
			}
			restore()
			if time.Sleep(10 * time.Minute); n.publicBodies("http://old.test/") != "page" {
				n.Errorf("after the loss of %s, the revisit replays as %.300q", lost, n.publicBodies("http://old.test/"))
			}
			n.delete(revisits)
			n.awaitEmpty()
		})
	}
}

func TestAnImportsDownloadFailsWhileItsOriginalsAreLost(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		originals, revisits := n.importRevisited()
		restore, download := n.loseUnseen("warc/"+originals.ID), "GET /v1/crawls/"+revisits.ID+"/warc?originals=true"
		defer time.AfterFunc(time.Minute, restore).Stop()
		if !strings.Contains(n.unpacked(download), "WARC-Type: response") {
			n.Error("it passes for whole without them")
		}
	})
}

func TestAnImportsDownloadFailsWhileTheRecordOfItsDeletedOriginalsIsLost(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		originals := n.imported("a.warc", foreignRecord("response", "http://old.test/", someDigest, htmlOK+"\r\npage"))
		restore := n.loseUnseen("ended/segments/")
		revisits := n.imported("b.warc", foreignRecord("revisit", "http://old.test/", someDigest, htmlOK+"\r\n"))
		n.call("DELETE /v1/crawls/"+originals.ID+"?discard=true", "", nil)
		time.Sleep(time.Minute)
		defer time.AfterFunc(time.Minute, restore).Stop()
		if !strings.Contains(n.unpacked("GET /v1/crawls/"+revisits.ID+"/warc?originals=true"), "WARC-Type: response") {
			n.Error("it passes for whole without them")
		}
	})
}

func TestASignedInCrawlThatIsDeletedWithoutItsRecordStaysWithheld(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		first := n.crawl(o, onlyNew+", "+signedIn)
		n.crawl(o, onlyNew+", "+signedIn)
		restore := n.loseUnseen("ended/segments/")
		n.refused.Store(new("catalog/")) // so that the record is back when the catalog hides it
		n.call("DELETE /v1/crawls/"+first.ID+"?discard=true", "", nil)
		restore()
		n.refused.Store(nil)
		time.Sleep(10 * time.Minute)
		n.wantCaptures(o.url("/shared-1.jpg"), 1)
		if answer := n.ask(&n.public, "GET /library/news/2000id_/"+o.url("/shared-1.jpg"), ""); answer.Code != http.StatusNotFound {
			n.Errorf("its picture answers %d", answer.Code)
		}
	})
}

func TestCrawlsWhoseEntriesAreLostWithTheirRecordsAreDamagedUntilThoseAreBack(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		base := n.crawl(o, `"name": "base"`)
		later, doomed := n.crawl(o, `"dedup_against": "`+base.ID+`"`), n.crawl(o, `"name": "doomed"`)
		restore := n.loseUnseen("ended/segments/", "catalog/")
		time.Sleep(10 * time.Minute)
		n.token = "operator"
		n.awaitDamaged(base.ID, later.ID, doomed.ID)
		if answer := n.ask(&n.api, "DELETE /v1/crawls/"+base.ID, ""); answer.Code != http.StatusConflict {
			n.Errorf("deleting one gets %d", answer.Code)
		}
		n.call("DELETE /v1/crawls/"+base.ID+"?discard=true", "", nil)
		n.call("DELETE /v1/crawls/"+doomed.ID+"?discard=true", "", nil)
		time.Sleep(10 * time.Minute)
		restore()
		n.awaitDamaged()
		n.await("what nothing needs is erased", func() bool { return n.storedBytes("warc/"+doomed.ID) == 0 })
		time.Sleep(20 * time.Minute)
		if got := strings.Count(n.unpacked("GET /v1/crawls/"+later.ID+"/warc?originals=true"), "WARC-Type: response"); int64(got) < later.Progress.Saved {
			n.Errorf("it has %d of %d pages", got, later.Progress.Saved)
		}
	})
}

// pruneRunOutside has keep_days delete a run that is in no collection.
func (n *newsroom) pruneRunOutside() string {
	o := n.open(outlet{special: map[string][2]string{"/": {"text/html", "An article"}, "/robots.txt": {"text/plain", ""}}})
	schedule := n.schedule(o, `"name": "weekly"`)
	run := n.runNow(schedule)
	n.pruneAll(schedule)
	n.wantStatus(http.StatusNotFound, "GET /v1/crawls/"+run.ID, "")
	return run.ID
}

func TestARunThatKeepDaysDeletesIsErasedOnlyOnceASnapshotHasThat(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		n.noSnapshots.Store(true)
		run := n.pruneRunOutside()
		if n.storedBytes("warc/"+run) == 0 {
			n.Error("it is erased at once")
		}
		n.noSnapshots.Store(false)
		n.await("it is erased", func() bool { return n.storedBytes("warc/"+run) == 0 })
	})
}

func TestADeletedCrawlsEmbedsReplayWhileItsListingIsLost(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		source := n.crawl(o, onlyNew)
		n.edit(func() { o.articles++ })
		n.crawl(o, onlyNew)
		n.delete(source)
		n.awaitThinned(source)
		restore := n.loseUnseen("warc/" + source.ID + "/listing-")
		n.wantWhole(o, 4, 4)
		restore()
		time.Sleep(10 * time.Minute)
		n.wantWhole(o, 4, 4)
		n.wantCaptures(o.url("/"), 1)
	})
}

func (n *newsroom) getOnce(of http.Handler, target string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+n.token)
	of.ServeHTTP(answer, request)
	return answer
}

func TestALookupGivesNoPartOfItsAnswerWhileARecordIsLost(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{true, false} {
		whenRetired(t, func(n *newsroom) {
			o := n.open(smallOutlet())
			lost, url := n.crawl(o, `"name": "lost"`), o.url("/")
			stamp := n.captures(url)[0]
			restore := n.loseUnseen("ended/segments/")
			n.crawl(o, `"name": "sound"`)
			want := func(status int) {
				n.Helper()
				for _, path := range []string{"cdx?url=" + url, "pages"} {
					if got := n.getOnce(n.api, "/v1/collections/news/"+path); got.Code != status {
						n.Errorf("%s answers %d %s", path, got.Code, got.Body)
					}
				}
				for _, path := range []string{"", "cdx?url=" + url, "timemap/link/" + url, "*/" + url, stamp + "id_/" + url} {
					if got := n.getOnce(n.public, "/library/news/"+path); got.Code != status {
						n.Errorf("the public %s answers %d", path, got.Code)
					}
				}
			}
			want(http.StatusServiceUnavailable)
			if got := n.ask(&n.public, "GET /library/news/2100id_/"+url, ""); got.Code != http.StatusOK {
				n.Errorf("the other crawl's capture answers %d", got.Code)
			}
			left := 2
			if restored {
				restore()
			} else {
				left = 1
				n.call("DELETE /v1/crawls/"+lost.ID, "", nil)
			}
			time.Sleep(time.Minute)
			want(http.StatusOK)
			n.wantCaptures(url, left)
		})
	}
}

func TestWhatAMendedStyleSheetLeadsToIsKeptWhileThatIsLost(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(outlet{special: map[string][2]string{
			"/":         {"text/html", `<a href=/story>Story</a>`},
			"/story":    {"text/html", `<link rel=stylesheet href=/site.css>`},
			"/site.css": {"text/css", `@import "/more.css";`},
			"/more.css": {"text/css", `p { background: url(/pic.jpg) }`},
		}})
		n.edit(func() { o.broken["/site.css"] = http.StatusForbidden })
		n.crawl(o, onlyNew)
		n.edit(func() {
			clear(o.broken)
			o.special["/"] = [2]string{"text/html", `<a href=/story>Story</a><img src=/pic.jpg>`}
		})
		later := n.crawl(o, onlyNew)
		time.Sleep(10 * time.Minute)
		restore := n.lose("warc/"+later.ID, ".warc.gz")
		n.restart("c0")
		n.delete(later)
		time.Sleep(5 * time.Minute)
		restore()
		time.Sleep(5 * time.Minute)
		n.wantCaptures(o.url("/pic.jpg"), 1)
	})
}

func TestAWatchFetchesAgainWhatACrawlWithALostRecordHasSaved(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		lost := n.crawl(o, `"name": "lost"`)
		n.loseUnseen("ended/segments/")
		if next := n.crawl(o, onlyNew); next.Progress.Saved != lost.Progress.Saved {
			n.Errorf("it has saved %d of %d", next.Progress.Saved, lost.Progress.Saved)
		}
	})
}
