package faulttest

// These tests are of imports that depend on each other.

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

const someDigest = "WARC-Payload-Digest: sha1:OZ3ACPHA5YHW26QHLB4RF25DCBGPVK6B\r\n"

func (n *newsroom) importRevisited() (originals, revisits api.Crawl) {
	return n.imported("a.warc", foreignRecord("response", "http://old.test/", someDigest, htmlOK+"\r\npage")),
		n.imported("b.warc", foreignRecord("revisit", "http://old.test/", someDigest, htmlOK+"\r\n"))
}

func TestAnImportWhoseOriginalsAreLostIsDamaged(t *testing.T) {
	t.Parallel()
	for _, deleted := range []bool{false, true} {
		bothRetentions(t, func(n *newsroom) {
			originals, revisits := n.importRevisited()
			if deleted {
				n.delete(originals)
			}
			if time.Sleep(time.Minute); n.verifiesAsDamaged(revisits.ID) {
				n.Error("it is called damaged before")
			}
			for _, object := range n.store.Objects() {
				if strings.HasPrefix(object.Name, "warc/"+originals.ID) && (strings.HasSuffix(object.Name, ".00000") || strings.HasSuffix(object.Name, ".warc.gz")) {
					check(n.store.Delete(n.ctx, object.Name))
				}
			}
			if !n.verifiesAsDamaged(revisits.ID) {
				n.Errorf("it is called sound, with its originals deleted: %v", deleted)
			}
		})
	}
}

func TestDeletingAnImportWithoutARecordNamesTheFolderOfItsDeletedOriginals(t *testing.T) {
	t.Parallel()
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded = second
	inNewsroom(t, policy, func(n *newsroom) {
		originals, revisits := n.importRevisited()
		n.delete(originals)
		time.Sleep(5 * time.Minute)
		for _, object := range n.store.Objects() {
			if strings.HasPrefix(object.Name, "ended/segments/") {
				check(n.store.Delete(n.ctx, object.Name))
			}
		}
		n.restart("c0")
		if answer := n.ask(&n.api, "DELETE /v1/crawls/"+revisits.ID, ""); answer.Code != http.StatusConflict || !strings.Contains(answer.Body.String(), "warc/"+originals.ID) {
			n.Errorf("it gets %d %s", answer.Code, answer.Body)
		}
	})
}

func TestImportsOfOneListAtOnceAddEachCaptureOnce(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		for round := range 5 {
			url := fmt.Sprint("http://old.test/", round)
			o := n.offer(map[string]string{"a.warc": foreignRecord("response", url, "", htmlOK+"\r\npage")})
			var made [4]api.Crawl
			var calls sync.WaitGroup
			for i := range made {
				calls.Go(func() { made[i] = n.importList(o, "") })
			}
			calls.Wait()
			for i := range made {
				n.awaitImport(&made[i], crawl.Finished)
			}
			n.wantCaptures(url, 1)
		}
	})
}

type timedRecorder struct {
	*httptest.ResponseRecorder
	began time.Time
}

func (r *timedRecorder) WriteHeader(status int) {
	r.began = time.Now()
	r.ResponseRecorder.WriteHeader(status)
}

func TestAnImportsWARCBeginsBeforeItsOriginalsAreFoundAndCanBeContinued(t *testing.T) {
	t.Parallel()
	beginsEarlyAndCanBeContinued(t, "/warc?originals=true")
}

func TestAnImportsTextBeginsBeforeItsOriginalsAreFoundAndCanBeContinued(t *testing.T) {
	t.Parallel()
	beginsEarlyAndCanBeContinued(t, "/text")
}

