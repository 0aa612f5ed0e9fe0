package faulttest

import (
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/fixity"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// oldURL is long, so that a few hundred captures make several commits.
func oldURL(host string, page int) string {
	return fmt.Sprintf("http://%s.old.test/%d/%s", host, page, strings.Repeat("x", 6000))
}

// oldWARC has a record of some type for each of a host's pages.
func oldWARC(host, kind string, pages int, gzipped bool) string {
	var file bytes.Buffer
	w := must(gzip.NewWriterLevel(nil, gzip.NoCompression))
	for page := range pages {
		block, year := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n", 1999
		if kind == "response" {
			block, year = block+fmt.Sprintf("<title>%s %d</title>", host, page), 1998
		}
		record := fmt.Appendf(nil, "WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\nWARC-Date: %d-01-02T03:04:05.5Z\r\nWARC-Payload-Digest: test:%d\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n",
			kind, oldURL(host, page), year, page, len(block), block)
		if w.Reset(&file); gzipped {
			must(w.Write(record))
			check(w.Close())
		} else {
			file.Write(record)
		}
	}
	return file.String()
}

// offer makes an outlet a WASAPI server with one file on each page. The file "wrong" is not what the list says.
func (n *newsroom) offer(files map[string]string) *outlet {
	special := map[string][2]string{}
	for i, name := range slices.Sorted(maps.Keys(files)) {
		next := fmt.Sprintf(`"/list/%d"`, i+1)
		if i == len(files)-1 {
			next = "null"
		}
		special["/"+name] = [2]string{"application/warc", files[name]}
		special[fmt.Sprint("/list/", i)] = [2]string{"application/json", fmt.Sprintf(`{"next": %s, "files": [{"filename": %q, "size": %d, "checksums": {"md5": "%x"}, "locations": ["/%[2]s"]}]}`,
			next, name, len(files[name]), md5.Sum([]byte(strings.ReplaceAll(files[name], "wrong", "right"))))}
	}
	return n.open(outlet{special: special})
}

func (n *newsroom) awaitImport(c *api.Crawl, state crawl.State) {
	n.Helper()
	id := c.ID
	n.await("the import is "+string(state), func() bool { *c = api.Crawl{}; n.call("GET /v1/imports/"+id, "", c); return c.State == state })
}

func (n *newsroom) wantImported(id string, files map[string]string, states string) {
	n.Helper()
	var list api.ImportFiles
	var got []string
	n.call("GET /v1/imports/"+id+"/files", "", &list)
	for _, f := range list.Files {
		got = append(got, fmt.Sprint(f.Name, " ", f.State, " ", f.Captures))
		if back := n.ask(&n.api, fmt.Sprint("GET /v1/imports/", id, "/files/", f.Number), ""); (back.Body.String() == files[f.Name]) == (f.State == "missing") {
			n.Errorf("%+v comes back as %d %.100q", f, back.Code, back.Body)
		}
	}
	if strings.Join(got, ", ") != states {
		n.Errorf("the files are %+v, and not %s", list.Files, states)
	}
}

// wantOld checks that a host's pages are listed once for a year, and that some of them replay.
func (n *newsroom) wantOld(host string, year, pages int) {
	n.Helper()
	lines := strings.Fields(n.ask(&n.api, fmt.Sprintf("GET /v1/collections/news/cdx?url=%s.old.test/*&from=%d&to=%[2]d&limit=10000&fl=digest", host, year), "").Body.String())
	lines = slices.DeleteFunc(lines, func(word string) bool { return !strings.Contains(word, "test:") })
	if slices.Sort(lines); len(lines) != pages || len(slices.Compact(lines)) != pages {
		n.Errorf("%s has %d captures in %d, and not %d different ones", host, len(lines), year, pages)
	}
	for page := pages - 1; page >= 0; page -= 1 + pages/10 {
		answer := n.ask(&n.public, fmt.Sprintf("GET /library/news/%d0102030405id_/%s", year, oldURL(host, page)), "")
		if answer.Body.String() != fmt.Sprintf("<title>%s %d</title>", host, page) {
			n.Fatalf("page %d of %s in %d replays as %d %.200q", page, host, year, answer.Code, answer.Body)
		}
	}
}

func TestAnImportHasEveryCaptureOnceThroughCrashesAndABrokenFileCostsNoOther(t *testing.T) {
	t.Parallel()
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded, policy.SealBytes = 10*second, 2<<20
	files := map[string]string{
		"cut": oldWARC("cut", "response", 3, true)[:15_000], "gzip": oldWARC("gzip", "response", 700, true), "junk": "Dear reader",
		"plain": oldWARC("plain", "response", 400, false), "wrong": oldWARC("wrong", "response", 1, true),
	}
	inNewsroom(t, policy, func(n *newsroom) {
		var list, revisits api.Crawl
		o, oldDisk := n.offer(files), n.kv.Disk()
		n.call("POST /v1/imports?collection=news&name=later.warc", oldWARC("gzip", "revisit", 5, false), &revisits)
		n.edit(func() { o.broken["/list/1"] = http.StatusServiceUnavailable })
		n.call("POST /v1/imports", fmt.Sprintf(`{"wasapi": "http://user:secret@%s/list/0", "collection": "news", "delay_ms": 0}`, o.host), &list)
		n.awaitImport(&list, crawl.Paused)
		if !strings.Contains(list.LimitedBy, "503") || strings.Contains(string(must(json.Marshal(list))), "secret") {
			n.Errorf("an import whose list fails is shown as %+v", list)
		}
		n.edit(func() { clear(o.broken) })
		n.call("POST /v1/crawls/"+list.ID+"/resume", "", nil)

		// A node dies soon after each of the first commits.
		for crashes, began := 0, time.Now(); crashes < 6 && time.Since(began) < 2*time.Minute; crashes++ {
			for before := n.storedBytes("data/"); n.storedBytes("data/") <= before && time.Since(began) < 2*time.Minute; {
				time.Sleep(5 * ms)
			}
			if n.restart("w0"); crashes == 3 {
				n.kills["c0"]()
				n.kv.Bootstrap(oldDisk)
				n.restart("c0")
			}
		}
		n.awaitImport(&list, crawl.Finished)
		n.awaitImport(&revisits, crawl.Finished)
		if warned := fmt.Sprint(list.Warnings); list.Progress.Saved != 1102 || !strings.Contains(warned, "file_broken 2 ") || !strings.Contains(warned, "file_missing 1 wrong: its md5") {
			n.Errorf("it saved %d, with the warnings %s", list.Progress.Saved, warned)
		}
		wantAll := func() {
			n.wantImported(list.ID, files, "cut broken 2, gzip done 700, junk broken 0, plain done 400, wrong missing 0")
			n.wantOld("cut", 1998, 2)
			n.wantOld("gzip", 1998, 700)
			n.wantOld("gzip", 1999, 5)
			n.wantOld("plain", 1998, 400)
		}
		wantAll()
		n.await("all is sealed", func() bool { time.Sleep(10 * second); return n.storedBytes("data/") == 0 })
		wantAll()
		var page api.ImportPage
		var news api.Collection
		n.crawl(n.open(outlet{}), `"scope": {"kind": "page"}`)
		n.call("GET /v1/imports", "", &page)
		if n.call("GET /v1/collections/news", "", &news); len(page.Imports) != 2 || news.First.Year() != 1998 {
			n.Errorf("%d imports are listed, and the first capture is of %v", len(page.Imports), news.First)
		}
		if kept, size := n.storedBytes("warc/"+list.ID+"/"), len(files["gzip"]+files["plain"]); kept > int64(size)*11/10 {
			n.Errorf("files of %d bytes take %d", size, kept)
		}

		n.call("DELETE /v1/imports/"+list.ID, "", nil)
		n.await("the revisits have their originals again", func() bool {
			return n.ask(&n.public, "GET /library/news/1999id_/"+oldURL("gzip", 0), "").Code == http.StatusOK
		})
		n.wantOld("gzip", 1998, 0)
		n.call("DELETE /v1/imports/"+revisits.ID, "", nil)
		n.await("its files are gone", func() bool { return n.storedBytes("warc/"+list.ID+"/") == 0 })
	})
}

func TestImportsKeepToRolesAndQuotas(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		file, admin := oldWARC("a", "response", 10, true), n.token
		var curator struct{ Token string }
		n.call("POST /v1/tokens", `{"name": "ada", "role": "curator"}`, &curator)
		n.token = curator.Token
		for _, body := range []string{file, `{"wasapi": "http://a.test/"}`} {
			if answer := n.ask(&n.api, "POST /v1/imports?collection=news", body); answer.Code != http.StatusForbidden {
				n.Errorf("a curator imports into a public collection: %d %s", answer.Code, answer.Body)
			}
		}
		n.token = "operator"
		n.call("PATCH /v1/tenants/library", fmt.Sprintf(`{"max_bytes": %d}`, len(file)*3/2), nil)
		n.token = admin
		// These do not say how long they are.
		upload := func(key string, body io.Reader) (int, api.Crawl) {
			request, answer, c := httptest.NewRequest("POST", "/v1/imports?collection=news", io.MultiReader(body)), httptest.NewRecorder(), api.Crawl{}
			request.Header = http.Header{"Authorization": {"Bearer " + admin}, "Idempotency-Key": {key}}
			n.api.ServeHTTP(answer, request)
			_ = json.Unmarshal(answer.Body.Bytes(), &c)
			return answer.Code, c
		}
		broke, _ := upload("a", io.MultiReader(strings.NewReader(file), iotest.ErrReader(io.ErrUnexpectedEOF)))
		made, first := upload("a", strings.NewReader(file))
		_, repeat := upload("a", strings.NewReader(file))
		refused, _ := upload("b", strings.NewReader(file))
		if broke != http.StatusUnprocessableEntity || made != http.StatusCreated || repeat.ID != first.ID || refused != http.StatusTooManyRequests {
			n.Errorf("the uploads got %d, %d for %s, then %s, and %d", broke, made, first.ID, repeat.ID, refused)
		}
		n.awaitImport(&first, crawl.Finished)
		n.wantOld("a", 1998, 10)
		n.await("the others have left nothing", func() bool {
			return !slices.ContainsFunc(n.store.Objects(), func(o store.Object) bool {
				return strings.HasPrefix(o.Name, "warc/") && !strings.Contains(o.Name, first.ID)
			})
		})

		var list api.Crawl
		o := n.offer(map[string]string{"b": file, "c": file + file})
		n.call("POST /v1/imports", fmt.Sprintf(`{"wasapi": %q, "collection": "news", "delay_ms": 30000}`, o.url("/list/0")), &list)
		if n.awaitImport(&list, crawl.Paused); *list.Reason != crawl.ReasonQuota {
			n.Errorf("it is paused for %s", *list.Reason)
		}
	})
}