func beginsEarlyAndCanBeContinued(t *testing.T, output string) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		file := func(kind string, first, last int) (all string) {
			for i := first; i <= last; i++ {
				all += foreignRecord(kind, fmt.Sprint("http://old.test/", i), fmt.Sprintf("WARC-Payload-Digest: sha1:%040d\r\n", i), htmlOK+"\r\n")
			}
			return all
		}
		revisits := n.imported("revisits.warc", file("response", 2000, 2999)+file("revisit", 0, 999))
		for i := range 8 {
			n.imported(fmt.Sprint(i, ".warc"), file("response", i, i))
		}
		n.await("the index has a table", func() bool { return n.storedBytes("collections/") > 0 })
		time.Sleep(time.Minute)
		download := func(header ...string) *timedRecorder {
			request := httptest.NewRequest(http.MethodGet, "/v1/crawls/"+revisits.ID+output, nil)
			for header = append(header, "Authorization", "Bearer "+n.token); len(header) > 0; header = header[2:] {
				request.Header.Set(header[0], header[1])
			}
			answer := &timedRecorder{ResponseRecorder: httptest.NewRecorder()}
			n.api.ServeHTTP(answer, request)
			return answer
		}
		n.slowTables.Store(true)
		n.restart("c0")
		n.call("GET /v1/crawls/"+revisits.ID, "", nil)
		asked, whole := time.Now(), download()
		if waited, took := whole.began.Sub(asked), time.Since(asked); whole.Code != http.StatusOK || waited > 2*second || took < 5*second {
			n.Fatalf("it gets %d after %v, and ends after %v", whole.Code, waited, took)
		}
		if n.slowTables.Store(false); download().Body.String() != whole.Body.String() {
			n.Error("one that need not wait differs")
		}
		from := whole.Body.Len() - 100
		for _, step := range []struct{ original, want int }{{5000, http.StatusPartialContent}, {500, http.StatusOK}} {
			n.imported("more.warc", file("response", step.original, step.original))
			n.restart("c0")
			n.call("GET /v1/crawls/"+revisits.ID, "", nil)
			rest := download("Range", fmt.Sprintf("bytes=%d-", from), "If-Range", whole.Header().Get("ETag"))
			if rest.Code != step.want || rest.Code == http.StatusPartialContent && rest.Body.String() != whole.Body.String()[from:] {
				n.Errorf("once the collection has page %d, the rest is %d with %d bytes", step.original, rest.Code, rest.Body.Len())
			}
			_, query, _ := strings.Cut(whole.Header().Get("Content-Location"), "?")
			asked := output
			output = strings.Split(output, "?")[0] + "?" + query
			if blind := download("Range", fmt.Sprintf("bytes=%d-", from)); step.want == http.StatusOK && blind.Code != http.StatusConflict {
				n.Errorf("its own address gives another file, with %d", blind.Code)
			} else if step.want != http.StatusOK && blind.Body.String() != rest.Body.String() {
				n.Errorf("its own address does not give the rest, but %d", blind.Code)
			}
			output = asked
		}
	})
}

func TestAKeyThatWasAnsweredWithTheImportUnderWayMakesNoOtherLater(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.offer(map[string]string{"a.warc": foreignRecord("response", "http://old.test/", "", htmlOK+"\r\npage")})
		first := n.importList(o, "")
		for range 2 {
			request := httptest.NewRequest(http.MethodPost, "/v1/imports", strings.NewReader(fmt.Sprintf(`{"wasapi": %q, "collection": "news"}`, o.url("/list/0"))))
			request.Header = http.Header{"Authorization": {"Bearer " + n.token}, "Content-Type": {"application/json"}, "Idempotency-Key": {"second"}}
			answer := httptest.NewRecorder()
			if n.api.ServeHTTP(answer, request); !strings.Contains(answer.Body.String(), `"id":"`+first.ID) {
				n.Errorf("it gets %d %.100s", answer.Code, answer.Body)
			}
			n.awaitImport(&first, crawl.Finished)
		}
	})
}

func TestARepeatedImportPassesOverWhatKeepDaysHasCutFromAFileThatItHas(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		var s api.Schedule
		var before, after api.WebdataPage
		source := n.open(smallOutlet())
		n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "@yearly", "dedup": true, "crawl": {"seeds": [%q]}}`, source.url("/")), &s)
		first := n.runNow(s.ID)
		time.Sleep(10 * time.Minute)
		n.call("GET /wasapi/v1/webdata?crawl="+first.ID, "", &before)
		n.edit(func() { source.articles += 5 })
		n.runNow(s.ID)
		n.call("PATCH /v1/schedules/"+s.ID, `{"keep_days": 0.005}`, nil)
		n.awaitThinned(first)
		if n.call("GET /wasapi/v1/webdata?crawl="+first.ID, "", &after); before.Files[0].Filename == after.Files[0].Filename {
			n.Fatal("the run has not been thinned")
		}
		page := foreignRecord("response", "http://old.test/", "", htmlOK+"\r\npage")
		o := n.offer(map[string]string{before.Files[0].Filename: page + foreignRecord("response", "http://old.test/more", "", htmlOK+"\r\n")})
		thinned := n.offer(map[string]string{after.Files[0].Filename: page})
		for range 2 {
			n.awaitImport(new(n.importList(o, "")), crawl.Finished)
			n.edit(func() { o.special = thinned.special })
		}
		n.wantCaptures("http://old.test/", 1)
	})
}

func TestAListThatIsImportedAgainBeforeACancelIsBackedUpAddsEachCaptureOnce(t *testing.T) {
	t.Parallel()
	for _, backedUp := range []int64{0, 2} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			files := map[string]string{}
			for i := range 10 {
				files[fmt.Sprint(i)] = foreignRecord("response", fmt.Sprint("http://old.test/", i), "", htmlOK+"\r\npage")
			}
			o := n.offer(files)
			first := n.importList(o, `, "delay_ms": 2000`)
			n.await("it is under way", func() bool {
				n.call("GET /v1/imports/"+first.ID, "", &first)
				return first.State == crawl.Running && first.Progress.Saved >= backedUp
			})
			n.refused.Store(new("ledger/"))
			n.await("it has more files", func() (has bool) { n.edit(func() { has = o.asked["/6"] > 0 }); return has })
			postOnce := func(target, body string) *httptest.ResponseRecorder {
				request, answer := httptest.NewRequest(http.MethodPost, target, strings.NewReader(body)), httptest.NewRecorder()
				request.Header = http.Header{"Authorization": {"Bearer " + n.token}, "Content-Type": {"application/json"}}
				n.api.ServeHTTP(answer, request)
				return answer
			}
			postOnce("/v1/crawls/"+first.ID+"/cancel", "")
			if answer := postOnce("/v1/imports?collection=news", fmt.Sprintf(`{"wasapi": %q}`, o.url("/list/0"))); !strings.Contains(answer.Body.String(), "problem:unconfirmed") {
				n.Errorf("the second import gets %d %s", answer.Code, answer.Body)
			}
			time.Sleep(time.Minute)
			n.refused.Store(nil)
			n.awaitImport(new(n.importList(o, "")), crawl.Finished)
			for name := range files {
				n.wantCaptures("http://old.test/"+name, 1)
			}
		})
	}
}

func TestAFileThatIsThinnedAfterItWasListedIsMissedAloudAndComesWithTheNextImport(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		stem, page := fmt.Sprintf("%021d-%015d-a", 1, 0), foreignRecord("response", "http://old.test/", "", htmlOK+"\r\npage")
		whole := map[string]string{stem + ".warc.gz": page + foreignRecord("response", "http://old.test/more", "", htmlOK+"\r\n")}
		o, thinned := n.offer(whole), n.offer(map[string]string{stem + "_kept-1.warc.gz": page})
		n.edit(func() { o.broken["/"+stem+".warc.gz"] = http.StatusNotFound })
		first := n.importList(o, "")
		n.awaitImport(&first, crawl.Finished)
		n.wantImported(first.ID, whole, stem+".warc.gz missing 0")
		n.edit(func() { o.special = thinned.special })
		n.awaitImport(new(n.importList(o, "")), crawl.Finished)
		n.wantCaptures("http://old.test/", 1)
	})
}

func TestMendingAnImportNeitherDoublesNorBlamesOneThatOnlyReliesOnIt(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		files := map[string]string{"a.warc": foreignRecord("response", "http://old.test/", someDigest, htmlOK+"\r\npage")}
		o := n.offer(files)
		imported := func() api.Crawl { c := n.importList(o, ""); n.awaitImport(&c, crawl.Finished); return c }
		first := imported()
		files["b.warc"] = foreignRecord("revisit", "http://old.test/", someDigest, htmlOK+"\r\n") + foreignRecord("response", "http://old.test/new", "", htmlOK+"\r\n")
		both := n.offer(files)
		n.edit(func() { o.special = both.special })
		second := imported()
		time.Sleep(time.Minute)
		n.loseFiles(first.ID)
		if !n.verifiesAsDamaged(second.ID) {
			n.Fatal("the second is called sound")
		}
		n.delete(first)
		imported()
		if n.wantCaptures("http://old.test/new", 1); n.verifiesAsDamaged(second.ID) {
			n.Error("the second is still called damaged")
		}
		time.Sleep(10 * time.Minute)
		n.wantHeld(first.ID, "damage")
		n.call("DELETE /v1/crawls/"+first.ID+"?discard=true", "", nil)
		n.await("the first is erased", func() bool { return n.storedBytes("warc/"+first.ID) == 0 })
	})
}