func TestAllThatAnImportKeepsIsRestoredFromTheReplica(t *testing.T) {
	t.Parallel()
	files := map[string]string{"gzip": oldWARC("gzip", "response", 5, true), "junk": "Dear reader", "plain": oldWARC("plain", "response", 5, false)}
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded = 10 * second
	inNewsroom(t, policy, func(n *newsroom) {
		n.fixity.Replica = &fixity.Replica{Store: storetest.New(), Name: "second"}
		n.restart("c0")
		var c api.Crawl
		n.call("POST /v1/imports", fmt.Sprintf(`{"wasapi": %q, "collection": "news"}`, n.offer(files).url("/list/0")), &c)
		n.awaitImport(&c, crawl.Finished)
		n.await("all is sealed", func() bool { time.Sleep(10 * second); return n.storedBytes("data/") == 0 })
		verify := func() api.Verification {
			n.call("POST /v1/crawls/"+c.ID+"/verify", "", nil)
			n.await("it is verified", func() bool { n.awaitImport(&c, crawl.Finished); return !c.Fixity.Verifying })
			return *c.Fixity.Verified
		}
		verify() // This leaves a copy of everything.
		for _, harm := range []func(string){func(name string) { check(n.store.Delete(n.ctx, name)) }, func(name string) { n.store.Corrupt(name, 4) }} {
			for _, object := range n.store.Objects() {
				if strings.HasPrefix(object.Name, "warc/") {
					harm(object.Name)
				}
			}
			if found := verify(); found.Damaged > 0 || found.Restored == 0 {
				n.Errorf("the check found %+v", found)
			}
			n.wantImported(c.ID, files, "gzip done 5, junk broken 0, plain done 5")
			n.wantOld("gzip", 1998, 5)
			n.wantOld("plain", 1998, 5)
		}
	})
}
